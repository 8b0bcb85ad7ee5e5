package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/prefetch"
)

// scanFlags records which periodic scans must look at a replica. Reading a replica costs about ten cache misses, and reading its flags one,
// so a scan skips the replicas that have not changed since its last visit (journal/failover.md).
type scanFlags uint8

const (
	// scanStatus and scanUsage mark slot.status and slot.usage as stale.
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

func (s *slot) needsScan(flag scanFlags) bool { return s.pendingScans&flag != 0 }

func (s *slot) setScanFlag(flag scanFlags, isPending bool) {
	if s.pendingScans &^= flag; isPending {
		s.pendingScans |= flag
	}
}

// visitSlots calls visit for every replica.
func (m *Manager) visitSlots(visit func(s *slot)) {
	m.visitSelectedSlots(func(*slot) bool { return true }, visit)
}

// visitSlotFields is visitSlots for a function that reads only the slot's own fields, and not its replica.
func (m *Manager) visitSlotFields(visit func(s *slot)) {
	m.visitSelectedSlots(func(s *slot) bool { visit(s); return false }, nil)
}

// visitSelectedSlots calls isSelected for every slot, and visit for those that it accepts. Only visit may read the replica.
// Both run under the worker's mutex, which is released after each chunk, so that requests do not wait for the whole scan.
func (m *Manager) visitSelectedSlots(isSelected func(s *slot) bool, visit func(s *slot)) {
	selected, yielder := make([]*slot, 0, chunkLength), m.Scheduler.NewYielder()
	for _, w := range m.workers {
		w.mutex.Lock()
		slots := w.sortedSlots
		w.mutex.Unlock()
		for chunk := range slices.Chunk(slots, chunkLength) {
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
				prefetchStatus(selected)
				for _, s := range selected {
					visit(s)
				}
			})
		}
	}
}

// lockedChunkLength bounds the replicas that runOnSlots handles in one hold of a worker's mutex.
const lockedChunkLength = 32

// runOnSlots is slot.run for many replicas, in no particular order. A busy worker releases its mutex only between batches,
// so taking it once for each replica would take a batch's time for each.
func runOnSlots(slots []*slot, action func(index int, s *slot)) {
	if len(slots) == 0 {
		return
	}
	for _, w := range slots[0].worker.manager.workers {
		var indexes []int
		for index, s := range slots {
			if s.worker == w {
				indexes = append(indexes, index)
			}
		}
		for chunk := range slices.Chunk(indexes, lockedChunkLength) {
			w.runLocked(func() {
				for _, index := range chunk {
					if s := slots[index]; !s.isDestroyed {
						s.prepareForAction()
						action(index, s)
					}
				}
			})
		}
	}
}
