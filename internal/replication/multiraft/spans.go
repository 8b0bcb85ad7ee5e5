package multiraft

import (
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

type spanEntry struct {
	span          keyspace.Span
	hostedReplica *hostedReplica
}

// spanIndex holds the durable spans of the local replicas, which never overlap. Splits and merges keep the covered keys as they are,
// so only snapshots can add keys, and they reserve theirs first.
type spanIndex struct {
	mutex    sync.Mutex
	entries  *btree.BTreeG[spanEntry]
	reserved []keyspace.Span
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
}

// listOverlapping returns the replicas other than self that hold keys of span.
func (x *spanIndex) listOverlapping(span keyspace.Span, self *hostedReplica) (hostedReplicas []*hostedReplica) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	first := spanEntry{span: span}
	x.entries.DescendLessOrEqual(first, func(entry spanEntry) bool {
		first = entry
		return false
	})
	x.entries.AscendGreaterOrEqual(first, func(entry spanEntry) bool {
		if entry.span.Overlaps(span) && entry.hostedReplica != self {
			hostedReplicas = append(hostedReplicas, entry.hostedReplica)
		}
		return span.End == "" || entry.span.Start < span.End
	})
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
