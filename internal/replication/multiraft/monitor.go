package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
)

// monitorSpace follows the disk's free space and keeps the ballast filled.
func (m *Manager) monitorSpace() {
	// A complete ballast changes only if another process deletes it. Listing its files was a tenth of an idle node's CPU time.
	const ballastCheckPeriod = 20
	var resizeErr error
	for checkCount := 0; ; checkCount++ {
		ballastBytes, err := m.refreshDiskLimit()
		m.haltOnError("monitor the disk", err)
		if checkCount%ballastCheckPeriod == 0 || resizeErr != nil || m.Ballast.IsInUse() || m.Ballast.GetSize() != ballastBytes {
			if resizeErr = m.Ballast.Resize(ballastBytes); resizeErr != nil {
				m.Logger.Debug("cannot resize the ballast file", "error", resizeErr)
			}
		}
		sched.SleepUntilTick(m.Scheduler, 2*m.Tuning.TickInterval)
	}
}

// monitorHealth keeps the reported health current while no worker runs, and detects a stalled sync. It does no I/O, so a stall cannot block it.
func (m *Manager) monitorHealth() {
	interval := 2 * m.Tuning.TickInterval
	sequence := m.log.GetLastSequence()
	for elapsed := time.Duration(0); ; elapsed += interval {
		if elapsed >= m.Tuning.MaintenanceInterval {
			// A node that only serves reads syncs nothing, so its stall would go unnoticed without a probe.
			if sequence == m.log.GetLastSequence() && m.activeReadCount.Load() > 0 && !m.isOutOfSpace() {
				m.log.Append(nil)
			}
			elapsed, sequence = 0, m.log.GetLastSequence()
		}
		m.disk.AdvanceTime(interval)
		m.refreshBudget()
		startTime, isSyncing := m.log.GetSyncStartTime()
		isStalled := isSyncing && m.Scheduler.Now().Sub(startTime) > m.Tuning.StallTimeout
		if m.isDiskStalled.Swap(isStalled) != isStalled {
			m.Logger.Warn("disk stall state changed", "is_stalled", isStalled)
			m.handlePeerEvent(m.NodeID, peer.Suspected)
		}
		sched.SleepUntilTick(m.Scheduler, interval)
	}
}

// MeasureDelays returns for how long the oldest event has waited for its worker, and the age of the WAL's current sync.
func (m *Manager) MeasureDelays() (workerDelay, syncDelay time.Duration) {
	now := m.Scheduler.Now()
	for _, w := range m.workers {
		w.inboxMutex.Lock()
		if queuedAt := w.inbox.queuedAt; !queuedAt.IsZero() {
			workerDelay = max(workerDelay, now.Sub(queuedAt))
		}
		w.inboxMutex.Unlock()
	}
	if startTime, isSyncing := m.log.GetSyncStartTime(); isSyncing {
		syncDelay = now.Sub(startTime)
	}
	return workerDelay, syncDelay
}
