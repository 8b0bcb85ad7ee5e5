package objstore

import "io"

// pacedChunkBytes is the most that a paced transfer moves at once. It delays a sync or a peer frame by under 1 ms.
const pacedChunkBytes = 128 << 10

// PaceFunc blocks until byteCount more bytes may be transferred.
type PaceFunc func(byteCount int64)

// pacedStore is a Store that can spread a body over time. At full speed, one object fills the node's link for
// long enough to decide the p99 of requests.
type pacedStore interface {
	withPacing(pace PaceFunc) Store
}

// addPacing returns store itself if its transfers take no real time.
func addPacing(store Store, pace PaceFunc) Store {
	if paced, canPace := store.(pacedStore); canPace && pace != nil {
		return paced.withPacing(pace)
	}
	return store
}

func (s *S3) withPacing(pace PaceFunc) Store {
	paced := *s
	paced.pace = pace
	return &paced
}

func (s *Sharded) withPacing(pace PaceFunc) Store {
	shards := make([]Store, len(s.shards))
	for index, shard := range s.shards {
		shards[index] = addPacing(shard, pace)
	}
	return NewSharded(s.scheduler, shards)
}

// pacedReader calls pace, unless it is nil, between chunks. A body of one chunk never waits.
type pacedReader struct {
	io.Reader
	pace       PaceFunc
	chunkBytes int
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if r.pace == nil {
		return r.Reader.Read(buffer)
	}
	if r.chunkBytes == pacedChunkBytes {
		r.pace(pacedChunkBytes)
		r.chunkBytes = 0
	}
	byteCount, err := r.Reader.Read(buffer[:min(len(buffer), pacedChunkBytes-r.chunkBytes)])
	r.chunkBytes += byteCount
	return byteCount, err
}
