package changelog

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// targetSegmentBytes is before compression. A consumer reads a segment with one request, and gets it in one batch.
const targetSegmentBytes = 448 << 10

// UploaderOptions configures an Uploader.
type UploaderOptions struct {
	Store      *engine.Store
	Yielder    sched.Yielder
	ObjectSize int64
	// NewObjectID is called before the first byte of each object.
	NewObjectID func() changeindex.ObjectID
	// PutObject must not keep data. The caller of AddRange learns from it whether the segments are stored.
	PutObject func(id changeindex.ObjectID, data []byte)
}

// Uploader packs the changes of the ranges of one upload job into shared objects. It is not thread-safe.
type Uploader struct {
	UploaderOptions
	objectID changeindex.ObjectID
	object   []byte
	// changes is the content of the next segment.
	changes []byte
}

// AddRange returns CommitUpload.ChangeSegments for pairs, whose tables hot includes. It fails only if one is unreadable.
func (u *Uploader) AddRange(state *rangestate.State, pairs []rangestate.Pair, hot []engine.Reference) (changeindex.List, error) {
	if state.Feeds == nil {
		return nil, nil
	}
	// Keys outside all feeds follow no position, so their changes never reach the bucket.
	positions := feedmeta.NewPositions(state.Descriptor.Span, feedmeta.MaxSequence)
	for _, registration := range state.Feeds.Registrations {
		first := feedmeta.NewSequence(registration.FirstGeneration, 0)
		positions = positions.Update(registration.Span, func(current feedmeta.Sequence) feedmeta.Sequence { return min(current, first) })
	}
	u.changes = u.changes[:0]
	reader := sourceReader{store: u.Store, positions: positions, addChange: func(change feedmeta.Change) { u.changes = feedmeta.AppendChange(u.changes, change) }}
	var added changeindex.List
	var open changeindex.Segment
	finishSegment := func() {
		if len(u.changes) > 0 {
			open.Extent = u.appendExtent(u.changes)
			added, u.changes = append(added, open), u.changes[:0]
		}
	}
	finishChunk := func(lastSequence feedmeta.Sequence) bool {
		if open.LastSequence = lastSequence; len(u.changes) >= targetSegmentBytes {
			finishSegment()
		}
		u.Yielder.YieldIfDue()
		return true
	}
	for _, source := range listTableSources(hot, pairs, 0) {
		for _, source.span = range listUnreadSpans(reader.positions, source) {
			if source.span != open.Span {
				finishSegment()
				open = changeindex.Segment{Span: source.span}
			}
			if err := reader.readSource(&source, finishChunk); err != nil {
				return nil, err
			}
		}
	}
	if finishSegment(); added == nil {
		return nil, nil
	}
	return changeindex.Concatenate(state.Feeds.Segments, added).Collapse(func(children changeindex.List) changeindex.Extent {
		return u.appendExtent(codec.Marshal(children))
	}), nil
}

// listUnreadSpans divides a source where an overlapping one has been read for some of its keys. Consumers read segments
// in the order of LastSequence, so a key must not be in a segment that ends before an earlier one with its changes.
func listUnreadSpans(positions feedmeta.Positions, source hotSource) (spans []keyspace.Span) {
	for _, position := range positions.Clip(source.span).Update(source.span, func(current feedmeta.Sequence) feedmeta.Sequence {
		if current == feedmeta.MaxSequence {
			// No segment has changes of a key outside all feeds.
			return source.start
		}
		return max(current, source.start)
	}) {
		if position.Sequence < source.end {
			spans = append(spans, position.Span)
		}
	}
	return spans
}

func (u *Uploader) appendExtent(content []byte) changeindex.Extent {
	offset := len(u.object)
	if offset == 0 {
		u.objectID = u.NewObjectID()
	}
	u.object = slices.Grow(u.object, s2.MaxEncodedLen(len(content)))
	stored := s2.Encode(u.object[offset:cap(u.object)], content)
	u.object = u.object[:offset+len(stored)]
	extent := changeindex.Extent{Object: u.objectID, Offset: int64(offset), Size: int64(len(stored)), Checksum: codec.ComputeChecksum(stored)}
	if int64(len(u.object)) >= u.ObjectSize {
		u.Flush()
	}
	return extent
}

// Flush stores the last object.
func (u *Uploader) Flush() {
	if len(u.object) > 0 {
		u.PutObject(u.objectID, u.object)
		u.object = u.object[:0]
	}
}
