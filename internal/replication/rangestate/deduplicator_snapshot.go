package rangestate

import (
	"slices"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// copiedChunkCount is the number of newest closed chunks that a RecordSnapshot copies, since late writes often change them.
const copiedChunkCount = 16

// RecordSnapshot is a Deduplicator at one instant, which another task can encode. A busy range has millions of records,
// whose encoding would stop its worker for tens of milliseconds at each checkpoint.
type RecordSnapshot struct {
	records Deduplicator
	// The chunks that start at or before sharedStamp may be in both.
	sharedStamp kv.DeduplicationTime
	isEncoded   atomic.Bool
}

// TakeSnapshot returns nil if AppendEncoded takes about as little time, or the previous snapshot is not encoded yet.
func (d *Deduplicator) TakeSnapshot() *RecordSnapshot {
	sharedCount := len(d.closed) - copiedChunkCount
	if sharedCount <= 0 || d.snapshot != nil && !d.snapshot.isEncoded.Load() {
		return nil
	}
	d.snapshot = &RecordSnapshot{
		records:     Deduplicator{horizon: d.horizon, open: cloneChunk(d.open), closed: slices.Clone(d.closed)},
		sharedStamp: d.closed[sharedCount-1][0].getStamp(),
	}
	for index := sharedCount; index < len(d.closed); index++ {
		d.snapshot.records.closed[index] = cloneChunk(d.closed[index])
	}
	return d.snapshot
}

func cloneChunk(chunk []record) []record { return append(chunkPool.Take(chunkLength), chunk...) }

// isShared reports whether a snapshot may read chunk, which is not empty.
func (d *Deduplicator) isShared(chunk []record) bool {
	return d.snapshot != nil && chunk[0].getStamp() <= d.snapshot.sharedStamp && !d.snapshot.isEncoded.Load()
}

// Encode returns what AppendEncoded would have, in memory from bytepool. It may be called once, and calls yield between chunks.
func (s *RecordSnapshot) Encode(yield func()) []byte {
	encoded := s.records.appendEncoded(bytepool.Take(s.records.EstimateEncodedSize()), yield)
	for _, chunk := range s.records.closed[len(s.records.closed)-copiedChunkCount:] {
		chunkPool.Recycle(chunk)
	}
	chunkPool.Recycle(s.records.open)
	s.records = Deduplicator{}
	s.isEncoded.Store(true)
	return encoded
}
