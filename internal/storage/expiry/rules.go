// Package expiry defines retention rules and the keys that each of them governs. It does no I/O and reads no clock.
package expiry

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// These limits keep the system state small.
const (
	MaxRuleCount  = 256
	MaxPrefixSize = 256
)

// Rule removes the keys under Prefix that were last written more than Duration ago, unless a rule with a longer prefix
// governs them.
type Rule struct {
	Prefix   keyspace.Key `cbor:"1,keyasint,omitempty"`
	Duration Duration     `cbor:"2,keyasint,omitempty"`
}

// Rules is an immutable list that is sorted by prefix.
type Rules []Rule

// ApplyChange returns the list with change in place of the rule for its prefix. A zero Duration deletes that rule.
func (r Rules) ApplyChange(change Rule) (Rules, error) {
	rules := slices.DeleteFunc(slices.Clone(r), func(rule Rule) bool { return rule.Prefix == change.Prefix })
	switch {
	case change.Duration == 0:
		return rules, nil
	case change.Duration < minDuration:
		return nil, fmt.Errorf("duration is %s, expected at least %s", change.Duration, minDuration)
	case len(change.Prefix) > MaxPrefixSize:
		return nil, fmt.Errorf("prefix has %d bytes, expected at most %d", len(change.Prefix), MaxPrefixSize)
	case len(rules) >= MaxRuleCount:
		return nil, fmt.Errorf("the cluster already has the maximum of %d retention rules", MaxRuleCount)
	}
	rules = append(rules, change)
	slices.SortFunc(rules, func(a, b Rule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	return rules, nil
}

// FindDuration returns the duration of the rule with the longest prefix of key, or Forever.
func (r Rules) FindDuration(key keyspace.Key) Duration {
	for _, rule := range slices.Backward(r) {
		if strings.HasPrefix(string(key), string(rule.Prefix)) {
			return rule.Duration
		}
	}
	return Forever
}

// ListSegments returns nil if no rule expires anything.
func (r Rules) ListSegments() Segments {
	if !slices.ContainsFunc(r, func(rule Rule) bool { return rule.Duration != Forever }) {
		return nil
	}
	var boundaries []keyspace.Key
	for _, rule := range r {
		boundaries = append(boundaries, rule.Prefix, keyspace.NewPrefixSpan(rule.Prefix).End)
	}
	slices.Sort(boundaries)
	segments := Segments{{Duration: r.FindDuration("")}}
	for _, boundary := range boundaries {
		if last, duration := &segments[len(segments)-1], r.FindDuration(boundary); duration != last.Duration {
			last.Span.End = boundary
			segments = append(segments, Segment{Span: keyspace.Span{Start: boundary}, Duration: duration})
		}
	}
	return segments
}
