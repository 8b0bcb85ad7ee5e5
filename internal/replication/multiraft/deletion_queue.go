package multiraft

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

const (
	// maxQueuedDeletionCount keeps the wait well within the deduplication window.
	maxQueuedDeletionCount = 1024
	// deletionRunTime estimates the CPU time of one range deletion on all replicas, with its share of their rewrites.
	deletionRunTime = 500 * time.Microsecond
	// Deleted spans may take these fractions of the node's limits. The disk holds several checkpoints of them.
	deletionMemoryDivisor, deletionDiskDivisor = 16, 32
	// encodingMemoryDivisor is for their encoding, of which a checkpoint holds about ten copies on its way to the disk.
	encodingMemoryDivisor = 64
)

// deletionQueue passes range deletions to the workers at the rate that requests leave room for. A job that deletes old
// data has many callers without pauses, and would otherwise fill the workers' queues. The zero value is ready for use.
type deletionQueue struct {
	mutex sync.Mutex
	// calls is not empty exactly while a task runs deliverCalls.
	calls []*kv.Call

	// rewriteThreshold, unless zero, is the memory from which any map is due for a rewrite.
	rewriteThreshold atomic.Int64

	// Only that task uses these fields.
	measuredAt time.Time
	// size is that at measuredAt, plus the deletions delivered since.
	size deletion.Size
	// heldSize is the part of size inside heldSpans, which are those of open imports at measuredAt.
	heldSize  deletion.Size
	heldSpans deletion.Map
	// coldSize is that of the manifests' maps at measuredAt, of which those of fullRangeIDs had no room for the longest bounds.
	coldSize     deletion.Size
	fullRangeIDs []keyspace.RangeID
	// failedProbeCallCount counts the first calls that arrived before a failed probe of the bucket.
	failedProbeCallCount int
}

func (q *deletionQueue) enqueueCall(m *Manager, call *kv.Call) {
	q.mutex.Lock()
	queuedCount := len(q.calls)
	if queuedCount < maxQueuedDeletionCount {
		q.calls = append(q.calls, call)
	}
	q.mutex.Unlock()
	switch queuedCount {
	case 0:
		m.Scheduler.Go(func() { q.deliverCalls(m, call) })
	case maxQueuedDeletionCount:
		call.Complete(kv.Response{Status: kv.StatusRetry, Message: overloadMessage})
	}
}

// advanceQueue removes the first call and returns the next, or the zero value.
func (q *deletionQueue) advanceQueue() *kv.Call {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.failedProbeCallCount = max(q.failedProbeCallCount-1, 0)
	if q.calls[0], q.calls = (nil), q.calls[1:]; len(q.calls) == 0 {
		return nil
	}
	return q.calls[0]
}

func (q *deletionQueue) deliverCalls(m *Manager, first *kv.Call) {
	for call := first; call != nil; call = q.advanceQueue() {
		isWithinBudget, isHeld := q.checkBudget(m), q.heldSpans.OverlapsSpan(call.GetSpan(), 0)
		if isHeld && !m.fitsDeletionBudget(q.heldSize.Add(q.heldSize)) {
			// No compaction prunes these, so they leave half of the budget to those of other keys.
			call.Complete(kv.Response{Status: kv.StatusRetry, Message: kv.DeletionLimitPrefix + "the open import of these keys ends"})
		} else if q.needsBucket(m, call, isWithinBudget) {
			call.Complete(kv.Response{Status: kv.StatusRetry, Message: kv.DeletionLimitPrefix + "the bucket is available for a compaction"})
		} else if isWithinBudget {
			if isHeld {
				q.heldSize = q.heldSize.Add(deletion.MeasureSpan(call.GetSpan()))
			}
			q.size = q.size.Add(deletion.MeasureSpan(call.GetSpan()))
			m.getWorker(call.RangeID).enqueueCalls(newQueuedCall(call))
			m.Admission.AwaitAllowance(admission.RangeDeletion, deletionRunTime)
		} else {
			call.Complete(kv.Response{Status: kv.StatusRetry, Message: replica.DeletionBacklogMessage})
		}
	}
}

// needsBucket reports whether the manifests' range deletions leave no room for call, and no compaction can prune them now.
func (q *deletionQueue) needsBucket(m *Manager, call *kv.Call, isWithinBudget bool) bool {
	isFull := !isWithinBudget && !m.fitsDeletionBudget(q.coldSize.Add(q.coldSize)) || slices.Contains(q.fullRangeIDs, call.RangeID)
	if !isFull || m.ProbeBucket == nil || m.IsBucketHealthy() {
		return false
	}
	// The node learns of the bucket's return only after some seconds. One probe serves all calls that preceded it.
	if q.failedProbeCallCount == 0 {
		q.mutex.Lock()
		queuedCount := len(q.calls)
		q.mutex.Unlock()
		if m.ProbeBucket() != nil {
			q.failedProbeCallCount = queuedCount
		}
	}
	return q.failedProbeCallCount > 0
}

// checkBudget reports whether the deleted spans that await a rewrite of their tables fit in their share of memory and disk.
func (q *deletionQueue) checkBudget(m *Manager) bool {
	if now := m.Scheduler.Now(); now.Sub(q.measuredAt).Abs() >= m.Tuning.MaintenanceInterval {
		q.measuredAt = now
		q.measureDeletions(m)
	}
	return q.isWithinBudget(m)
}

func (q *deletionQueue) isWithinBudget(m *Manager) bool { return m.fitsDeletionBudget(q.size) }

func (m *Manager) fitsDeletionBudget(size deletion.Size) bool {
	return size.MemoryBytes <= m.MemoryLimit/deletionMemoryDivisor &&
		size.EncodedBytes <= min(m.MemoryLimit/encodingMemoryDivisor, m.disk.GetLimit()/deletionDiskDivisor)
}

// updateRewriteThreshold makes the largest deferred maps due, so that the others fit in half of the budget.
// The rule of one range allows a map 0.6% of its tables' bytes, which is more than the memory of a node with much cold data.
func (m *Manager) updateRewriteThreshold(deferred deletion.Size) {
	var threshold int64
	defer func() { m.deletionQueue.rewriteThreshold.Store(threshold) }()
	if m.fitsDeletionBudget(deferred.Add(deferred)) {
		return
	}
	var sizes []deletion.Size
	m.visitReplicas(func(s *hostedReplica) {
		for _, size := range s.replica.MeasureDeletions().Deferred {
			if size.MemoryBytes > 0 {
				sizes, s.mayNeedCompaction = append(sizes, size), true
			}
		}
	})
	slices.SortFunc(sizes, func(a, b deletion.Size) int {
		return cmp.Or(cmp.Compare(a.MemoryBytes, b.MemoryBytes), cmp.Compare(a.EncodedBytes, b.EncodedBytes))
	})
	var kept deletion.Size
	for _, size := range sizes {
		if kept = kept.Add(size); !m.fitsDeletionBudget(kept.Add(kept)) {
			threshold = size.MemoryBytes
			return
		}
	}
}

// exceedsRewriteThreshold reports whether the node's budget needs a rewrite of the tables of deletions.
func (m *Manager) exceedsRewriteThreshold(deletions deletion.Map) bool {
	threshold := m.deletionQueue.rewriteThreshold.Load()
	return threshold > 0 && deletions.GetSize().MemoryBytes >= threshold
}

// measureDeletions sets q.size. Only a checkpoint prunes a hot map, so it saves those that may cause refusals.
func (q *deletionQueue) measureDeletions(m *Manager) {
	var unsaved, full []*hostedReplica
	q.size, q.heldSize, q.heldSpans = deletion.Size{}, deletion.Size{}, deletion.Map{}
	q.coldSize, q.fullRangeIDs = deletion.Size{}, nil
	m.visitReplicas(func(s *hostedReplica) {
		if state := s.replica.GetState(); state != nil {
			coldSize := state.Manifest.Deletions.GetSize()
			if q.coldSize = q.coldSize.Add(coldSize); coldSize.EncodedBytes+3*kv.MaxKeySize >= deletion.MaxEncodedBytes {
				q.fullRangeIDs = append(q.fullRangeIDs, state.Descriptor.ID)
			}
			q.heldSize = q.heldSize.Add(state.MeasureHeldDeletions())
			for _, hold := range state.Import.Holds {
				q.heldSpans = q.heldSpans.Add(hold.Span)
			}
		}
		sizes := s.replica.MeasureDeletions()
		size := sizes.Due.Add(sizes.SumDeferred())
		if q.size = q.size.Add(size); size.MemoryBytes == 0 || !s.replica.HasUnsavedDeletions() {
			return
		}
		if unsaved = append(unsaved, s); s.replica.IsDeletionMapFull(0) {
			full = append(full, s)
		}
	})
	if q.isWithinBudget(m) {
		unsaved = full
	}
	m.saveDeletions(unsaved)
}
