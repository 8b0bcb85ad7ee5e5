// Package keygroup defines key groups: sets of adjacent keys that no range boundary divides, so that one log entry can write them.
package keygroup

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Limits of the rules, which every node stores.
const (
	MaxRuleCount      = 256
	MaxPrefixSize     = 256
	MaxComponentCount = 64
)

const separator = '/'

// Rule makes a group of the keys under Prefix whose first ComponentCount components are equal.
// A component ends with a slash, and those of Prefix count too. A key with fewer components is in no group.
type Rule struct {
	Prefix         keyspace.Key `cbor:"1,keyasint"`
	ComponentCount int          `cbor:"2,keyasint,omitempty"`
}

// Validate returns an error unless every group of the rule lies under its prefix.
func (r Rule) Validate() error {
	if len(r.Prefix) > MaxPrefixSize {
		return fmt.Errorf("prefix has %d bytes, expected at most %d", len(r.Prefix), MaxPrefixSize)
	}
	minCount := strings.Count(strings.TrimSuffix(string(r.Prefix), string(separator)), string(separator)) + 1
	if r.ComponentCount < minCount || r.ComponentCount > MaxComponentCount {
		return fmt.Errorf("component count is %d, expected %d to %d; it includes the components of prefix %q",
			r.ComponentCount, minCount, MaxComponentCount, r.Prefix)
	}
	return nil
}

// Rules is immutable and sorted by prefix. No prefix starts with another.
type Rules []Rule

// ApplyChange returns the rules with change, or without the rule of its prefix if its ComponentCount is zero.
func (r Rules) ApplyChange(change Rule) (Rules, error) {
	next := slices.DeleteFunc(slices.Clone(r), func(rule Rule) bool { return rule.Prefix == change.Prefix })
	if change.ComponentCount == 0 {
		return append(Rules(nil), next...), nil
	}
	if err := change.Validate(); err != nil {
		return nil, err
	}
	for _, rule := range next {
		if strings.HasPrefix(string(rule.Prefix), string(change.Prefix)) || strings.HasPrefix(string(change.Prefix), string(rule.Prefix)) {
			return nil, fmt.Errorf("prefix %q overlaps the key group rule of prefix %q", change.Prefix, rule.Prefix)
		}
	}
	if len(next) >= MaxRuleCount {
		return nil, fmt.Errorf("a cluster has at most %d key group rules", MaxRuleCount)
	}
	next = append(next, change)
	slices.SortFunc(next, func(a, b Rule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	return next, nil
}

// FindGroup returns the prefix of key that all keys of its group share, or nil if key is in no group.
func (r Rules) FindGroup(key []byte) []byte {
	index := sort.Search(len(r), func(index int) bool { return string(r[index].Prefix) > string(key) }) - 1
	if index < 0 || string(key[:min(len(key), len(r[index].Prefix))]) != string(r[index].Prefix) {
		return nil
	}
	remainingCount := r[index].ComponentCount
	for offset, character := range key {
		if character == separator {
			if remainingCount--; remainingCount == 0 {
				return key[:offset+1]
			}
		}
	}
	return nil
}

// AlignBoundary returns the start of the group that a boundary at key would divide, or else key.
func (r Rules) AlignBoundary(key keyspace.Key) keyspace.Key {
	if group := r.FindGroup([]byte(key)); group != nil {
		return key[:len(group)]
	}
	return key
}

// SelectSplitKey returns the legal boundary strictly inside span that replaces key: the start of its group, or else the end.
func (r Rules) SelectSplitKey(key keyspace.Key, span keyspace.Span) (_ keyspace.Key, isFound bool) {
	start := r.AlignBoundary(key)
	if start == key || start > span.Start {
		return start, true
	}
	end := keyspace.NewPrefixSpan(start).End
	return end, span.ContainsKey(end)
}

// CheckBoundary returns an error if a boundary at key would divide a group.
func (r Rules) CheckBoundary(key keyspace.Key) error {
	if start := r.AlignBoundary(key); start != key {
		return fmt.Errorf("a boundary at %q would divide the key group %q", key, start)
	}
	return nil
}

// CheckMember returns an error unless key is in group, which FindGroup has returned for the first key of an atomic write.
func CheckMember(group, key []byte) error {
	if group == nil {
		return fmt.Errorf("key %.200q is in no key group; an atomic write needs one, which `tierkv key-group set` declares", key)
	} else if !bytes.HasPrefix(key, group) {
		return fmt.Errorf("key %.200q is outside the key group %.200q; an atomic write stays within one group", key, group)
	}
	return nil
}
