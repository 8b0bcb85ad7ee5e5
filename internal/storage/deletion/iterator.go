package deletion

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// maxSkippedBytes is how much of one deleted span an iterator reads before it seeks to the end of that span.
// A seek discards what was read ahead, and may cost a request to the bucket.
const maxSkippedBytes = 128 << 10

// NewIterator iterates over the visible entries in span of a table whose last deletion is seen. open returns the
// table's entries in a part of span, and is called again to seek past a long deleted span.
func (m Map) NewIterator(
	span keyspace.Span, seen Number, direction table.Direction, open func(keyspace.Span) table.Iterator,
) table.Iterator {
	if !m.OverlapsSpan(span, seen) {
		return open(span)
	}
	it := &filterIterator{root: m.root, seen: seen, isForward: direction == table.Forward, remaining: span, open: open}
	it.findNextDeletion()
	it.seekVisible()
	return it
}

// Filter removes the deleted entries from those of a table in span. It never seeks, so it reads the table once.
func (m Map) Filter(entries table.Iterator, span keyspace.Span, seen Number, direction table.Direction) table.Iterator {
	if !m.OverlapsSpan(span, seen) {
		return entries
	}
	it := &filterIterator{Iterator: entries, root: m.root, seen: seen, isForward: direction == table.Forward}
	it.remaining = span
	it.findNextDeletion()
	return it
}

type filterIterator struct {
	table.Iterator
	root      *node
	seen      Number
	isForward bool
	open      func(keyspace.Span) table.Iterator
	// remaining follows the deleted spans that the iterator has passed. deleted is the next one in it, or nil.
	remaining    keyspace.Span
	deleted      *node
	skippedBytes int
}

func (it *filterIterator) findNextDeletion() {
	it.deleted, it.skippedBytes = it.root.findDeleted(it.remaining, it.seen, it.isForward), 0
}

// passDeletion removes the keys up to the far end of it.deleted from it.remaining.
func (it *filterIterator) passDeletion() {
	switch span := it.deleted.span; {
	case it.isForward && span.End != "":
		it.remaining.Start = span.End
	case !it.isForward && span.Start != "":
		it.remaining.End = span.Start
	default:
		it.remaining = keyspace.Span{Start: keyspace.MinKey, End: keyspace.MinKey}
	}
	it.findNextDeletion()
}

// isAtDeletion reports whether it.remaining begins with a deleted key.
func (it *filterIterator) isAtDeletion() bool {
	overlap := it.deleted.span.Intersect(it.remaining)
	return it.isForward && overlap.Start == it.remaining.Start || !it.isForward && overlap.End == it.remaining.End
}

// seekVisible opens the table at the first key of it.remaining that is not deleted.
func (it *filterIterator) seekVisible() {
	for it.deleted != nil && it.isAtDeletion() {
		it.passDeletion()
	}
	it.Close()
	if it.Iterator = table.Merge(table.Forward); !it.remaining.IsEmpty() {
		it.Iterator = it.open(it.remaining)
	}
}

func (it *filterIterator) isPastDeletion(key []byte) bool {
	if span := it.deleted.span; it.isForward {
		return span.End != "" && string(key) >= string(span.End)
	}
	return string(key) < string(it.deleted.span.Start)
}

func (it *filterIterator) Next() bool { return table.StepToEntry(it) }

func (it *filterIterator) Close() { table.Close(it.Iterator) }

func (it *filterIterator) Step() table.Position {
	for {
		if position := table.Step(it.Iterator); position != table.AtEntry {
			return position
		}
		key, value, _ := it.GetEntry()
		for it.deleted != nil && it.isPastDeletion(key) {
			it.passDeletion()
		}
		if it.deleted == nil || !it.deleted.span.Contains(key) {
			return table.AtEntry
		}
		if it.skippedBytes += len(key) + len(value); it.skippedBytes >= maxSkippedBytes && it.open != nil {
			it.passDeletion()
			it.seekVisible()
		}
	}
}
