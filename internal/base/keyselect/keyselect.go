// Package keyselect selects keys by many spans, and by spans that are relative to each key group.
package keyselect

import (
	"cmp"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Selection is an immutable set of keys. The zero value is empty.
type Selection struct {
	// Spans is sorted and disjoint.
	Spans []keyspace.Span
	// GroupSpans is sorted and disjoint. Unless it is empty, a key must also be in a group of Rules, and the rest of
	// the key after the group's prefix in one of these spans.
	GroupSpans []keyspace.Span
	Rules      keygroup.Rules
}

// New returns the user keys in any of spans, which may overlap and come in any order.
func New(spans ...keyspace.Span) Selection {
	return Selection{Spans: joinSpans(spans)}.Clip(keyspace.UserSpan)
}

// RestrictGroups returns the keys of s whose suffix after the prefix of their group is in any of groupSpans.
func (s Selection) RestrictGroups(rules keygroup.Rules, groupSpans []keyspace.Span) Selection {
	if s.Rules, s.GroupSpans = rules, joinSpans(groupSpans); len(s.GroupSpans) == 0 {
		return Selection{}
	}
	return s
}

func joinSpans(spans []keyspace.Span) (joined []keyspace.Span) {
	spans = slices.DeleteFunc(slices.Clone(spans), keyspace.Span.IsEmpty)
	slices.SortFunc(spans, func(a, b keyspace.Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && (joined[last].End == "" || joined[last].End >= span.Start) {
			joined[last] = joined[last].Enclose(span)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// skipSpans removes the spans that end at or before key.
func skipSpans(spans []keyspace.Span, key keyspace.Key) []keyspace.Span {
	return spans[sort.Search(len(spans), func(i int) bool { return spans[i].End == "" || spans[i].End > key }):]
}

// Clip returns the keys of s in bounds.
func (s Selection) Clip(bounds keyspace.Span) Selection {
	spans := skipSpans(s.Spans, bounds.Start)
	s.Spans = nil
	for _, span := range spans {
		if !span.Overlaps(bounds) {
			break
		}
		s.Spans = append(s.Spans, span.Intersect(bounds))
	}
	return s
}

// GetBounds returns the least span that holds s.Spans, and false if there are none.
func (s Selection) GetBounds() (_ keyspace.Span, isFound bool) {
	if len(s.Spans) == 0 {
		return keyspace.Span{}, false
	}
	return keyspace.Span{Start: s.Spans[0].Start, End: s.Spans[len(s.Spans)-1].End}, true
}

// Kind classifies the keys of a Segment.
type Kind uint8

// The first key of an Undetermined segment is not selected. It is in no group, but groups may start right after it.
const (
	Excluded Kind = iota
	Selected
	Undetermined
)

// Segment is a span of keys of one kind.
type Segment struct {
	Kind Kind
	// End is exclusive, and empty if there is no bound.
	End keyspace.Key
}

func findSegment(spans []keyspace.Span, key keyspace.Key) Segment {
	switch spans = skipSpans(spans, key); {
	case len(spans) == 0:
		return Segment{Kind: Excluded}
	case key < spans[0].Start:
		return Segment{Excluded, spans[0].Start}
	}
	return Segment{Selected, spans[0].End}
}

// FindSegment returns a segment that starts at key and is not empty.
func (s Selection) FindSegment(key keyspace.Key) Segment {
	outer := findSegment(s.Spans, key)
	if outer.Kind == Excluded || len(s.GroupSpans) == 0 {
		return outer
	}
	inner := s.findGroupSegment(key)
	if inner.End == "" || outer.End != "" && outer.End < inner.End {
		inner.End = outer.End
	}
	return inner
}

func (s Selection) findGroupSegment(key keyspace.Key) Segment {
	if group := key[:len(s.Rules.FindGroup([]byte(key)))]; group != "" {
		segment := findSegment(s.GroupSpans, key[len(group):])
		if segment.End == "" {
			return Segment{segment.Kind, keyspace.NewPrefixSpan(group).End}
		}
		return Segment{segment.Kind, group + segment.End}
	}
	for _, rule := range s.Rules {
		if span := keyspace.NewPrefixSpan(rule.Prefix); key < span.Start {
			return Segment{Excluded, span.Start}
		} else if span.ContainsKey(key) {
			return Segment{Undetermined, span.End}
		}
	}
	return Segment{Kind: Excluded}
}

// MayOverlap reports false only if no key of span is selected.
func (s Selection) MayOverlap(span keyspace.Span) bool {
	for !span.IsEmpty() {
		segment := s.FindSegment(span.Start)
		if segment.Kind != Excluded || segment.End == "" {
			return segment.Kind != Excluded
		}
		span.Start = segment.End
	}
	return false
}

// Matcher tests ascending keys, with one comparison for each key that is in the segment of the previous one.
type Matcher struct {
	selection Selection
	segment   Segment
}

// NewMatcher returns a Matcher before the first key.
func (s Selection) NewMatcher() *Matcher { return &Matcher{s, Segment{Kind: Undetermined}} }

// MatchKey reports whether key is selected. It must not precede the key of the previous call.
func (m *Matcher) MatchKey(key []byte) bool {
	if m.segment.Kind == Undetermined || m.segment.End != "" && string(key) >= string(m.segment.End) {
		m.segment = m.selection.FindSegment(keyspace.Key(key))
	}
	return m.segment.Kind == Selected
}
