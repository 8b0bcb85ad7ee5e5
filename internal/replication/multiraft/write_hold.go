package multiraft

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// PauseRangeChanges keeps the node's leaders from beginning a split, merge or leadership transfer for duration. Zero ends the pause.
// The pause only makes a snapshot attempt likely to succeed.
func (m *Manager) PauseRangeChanges(duration time.Duration) {
	m.changePauseEnd.Store(new(m.getDeadline(duration)))
}

func (m *Manager) checkChangesAllowed() error {
	if end := m.changePauseEnd.Load(); end != nil && m.Scheduler.Now().Before(*end) {
		return kv.NewError(kv.StatusRetry, "node %d has paused range changes for a snapshot", m.NodeID)
	}
	return nil
}

// ListStableSpans returns the spans of the ranges that overlap span, that the node leads, and that have no split or merge in progress.
func (m *Manager) ListStableSpans(span keyspace.Span) (spans []keyspace.Span) {
	m.visitSelectedReplicas(func(s *hostedReplica) bool { return s.isLeaderIn(span) }, func(s *hostedReplica) {
		if state := s.replica.GetState(); s.replica.IsLeader() && s.proposedChangeCount == 0 && !state.IsFrozen() && !state.HasMerge() {
			spans = append(spans, state.Descriptor.Span)
		}
	})
	return spans
}

func (s *hostedReplica) isLeaderIn(span keyspace.Span) bool {
	return s.route.Leader == s.worker.manager.NodeID && s.route.Descriptor.Span.Overlaps(span)
}

// HoldWrites begins a write hold in each range that overlaps span and that the node leads. The caller calls release once.
// That proposes barrier, unless it is nil, and returns the spans of the ranges in which it did.
func (m *Manager) HoldWrites(span keyspace.Span) (release func(barrier *rangestate.SnapshotBarrier) []keyspace.Span) {
	heldReplicas := make([][]*hostedReplica, len(m.workers))
	m.runOnEachWorker(func(index int, w *worker) {
		w.runLocked(func() {
			for _, s := range w.sortedReplicas {
				if !s.isDestroyed && s.isLeaderIn(span) && s.replica.BeginWriteHold() {
					heldReplicas[index] = append(heldReplicas[index], s)
				}
			}
		})
	})
	return func(barrier *rangestate.SnapshotBarrier) []keyspace.Span {
		var encodedBarrier []byte
		if barrier != nil {
			encodedBarrier = rangestate.EncodeCommand(&rangestate.Command{SnapshotBarrier: barrier})
		}
		spans := make([][]keyspace.Span, len(m.workers))
		m.runOnEachWorker(func(index int, w *worker) {
			w.runLocked(func() {
				for _, s := range heldReplicas[index] {
					if !s.isDestroyed && s.replica.EndWriteHold(encodedBarrier) {
						spans[index] = append(spans[index], s.route.Descriptor.Span)
					}
				}
			})
		})
		return slices.Concat(spans...)
	}
}

// runOnEachWorker uses a task for each worker, so that the waits for their mutexes do not add up.
func (m *Manager) runOnEachWorker(run func(index int, w *worker)) {
	_ = sched.RunParallel(m.Scheduler, len(m.workers), len(m.workers), func(index int) error {
		run(index, m.workers[index])
		return nil
	})
}
