package bulkread

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyselect"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

const (
	// One GET reads about maxExtentBytes at most, and may span unselected gaps of maxGapBytes, which cost less time than a request.
	maxExtentBytes = 4 << 20
	maxGapBytes    = 256 << 10
	// The runs of a range share rangeReadAheadBytes equally, but each gets two extents.
	rangeReadAheadBytes = 32 << 20
	// Each GET counts as at least minExtentCharge bytes of the read-ahead, which bounds the requests in flight.
	minExtentCharge = 128 << 10
	// prefetchedTableCount is the number of tables of a run whose metadata is read concurrently.
	prefetchedTableCount = 8
	// requestTimeout bounds one GET, with its retries.
	requestTimeout = 2 * time.Minute
)

// scan is the state that the tasks of one ScanSelection share.
type scan struct {
	*Reader
	selection      keyselect.Selection
	checkCancelled func() error
	// isClosed ends the tasks that read ahead.
	isClosed atomic.Bool
}

func (s *scan) getPollDeadline() time.Time { return s.store.Scheduler.Now().Add(cancellationInterval) }

// openRange starts a task for each run of the range, and returns the merge of their selected blocks.
func (s *scan) openRange(entry snapshotstore.Entry, bounds keyspace.Span) (table.Iterator, error) {
	m, err := s.manifests.GetValue(entry.Span.Start, func() (manifest.Manifest, int64, error) {
		content, err := s.store.ReadContent(snapshotstore.GetLocation(s.descriptor), entry)
		return content.Manifest, content.EstimateMemory(), err
	})
	if err != nil {
		return nil, err
	}
	iterators := make([]table.Iterator, len(m.Runs))
	for index, run := range m.Runs {
		stream := &runStream{scan: s, deletions: m.Deletions, bounds: bounds, budgetBytes: max(rangeReadAheadBytes/int64(len(m.Runs)), 2*maxExtentBytes)}
		stream.budget, stream.extents = sched.NewSemaphore(s.store.Scheduler, stream.budgetBytes), sched.NewQueue[extent](s.store.Scheduler)
		var references []*manifest.Reference
		overlapping := run.SelectOverlapping(bounds)
		for i := range overlapping {
			if reference := &overlapping[i]; stream.mayHaveSelectedKeys(reference, reference.Span) {
				references = append(references, reference)
				stream.tables = append(stream.tables, sched.NewFuture[*table.Cursor](s.store.Scheduler))
			}
		}
		if len(references) > 0 {
			s.store.Scheduler.Go(func() { stream.fetchTables(references) })
		}
		iterators[index] = table.Concatenate(table.Forward, len(references), func(i int) (table.Iterator, error) { return stream.openTable(i, references[i]) })
	}
	return table.Merge(table.Forward, iterators...), nil
}

// extent is a GET for the selected blocks among its bytes.
type extent struct {
	data           *sched.Future[[]byte]
	offset, charge int64
	unreadCount    int
}

// runStream connects the task that fetches a run with the iterators of its tables, whose table.BlockSource it is.
type runStream struct {
	*scan
	deletions   deletion.Map
	bounds      keyspace.Span
	budget      *sched.Semaphore
	budgetBytes int64
	// tables has a cursor for each reference, which lists all its selected blocks.
	tables  []*sched.Future[*table.Cursor]
	extents *sched.Queue[extent]

	// Only the iterators use these.
	reference *manifest.Reference
	received  []extent
	current   extent
	data      []byte
}

func (s *runStream) mayHaveSelectedKeys(reference *manifest.Reference, span keyspace.Span) bool {
	return s.selection.MayOverlap(span) && !s.deletions.CoversSpan(span, reference.Table.LastDeletion)
}

func (s *runStream) readTable(t *manifest.Table, offset, length int64, verify func([]byte) error) ([]byte, error) {
	request := objstore.ReadRequest{Priority: s.store.Priority, Name: s.index.GetObjectName(t.Object), Offset: t.Offset + offset, Length: length}
	return s.store.Objects.Read(request, verify, s.store.Scheduler.Now().Add(requestTimeout))
}

func (s *runStream) getMetadata(t *manifest.Table) (table.Metadata, error) {
	return s.metadata.GetValue(*t, func() (metadata table.Metadata, _ int64, err error) {
		if err = t.Info.Validate(); err == nil {
			_, err = s.readTable(t, t.Info.GetMetadataOffset(), t.Info.MetadataSize, func(data []byte) (err error) {
				metadata, err = table.ParseMetadata(t.Info, data)
				return err
			})
		}
		return metadata, t.Info.MetadataSize, err
	})
}

// fetchTables starts the GETs of the references in order, as far ahead of the iterators as the budget allows.
func (s *runStream) fetchTables(references []*manifest.Reference) {
	var downloads []*sched.Future[table.Metadata]
	for index, reference := range references {
		for _, next := range references[index+len(downloads) : min(index+prefetchedTableCount, len(references))] {
			downloads = append(downloads, startTask(s.store.Scheduler, func() (table.Metadata, error) { return s.getMetadata(&next.Table) }))
		}
		metadata, err := downloads[0].Wait(time.Time{})
		downloads[0], downloads = nil, downloads[1:]
		var cursor *table.Cursor
		var groups []table.BlockList
		if err == nil {
			cursor = metadata.NewCursor(reference.Span.Intersect(s.bounds), table.Forward)
			cursor.SetFilter(func(span keyspace.Span) bool { return s.mayHaveSelectedKeys(reference, span) })
			groups, err = groupBlocks(cursor)
		}
		if len(groups) == 0 {
			// The cursor would keep the metadata until the iterator gets here.
			cursor = nil
		}
		if s.tables[index].Resolve(cursor, err); err != nil || s.isClosed.Load() {
			return
		}
		for _, blocks := range groups {
			if !s.startFetch(&reference.Table, blocks) {
				return
			}
		}
	}
}

// groupBlocks lists all blocks of cursor, and returns a copy of those of each GET.
func groupBlocks(cursor *table.Cursor) (groups []table.BlockList, _ error) {
	for index := 0; ; index++ {
		block := cursor.PeekBlock(index)
		if block == nil {
			return groups, cursor.GetError()
		}
		if last := len(groups) - 1; last >= 0 {
			offset, length := groups[last].GetExtent()
			if gap := block.Offset - offset - length; gap >= 0 && gap <= maxGapBytes && length+gap+block.Length <= maxExtentBytes {
				groups[last] = append(groups[last], *block)
				continue
			}
		}
		groups = append(groups, table.BlockList{*block})
	}
}

// startFetch waits for the budget, and reports false if the scan ends first.
func (s *runStream) startFetch(t *manifest.Table, blocks table.BlockList) bool {
	offset, length := blocks.GetExtent()
	charge := min(max(length, minExtentCharge), s.budgetBytes)
	for !s.budget.Acquire(charge, s.getPollDeadline()) && !s.isClosed.Load() {
	}
	if s.isClosed.Load() {
		return false
	}
	data := startTask(s.store.Scheduler, func() ([]byte, error) { return s.readTable(t, offset, length, blocks.Verify) })
	s.extents.Push(extent{data: data, offset: offset, charge: charge, unreadCount: len(blocks)})
	return true
}

func (s *runStream) openTable(index int, reference *manifest.Reference) (table.Iterator, error) {
	s.reference = reference
	cursor, err := awaitResult(s.scan, s.tables[index])
	if err != nil {
		return nil, s.WrapError(err)
	} else if s.tables[index] = nil; cursor == nil {
		return table.Merge(table.Forward), nil
	}
	span := reference.Span.Intersect(s.bounds)
	entries := s.deletions.Filter(table.NewIterator(cursor, s), span, reference.Table.LastDeletion, table.Forward)
	if segment := s.selection.FindSegment(span.Start); segment.Kind == keyselect.Selected && (keyspace.Span{End: segment.End}).ContainsSpan(span) {
		return entries, nil
	}
	return &selectingIterator{entries, s.selection.NewMatcher()}, nil
}

// selectingIterator removes the other keys of the selected blocks. They must not enter the merge: they can precede their
// block's bound, and a newer entry of theirs can be in an omitted block.
type selectingIterator struct {
	table.Iterator
	matcher *keyselect.Matcher
}

func (it *selectingIterator) Next() bool {
	for it.Iterator.Next() {
		if key, _, _ := it.GetEntry(); it.matcher.MatchKey(key) {
			return true
		}
	}
	return false
}

// ReadBlock implements table.BlockSource. It requires that every block of every table is read, in order.
func (s *runStream) ReadBlock(cursor *table.Cursor) (_ []byte, err error) {
	if s.current.unreadCount == 0 {
		for s.Release(); len(s.received) == 0; s.received = s.extents.TakeAll(nil, s.getPollDeadline()) {
			if err := s.checkCancelled(); err != nil {
				return nil, err
			}
		}
		s.current, s.received = s.received[0], s.received[1:]
		if s.data, err = awaitResult(s.scan, s.current.data); err != nil {
			return nil, err
		}
	}
	s.current.unreadCount--
	return cursor.PeekBlock(0).Slice(s.data, s.current.offset), nil
}

// WrapError implements table.BlockSource.
func (s *runStream) WrapError(err error) error {
	return fmt.Errorf("cold data in span %s: %w", s.reference.Span, err)
}

// Release implements table.BlockSource.
func (s *runStream) Release() {
	objstore.RecycleBuffer(s.data)
	s.budget.Release(s.current.charge)
	s.data, s.current = nil, extent{}
}
