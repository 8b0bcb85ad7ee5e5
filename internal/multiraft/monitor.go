package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/peer"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

const (
	// diskSharePercent is the most that the limit takes of the space that is free or already the node's.
	diskSharePercent = 90
	maxBallastBytes  = 32 << 20
	minSegmentBytes  = 256 << 10
	// minRefillBytes is the least limit beside retired files. The logs' open and spare segments would fill a smaller one.
	minRefillBytes = 4 * minSegmentBytes
	// shortageIntervalCount is the number of maintenance intervals for which a shortage counts. The work that met it is retried sooner.
	shortageIntervalCount = 3
)

// shortage remembers for a while that the disk lacked space.
type shortage struct{ remainingCount atomic.Int32 }

func (s *shortage) markNow() { s.remainingCount.Store(shortageIntervalCount) }

func (s *shortage) isRecent() bool { return s.remainingCount.Load() > 0 }

func (s *shortage) advanceInterval() {
	if count := s.remainingCount.Load(); count > 0 {
		s.remainingCount.CompareAndSwap(count, count-1)
	}
}

// checkTableWrite returns the error of a full disk, which loses nothing, and halts on any other.
func (m *Manager) checkTableWrite(operation string, err error) error {
	if errors.Is(err, vfs.ErrNoSpace) {
		m.budget.failedWrite.markNow()
	} else {
		m.haltOnError(operation, err)
	}
	return err
}

// SetRetiredBytes reports the space that the files of earlier nodes in the data directory take of the limit.
func (m *Manager) SetRetiredBytes(byteCount int64) { m.budget.retiredBytes.Store(byteCount) }

// refreshDiskLimit lowers the configured limit to what the disk can hold, so that a disk that others fill gives refusals instead of write errors.
// It returns the size that the ballast should have.
func (m *Manager) refreshDiskLimit() (ballastBytes int64, err error) {
	totalBytes, freeBytes, err := m.FS.GetSpace()
	if err != nil {
		return 0, fmt.Errorf("read the disk's free space: %w", err)
	}
	configured := cmp.Or(m.DiskLimit, m.System.GetSystemState().Settings.DiskLimit, totalBytes)
	limit := configured
	if retiredBytes := m.budget.retiredBytes.Load(); retiredBytes > 0 {
		// The reserve of a small remainder would not cover one large write. Retired files are deleted only after the refill, so some room always stays.
		limit = max(configured-retiredBytes-configured/16, configured/8, min(configured, minRefillBytes))
	}
	limit = min(limit, (m.getAllocatedBytes()+freeBytes)/100*diskSharePercent)
	m.budget.diskLimit.Store(limit)
	m.log.LimitSegmentSize(max(limit/128, minSegmentBytes))
	m.log.SetRecyclingLimit(m.getWALBudget())
	m.Checkpoints.LimitSegmentSize(max(limit/256, minSegmentBytes))
	return min(min(configured, totalBytes)/32, maxBallastBytes) / vfs.BlockSize * vfs.BlockSize, nil
}

// monitorSpace follows the disk's free space and keeps the ballast filled.
func (m *Manager) monitorSpace() {
	for {
		ballastBytes, err := m.refreshDiskLimit()
		m.haltOnError("monitor the disk", err)
		if err := m.Ballast.Resize(ballastBytes); err != nil {
			m.Logger.Debug("cannot resize the ballast file", "error", err)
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
			m.budget.failedWrite.advanceInterval()
			m.budget.refusedVoter.advanceInterval()
			m.budget.refusedLearner.advanceInterval()
			m.budget.refusedWrite.advanceInterval()
			m.budget.stalledAppend.advanceInterval()
			// A node that only serves reads syncs nothing, so its stall would go unnoticed without a probe.
			if sequence == m.log.GetLastSequence() && m.activeReadCount.Load() > 0 && !m.isOutOfSpace() {
				m.log.Append(nil)
			}
			elapsed, sequence = 0, m.log.GetLastSequence()
		}
		m.refreshBudget()
		if b := &m.budget; b.getPeakBytes()-b.reservedBytes.Load() < b.getDiskShare(dropPercent) {
			b.droppingIntervalCount.Store(0)
		} else if elapsed == 0 {
			b.droppingIntervalCount.Add(1)
		}
		startTime, isSyncing := m.log.GetSyncStartTime()
		isStalled := isSyncing && m.Scheduler.Now().Sub(startTime) > m.Tuning.StallTimeout
		if m.isDiskStalled.Swap(isStalled) != isStalled {
			m.Logger.Warn("disk stall state changed", "is_stalled", isStalled)
			m.handlePeerEvent(m.NodeID, peer.Suspected)
		}
		sched.SleepUntilTick(m.Scheduler, interval)
	}
}
