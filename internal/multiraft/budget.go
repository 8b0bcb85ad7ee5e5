package multiraft

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/peer"
	"github.com/curlew-grid/tierkv/internal/replica"
)

// Thresholds in percent of the disk limit (I12). They apply to the projected use, which counts memtables as if they were flushed.
const (
	// Above pressurePercent of data that is not uploaded, leaders seal and upload early.
	pressurePercent = 40
	// Above evictionPercent, uploaded tables are evicted down to evictionTargetPercent.
	evictionTargetPercent = 66
	evictionPercent       = 70
	// Above refusalPercent, writes are refused.
	refusalPercent = 82
	// Above fullPercent, a follower stores no more writes, and hot compaction stops. The gap covers writes that were admitted before the refusal was known.
	fullPercent = 90
	// A snapshot that frees space may use the disk up to rescuePercent. The rest is for votes, commands and checkpoints.
	rescuePercent = 96
	// diskSharePercent is the most that the limit takes of the space that is free or already the node's.
	diskSharePercent = 90
)

type memoryState int32

const (
	memoryNormal memoryState = iota
	// memoryTight refuses clients' writes.
	memoryTight
	// memoryExhausted also drops replicated writes.
	memoryExhausted
)

// budget is the node's latest view of its memory and disk.
type budget struct {
	diskLimit     atomic.Int64
	memtableBytes atomic.Int64
	// reservedBytes is the disk space promised to snapshots and compactions in progress.
	reservedBytes atomic.Int64
	backlogBytes  atomic.Int64
	diskState     atomic.Int32
	memoryState   atomic.Int32
}

func (b *budget) getMemoryState() memoryState { return memoryState(b.memoryState.Load()) }

func (b *budget) getDiskShare(percent int64) int64 { return b.diskLimit.Load() / 100 * percent }

func (m *Manager) getMemtableBudget() int64 {
	return cmp.Or(m.Tuning.MemtableBudget, min(m.MemoryLimit/4, m.budget.diskLimit.Load()/12))
}

func (m *Manager) getCallBudget() int64 { return m.MemoryLimit / 16 / int64(len(m.workers)) }

// isWALOverBudget reports whether the oldest segment must be freed. The budget also bounds the time and memory of recovery.
func (m *Manager) isWALOverBudget() bool {
	if peer.DiskState(m.budget.diskState.Load()) >= peer.DiskAtLimit {
		return m.log.GetClosedBytes() > 0
	}
	return m.log.GetClosedBytes() > min(2*m.getMemtableBudget(), m.budget.diskLimit.Load()/8)
}

// GetCacheLimit implements nodeapi.Host.
func (m *Manager) GetCacheLimit() (blockBytes, metadataBytes int64) {
	limit := m.budget.diskLimit.Load()
	return min(m.System.GetSystemState().Settings.BlockCacheSize, limit/10), limit / 24
}

func (m *Manager) getAllocatedBytes() int64 {
	total := m.Checkpoints.GetAllocatedBytes()
	if reader := m.cold.Load(); reader != nil {
		total += m.log.GetAllocatedBytes() + m.engine.GetAllocatedBytes() + reader.GetAllocatedBytes()
	}
	return total
}

func (m *Manager) getProjectedBytes() int64 {
	return m.getAllocatedBytes() + m.budget.memtableBytes.Load()
}

// reserveDisk promises byteCount bytes if the projected use then stays within percent of the limit.
func (m *Manager) reserveDisk(byteCount, percent int64) bool {
	if m.getProjectedBytes()+m.budget.reservedBytes.Add(byteCount) > m.budget.getDiskShare(percent) && byteCount > 0 {
		m.releaseDisk(byteCount)
		return false
	}
	return true
}

func (m *Manager) releaseDisk(byteCount int64) { m.budget.reservedBytes.Add(-byteCount) }

// refreshDiskLimit lowers the configured limit to what the disk can hold, so that a disk that others fill gives refusals instead of write errors.
func (m *Manager) refreshDiskLimit() error {
	_, freeBytes, err := m.FS.GetSpace()
	if err != nil {
		return fmt.Errorf("read the disk's free space: %w", err)
	}
	limit := (m.getAllocatedBytes() + freeBytes) / 100 * diskSharePercent
	if configured := cmp.Or(m.DiskLimit, m.System.GetSystemState().Settings.DiskLimit); configured != 0 {
		limit = min(limit, configured)
	}
	m.budget.diskLimit.Store(limit)
	return nil
}

// refreshBudget derives the states that admission reads, and wakes the tasks that free space.
func (m *Manager) refreshBudget() {
	b := &m.budget
	projectedBytes, diskState := m.getProjectedBytes(), peer.DiskNormal
	switch {
	case projectedBytes >= b.getDiskShare(fullPercent):
		diskState = peer.DiskFull
	case projectedBytes >= b.getDiskShare(refusalPercent):
		diskState = peer.DiskAtLimit
	case b.backlogBytes.Load() >= b.getDiskShare(pressurePercent):
		diskState = peer.DiskPressure
	}
	b.diskState.Store(int32(diskState))

	memtableBytes, memory := b.memtableBytes.Load(), memoryNormal
	switch bufferedBytes := memtableBytes + 2*m.log.GetUnsyncedBytes(); {
	case bufferedBytes > m.MemoryLimit/2:
		memory = memoryExhausted
	case bufferedBytes > m.MemoryLimit/8*3:
		memory = memoryTight
	}
	b.memoryState.Store(int32(memory))

	if memtableBytes > m.getMemtableBudget() || m.isWALOverBudget() {
		m.flushSignal.Notify()
	}
	if projectedBytes > b.getDiskShare(evictionPercent) {
		m.evictionSignal.Notify()
	}
}

// monitorDisk follows the disk's free space and detects a stalled sync.
func (m *Manager) monitorDisk() {
	for {
		m.haltOnError("monitor the disk", m.refreshDiskLimit())
		m.refreshBudget()
		startTime, isSyncing := m.log.GetSyncStartTime()
		isStalled := isSyncing && m.Scheduler.Now().Sub(startTime) > m.Tuning.StallTimeout
		if m.isDiskStalled.Swap(isStalled) != isStalled {
			m.Logger.Warn("disk stall state changed", "is_stalled", isStalled)
			m.handlePeerEvent(m.NodeID, peer.Suspected)
		}
		m.Scheduler.Sleep(2 * m.Tuning.TickInterval)
	}
}

func (m *Manager) getHealth() peer.Health {
	return peer.Health{IsDiskStalled: m.isDiskStalled.Load(), Disk: peer.DiskState(m.budget.diskState.Load()), IsLeaving: m.isLeaving.Load()}
}

func (m *Manager) getNodeHealth(nodeID keyspace.NodeID) peer.Health {
	if nodeID == m.NodeID {
		return m.getHealth()
	}
	return m.peers.GetHealth(nodeID)
}

func (m *Manager) getHeadroom(nodeID keyspace.NodeID) replica.Headroom {
	switch m.getNodeHealth(nodeID).Disk {
	case peer.DiskFull:
		return replica.HeadroomNone
	case peer.DiskAtLimit:
		return replica.HeadroomReserve
	default:
		return replica.HeadroomNormal
	}
}
