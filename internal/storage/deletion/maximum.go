package deletion

import (
	"iter"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// RaiseSpan returns the map in which each key of span has at least number. Unlike AddNumbered, it takes numbers in any order.
func (m Map) RaiseSpan(span keyspace.Span, number Number) Map {
	if number == 0 || m.CoversSpan(span, number-1) {
		return m
	}
	raised := m.AddNumbered(span, number)
	for _, higher := range m.root.appendLeaves(nil, span, number) {
		raised = raised.AddNumbered(higher.span, higher.maxNumber)
	}
	raised.last = max(m.last, number)
	return raised
}

// RaiseAll returns the map in which each key has the higher of its numbers in m and other.
func (m Map) RaiseAll(other Map) Map {
	for span, number := range other.ListSpans() {
		m = m.RaiseSpan(span, number)
	}
	return m
}

// FindMax returns the highest number of any key in span, or zero.
func (m Map) FindMax(span keyspace.Span) (highest Number) {
	for _, leaf := range m.root.appendLeaves(nil, span, 0) {
		highest = max(highest, leaf.maxNumber)
	}
	return highest
}

// ListSpansBelow returns the largest parts of span in which all keys have numbers below limit, which is not zero.
func (m Map) ListSpansBelow(span keyspace.Span, limit Number) []keyspace.Span {
	var excluded []keyspace.Span
	for _, leaf := range m.root.appendLeaves(nil, span, limit-1) {
		excluded = append(excluded, leaf.span)
	}
	return span.ListGaps(excluded)
}

// ListSpans yields the disjoint spans and their numbers, in key order.
func (m Map) ListSpans() iter.Seq2[keyspace.Span, Number] {
	return func(yield func(keyspace.Span, Number) bool) {
		for _, leaf := range m.root.appendLeaves(nil, keyspace.Span{}, 0) {
			if !yield(leaf.span, leaf.maxNumber) {
				return
			}
		}
	}
}
