package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

// scanFlags records which periodic scans must look at a replica. Reading a replica costs about ten cache misses, and reading its flags one,
// so a scan skips the replicas that have not changed since its last visit (journal/failover.md).
type scanFlags uint8

const (
	// scanStatus and scanUsage mark hostedReplica.status and hostedReplica.usage as stale.
	scanStatus scanFlags = 1 << iota
	scanUsage
	// scanLog is clear only if the replica retains no log entries.
	scanLog
	// scanNonFollower is clear only if the replica follows another one.
	scanNonFollower
	// scanRemoval is clear only if the replica has a leader, and neither its state nor the directory proves it obsolete.
	scanRemoval

	// scansAfterEvent are the scans that a call, message or sync concerns, unless it changes the state or the leader.
	scansAfterEvent = scanStatus | scanUsage | scanLog
	allScans        = scansAfterEvent | scanNonFollower | scanRemoval
)

func (s *hostedReplica) needsScan(flag scanFlags) bool { return s.pendingScans&flag != 0 }

func (s *hostedReplica) setScanFlag(flag scanFlags, isPending bool) {
	if s.pendingScans &^= flag; isPending {
		s.pendingScans |= flag
	}
}

// visitReplicas calls visit for every replica.
func (m *Manager) visitReplicas(visit func(s *hostedReplica)) {
	m.visitSelectedReplicas(func(*hostedReplica) bool { return true }, visit)
}

// visitReplicaFields is visitReplicas for a function that reads only the hosted replica's own fields, and not its replica.
func (m *Manager) visitReplicaFields(visit func(s *hostedReplica)) {
	m.visitSelectedReplicas(func(s *hostedReplica) bool { visit(s); return false }, nil)
}

// visitSelectedReplicas calls isSelected for every hosted replica, and visit for those that it accepts. Only visit may read the replica.
// Both run under the worker's mutex, which is released after each chunk, so that requests do not wait for the whole scan.
func (m *Manager) visitSelectedReplicas(isSelected func(s *hostedReplica) bool, visit func(s *hostedReplica)) {
	m.visitPrefetchedReplicas(prefetchStatus, isSelected, visit)
}

// prefetchLogs loads what a scan of the logs' sizes reads, which is a quarter of prefetchStatus.
func prefetchLogs(hostedReplicas []*hostedReplica) {
	for _, s := range hostedReplicas {
		prefetch.LoadLines(s, followerLines)
	}
}

// prefetchUsage is prefetchStatus for a scan that calls GetUsage.
func prefetchUsage(hostedReplicas []*hostedReplica) {
	prefetchStatus(hostedReplicas)
	for _, s := range hostedReplicas {
		s.replica.PrefetchUsage()
	}
}

// visitPrefetchedReplicas is visitSelectedReplicas with a function that loads the memory that visit reads.
func (m *Manager) visitPrefetchedReplicas(prefetchReplicas func([]*hostedReplica), isSelected func(s *hostedReplica) bool, visit func(s *hostedReplica)) {
	selected, yielder := make([]*hostedReplica, 0, chunkLength), m.Scheduler.NewYielder()
	for _, w := range m.workers {
		w.mutex.Lock()
		hostedReplicas := w.sortedReplicas
		w.mutex.Unlock()
		for chunk := range slices.Chunk(hostedReplicas, chunkLength) {
			yielder.YieldIfDue()
			w.runLocked(func() {
				for _, s := range chunk {
					prefetch.LoadValue(&s.pendingScans)
				}
				selected = selected[:0]
				for _, s := range chunk {
					if !s.isDestroyed && isSelected(s) {
						selected = append(selected, s)
					}
				}
				prefetchReplicas(selected)
				for _, s := range selected {
					visit(s)
				}
			})
		}
	}
}

// lockedChunkLength bounds the replicas that runOnReplicas handles in one hold of a worker's mutex.
const lockedChunkLength = 32

var indexPool bytepool.Sized[int]

// runOnReplicas is runWithReplica for many replicas, in no particular order. A busy worker releases its mutex only between batches,
// so taking it once for each replica would take a batch's time for each.
func runOnReplicas(hostedReplicas []*hostedReplica, action func(index int, s *hostedReplica)) {
	if len(hostedReplicas) == 0 {
		return
	}
	buffer := indexPool.Take(len(hostedReplicas))
	defer indexPool.Recycle(buffer)
	for _, w := range hostedReplicas[0].worker.manager.workers {
		indexes := buffer
		for index, s := range hostedReplicas {
			if s.worker == w {
				indexes = append(indexes, index)
			}
		}
		for chunk := range slices.Chunk(indexes, lockedChunkLength) {
			w.runLocked(func() {
				for _, index := range chunk {
					if s := hostedReplicas[index]; !s.isDestroyed {
						s.prepareForAction()
						action(index, s)
					}
				}
			})
		}
	}
}
