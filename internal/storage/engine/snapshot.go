package engine

import (
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// minSortedRunLength is the number of unsorted records from which an iterator keeps its sort result for later iterators.
// Without that, every page of a scan would sort the whole of a large memtable.
const minSortedRunLength = 4096

const prefetchDistance = 4

// sortedRun orders the records between the previous run's end and its own.
type sortedRun struct {
	locations []location
	end       arenaPosition
	isShared  bool
}

// MemtableSnapshot is a memtable at one instant. It is thread-safe, also while the memtable takes writes. The zero value is empty.
type MemtableSnapshot struct {
	arena         arena
	memtable      *Memtable
	generation    keyspace.Generation
	deletions     deletion.Map
	oldestWriteAt int64
	marks         []changeMark
	dataBytes     int64
}

// GetDataBytes is as for Memtable.
func (s MemtableSnapshot) GetDataBytes() int64 { return s.dataBytes }

// GetOldestWriteTime is as for Memtable.
func (s MemtableSnapshot) GetOldestWriteTime() int64 { return s.oldestWriteAt }

// GetGeneration returns the generation of all writes in the snapshot.
func (s MemtableSnapshot) GetGeneration() keyspace.Generation { return s.generation }

// HasSameEntries reports whether both are snapshots of one memtable, with no write or range deletion between them.
func (s MemtableSnapshot) HasSameEntries(other MemtableSnapshot) bool {
	return s.memtable == other.memtable && s.arena.recordCount == other.arena.recordCount && s.deletions == other.deletions &&
		len(s.marks) == len(other.marks)
}

// Snapshot returns the current contents in constant time.
func (m *Memtable) Snapshot() MemtableSnapshot {
	m.snapshotCount.Add(1)
	return MemtableSnapshot{
		arena: m.arena, memtable: m, generation: m.generation, deletions: m.deletions, oldestWriteAt: m.oldestWriteAt, marks: m.marks,
		dataBytes: m.dataBytes,
	}
}

// NewIterator iterates over the newest write of each key in span. The sort is deferred to the first call of Next.
func (s MemtableSnapshot) NewIterator(span keyspace.Span, direction table.Direction) table.Iterator {
	return table.Concatenate(direction, min(s.arena.recordCount, 1), func(int) (table.Iterator, error) {
		return s.SortEntries(span, direction), nil
	})
}

// SortEntries is NewIterator without deferring the sort. The iterator refers to s, which must not be the zero value.
func (s *MemtableSnapshot) SortEntries(span keyspace.Span, direction table.Direction) table.Iterator {
	return s.mergeRuns(s.listRuns(span, func() {}), span, direction, nil)
}

// SortForFlush is a forward SortEntries for a span that holds nearly all records. Its iterator also loads the memtable
// of next, which may be nil, into the CPU cache: the sort would otherwise spend half of its time waiting for memory.
func (s *MemtableSnapshot) SortForFlush(span keyspace.Span, next *MemtableSnapshot) table.Iterator {
	var lookahead *arena
	if next != nil && next.arena.recordCount < minSortedRunLength {
		lookahead = &next.arena
	}
	return s.mergeRuns(s.listRuns(keyspace.Span{}, func() {}), span, table.Forward, lookahead)
}

func (s *MemtableSnapshot) mergeRuns(runs []sortedRun, span keyspace.Span, direction table.Direction, lookahead *arena) table.Iterator {
	newestFirst := make([]table.Iterator, 0, 1)
	for _, run := range slices.Backward(runs) {
		locations := run.locations[s.searchRun(run, span.Start):]
		if span.End != "" {
			locations = locations[:s.searchRun(sortedRun{locations: locations}, span.End)]
		}
		iterator := &runIterator{arena: &s.arena, locations: locations, direction: direction}
		if !run.isShared {
			iterator.owned, iterator.lookahead.arena = run.locations, lookahead
		}
		if s.deletions.OverlapsSpan(span, 0) {
			newestFirst = append(newestFirst, visibleRecordIterator{iterator, s.deletions})
		} else {
			newestFirst = append(newestFirst, iterator)
		}
	}
	return table.Merge(direction, newestFirst...)
}

// SortInSteps does the sorting of later iterators in advance, and calls yield between steps of about a millisecond at most.
func (s MemtableSnapshot) SortInSteps(yield func()) {
	if s.arena.recordCount >= minSortedRunLength {
		new(s).listRuns(keyspace.Span{}, yield) // The copy keeps s on the stack for a small memtable.
	}
}

// listRuns returns runs, oldest first, that cover the snapshot's records in span.
func (s *MemtableSnapshot) listRuns(span keyspace.Span, yield func()) []sortedRun {
	shared := s.memtable.sortedRuns.Load()
	var runs []sortedRun
	var start arenaPosition
	if shared != nil {
		for _, run := range *shared {
			if run.end.recordCount <= s.arena.recordCount {
				runs, start = append(runs, run), run.end
			}
		}
	}
	// A snapshot that is older than the last shared run cannot extend the list.
	isShared := s.arena.recordCount-start.recordCount >= minSortedRunLength && (shared == nil || len(runs) == len(*shared))
	if isShared {
		span = keyspace.Span{}
	}
	runs = append(runs, sortRecords(&s.arena, start, span, yield))
	if isShared {
		runs[len(runs)-1].isShared = true
		s.memtable.sortedRuns.CompareAndSwap(shared, new(runs))
	}
	return runs
}

func (s *MemtableSnapshot) searchRun(run sortedRun, key keyspace.Key) int {
	return sort.Search(len(run.locations), func(i int) bool {
		return string(getRecordKey(s.arena.getRecord(run.locations[i]))) >= string(key)
	})
}

type runIterator struct {
	arena     *arena
	locations []location // not yet visited
	owned     []location // recycled after the last entry
	direction table.Direction
	current   location
	lookahead arenaLoader
}

// arenaLoader loads an arena, which may be nil, in steps that are too small to stall the CPU.
type arenaLoader struct {
	*arena
	nextChunkIndex int
	unloaded       []byte
}

func (l *arenaLoader) loadStep() {
	const stepBytes = 256
	if len(l.unloaded) == 0 {
		if l.arena == nil || l.nextChunkIndex > len(l.closedChunks) {
			return
		}
		l.unloaded = l.getChunk(l.nextChunkIndex)
		l.nextChunkIndex++
	}
	size := min(len(l.unloaded), stepBytes)
	prefetch.LoadAll(l.unloaded[:size])
	l.unloaded = l.unloaded[size:]
}

func (it *runIterator) Next() bool {
	last := len(it.locations) - 1
	switch {
	case last < 0:
		locationPool.Recycle(it.owned)
		it.owned = nil
		return false
	case it.direction == table.Reverse:
		it.current, it.locations = it.locations[last], it.locations[:last]
	default:
		it.current, it.locations = it.locations[0], it.locations[1:]
		it.lookahead.loadStep()
		// In key order, the records are scattered over the arena. Those of a short run were just loaded by its sort.
		if last > prefetchDistance && it.owned == nil {
			prefetch.LoadSlice(it.arena.getRecord(it.locations[prefetchDistance]))
		}
	}
	return true
}

func (it *runIterator) GetEntry() (key, value []byte, isTombstone bool) {
	return parseRecord(it.arena.getRecord(it.current))
}

func (it *runIterator) GetWriteOrder() int64 { return int64(it.current) }

func (it *runIterator) GetError() error { return nil }
