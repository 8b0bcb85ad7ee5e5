package multiraft

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/wal"
)

// replayBatchBytes is how much of the WAL is parsed between two synchronizations.
const replayBatchBytes = 4 << 20

// checkpointSequenceTag starts a WAL record that holds a synced sequence of the checkpoint store. No range has this ID.
const checkpointSequenceTag = 0

// replayedUpdate is a log update that its replica's checkpoint lacks.
type replayedUpdate struct {
	logUpdate
	sequence wal.Sequence
	target   *replica.Checkpoint
}

// replayBatch holds consecutive WAL records, and the updates in them for each shard of the ranges.
type replayBatch struct {
	data    []byte
	entries []consensus.Entry
	shards  [][]replayedUpdate
}

// parallelReplay parses one batch of the WAL while a task for each shard stores the entries of the previous one, which costs mostly page faults.
type parallelReplay struct {
	*recovery
	scheduler      sched.Scheduler
	parsed, stored replayBatch
	// storing is the result of storing that batch, or nil.
	storing *sched.Future[struct{}]
}

func newParallelReplay(scheduler sched.Scheduler, target *recovery, shardCount int) *parallelReplay {
	p := &parallelReplay{recovery: target, scheduler: scheduler}
	p.parsed.shards, p.stored.shards = make([][]replayedUpdate, shardCount), make([][]replayedUpdate, shardCount)
	return p
}

// addRecord is a wal.ReplayFunc.
func (p *parallelReplay) addRecord(sequence wal.Sequence, record []byte) error {
	if len(record) > 0 && record[0] == checkpointSequenceTag {
		reader := codec.NewReader(record[1:])
		p.checkpointSequence = max(p.checkpointSequence, wal.Sequence(reader.ReadUvarint()))
		return reader.GetError()
	}
	batch := &p.parsed
	batch.data = append(batch.data, record...)
	for reader := codec.NewReader(batch.data[len(batch.data)-len(record):]); reader.HasMore(); {
		update, err := readLogUpdate(&reader, batch.entries)
		if err != nil {
			return err
		}
		entries := update.entries
		update.entries = slices.Clip(entries[len(batch.entries):])
		target := p.findTarget(&update, sequence)
		if target == nil {
			batch.entries = entries[:len(batch.entries)]
			continue
		}
		batch.entries = entries
		shard := &batch.shards[uint64(update.rangeID)%uint64(len(batch.shards))]
		*shard = append(*shard, replayedUpdate{logUpdate: update, sequence: sequence, target: target})
	}
	if len(batch.data) < replayBatchBytes {
		return nil
	}
	return p.startStoring()
}

// findTarget returns the checkpoint that lacks the update, or nil. It drops the part that the checkpoint has.
func (r *recovery) findTarget(update *logUpdate, sequence wal.Sequence) *replica.Checkpoint {
	recovered := r.replicas[update.rangeID]
	if update.replicaID < r.tombstones[update.rangeID] {
		return nil
	}
	if recovered != nil && sequence <= recovered.sequence && !recovered.tail.clipUpdate(update, sequence) {
		return nil
	}
	if recovered == nil {
		// A replica without data can have voted before its first checkpoint.
		recovered = r.ensureReplica(update.rangeID)
	}
	recovered.oldestSequence = cmp.Or(recovered.oldestSequence, sequence)
	return recovered.checkpoint
}

func (p *parallelReplay) waitUntilStored() (err error) {
	if p.storing != nil {
		_, err = p.storing.Wait(time.Time{})
	}
	return err
}

func (p *parallelReplay) startStoring() error {
	if err := p.waitUntilStored(); err != nil {
		return err
	}
	p.stored, p.parsed = p.parsed, replayBatch{data: p.stored.data[:0], entries: p.stored.entries[:0], shards: p.stored.shards}
	for i := range p.parsed.shards {
		p.parsed.shards[i] = p.parsed.shards[i][:0]
	}
	shards, storing := p.stored.shards, sched.NewFuture[struct{}](p.scheduler)
	p.storing = storing
	p.scheduler.Go(func() {
		storing.Resolve(struct{}{}, sched.RunParallel(p.scheduler, len(shards), len(shards), func(shardIndex int) error {
			for i := range shards[shardIndex] {
				update := &shards[shardIndex][i]
				if err := replayUpdate(update.target, &update.logUpdate); err != nil {
					return fmt.Errorf("%w: WAL record %d, range %d: %w", codec.ErrCorrupt, update.sequence, update.rangeID, err)
				}
			}
			return nil
		}))
	})
	return nil
}

// finishReplay stores the last records.
func (p *parallelReplay) finishReplay() error {
	if err := p.startStoring(); err != nil {
		return err
	}
	return p.waitUntilStored()
}

func replayUpdate(saved *replica.Checkpoint, update *logUpdate) error {
	if saved.ReplicaID = cmp.Or(saved.ReplicaID, update.replicaID); update.replicaID != saved.ReplicaID {
		return fmt.Errorf("the update is for replica %d, the checkpoint for replica %d", update.replicaID, saved.ReplicaID)
	}
	saved.HardState = update.hardState
	if len(update.entries) == 0 {
		return nil
	}
	firstIndex, lastIndex := update.entries[0].Index, saved.Applied.Index+keyspace.LogIndex(len(saved.Entries))
	if firstIndex <= saved.Applied.Index || firstIndex > lastIndex+1 {
		return fmt.Errorf("entry %d does not continue the log from %d to %d", firstIndex, saved.Applied.Index, lastIndex)
	}
	for i := range update.entries {
		update.entries[i].Data = bytes.Clone(update.entries[i].Data)
	}
	saved.Entries = append(saved.Entries[:firstIndex-saved.Applied.Index-1], update.entries...)
	return nil
}
