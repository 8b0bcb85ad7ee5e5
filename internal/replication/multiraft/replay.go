package multiraft

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

// replayBatchBytes is how much of the WAL is parsed between two synchronizations.
const replayBatchBytes = 4 << 20

// checkpointSequenceTag starts a WAL record that holds a synced sequence of the checkpoint store. No range has this ID.
const checkpointSequenceTag = 0

// replayedUpdate is a log update that its replica's checkpoint lacks.
type replayedUpdate struct {
	replicarecord.LogUpdate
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
	decoder        stream.Decoder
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
		if err := p.readPart(&reader, sequence); err != nil {
			return err
		}
	}
	if len(batch.data) < replayBatchBytes {
		return nil
	}
	return p.startStoring()
}

// readPart reads a log update or a frame.
func (p *parallelReplay) readPart(reader *codec.Reader, sequence wal.Sequence) error {
	batch := &p.parsed
	if !stream.IsLoggedFrame(reader.GetRemaining()) {
		update, err := replicarecord.ReadLogUpdate(reader, batch.entries)
		if err == nil {
			p.addUpdate(update, sequence)
		}
		return err
	}
	return p.decoder.ReadLoggedFrame(reader, func(a *stream.Append, id, vote keyspace.ReplicaID) {
		offset := len(batch.data)
		batch.data = append(batch.data, a.Data...)
		p.addUpdate(replicarecord.LogUpdate{
			RangeID: a.RangeID, ReplicaID: id, HardState: consensus.HardState{Term: a.Term, Vote: vote, Commit: a.Commit},
			Entries: append(batch.entries, consensus.Entry{Index: a.PreviousIndex + 1, Term: a.Term, Data: batch.data[offset:]}),
		}, sequence)
	})
}

// addUpdate takes an update whose entries follow those of the batch in update.Entries.
func (p *parallelReplay) addUpdate(update replicarecord.LogUpdate, sequence wal.Sequence) {
	batch, entries := &p.parsed, update.Entries
	update.Entries = slices.Clip(entries[len(batch.entries):])
	target := p.findTarget(&update, sequence)
	if target == nil {
		batch.entries = entries[:len(batch.entries)]
		return
	}
	batch.entries = entries
	shard := &batch.shards[uint64(update.RangeID)%uint64(len(batch.shards))]
	*shard = append(*shard, replayedUpdate{LogUpdate: update, sequence: sequence, target: target})
}

// findTarget returns the checkpoint that lacks the update, or nil. It drops the part that the checkpoint has.
func (r *recovery) findTarget(update *replicarecord.LogUpdate, sequence wal.Sequence) *replica.Checkpoint {
	recovered := r.replicas[update.RangeID]
	if update.ReplicaID < r.minReplicaIDs[update.RangeID] {
		return nil
	}
	if recovered != nil && sequence <= recovered.sequence && !recovered.tail.clipUpdate(update, sequence) {
		return nil
	}
	if recovered == nil {
		// A replica without data can have voted before its first checkpoint.
		recovered = r.ensureReplica(update.RangeID)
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
				if err := replayUpdate(update.target, &update.LogUpdate); err != nil {
					return fmt.Errorf("%w: WAL record %d, range %d: %w", codec.ErrCorrupt, update.sequence, update.RangeID, err)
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

func replayUpdate(saved *replica.Checkpoint, update *replicarecord.LogUpdate) error {
	if saved.ReplicaID = cmp.Or(saved.ReplicaID, update.ReplicaID); update.ReplicaID != saved.ReplicaID {
		return fmt.Errorf("the update is for replica %d, the checkpoint for replica %d", update.ReplicaID, saved.ReplicaID)
	}
	saved.HardState = update.HardState
	if len(update.Entries) == 0 {
		return nil
	}
	firstIndex, lastIndex := update.Entries[0].Index, saved.Applied.Index+keyspace.LogIndex(len(saved.Entries))
	if firstIndex <= saved.Applied.Index || firstIndex > lastIndex+1 {
		return fmt.Errorf("entry %d does not continue the log from %d to %d", firstIndex, saved.Applied.Index, lastIndex)
	}
	for i := range update.Entries {
		update.Entries[i].Data = bytes.Clone(update.Entries[i].Data)
	}
	saved.Entries = append(saved.Entries[:firstIndex-saved.Applied.Index-1], update.Entries...)
	return nil
}
