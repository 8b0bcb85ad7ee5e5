package multiraft

import (
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

// Deduplication records have no keys, so both halves of a split keep all of them. Many splits after a bulk load would multiply them without bound.
const (
	// smallRecordCount is the most records that a split may copy at any time.
	smallRecordCount = 10_000
	// copiedRecordsDivisor gives, from the memory limit, the records that the larger splits that a node leads may copy in one deduplication window.
	// At 24 bytes a record, that is about a twentieth of the limit.
	copiedRecordsDivisor = 512
)

type copiedRecords struct {
	mutex     sync.Mutex
	count     int64
	windowEnd time.Time
}

// admitRecordCopy expires the records of a range that has many, ahead of its split, and defers the split while too many were just copied.
func (s *hostedReplica) admitRecordCopy() error {
	m, recordCount := s.worker.manager, 0
	s.runWithReplica(func(r *replica.Replica) {
		if recordCount = r.EstimateRecordCount(); recordCount > smallRecordCount {
			r.ExpireRecords()
		}
	})
	if recordCount <= smallRecordCount {
		return nil
	}
	copied, now := &m.copiedRecords, m.Scheduler.Now()
	copied.mutex.Lock()
	defer copied.mutex.Unlock()
	if now.After(copied.windowEnd) {
		copied.count, copied.windowEnd = 0, now.Add(m.replicaOptions.DeduplicationWindow)
	}
	if copied.count > m.MemoryLimit/copiedRecordsDivisor {
		return kv.NewError(kv.StatusRetry, "range %d is waiting for the records of %d recent writes to expire", s.rangeID, recordCount)
	}
	copied.count += int64(recordCount)
	return nil
}
