package snapshotmeta

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyselect"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// Query is a user's choice of keys from a snapshot.
type Query struct {
	// Spans is empty for the whole snapshot. GroupSpans, unless it is empty, is the argument of keyselect.Selection.RestrictGroups.
	Spans, GroupSpans []keyspace.Span
	// GroupComponentCount, unless it is zero, replaces the snapshot's key group rules by one rule for all keys.
	GroupComponentCount int
}

// SelectKeys fails with kv.StatusInvalid wherever an empty result would hide a mistake in the query. rules are the snapshot's.
func (q Query) SelectKeys(descriptor Descriptor, rules keygroup.Rules) (none keyselect.Selection, _ error) {
	for _, span := range slices.Concat(q.Spans, q.GroupSpans) {
		if span.IsEmpty() {
			return none, kv.NewError(kv.StatusInvalid, "span start %.200q is not below its end %.200q", span.Start, span.End)
		}
	}
	selection := keyselect.New(descriptor.GetSpan())
	for _, span := range q.Spans {
		if _, err := descriptor.ClipReadSpan(span); err != nil {
			return none, err
		}
	}
	if len(q.Spans) > 0 {
		selection = keyselect.New(q.Spans...).Clip(descriptor.GetSpan())
	}
	if len(q.GroupSpans) == 0 {
		return selection, nil
	}
	if q.GroupComponentCount != 0 {
		rules = keygroup.Rules{{ComponentCount: q.GroupComponentCount}}
		if err := rules[0].Validate(); err != nil {
			return none, kv.NewError(kv.StatusInvalid, "the key group's %v", err)
		}
	}
	if !slices.ContainsFunc(rules, func(rule keygroup.Rule) bool { return selection.MayOverlap(keyspace.NewPrefixSpan(rule.Prefix)) }) {
		return none, kv.NewError(kv.StatusInvalid, "snapshot %q has no key group rule for the selected keys; give the number of group components", descriptor.Name)
	}
	return selection.RestrictGroups(rules, q.GroupSpans), nil
}
