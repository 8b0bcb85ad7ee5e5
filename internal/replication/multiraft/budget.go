package multiraft

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

type memoryState int32

const (
	memoryNormal memoryState = iota
	// memoryTight refuses clients' writes.
	memoryTight
	// memoryExhausted also drops replicated writes.
	memoryExhausted
)

// budget is the node's latest view of its memory, and what it tells the disk budget.
type budget struct {
	// refreshedMemtableBytes is memtableBytes as of the last refreshBudget.
	memtableBytes, refreshedMemtableBytes atomic.Int64
	// callBytes sums the workers' calls in progress as of their last batches.
	callBytes atomic.Int64
	// expiredSequence ends the last WAL segment that the flusher had to free.
	expiredSequence atomic.Uint64
	// canMoveTails is set if the disk had space for the tails in that segment.
	canMoveTails atomic.Bool
	// lacksRangeSpace is as in peer.Health.
	lacksRangeSpace atomic.Bool
	// retiredBytes is what earlier nodes left in the data directory.
	retiredBytes atomic.Int64
	memoryState  atomic.Int32
	// largeWriteTime is when admitLargeWrite last returned true, in Unix nanoseconds.
	largeWriteTime atomic.Int64
}

func (b *budget) getMemoryState() memoryState { return memoryState(b.memoryState.Load()) }

func (m *Manager) getWriteMemoryLimit() int64 {
	return responsebudget.GetWriteMemoryLimit(m.MemoryLimit)
}

// getBufferMemoryLimit is the part of getWriteMemoryLimit that fits the heap, but no less than that of the smallest node.
func (m *Manager) getBufferMemoryLimit() int64 {
	const minLimit = 36 << 20
	limit := m.getWriteMemoryLimit()
	return max(m.MemoryBudget.ScaleBuffer(limit), min(limit, minLimit))
}

func (m *Manager) getMemtableBudget() int64 {
	return min(m.MemoryBudget.ScaleBuffer(m.getWriteMemoryLimit()/4), m.getMaxMemtableBudget())
}

func (m *Manager) getMaxMemtableBudget() int64 {
	// A budget above the size at which writes are refused would start no flush to end the refusals.
	return min(m.getWriteMemoryLimit()/4, cmp.Or(m.Tuning.MemtableBudget, m.disk.GetLimit()/12))
}

// A write above maxUnpacedValueSize is copied about 20 times on its way to the followers, the disk and the bucket, and no budget
// of those stages is below one value. While the heap is above its target, they get at least largeWriteInterval to finish with each.
const maxUnpacedValueSize, largeWriteInterval = 1 << 20, 500 * time.Millisecond

func (m *Manager) admitLargeWrite(now time.Time) bool {
	if m.MemoryBudget.IsAboveTarget() && now.Sub(time.Unix(0, m.budget.largeWriteTime.Load())).Abs() <
		max(largeWriteInterval, m.MemoryBudget.GetLargeRequestInterval()) {
		return false
	}
	m.budget.largeWriteTime.Store(now.UnixNano())
	return true
}

// isOverCallBudget bounds the calls in progress. Leaders that filled their disks' reserves with their own uncommitted writes could not store each other's.
func (w *worker) isOverCallBudget() bool {
	m := w.manager
	workerBytes, nodeBytes := m.getCallBudgets()
	return w.callBytes > workerBytes || m.budget.callBytes.Load()+w.callBytes-w.publishedCallBytes > nodeBytes
}

func (m *Manager) getCallBudgets() (workerBytes, nodeBytes int64) {
	return m.getBufferMemoryLimit() / 16 / int64(len(m.workers)), m.disk.GetLimit() / 64
}

// getWALBudget returns the freeable WAL bytes above which the oldest segment must be freed.
// It also bounds the time and memory of recovery.
func (m *Manager) getWALBudget(usage *diskbudget.Usage) int64 {
	return min(m.getMaxWALBudget(), usage.GetWALLimit())
}

func (m *Manager) getMaxWALBudget() int64 { return 2 * m.getMaxMemtableBudget() }

// isWALOverBudget is also true while the WAL has an erased segment, whose records checkpoints must replace.
func (m *Manager) isWALOverBudget() bool {
	usage := m.disk.MeasureUsage()
	return usage.GetFreeableWALBytes() > m.getWALBudget(&usage) || m.log.HasErasedSegment()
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
func (s *hostedReplica) canMembersStoreTail() bool {
	if !s.replica.HasUnappliedEntries() {
		return true
	}
	for _, member := range s.replica.GetMembers() {
		if !s.worker.admitter.HasTailSpace(s.worker.getNodeView(member.NodeID).diskLimit) {
			return false
		}
	}
	return true
}

// measureLogGrowth returns the change of the replica's unapplied bytes since the last call.
func (s *hostedReplica) measureLogGrowth() int64 {
	growth := s.replica.GetUnappliedBytes() - s.unappliedBytes
	s.unappliedBytes += growth
	return growth
}

// publishReplayedBytes must precede the tasks, which would otherwise take the replayed tails for freeable WAL.
func (w *worker) publishReplayedBytes() {
	var growth int64
	for _, s := range w.sortedReplicas {
		growth += s.measureLogGrowth()
	}
	w.admitter.SettleBatch(growth)
}

// refreshBudget derives the states that admission reads, and wakes the tasks that free space.
func (m *Manager) refreshBudget() {
	b, usage := &m.budget, m.disk.MeasureUsage()
	memtableBytes, memory := b.memtableBytes.Load(), memoryNormal
	switch bufferedBytes := memtableBytes + 2*m.log.GetUnsyncedBytes(); {
	case bufferedBytes > m.getBufferMemoryLimit()/2:
		memory = memoryExhausted
	case bufferedBytes > m.getBufferMemoryLimit()/8*3:
		memory = memoryTight
	}
	b.memoryState.Store(int32(memory))
	b.lacksRangeSpace.Store(!usage.CanHoldMoreRanges(m.Checkpoints.GetLiveBytes(), m.Checkpoints.GetPossibleGrowth()))
	if memtableBytes > b.refreshedMemtableBytes.Swap(memtableBytes) {
		m.Admission.ObserveRequests()
	}

	flushBacklog := m.measureFlushBacklog(&usage)
	m.Admission.SetBacklog(admission.Flush, flushBacklog)
	if flushBacklog > 0 {
		m.flushSignal.Notify()
	}
	if usage.GetEvictionTarget() > 0 {
		m.evictionSignal.Notify()
	}
}

func (m *Manager) getHealth() peer.Health {
	diskState, isFreeingSpace := m.disk.GetState(), m.disk.IsFreeingSpace()
	hasErasedCheckpoints := m.Checkpoints != nil && m.Checkpoints.IsErased()
	if hasErasedCheckpoints {
		// A write needs a majority without this node, and uploads begin, but its replicas can still be copied.
		diskState, isFreeingSpace = max(diskState, diskbudget.AtLimit), false
	}
	return peer.Health{
		IsDiskStalled: m.isDiskStalled.Load(), IsLeaving: m.isLeaving.Load(), IsBacklogged: m.isBacklogged() || m.disk.IsNearPassingPeak(),
		Disk: diskState, DiskLimit: m.disk.GetLimit(), IsFreeingSpace: isFreeingSpace, LacksRangeSpace: m.budget.lacksRangeSpace.Load(),
		Report: m.getReport(), QueueDelay: m.Admission.Delays.GetRange(), HasErasedCheckpoints: hasErasedCheckpoints,
	}
}

func (m *Manager) getNodeHealth(nodeID keyspace.NodeID) peer.Health {
	if nodeID == m.NodeID {
		return m.getHealth()
	}
	return m.peers.GetHealth(nodeID)
}

func (m *Manager) getHeadroom(nodeID keyspace.NodeID) replica.Headroom {
	switch m.getNodeHealth(nodeID).Disk {
	case diskbudget.Full, diskbudget.OutOfSpace:
		return replica.HeadroomNone
	case diskbudget.AtLimit:
		return replica.HeadroomReserve
	default:
		return replica.HeadroomNormal
	}
}

// ShouldTransferForSpace implements replica.Host. Under overload, equal nodes reach their limits in turn,
// and each transfer would void the upload in progress that is about to free space on all of them.
func (s *hostedReplica) ShouldTransferForSpace(to keyspace.NodeID) bool {
	m := s.worker.manager
	// Such a node is briefly free of pressure after each eviction or snapshot.
	const minReliefDuration = 5 * time.Second
	hasLastingSpace := m.getNodeHealth(to).Disk == diskbudget.Normal && s.worker.now.Sub(s.worker.pressureTimes[to]) >= minReliefDuration
	return hasLastingSpace || !m.disk.IsFreeingSpace() && !s.CanLeadInReserve()
}

// CanLeadInReserve implements replica.Host. In a bucket outage, similar nodes fill within seconds of each other, and the
// last one would collect all leaderships. While uploads free space, writes wait for them instead.
func (s *hostedReplica) CanLeadInReserve() bool {
	m := s.worker.manager
	return m.disk.HasReserve() && !m.disk.IsFreeingSpace() && (m.Checkpoints == nil || !m.Checkpoints.IsErased())
}

// HasRangeSpace implements replica.Host.
func (s *hostedReplica) HasRangeSpace() bool { return !s.worker.manager.budget.lacksRangeSpace.Load() }

// checkRangeSpace fails if a live member of descriptor has no space for the checkpoint of another range (I12).
func (m *Manager) checkRangeSpace(descriptor *keyspace.Descriptor) error {
	for _, nodeID := range descriptor.ListNodes() {
		if m.IsNodeAlive(nodeID) && m.getNodeHealth(nodeID).LacksRangeSpace {
			return kv.NewError(kv.StatusDiskLimit, "node %d, which has a replica of range %d, has no space for another range; raise its disk limit", nodeID, descriptor.ID)
		}
	}
	return nil
}
