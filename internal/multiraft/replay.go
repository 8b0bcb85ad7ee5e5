package multiraft

import (
	"maps"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/wal"
)

// replayBatchBytes is how much of the WAL the shards replay between two synchronizations.
const replayBatchBytes = 4 << 20

// parallelReplay replays the WAL with one task for each shard of the ranges. Every shard parses every record, which costs little
// next to the cache misses and page faults of storing its own ranges' entries.
type parallelReplay struct {
	scheduler sched.Scheduler
	shards    []*recovery
	// data holds the records that are not replayed yet. The one with sequence firstSequence+i ends at ends[i].
	data          []byte
	ends          []int
	firstSequence wal.Sequence
}

// newParallelReplay distributes the replicas of whole over shardCount shards.
func newParallelReplay(scheduler sched.Scheduler, whole *recovery, shardCount int) *parallelReplay {
	p := &parallelReplay{scheduler: scheduler}
	for index := range shardCount {
		shard := &recovery{replicas: maps.Clone(whole.replicas), tombstones: whole.tombstones, shardIndex: uint64(index), shardCount: uint64(shardCount)}
		maps.DeleteFunc(shard.replicas, func(rangeID keyspace.RangeID, _ *recoveredReplica) bool { return !shard.ownsRange(rangeID) })
		p.shards = append(p.shards, shard)
	}
	return p
}

// addRecord is a wal.ReplayFunc.
func (p *parallelReplay) addRecord(sequence wal.Sequence, record []byte) error {
	if len(p.ends) == 0 {
		p.firstSequence = sequence
	}
	p.data = append(p.data, record...)
	if p.ends = append(p.ends, len(p.data)); len(p.data) < replayBatchBytes {
		return nil
	}
	return p.replayBatch()
}

func (p *parallelReplay) replayBatch() error {
	data, ends := p.data, p.ends
	p.data, p.ends = data[:0], ends[:0]
	return sched.RunParallel(p.scheduler, len(p.shards), len(p.shards), func(shardIndex int) error {
		start := 0
		for index, end := range ends {
			if err := p.shards[shardIndex].replayRecord(p.firstSequence+wal.Sequence(index), data[start:end]); err != nil {
				return err
			}
			start = end
		}
		return nil
	})
}

// finishReplay replays the last records, and adds the replicas that only the WAL names to whole.
func (p *parallelReplay) finishReplay(whole *recovery) error {
	err := p.replayBatch()
	for _, shard := range p.shards {
		maps.Copy(whole.replicas, shard.replicas)
	}
	return err
}
