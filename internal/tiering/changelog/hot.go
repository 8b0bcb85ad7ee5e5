// Package changelog reads a range's changes from its memtables, its change tables and the bucket, and uploads them.
//
// For each key, those sources hold consecutive parts of its changes. A reader visits them oldest first, and raises its
// positions in each source's span as it goes. So it needs to know nothing of the splits and merges in between (I23).
package changelog

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// hotSource is a change table or a memtable.
type hotSource struct {
	span keyspace.Span
	// It holds the changes after start, up to end.
	start, end feedmeta.Sequence
	reference  *engine.Reference
	memtable   engine.MemtableChanges
}

func newHotSource(span keyspace.Span, generation keyspace.Generation, interval engine.ChangeInterval) hotSource {
	return hotSource{span: span, start: feedmeta.NewSequence(generation, interval.Start), end: feedmeta.NewSequence(generation, interval.End)}
}

// listTableSources returns, oldest first, the change tables of pairs that have changes after the given one.
func listTableSources(hot []engine.Reference, pairs []rangestate.Pair, after feedmeta.Sequence) (sources []hotSource) {
	var unread []engine.Reference
	for i := range hot {
		if reference := &hot[i]; reference.IsChangeTable() && feedmeta.NewSequence(reference.Generation, reference.Changes.End) > after {
			unread = append(unread, *reference)
		}
	}
	if unread == nil {
		return nil
	}
	for _, reference := range hotlist.SelectPending(unread, pairs) {
		source := newHotSource(reference.Span, reference.Generation, reference.Changes)
		source.reference = &reference
		sources = append(sources, source)
	}
	slices.SortStableFunc(sources, func(a, b hotSource) int { return cmp.Compare(a.start, b.start) })
	return sources
}

// sourceReader passes on the changes that follow its positions.
type sourceReader struct {
	store     *engine.Store
	positions feedmeta.Positions
	addChange func(feedmeta.Change)
	// addOpenChange, unless nil, receives the changes of Page.OpenChanges.
	addOpenChange func(feedmeta.Change)
}

// readChanges takes a list that holds all unread changes of span up to lastSequence.
func (r *sourceReader) readChanges(span keyspace.Span, lastSequence feedmeta.Sequence, changes []byte) error {
	positions := r.positions.Clip(span)
	var err error
	if r.addOpenChange == nil {
		err = positions.VisitUnread(changes, r.addChange)
	} else {
		err = r.visitWithOpenChanges(positions, lastSequence, changes)
	}
	if err != nil {
		return err
	}
	r.positions = r.positions.Raise(span, lastSequence)
	return nil
}

func (r *sourceReader) visitWithOpenChanges(positions feedmeta.Positions, lastSequence feedmeta.Sequence, changes []byte) error {
	// previous has no kind until the first change.
	previous := feedmeta.Change{Sequence: positions.FindMin(keyspace.Span{})}
	addOpen := func(change feedmeta.Change) {
		if change.Kind != 0 && !change.Kind.IsSpanChange() {
			r.addOpenChange(change)
		}
	}
	err := positions.VisitUnread(changes, func(change feedmeta.Change) {
		if change.Sequence-1 > previous.Sequence {
			if addOpen(previous); !(change.Sequence - 1).IsGenerationStart() {
				addOpen(change)
			}
		}
		r.addChange(change)
		previous = change
	})
	if previous.Sequence < lastSequence {
		addOpen(previous)
	}
	return err
}

// readSource calls finishChunk after each chunk, and stops if that returns false.
func (r *sourceReader) readSource(source *hotSource, finishChunk func(lastSequence feedmeta.Sequence) bool) error {
	after := r.positions.FindMin(source.span)
	if after >= source.end {
		return nil
	}
	// The ordinals of a generation have no holes, so a missing table cannot go unnoticed.
	if after < source.start && !source.start.IsGenerationStart() {
		for _, span := range r.positions.ListSpansBelow(source.span, source.start) {
			r.addChange(feedmeta.NewSpanChange(feedmeta.KindSpanLost, source.start, span))
		}
	}
	var chunks table.Iterator
	if source.reference != nil {
		chunks = r.store.NewChunkIterator(*source.reference, after)
	} else {
		chunks = source.memtable.NewChunkIterator(after)
	}
	defer table.Close(chunks)
	for chunks.Next() {
		lastSequence, changes := engine.GetChunk(chunks)
		if err := r.readChanges(source.span, lastSequence, changes); err != nil || !finishChunk(lastSequence) {
			return err
		}
	}
	return chunks.GetError()
}
