package multiraft

import (
	"cmp"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

// A log's tail is its entries after the applied one. It stays in the WAL, and a checkpoint only says where, so that
// its disk space does not grow with the number of flushes and splits.

// tailMark says that the entries from index on are in the WAL records from sequence on. Later writes keep that true.
type tailMark struct {
	index    keyspace.LogIndex
	sequence wal.Sequence
}

// tailLocator follows the start of a tail with constant memory. The older mark is never inside the tail.
type tailLocator struct{ older, newer tailMark }

func (l *tailLocator) addMark(mark tailMark, appliedIndex keyspace.LogIndex) {
	if mark.index == appliedIndex+1 || l.newer.index <= appliedIndex+1 {
		l.older, l.newer = l.newer, mark
	}
}

// findStart returns a sequence at or before all of the tail's records, or zero if the WAL may lack part of it.
func (l *tailLocator) findStart(appliedIndex keyspace.LogIndex) wal.Sequence {
	if l.newer.index <= appliedIndex+1 {
		return l.newer.sequence
	}
	return l.older.sequence
}

// locateTail returns where the tail of a capture starts. A tail in a segment that must be freed is first appended
// again if the disk has space, so that a range that cannot commit does not pin the WAL. It runs under the worker's
// mutex, between batches.
func (s *hostedReplica) locateTail(saved *replica.Checkpoint) wal.Sequence {
	w, appliedIndex := s.worker, saved.Applied.Index
	if len(saved.Entries) > 0 && s.isTailExpired(appliedIndex) && (s.tail.findStart(appliedIndex) == 0 || s.canMoveTail()) {
		w.lastSequence = w.manager.log.Append(replicarecord.AppendLogUpdate(nil, replicarecord.LogUpdate{
			RangeID: s.rangeID, ReplicaID: saved.ReplicaID, HardState: saved.HardState, Entries: saved.Entries,
		}))
		s.tail.addMark(tailMark{appliedIndex + 1, w.lastSequence}, appliedIndex)
		s.oldestSequence = cmp.Or(s.oldestSequence, w.lastSequence)
	}
	return s.tail.findStart(appliedIndex)
}

func (s *hostedReplica) isTailExpired(appliedIndex keyspace.LogIndex) bool {
	return s.tail.findStart(appliedIndex) <= wal.Sequence(s.worker.manager.budget.expiredSequence.Load())
}

func (s *hostedReplica) canMoveTail() bool {
	return s.replica.GetUnappliedBytes() == 0 || s.worker.manager.budget.canMoveTails.Load()
}

// isTailPinned reports whether the replica would hold the expired segment even after a checkpoint.
func (s *hostedReplica) isTailPinned() bool {
	return !s.canMoveTail() && s.isTailExpired(s.replica.GetApplied().Index)
}

// tailReplay collects a checkpoint's tail from the WAL records that precede the checkpoint.
type tailReplay struct {
	sequence                           wal.Sequence
	hardState                          consensus.HardState
	appliedIndex, foundIndex, endIndex keyspace.LogIndex
}

// clipUpdate reduces such a record's update to its part of the tail, and reports whether there is one.
func (t *tailReplay) clipUpdate(update *replicarecord.LogUpdate, sequence wal.Sequence) bool {
	// An update that leaves a gap follows entries that a later one replaces.
	if t.sequence == 0 || sequence < t.sequence || len(update.Entries) == 0 || update.Entries[0].Index > t.foundIndex+1 {
		return false
	}
	t.foundIndex = max(update.Entries[len(update.Entries)-1].Index, t.appliedIndex)
	appliedCount := max(len(update.Entries)-int(t.foundIndex-t.appliedIndex), 0)
	update.HardState, update.Entries = t.hardState, update.Entries[appliedCount:]
	return len(update.Entries) > 0
}

func (t *tailReplay) checkComplete() error {
	if t.foundIndex != t.endIndex {
		return fmt.Errorf("%w: the WAL has entries up to index %d, expected %d", codec.ErrCorrupt, t.foundIndex, t.endIndex)
	}
	return nil
}
