package replica

import (
	"math"
	"slices"
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

const (
	// maxStagedWriteCount bounds what an overload or a lagging member keeps staged.
	maxStagedWriteCount = 8 << 10
	// steadyGroupLength is the least number of new writes at which a SteadyState is due for a merge.
	steadyGroupLength = 56
)

// Stage holds the data of a log's staged entries, behind the last record of a memtable. The zero value is closed.
type Stage struct {
	// writes belong to entryCount entries. The first appliedCount writes are published.
	writes                   []rangestate.StagedWrite
	entryCount, appliedCount int16
	// startCount and dueCount are the lengths of writes at the start of a steady state, and from which IsMergeDue is true.
	startCount, dueCount int16
	records              engine.RecordStage
}

var stagedWritePool bytepool.Sized[rangestate.StagedWrite]

func (s *Stage) openMemtable(memtable *engine.Memtable) {
	const spareWriteCount = 8
	s.records.Open(memtable)
	s.writes = stagedWritePool.Take(steadyGroupLength + spareWriteCount)
}

func (s *Stage) isOpen() bool { return s.records.IsOpen() }

func (s *Stage) listUnapplied() []rangestate.StagedWrite { return s.writes[s.appliedCount:] }

// CanAddBatch reports whether batch has only small puts and deletes inside span, and the stage has space for them.
func (s *Stage) CanAddBatch(batch *rangestate.WriteBatch, span *keyspace.InlineSpan) bool {
	if len(batch.Writes) == 0 || batch.Size > math.MaxUint16 || len(s.writes)+len(batch.Writes) > maxStagedWriteCount {
		return false
	}
	for i := range batch.Writes {
		switch write := &batch.Writes[i]; {
		case write.Kind != rangestate.WritePut && write.Kind != rangestate.WriteDelete:
			return false
		case engine.GetRecordSize(write.GetDataSize()) > engine.MaxStagedRecordSize:
			return false
		case uint64(write.DeduplicationTime-batch.Horizon) > math.MaxUint32:
			return false
		case !span.Contains(batch.GetKey(write)):
			return false
		}
	}
	return true
}

// AddBatch stages an entry that CanAddBatch has admitted.
func (s *Stage) AddBatch(batch *rangestate.WriteBatch) {
	length := len(s.writes)
	if length+len(batch.Writes) > cap(s.writes) {
		s.growWrites(len(batch.Writes))
	}
	s.writes = s.writes[:length+len(batch.Writes)]
	added := s.writes[length:]
	for i := range added {
		write, staged := &batch.Writes[i], &added[i]
		staged.ID = write.ID
		staged.Stamp = write.DeduplicationTime
		staged.HorizonDistance = uint32(write.DeduplicationTime - batch.Horizon)
		staged.RecordSize = uint16(engine.GetRecordSize(write.GetDataSize()))
		staged.EntrySize = 0
		s.records.AddRecord(batch.GetKey(write), batch.GetValue(write), write.Kind == rangestate.WriteDelete)
	}
	added[len(added)-1].EntrySize = uint16(batch.Size)
	s.entryCount++
}

func (s *Stage) growWrites(addedCount int) {
	previous := s.writes
	s.writes = append(stagedWritePool.Take(len(previous)+len(previous)/2+addedCount), previous...)
	stagedWritePool.Recycle(previous)
}

// scheduleMerge starts a steady state. A merge visits the uncommitted writes too, so in an overload it waits for more
// new ones.
func (s *Stage) scheduleMerge() {
	s.startCount = int16(len(s.writes))
	s.dueCount = int16(len(s.writes) + max(steadyGroupLength-len(s.listUnapplied()), len(s.listUnapplied())/2))
}

// IsMergeDue reports whether the stage of a SteadyState has gained enough writes for a merge.
func (s *Stage) IsMergeDue() bool { return len(s.writes) >= int(s.dueCount) }

// findMaxHorizon returns the highest horizon of an unapplied entry, or zero.
func (s *Stage) findMaxHorizon() (horizon kv.DeduplicationTime) {
	unapplied := s.listUnapplied()
	for i := range unapplied {
		horizon = max(horizon, unapplied[i].GetHorizon())
	}
	return horizon
}

// countPrefixWrites returns the number of writes in the first prefixCount of the entryCount entries of writes.
// It searches from the nearer end.
func countPrefixWrites(writes []rangestate.StagedWrite, prefixCount, entryCount int) (length int) {
	if suffixCount := entryCount - prefixCount; suffixCount < prefixCount {
		for length = len(writes); suffixCount > 0; {
			length--
			if writes[length-1].EntrySize != 0 {
				suffixCount--
			}
		}
		return length
	}
	for ; prefixCount > 0; length++ {
		if writes[length].EntrySize != 0 {
			prefixCount--
		}
	}
	return length
}

// keepNewestEntries forgets the others, which are applied.
func (s *Stage) keepNewestEntries(keptCount int) {
	droppedCount := countPrefixWrites(s.writes, int(s.entryCount)-keptCount, int(s.entryCount))
	if kept := s.writes[droppedCount:]; len(kept) > max(droppedCount, steadyGroupLength) {
		s.writes = kept
	} else {
		s.writes = s.writes[:copy(s.writes, kept)]
	}
	s.entryCount = int16(keptCount)
	s.appliedCount -= int16(droppedCount)
}

// encodeEntries passes the data of the oldest entryCount entries to add, each in a buffer of pool.
func (s *Stage) encodeEntries(entryCount int, pool *consensus.BufferPool, add func(data []byte)) {
	writes, byteCount := s.writes, 0
	for i := range writes {
		byteCount += int(writes[i].RecordSize)
	}
	endsEntry := func(write rangestate.StagedWrite) bool { return write.EntrySize != 0 }
	var data []byte
	for record := range s.records.ListRecords(byteCount) {
		if entryCount == 0 {
			return
		}
		staged := &writes[0]
		if data == nil {
			size := writes[slices.IndexFunc(writes, endsEntry)].EntrySize
			data = rangestate.BeginWriteBatch(pool.Take(int(size)), staged.GetHorizon())
		}
		write := rangestate.Write{
			ID: staged.ID, DeduplicationTime: staged.Stamp, Kind: rangestate.WritePut, Key: record.Key, Value: record.Value,
		}
		if record.IsTombstone {
			write.Kind = rangestate.WriteDelete
		}
		data = rangestate.AppendWrite(data, write)
		writes = writes[1:]
		if staged.EntrySize != 0 {
			add(data)
			data = nil
			entryCount--
		}
	}
}

// discardEntries closes an open stage.
func (s *Stage) discardEntries() {
	s.records.Close()
	stagedWritePool.Recycle(s.writes)
	*s = Stage{}
}

// PrefetchAppend starts loading the memory that an entry of size bytes will fill.
func (s *Stage) PrefetchAppend(size int) {
	s.records.Prefetch(size)
	prefetch.LoadSpare(s.writes, 2*unsafe.Sizeof(rangestate.StagedWrite{}))
}

// ListPages adds the addresses that the next entry will fill.
func (s *Stage) ListPages(list prefetch.PageList) prefetch.PageList {
	return prefetch.AddSpare(s.records.ListPages(list), s.writes)
}
