package multiraft

import (
	"cmp"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/admission"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/peer"
	"github.com/curlew-grid/tierkv/internal/replica"
)

// Thresholds in percent of the disk limit (I12), for the three measures of diskUse.
const (
	// Above pressurePercent of backlog, leaders seal and upload early.
	pressurePercent = 40

	// Above evictionPercent of stored bytes, uploaded tables are evicted down to evictionTargetPercent.
	evictionTargetPercent = 62
	evictionPercent       = 66
	// Hot compaction, and a snapshot's copy of uploaded tables, stay below optionalPercent of stored bytes.
	optionalPercent = 72

	// Above refusalPercent of retained bytes, writes are refused with ErrDiskLimit.
	refusalPercent = 76
	// Above fullPercent of retained bytes, a follower stores no more writes. The gap covers writes that were admitted before the refusal was known.
	fullPercent = 82

	// Above truncationPercent of peak bytes, every closed WAL segment is freed.
	truncationPercent = 84
	// Above throttlePercent of peak bytes, clients' writes get a retryable refusal. No write is admitted that would raise them above dropPercent.
	throttlePercent = 88
	dropPercent     = 92
	// A snapshot may raise the peak bytes to snapshotPercent. The rest is for votes, commands and checkpoints.
	snapshotPercent = 96
)

const (
	// unappliedCopyCount is how many further copies of an entry in the WAL can reach the disk before one is freed:
	// its table, and the record that moves it out of an old segment.
	unappliedCopyCount = 2
	// tailDivisor gives the share of its smallest member's disk limit up to which a range pipelines entries.
	tailDivisor = 16
	// unsharedShift sets the fraction of the disk limit that a worker may admit before it tells the others.
	unsharedShift = 14
	// uploadSlackBytes is the room that a small disk keeps for the writes that arrive while an upload starts and runs.
	uploadSlackBytes = 128 << 20
	smallDiskBytes   = 512 << 20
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
	// admittedBytes is the entries between admission and the WAL, and unappliedBytes those between the WAL and apply.
	admittedBytes, unappliedBytes atomic.Int64
	// callBytes sums the workers' calls in progress as of their last batches.
	callBytes atomic.Int64
	// reservedBytes is the disk space promised to snapshots and compactions in progress.
	reservedBytes atomic.Int64
	// logAndFileBytes is the part of the peak use that refreshBudget samples.
	logAndFileBytes atomic.Int64
	// The evictor measures backlogBytes, which is not uploaded, and evictableBytes.
	backlogBytes, evictableBytes atomic.Int64
	// expiredSequence ends the last WAL segment that the flusher had to free.
	expiredSequence atomic.Uint64
	// retiredBytes is what earlier nodes left in the data directory.
	retiredBytes atomic.Int64
	// These record shortages that the sums do not show: a write that found the disk full, and snapshots that did not fit.
	failedWrite, refusedVoter, refusedLearner shortage
	// A large write can lack space below every threshold: refusedWrite records each such refusal, and stalledAppend one that lasts.
	refusedWrite, stalledAppend shortage
	// refusedBytes is the space that the last refused write needed.
	refusedBytes atomic.Int64
	// droppingIntervalCount counts the consecutive maintenance intervals in which replicated writes had no space. Leaders must learn of a lasting shortage.
	droppingIntervalCount atomic.Int32
	diskState             atomic.Int32
	memoryState           atomic.Int32
}

// diskUse measures the node's files as if its memtables were flushed.
type diskUse struct {
	// storedBytes is everything but the WAL.
	storedBytes int64
	// retainedBytes is the part of storedBytes that only an upload can free. It counts the caches as full, so that nodes with the same
	// replicas reach their limits together, and none falls behind the others.
	retainedBytes int64
	// peakBytes is the most that the files can reach without new writes.
	peakBytes int64
}

func (b *budget) getMemoryState() memoryState { return memoryState(b.memoryState.Load()) }

func (b *budget) getDiskShare(percent int64) int64 { return b.diskLimit.Load() * percent / 100 }

func (b *budget) getPeakBytes() int64 {
	return b.logAndFileBytes.Load() + b.memtableBytes.Load() + b.reservedBytes.Load() + unappliedCopyCount*b.unappliedBytes.Load() +
		(unappliedCopyCount+1)*b.admittedBytes.Load()
}

func (m *Manager) getMemtableBudget() int64 {
	return cmp.Or(m.Tuning.MemtableBudget, min(m.MemoryLimit/4, m.budget.diskLimit.Load()/12))
}

// isOverCallBudget bounds the calls in progress. Leaders that filled their disks' reserves with their own uncommitted writes could not store each other's.
func (w *worker) isOverCallBudget() bool {
	m := w.manager
	workerBytes, nodeBytes := m.getCallBudgets()
	return w.callBytes > workerBytes || m.budget.callBytes.Load()+w.callBytes-w.publishedCallBytes > nodeBytes
}

func (m *Manager) getCallBudgets() (workerBytes, nodeBytes int64) {
	return m.MemoryLimit / 16 / int64(len(m.workers)), m.budget.diskLimit.Load() / 64
}

// getWALBudget returns the size of closed segments above which the oldest must be freed. It also bounds the time and memory of recovery.
func (m *Manager) getWALBudget() int64 {
	b := &m.budget
	if peer.DiskState(b.diskState.Load()) >= peer.DiskAtLimit || b.refusedWrite.isRecent() || b.getPeakBytes() > b.getDiskShare(truncationPercent) {
		return 0
	}
	return min(2*m.getMemtableBudget(), b.diskLimit.Load()/8)
}

// isWALOverBudget allows for the unapplied entries, which a flush could only move.
func (m *Manager) isWALOverBudget() bool {
	return m.log.GetClosedBytes() > m.getWALBudget()+2*m.budget.unappliedBytes.Load()
}

// GetCacheLimit implements nodeapi.Host.
func (m *Manager) GetCacheLimit() (blockBytes, metadataBytes int64) {
	// Full caches and a backlog of pressurePercent together stay below refusalPercent.
	limit, values := m.budget.diskLimit.Load(), &m.System.GetSystemState().Settings
	// A get whose filters are not local costs a GET for each run, but a small disk needs the space as a reserve for writes.
	minMetadataBytes := min(max((limit-smallDiskBytes)/5, limit/24), limit/8)
	return min(values.BlockCacheSize, limit/10), min(max(values.MetadataCacheSize, minMetadataBytes), limit/5)
}

// getOverheadBytes returns the space of the files that are neither WAL nor hot tables.
func (m *Manager) getOverheadBytes() int64 {
	return m.Checkpoints.GetAllocatedBytes() + m.Ballast.GetSize() + m.getCacheBytes()
}

func (m *Manager) getCacheBytes() int64 {
	if reader := m.cold.Load(); reader != nil {
		return reader.GetAllocatedBytes()
	}
	return 0
}

func (m *Manager) getAllocatedBytes() int64 {
	return m.getOverheadBytes() + m.log.GetAllocatedBytes() + m.engine.GetAllocatedBytes()
}

// getBacklogLimit returns the backlog at which writes are refused.
func (m *Manager) getBacklogLimit() int64 {
	return max(m.budget.getDiskShare(refusalPercent)-m.getOverheadBytes()-m.getUnusedCacheBytes(), 0)
}

func (m *Manager) getUnusedCacheBytes() int64 {
	blockBytes, metadataBytes := m.GetCacheLimit()
	return max(blockBytes+metadataBytes-m.getCacheBytes(), 0)
}

func (m *Manager) measureDiskUse() diskUse {
	b := &m.budget
	// A table that is being written is still counted as its memtable or its reservation.
	fileBytes := m.getOverheadBytes() + m.engine.GetAllocatedBytes() - m.engine.GetWritingBytes()
	b.logAndFileBytes.Store(fileBytes + m.log.GetAllocatedBytes() + m.log.GetUnsyncedBytes())
	storedBytes := fileBytes + b.memtableBytes.Load() + b.unappliedBytes.Load()
	return diskUse{storedBytes: storedBytes, retainedBytes: storedBytes + m.getUnusedCacheBytes() - b.evictableBytes.Load(), peakBytes: b.getPeakBytes()}
}

// reserveDisk promises byteCount bytes if the peak use allows it and isAcceptable agrees. The use that it gets includes all promises.
func (m *Manager) reserveDisk(byteCount int64, isAcceptable func(use diskUse) bool) bool {
	reservedBytes := m.budget.reservedBytes.Add(byteCount)
	use := m.measureDiskUse()
	use.storedBytes, use.retainedBytes = use.storedBytes+reservedBytes, use.retainedBytes+reservedBytes
	if byteCount > 0 && (use.peakBytes > m.budget.getDiskShare(snapshotPercent) || !isAcceptable(use)) {
		m.releaseDisk(byteCount)
		return false
	}
	return true
}

// reserveOptionalDisk is reserveDisk for work that can wait, and so must not delay writes.
func (m *Manager) reserveOptionalDisk(byteCount int64) bool {
	return m.reserveDisk(byteCount, func(use diskUse) bool {
		return use.storedBytes <= m.budget.getDiskShare(optionalPercent) && use.peakBytes <= m.budget.getDiskShare(throttlePercent)
	})
}

func (m *Manager) releaseDisk(byteCount int64) { m.budget.reservedBytes.Add(-byteCount) }

// admitWrites counts byteCount bytes as unapplied, unless the peak use has reached percent or would pass dropPercent.
// One batch of events can be larger than the whole disk.
func (w *worker) admitWrites(byteCount, percent int64) bool {
	b := &w.manager.budget
	peakBytes := b.getPeakBytes() + (unappliedCopyCount+1)*w.unsharedBytes
	// Without the cap, the largest value would never fit a disk of a few dozen MiB, and a range that needs that disk would stop.
	neededBytes := min((unappliedCopyCount+1)*byteCount, b.diskLimit.Load()/3)
	if peakBytes >= b.getDiskShare(percent) || peakBytes+neededBytes > b.getDiskShare(dropPercent) {
		b.refusedBytes.Store(neededBytes)
		b.refusedWrite.markNow()
		return false
	}
	w.admittedBytes += byteCount
	// Updating the sum that all workers share costs more than a small write.
	if w.unsharedBytes += byteCount; w.unsharedBytes > b.diskLimit.Load()>>unsharedShift {
		b.admittedBytes.Add(w.unsharedBytes)
		w.unsharedBytes = 0
	}
	return true
}

// settleAdmissions replaces the bytes that a batch admitted by its WAL record and the growth of the unapplied logs.
func (w *worker) settleAdmissions(recordBytes int64) {
	b := &w.manager.budget
	b.logAndFileBytes.Add(recordBytes)
	b.unappliedBytes.Add(w.logGrowth)
	b.admittedBytes.Add(w.unsharedBytes - w.admittedBytes)
	w.logGrowth, w.admittedBytes, w.unsharedBytes = 0, 0, 0
}

func (w *worker) publishCallBytes() {
	if delta := w.callBytes - w.publishedCallBytes; delta != 0 {
		w.manager.budget.callBytes.Add(delta)
		w.publishedCallBytes = w.callBytes
	}
}

// canMembersStoreTail bounds the uncommitted entries by the smallest member's disk. After a change of leader they
// commit only all together, so a voter without space for all would stop the range. One entry is always allowed,
// so that ranges that cannot commit do not stop the others.
func (s *slot) canMembersStoreTail() bool {
	if !s.replica.HasUnappliedEntries() {
		return true
	}
	b := &s.worker.manager.budget
	tailBytes := b.unappliedBytes.Load() + b.admittedBytes.Load()
	for _, member := range s.replica.GetMembers() {
		if limit := s.worker.getNodeView(member.NodeID).diskLimit; limit != 0 && tailBytes > limit/tailDivisor {
			return false
		}
	}
	return true
}

// measureLogGrowth returns the change of the replica's unapplied bytes since the last call.
func (s *slot) measureLogGrowth() int64 {
	growth := s.replica.GetUnappliedBytes() - s.unappliedBytes
	s.unappliedBytes += growth
	return growth
}

// refreshBudget derives the states that admission reads, and wakes the tasks that free space.
func (m *Manager) refreshBudget() {
	b, use := &m.budget, m.measureDiskUse()
	b.diskState.Store(int32(m.classifyDiskUse(use)))

	memtableBytes, memory := b.memtableBytes.Load(), memoryNormal
	switch bufferedBytes := memtableBytes + 2*m.log.GetUnsyncedBytes(); {
	case bufferedBytes > m.MemoryLimit/2:
		memory = memoryExhausted
	case bufferedBytes > m.MemoryLimit/8*3:
		memory = memoryTight
	}
	b.memoryState.Store(int32(memory))

	flushBacklog := m.measureFlushBacklog()
	m.Admission.SetBacklog(admission.Flush, flushBacklog)
	if flushBacklog > 0 {
		m.flushSignal.Notify()
	}
	if m.getEvictionTarget(use) > 0 {
		m.evictionSignal.Notify()
	}
}

func (m *Manager) classifyDiskUse(use diskUse) peer.DiskState {
	b := &m.budget
	// The WAL's open and spare segments matter only after the limit has fallen, when they could keep writes throttled indefinitely.
	openWALBytes := m.log.GetAllocatedBytes() - m.log.GetClosedBytes()
	pressureBytes := min(b.getDiskShare(pressurePercent), max(m.getBacklogLimit()-uploadSlackBytes, b.diskLimit.Load()/8))
	switch {
	case use.retainedBytes >= b.getDiskShare(fullPercent) || m.isOutOfSpace() || b.stalledAppend.isRecent() || b.droppingIntervalCount.Load() >= shortageIntervalCount:
		return peer.DiskFull
	case use.retainedBytes >= b.getDiskShare(refusalPercent) || use.retainedBytes+openWALBytes >= b.getDiskShare(throttlePercent) || b.refusedVoter.isRecent():
		return peer.DiskAtLimit
	case b.backlogBytes.Load() >= pressureBytes || b.refusedLearner.isRecent():
		return peer.DiskPressure
	default:
		return peer.DiskNormal
	}
}

func (m *Manager) isOutOfSpace() bool { return m.budget.failedWrite.isRecent() || m.Ballast.IsInUse() }

// getEvictionTarget returns how many bytes of uploaded tables the disk needs evicted.
func (m *Manager) getEvictionTarget(use diskUse) (byteCount int64) {
	if use.storedBytes > m.budget.getDiskShare(evictionPercent) {
		byteCount = use.storedBytes - m.budget.getDiskShare(evictionTargetPercent)
	}
	if m.budget.refusedWrite.isRecent() {
		// On a small disk, a write can lack space while the stored bytes are below the threshold.
		// Unapplied writes count, since they may commit only together with the refused one.
		lastingBytes := use.peakBytes - m.log.GetClosedBytes() - m.budget.reservedBytes.Load()
		byteCount = max(byteCount, lastingBytes+m.budget.refusedBytes.Load()-m.budget.getDiskShare(truncationPercent))
	}
	if m.isOutOfSpace() {
		// A quota does not show in the free space, so the limit may not have fallen.
		byteCount = max(byteCount, m.budget.memtableBytes.Load()+2*maxBallastBytes)
	}
	return byteCount
}

func (m *Manager) getHealth() peer.Health {
	return peer.Health{IsDiskStalled: m.isDiskStalled.Load(), Disk: peer.DiskState(m.budget.diskState.Load()), IsLeaving: m.isLeaving.Load(), IsBacklogged: m.isBacklogged(), DiskLimit: m.budget.diskLimit.Load()}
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
