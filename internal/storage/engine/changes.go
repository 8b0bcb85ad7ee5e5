package engine

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// A memtable holds exactly the effective writes in log order, so it is the change log until it is flushed. In a range
// with a feed, the flush also writes a change table. Each entry of that is a chunk: the changes of whole log entries,
// under the big-endian sequence of the last one. Its reference is in the hot list, so it is checkpointed, clipped,
// merged and sent like any other, but reads of keys skip it.

const (
	// minChunkBytes is also about the most that a consumer at the end of a memtable reads again.
	minChunkBytes = 4 << 10
	// changeMarkBytes estimates the memory of a changeMark.
	changeMarkBytes = 96
)

// changeMark ends a chunk of a memtable.
type changeMark struct {
	end       arenaPosition
	dataBytes int64
	// spanChange, if set, follows the chunk's records. spanChangeCount includes it and all earlier ones.
	spanChange      *feedmeta.Change
	spanChangeCount int
}

func (m changeMark) countChanges() int { return m.end.recordCount + m.spanChangeCount }

func getLastMark(marks []changeMark) changeMark {
	if len(marks) == 0 {
		return changeMark{}
	}
	return marks[len(marks)-1]
}

func (a *arena) getEnd() arenaPosition {
	return arenaPosition{a.recordCount, len(a.closedChunks), len(a.openChunk)}
}

// MarkEntryEnd follows the writes of each log entry in a range with a feed.
func (m *Memtable) MarkEntryEnd() {
	if last := getLastMark(m.marks); m.dataBytes-last.dataBytes >= minChunkBytes {
		m.marks = append(m.marks, changeMark{end: m.getEnd(), dataBytes: m.dataBytes, spanChangeCount: last.spanChangeCount})
		m.chunkBytes += changeMarkBytes
	}
}

// AddSpanChange records a change for feeds. It changes no key, but counts as data, so that it is flushed and uploaded.
func (m *Memtable) AddSpanChange(kind feedmeta.Kind, span keyspace.Span) {
	byteCount := int64(len(span.Start) + len(span.End) + 1)
	m.dataBytes, m.chunkBytes = m.dataBytes+byteCount, m.chunkBytes+byteCount+changeMarkBytes
	m.marks = append(m.marks, changeMark{
		end: m.getEnd(), dataBytes: m.dataBytes,
		spanChange: new(feedmeta.NewSpanChange(kind, 0, span)), spanChangeCount: getLastMark(m.marks).spanChangeCount + 1,
	})
}

// CountChanges returns the number of writes and span changes.
func (m *Memtable) CountChanges() uint32 {
	return uint32(m.recordCount + getLastMark(m.marks).spanChangeCount)
}

// ChangeInterval selects the changes of a generation that follow its first Start, up to its first End.
type ChangeInterval struct {
	Start uint32 `cbor:"1,keyasint,omitempty"`
	End   uint32 `cbor:"2,keyasint"`
}

// IsChangeTable reports whether the table holds changes instead of keys.
func (r *Reference) IsChangeTable() bool { return r.Changes.End != 0 }

// MemtableChanges is a memtable as a part of the change log. It is valid until the snapshot is released.
type MemtableChanges struct {
	*MemtableSnapshot
	Interval ChangeInterval
}

// ListMemtableChanges numbers the changes of a replica's memtables, and returns them oldest first. No counter is stored:
// the hot list holds the earlier change tables of every generation that is recorded and not uploaded.
func ListMemtableChanges(newestFirst []MemtableSnapshot, hot []Reference) (list []MemtableChanges) {
	for i := range slices.Backward(newestFirst) {
		memtable := &newestFirst[i]
		var start uint32
		if last := len(list) - 1; last >= 0 && list[last].generation == memtable.generation {
			start = list[last].Interval.End
		} else {
			start = CountStoredChanges(hot, memtable.generation)
		}
		count := memtable.arena.recordCount + getLastMark(memtable.marks).spanChangeCount
		list = append(list, MemtableChanges{memtable, ChangeInterval{start, start + uint32(count)}})
	}
	return list
}

// CountStoredChanges returns the number of changes of generation in the change tables of list.
func CountStoredChanges(list []Reference, generation keyspace.Generation) (count uint32) {
	for i := range list {
		if list[i].Generation == generation {
			count = max(count, list[i].Changes.End)
		}
	}
	return count
}

// NewChunkIterator yields the entries of the memtable's change table, without the changes up to after.
func (c MemtableChanges) NewChunkIterator(after feedmeta.Sequence) table.Iterator {
	base := feedmeta.NewSequence(c.generation, c.Interval.Start)
	it := &chunkIterator{arena: &c.arena, sequence: base, after: after, marks: c.marks, chunk: bytepool.Take(2 * minChunkBytes)}
	if count := sort.Search(len(c.marks), func(i int) bool { return base+feedmeta.Sequence(c.marks[i].countChanges()) > after }); count > 0 {
		last := c.marks[count-1]
		it.position, it.sequence, it.marks = last.end, base+feedmeta.Sequence(last.countChanges()), c.marks[count:]
	}
	c.arena.prefetchRecords(it.position)
	return it
}

// DescribeTable returns reference, which names a table of all chunks, as that of a change table.
func (c MemtableChanges) DescribeTable(reference Reference) Reference {
	reference.Changes, reference.OldestWriteAt = c.Interval, c.oldestWriteAt
	return reference
}

type chunkIterator struct {
	arena    *arena
	position arenaPosition
	// sequence is that of the last change before position.
	sequence, after feedmeta.Sequence
	marks           []changeMark
	key             [8]byte
	chunk           []byte
}

func (it *chunkIterator) Next() bool {
	mark := changeMark{end: it.arena.getEnd()}
	if len(it.marks) > 0 {
		mark, it.marks = it.marks[0], it.marks[1:]
	}
	it.chunk = it.chunk[:0]
	for it.position.recordCount < mark.end.recordCount {
		at, _ := it.arena.readRecord(&it.position)
		if it.sequence++; it.sequence <= it.after {
			continue
		}
		key, value, isTombstone := parseRecord(it.arena.getRecord(at))
		change := feedmeta.Change{Kind: feedmeta.KindPut, Sequence: it.sequence, Key: key, Value: value}
		if isTombstone {
			change.Kind = feedmeta.KindDelete
		}
		it.chunk = feedmeta.AppendChange(it.chunk, change)
	}
	if mark.spanChange != nil {
		change := *mark.spanChange
		it.sequence++
		change.Sequence = it.sequence
		it.chunk = feedmeta.AppendChange(it.chunk, change)
	}
	if binary.BigEndian.PutUint64(it.key[:], uint64(it.sequence)); len(it.chunk) == 0 {
		bytepool.Recycle(it.chunk)
		it.chunk = nil
	}
	return len(it.chunk) > 0
}

func (it *chunkIterator) GetEntry() (key, value []byte, isTombstone bool) {
	return it.key[:], it.chunk, false
}

func (it *chunkIterator) GetError() error { return nil }

// GetChunk returns the current entry of an iterator over chunks.
func GetChunk(chunks table.Iterator) (lastSequence feedmeta.Sequence, changes []byte) {
	key, value, _ := chunks.GetEntry()
	return feedmeta.Sequence(binary.BigEndian.Uint64(key)), value
}

// NewChunkIterator yields the chunks with a change after the given one, of a change table that the caller holds.
// They can hold keys outside the reference's span.
func (s *Store) NewChunkIterator(reference Reference, after feedmeta.Sequence) table.Iterator {
	source := s.findTables([]Reference{reference}, 0)[0]
	span := keyspace.Span{Start: keyspace.Key(binary.BigEndian.AppendUint64(nil, uint64(after+1)))}
	if source.file.id.IsOverflow() {
		reader := &overflowReader{source: source}
		assignWindows([]*overflowReader{reader}, s.options.Overflow.GetTargetFileSize())
		return reader.newIterator(span, table.Forward)
	}
	return source.newIterator(span, table.Forward, nil)
}

// InsertChangeTable returns list with the change table of a memtable. That follows the generation's data
// tables, so that the tables of each kind stay adjacent for compactions.
func InsertChangeTable(list []Reference, reference Reference) []Reference {
	index := 0
	for index < len(list) && (list[index].Generation > reference.Generation || list[index].Generation == reference.Generation && !list[index].IsChangeTable()) {
		index++
	}
	return slices.Concat(list[:index], []Reference{reference}, list[index:])
}

// canJoin reports whether one compaction may take two adjacent references of one generation.
func canJoin(newer, older *Reference) bool {
	if !newer.IsChangeTable() && !older.IsChangeTable() {
		return true
	}
	return older.IsChangeTable() && newer.Changes.Start == older.Changes.End && newer.Span == older.Span
}

// compactChangeTables is CompactTables for consecutive change tables with one span. The output is never empty, since it
// also records how many changes its generation has.
func (w *FileWriter) compactChangeTables(inputs []Reference) (Reference, error) {
	newest, oldest := inputs[0], inputs[len(inputs)-1]
	chunks := table.Concatenate(table.Forward, len(inputs), func(index int) (table.Iterator, error) {
		return w.store.NewChunkIterator(inputs[len(inputs)-1-index], 0), nil
	})
	clipped := &clippedChunkIterator{chunks: chunks, positions: feedmeta.NewPositions(newest.Span, 0)}
	output, _, err := w.AddTable(clipped, newest.Generation, newest.Span, newest.CreatedAt)
	output.Changes, output.OldestWriteAt = ChangeInterval{oldest.Changes.Start, newest.Changes.End}, oldest.GetOldestWriteTime()
	return output, err
}

// clippedChunkIterator removes from each chunk the keys without a position.
type clippedChunkIterator struct {
	chunks     table.Iterator
	positions  feedmeta.Positions
	key, chunk []byte
	err        error
}

func (it *clippedChunkIterator) Next() bool {
	if !it.chunks.Next() {
		it.err = it.chunks.GetError()
		return false
	}
	key, changes, _ := it.chunks.GetEntry()
	it.key, it.chunk = key, it.chunk[:0]
	it.err = it.positions.VisitUnread(changes, func(change feedmeta.Change) { it.chunk = feedmeta.AppendChange(it.chunk, change) })
	return it.err == nil
}

func (it *clippedChunkIterator) GetEntry() (key, value []byte, isTombstone bool) {
	return it.key, it.chunk, false
}

func (it *clippedChunkIterator) GetError() error { return it.err }
