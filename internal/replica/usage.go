package replica

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/rangestate"
)

const (
	sampleCount = 32
	// sampleInterval is prime, so that short cycles in a client's keys do not bias the sample.
	sampleInterval = 31
)

// loadSampler counts operations and keeps some recent keys, from which placement picks a split key.
type loadSampler struct {
	operationCount uint64
	keys           []keyspace.Key
}

func (s *loadSampler) recordOperation(key []byte) {
	s.operationCount++
	if s.operationCount%sampleInterval != 0 {
		return
	}
	if len(s.keys) < sampleCount {
		s.keys = append(s.keys, keyspace.Key(key))
	} else {
		s.keys[s.operationCount/sampleInterval%sampleCount] = keyspace.Key(key)
	}
}

// GetSampleKeys returns some keys of the leader's recent operations.
func (r *Replica) GetSampleKeys() []keyspace.Key { return slices.Clone(r.load.keys) }

// Usage is a replica's load and the amount of its local data.
type Usage struct {
	// HotBytes is all local data; it includes OpenBytes, of the open generation, and SealedBytes, of pending pairs.
	HotBytes, OpenBytes, SealedBytes int64
	// OpenSince is about when the open generation's oldest local data was written, or zero if it has none.
	OpenSince time.Time
	// OperationCount counts the reads and writes that the replica served as leader since its last split or merge, or since the node started.
	OperationCount uint64
}

// GetUsage measures a replica that has data.
func (r *Replica) GetUsage() Usage {
	usage := Usage{OperationCount: r.load.operationCount}
	addSource := func(generation keyspace.Generation, span keyspace.Span, byteCount int64, createdAt time.Time) {
		usage.HotBytes += byteCount
		isPending := func(pair rangestate.Pair) bool { return pair.Generation == generation && pair.Span.Overlaps(span) }
		if generation == r.state.OpenGeneration && byteCount > 0 {
			usage.OpenBytes += byteCount
			usage.OpenSince = createdAt
		} else if slices.ContainsFunc(r.state.Pending, isPending) {
			usage.SealedBytes += byteCount
		}
	}
	for _, memtable := range r.memtables {
		addSource(memtable.GetGeneration(), r.state.Descriptor.Span, memtable.GetDataBytes(), memtable.createdAt)
	}
	references := r.hot.Version.GetReferences()
	for i := range references {
		reference := &references[i]
		addSource(reference.Generation, reference.Span, reference.Bytes, time.Unix(0, reference.CreatedAt))
	}
	return usage
}
