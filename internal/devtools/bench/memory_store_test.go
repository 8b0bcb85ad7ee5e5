package bench

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// storeDefects makes a memoryStore misbehave. Each function may be nil.
type storeDefects struct {
	// interceptWrite decides whether a write takes effect and what its result is. A delete has a nil value.
	interceptWrite func(key string, value []byte) (isApplied bool, result error)
	// interceptGet replaces a get's answer. previous is the value before the last write; nil means none.
	interceptGet func(key string, current, previous []byte) []byte
	// interceptScan replaces a scan's answer.
	interceptScan func(entries []client.Entry) []client.Entry
}

// memoryStore is a linearizable Store on a map, apart from its defects.
type memoryStore struct {
	defects storeDefects

	mutex          sync.Mutex
	values         map[string][]byte
	previousValues map[string][]byte
	boundaries     map[keyspace.Key]bool
	// tierCalls holds the shouldEvict argument of each TierSpan call.
	tierCalls []bool
}

func newMemoryStore(defects storeDefects) *memoryStore {
	return &memoryStore{defects: defects, values: map[string][]byte{}, previousValues: map[string][]byte{}, boundaries: map[keyspace.Key]bool{}}
}

type memoryWriter struct {
	store    *memoryStore
	onResult func(client.WriteResult)
}

func (s *memoryStore) NewWriter(options client.WriterOptions) Writer {
	return memoryWriter{s, options.OnResult}
}

func (w memoryWriter) Put(_ context.Context, key, value []byte, tag uint64) error {
	w.onResult(client.WriteResult{Key: key, Tag: tag, Err: w.store.applyWrite(string(key), append([]byte(nil), value...))})
	return nil
}

func (w memoryWriter) Delete(ctx context.Context, key []byte, tag uint64) error {
	return w.Put(ctx, key, nil, tag)
}

func (memoryWriter) Flush(context.Context) error { return nil }

func (s *memoryStore) applyWrite(key string, value []byte) (result error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isApplied := true
	if s.defects.interceptWrite != nil {
		isApplied, result = s.defects.interceptWrite(key, value)
	}
	if isApplied {
		s.previousValues[key], s.values[key] = s.values[key], value
	}
	return result
}

func (s *memoryStore) Get(_ context.Context, key []byte) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value := s.values[string(key)]
	if s.defects.interceptGet != nil {
		value = s.defects.interceptGet(string(key), value, s.previousValues[string(key)])
	}
	if value == nil {
		return nil, client.ErrNotFound
	}
	return value, nil
}

func (s *memoryStore) Scan(_ context.Context, options client.ScanOptions) iter.Seq2[client.Entry, error] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var entries []client.Entry
	for key, value := range s.values {
		if value != nil && key >= string(options.Start) && key < string(options.End) {
			entries = append(entries, client.Entry{Key: []byte(key), Value: value})
		}
	}
	slices.SortFunc(entries, func(a, b client.Entry) int { return slices.Compare(a.Key, b.Key) })
	if s.defects.interceptScan != nil {
		entries = s.defects.interceptScan(entries)
	}
	return func(yield func(client.Entry, error) bool) {
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
	}
}

func (s *memoryStore) SplitAt(_ context.Context, keys []keyspace.Key) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		s.boundaries[key] = true
	}
	return nil
}

func (s *memoryStore) MergeAt(_ context.Context, key keyspace.Key) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.boundaries, key)
	return nil
}

func (s *memoryStore) TierSpan(_ context.Context, _ keyspace.Span, shouldEvict bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tierCalls = append(s.tierCalls, shouldEvict)
	return nil
}

func (*memoryStore) GetMetrics(context.Context) ClusterMetrics { return nil }

func (*memoryStore) GetSystemLeader(context.Context) keyspace.NodeID { return 0 }

func (*memoryStore) WaitUntilBalanced(context.Context) error { return nil }
