package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// A busy range stages its entries of small puts and deletes: their keys and values go straight to the end of the open memtable,
// where no reader sees them, and the log has no other copy. Applying such an entry only records its IDs and publishes its records.
// Whatever else needs the entries encodes them again (journal/staged-entries.md).
const (
	// stagedGroupLength is the number of writes at which a follower stops deferring their apply.
	stagedGroupLength = 24
	// maxStagedWriteCount bounds what a lagging member keeps staged.
	maxStagedWriteCount = 128
	// stageDelayDivisor gives the entries to wait after one that cannot be staged, as a share of Options.FrequentWriteCount.
	stageDelayDivisor = 8
)

// stagedWrite is what a write has beyond its record.
type stagedWrite struct {
	id    kv.OperationID
	stamp kv.DeduplicationTime
	// horizonDistance is stamp less the horizon of its entry.
	horizonDistance uint32
	recordSize      uint16
	// entrySize is the size of the encoded entry in its last write, and zero in the others.
	entrySize uint16
}

func (w *stagedWrite) getHorizon() kv.DeduplicationTime {
	return w.stamp - kv.DeduplicationTime(w.horizonDistance)
}

// stagedLog holds the data of the group's staged entries. It is open only while the newest memtable is mutable, the scope
// is the one that it was opened in, and every earlier entry is applied.
type stagedLog struct {
	// writes belong to entryCount entries. The first appliedCount writes are published.
	writes                   []stagedWrite
	entryCount, appliedCount int16
	// delay is the number of entries to leave unstaged, so that a mix of kinds does not convert entries back and forth.
	delay   uint8
	records engine.RecordStage
}

var stagedWritePool bytepool.Sized[stagedWrite]

// measureRecords returns the size of the batch's records, or zero if the batch cannot be staged.
func (r *Replica) measureRecords(batch *rangestate.WriteBatch) (byteCount int) {
	if batch.Size > math.MaxUint16 || len(r.stage.writes)+len(batch.Writes) > maxStagedWriteCount {
		return 0
	}
	for i := range batch.Writes {
		write := &batch.Writes[i]
		size := engine.GetRecordSize(write.GetDataSize())
		if write.Kind != rangestate.WritePut && write.Kind != rangestate.WriteDelete || size > engine.MaxStagedRecordSize ||
			uint64(write.DeduplicationTime-batch.Horizon) > math.MaxUint32 || !r.scope.Span.Contains(batch.GetKey(write)) {
			return 0
		}
		byteCount += size
	}
	return byteCount
}

// tryStageBatch reports whether the stage has taken the data of the next entry, which the caller then adds to the group.
func (r *Replica) tryStageBatch(batch *rangestate.WriteBatch, scratch *Scratch) (isStaged bool) {
	if !r.group.CanStageEntry() && !r.canEmptyLog() {
		return false
	}
	byteCount := r.admitToStage(batch, scratch)
	if isStaged = byteCount > 0 && r.ensureStage(byteCount); !isStaged && byteCount > 0 && r.canEmptyLog() {
		r.applyCommitted(scratch)
		r.compactReplicatedLog()
		isStaged = r.ensureStage(byteCount)
	}
	if isStaged {
		r.stageBatch(batch)
	}
	return isStaged
}

// canEmptyLog reports whether the replica is a follower whose log holds only write batches that are committed, and that every member has.
func (r *Replica) canEmptyLog() bool {
	return !r.isLeader && r.replicatedIndex >= r.persistedIndex && r.lastCommandIndex <= r.applied.Index &&
		r.group.CountCommitted() == int(r.persistedIndex-r.applied.Index)
}

// admitToStage returns the argument of ensureStage, or zero if the batch is to be an ordinary entry.
func (r *Replica) admitToStage(batch *rangestate.WriteBatch, scratch *Scratch) (byteCount int) {
	if !r.stage.records.IsOpen() && (!scratch.MayDeferApply || !r.scope.HasPlainWrites() || !r.hasFrequentWrites() || r.isLeader && r.versions != nil) {
		return 0
	}
	if byteCount = r.measureRecords(batch); byteCount == 0 || byteCount > engine.MaxStagedBytes {
		r.stage.delay = uint8(cmp.Or(r.options.FrequentWriteCount, defaultFrequentWriteCount) / stageDelayDivisor)
		return 0
	}
	if r.stage.delay > 0 {
		r.stage.delay--
		return 0
	}
	return byteCount
}

// ensureStage reports whether stageBatch may follow, for a batch with records of byteCount bytes.
func (r *Replica) ensureStage(byteCount int) bool {
	stage := &r.stage
	if !r.group.CanStageEntry() {
		return false
	}
	if !stage.records.IsOpen() {
		if !r.memtables.hasMutable(r.scope.Generation) || !r.memtables[0].HasRecords() {
			return false
		}
		stage.records.Open(r.memtables[0].Memtable)
		stage.writes = stagedWritePool.Take(stagedGroupLength)
	}
	return stage.records.HasCapacity(byteCount)
}

func (r *Replica) stageBatch(batch *rangestate.WriteBatch) {
	stage := &r.stage
	length := len(stage.writes)
	if length+len(batch.Writes) > cap(stage.writes) {
		stage.writes = slices.Grow(stage.writes, len(batch.Writes))
	}
	stage.writes = stage.writes[:length+len(batch.Writes)]
	added := stage.writes[length:]
	for i := range added {
		write, staged := &batch.Writes[i], &added[i]
		staged.id, staged.stamp, staged.horizonDistance = write.ID, write.DeduplicationTime, uint32(write.DeduplicationTime-batch.Horizon)
		staged.recordSize, staged.entrySize = uint16(engine.GetRecordSize(write.GetDataSize())), 0
		stage.records.AddRecord(batch.GetKey(write), batch.GetValue(write), write.Kind == rangestate.WriteDelete)
	}
	added[len(added)-1].entrySize = uint16(batch.Size)
	stage.entryCount++
}

// applyStaged applies the committed entries, which are staged, up to one with a repeated or expired write. The caller applies
// that entry in the ordinary way, for which its earlier writes are then repeated ones, with the same status.
func (r *Replica) applyStaged(scratch *Scratch) {
	stage, entryCount, writeCount := &r.stage, r.group.CountCommitted(), 0
	for index := int(stage.appliedCount); entryCount > 0; index++ {
		write := &stage.writes[index]
		if !r.deduplicator.RecordNewWrite(write.getHorizon(), write.stamp, write.id) {
			break
		}
		stage.records.PublishRecord(int(write.recordSize))
		if writeCount++; write.entrySize == 0 {
			continue
		}
		r.applied.Index++
		r.group.MarkApplied(nil)
		r.unappliedBytes -= int64(write.entrySize)
		if r.isLeader && r.takeProposal(r.applied).callCount > 0 {
			scratch.statuses = append(scratch.statuses[:0], make([]kv.Status, writeCount)...)
			r.completeWrites(scratch.statuses)
		}
		stage.appliedCount, entryCount, writeCount = int16(index+1), entryCount-1, 0
	}
	if r.reportGrowth(&r.memtables[0]); !r.isLeader {
		r.getFreshStamp()
	}
}

// trimStage forgets the entries that the group has compacted.
func (r *Replica) trimStage() {
	stage, keptCount := &r.stage, int16(r.group.CountStaged())
	if keptCount == 0 {
		stage.writes = stage.writes[:0]
		stage.entryCount, stage.appliedCount = 0, 0
		return
	}
	length := 0
	for ; stage.entryCount > keptCount; length++ {
		if stage.writes[length].entrySize != 0 {
			stage.entryCount--
		}
	}
	stage.writes = stage.writes[:copy(stage.writes, stage.writes[length:])]
	stage.appliedCount -= int16(length)
}

// closeStage makes all entries ordinary ones. It precedes any other change of the open memtable or of the scope.
func (r *Replica) closeStage() {
	if r.stage.records.IsOpen() {
		if r.group.UnstageEntries(); r.stage.records.IsOpen() {
			r.stage.discardEntries()
		}
	}
}

func (s *stagedLog) discardEntries() {
	s.records.Close()
	stagedWritePool.Recycle(s.writes)
	*s = stagedLog{delay: s.delay}
}

// entryStage implements consensus.EntryStage.
type entryStage Replica

func (r *entryStage) TakeEntries(add func(data []byte)) {
	writes, byteCount := r.stage.writes, 0
	for i := range writes {
		byteCount += int(writes[i].recordSize)
	}
	var data []byte
	for record := range r.stage.records.ListRecords(byteCount) {
		staged := &writes[0]
		if data == nil {
			last := slices.IndexFunc(writes, func(write stagedWrite) bool { return write.entrySize != 0 })
			data = rangestate.BeginWriteBatch(r.pool.Take(int(writes[last].entrySize)), staged.getHorizon())
		}
		write := rangestate.Write{ID: staged.id, DeduplicationTime: staged.stamp, Kind: rangestate.WritePut, Key: record.Key, Value: record.Value}
		if record.IsTombstone {
			write.Kind = rangestate.WriteDelete
		}
		if data, writes = rangestate.AppendWrite(data, write), writes[1:]; staged.entrySize != 0 {
			add(data)
			data = nil
		}
	}
	r.stage.discardEntries()
}

var _ consensus.EntryStage = (*entryStage)(nil)
