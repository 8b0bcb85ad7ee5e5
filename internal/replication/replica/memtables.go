package replica

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

type memtable struct {
	*engine.Memtable
	// accountedBytes is the size that the host was told of.
	accountedBytes int64
	// isCaptured is set once a checkpoint is flushing the memtable, which then takes no more writes.
	isCaptured bool
	// deletedBytes is the data that the memtable had at the last deletion of the whole range.
	deletedBytes int64
}

// memtableList is newest first. Each memtable holds writes of one generation, all inside the replica's span.
type memtableList []memtable

func (l memtableList) hasMutable(generation keyspace.Generation) bool {
	return len(l) > 0 && !l[0].isCaptured && l[0].GetGeneration() == generation
}

func (l *memtableList) getMutable(generation keyspace.Generation, expectedBytes int64) *memtable {
	if !l.hasMutable(generation) {
		*l = slices.Insert(*l, 0, memtable{Memtable: engine.NewMemtable(generation)})
		(*l)[0].SetExpectedBytes(expectedBytes)
	}
	return &(*l)[0]
}

// estimateProposalTime returns when the leader proposed a write batch, on this node's wall clock. A replay after a
// restart, or a follower that catches up, applies the batch much later.
func (r *Replica) estimateProposalTime(batch []byte) time.Time {
	proposalStamp := rangestate.GetBatchHorizon(batch) + kv.DeduplicationTime(r.options.DeduplicationWindow.Milliseconds())
	// Stamps are whole milliseconds, so the age is rounded up: a recovery point must not claim the write.
	age := max(r.host.AdvanceStamp(0)-proposalStamp, 0) + 1
	return r.host.GetTime().Add(-time.Duration(age) * time.Millisecond)
}

func (r *Replica) searchMemtables(key []byte) ([]byte, table.Presence) {
	for i := range r.memtables {
		value, presence := r.memtables[i].Get(key)
		// The open generation is never hidden, which spares most gets a cache miss in the state.
		if generation := r.memtables[i].GetGeneration(); presence != table.Absent &&
			(generation == r.scope.Generation || generation >= keyspace.Generation(r.state.GenerationFloors.Find(key))) {
			return value, presence
		}
	}
	return nil, table.Absent
}

func (l memtableList) takeSnapshots() []engine.MemtableSnapshot {
	snapshots := make([]engine.MemtableSnapshot, len(l))
	for i := range l {
		snapshots[i] = l[i].Snapshot()
	}
	return snapshots
}

// dropOldestMemtables removes memtables whose data is in hot tables now, or obsolete.
func (r *Replica) dropOldestMemtables(count int) {
	keptCount := len(r.memtables) - count
	if keptCount == 0 {
		r.closeStage()
	}
	for _, dropped := range r.memtables[keptCount:] {
		r.host.AddMemtableBytes(-dropped.accountedBytes)
		r.flushedBytes = max(dropped.GetDataBytes(), r.flushedBytes/2)
		dropped.Release()
	}
	if r.memtables = slices.Delete(r.memtables, keptCount, len(r.memtables)); keptCount <= len(r.inlineMemtables) {
		// The list may have outgrown the inline array, whose stale element would keep its memtable alive.
		clear(r.inlineMemtables[keptCount:])
		r.memtables = append(r.inlineMemtables[:0], r.memtables...)
	} else {
		clear(r.inlineMemtables[:])
	}
}

// GetMemtableBytes returns the memory of the replica's memtables.
func (r *Replica) GetMemtableBytes() (total int64) {
	for i := range r.memtables {
		total += r.memtables[i].accountedBytes
	}
	return total
}

// HasSealedMemtable reports whether data of a sealed generation is only in memory.
func (r *Replica) HasSealedMemtable() bool {
	return len(r.memtables) > 0 && r.memtables[len(r.memtables)-1].GetGeneration() != r.state.OpenGeneration
}
