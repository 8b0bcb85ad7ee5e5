package multiraft

import (
	"cmp"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

type spanEntry struct {
	span          keyspace.Span
	hostedReplica *hostedReplica
}

// spanIndex holds the durable spans of the local replicas, which have distinct starts and overlap only as enclosing.go describes.
// Splits and merges add no covered keys, so only snapshots can, and they reserve theirs first.
type spanIndex struct {
	mutex   sync.Mutex
	entries *btree.BTreeG[spanEntry]
	// enclosing holds, in key order, the entries whose spans contain the start of another.
	enclosing []spanEntry
	reserved  []keyspace.Span
}

func newSpanIndex() *spanIndex {
	return &spanIndex{entries: btree.NewG(16, func(a, b spanEntry) bool { return a.span.Start < b.span.Start })}
}

// replaceSpans removes the entries that start at removed and adds or replaces added, atomically.
func (x *spanIndex) replaceSpans(removed []keyspace.Key, added ...spanEntry) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, start := range removed {
		x.entries.Delete(spanEntry{span: keyspace.Span{Start: start}})
	}
	for _, entry := range added {
		x.entries.ReplaceOrInsert(entry)
	}
	x.updateEnclosing(added)
}

// updateEnclosing requires mutex. An entry can have become enclosing only if it, or the next entry, was added.
func (x *spanIndex) updateEnclosing(added []spanEntry) {
	candidates := x.enclosing
	for _, entry := range added {
		x.entries.DescendLessOrEqual(entry, func(candidate spanEntry) bool {
			candidates = append(candidates, candidate)
			return candidate.span.Start == entry.span.Start
		})
	}
	slices.SortFunc(candidates, func(a, b spanEntry) int { return cmp.Compare(a.span.Start, b.span.Start) })
	x.enclosing = nil
	for _, candidate := range slices.CompactFunc(candidates, func(a, b spanEntry) bool { return a.span.Start == b.span.Start }) {
		if entry, isFound := x.entries.Get(candidate); isFound && x.containsNextStart(entry) {
			x.enclosing = append(x.enclosing, entry)
		}
	}
}

// containsNextStart requires mutex.
func (x *spanIndex) containsNextStart(entry spanEntry) (containsStart bool) {
	x.entries.AscendGreaterOrEqual(entry, func(next spanEntry) bool {
		containsStart = next.span.Start != entry.span.Start && entry.span.ContainsKey(next.span.Start)
		return next.span.Start == entry.span.Start
	})
	return containsStart
}

// isEnclosing reports whether the span of s contains the start of another replica.
func (x *spanIndex) isEnclosing(s *hostedReplica) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.ContainsFunc(x.enclosing, func(entry spanEntry) bool { return entry.hostedReplica == s })
}

// listOverlapping returns the replicas other than self that hold keys of span, in key order.
func (x *spanIndex) listOverlapping(span keyspace.Span, self *hostedReplica) (hostedReplicas []*hostedReplica) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	first := spanEntry{span: span}
	x.entries.DescendLessOrEqual(first, func(entry spanEntry) bool {
		first = entry
		return false
	})
	visitEntry := func(entry spanEntry) bool {
		if entry.span.Overlaps(span) && entry.hostedReplica != self {
			hostedReplicas = append(hostedReplicas, entry.hostedReplica)
		}
		return span.End == "" || entry.span.Start < span.End
	}
	for _, entry := range x.enclosing {
		if entry.span.Start < first.span.Start {
			visitEntry(entry)
		}
	}
	x.entries.AscendGreaterOrEqual(first, visitEntry)
	return hostedReplicas
}

// reserveSpan claims span for one snapshot, and fails if another has claimed any of its keys.
func (x *spanIndex) reserveSpan(span keyspace.Span) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if slices.ContainsFunc(x.reserved, span.Overlaps) {
		return false
	}
	x.reserved = append(x.reserved, span)
	return true
}

func (x *spanIndex) releaseSpan(span keyspace.Span) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.reserved = slices.DeleteFunc(x.reserved, func(other keyspace.Span) bool { return other == span })
}
