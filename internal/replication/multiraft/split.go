package multiraft

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

const (
	// rangeIDBlockSize lets a node split for a while without the system range.
	rangeIDBlockSize = 64
	// A replica flushes ahead of a boundary change until at most maxPausedFlushBytes have arrived during the flush.
	maxPausedFlushBytes = 128 << 10
	maxFlushAheadCount  = 4
	flushAheadTimeout   = 2 * time.Second
)

// flushRangeMethod checkpoints a node's replica of a range.
var flushRangeMethod = kv.NewCommand[keyspace.RangeID, kv.Empty](
	"node.flush_range", kv.ForNodes, kv.AuditName, kv.NoFence("a flush changes no value"), kv.MetadataMemory)

// rangeIDPool holds the IDs from next up to end. Those left at a restart are never used.
type rangeIDPool struct {
	mutex     *sched.Mutex
	next, end keyspace.RangeID
}

// estimateSystemCommitDuration allows for the sync in progress and the next, on the slowest of this node and the system range's.
func (m *Manager) estimateSystemCommitDuration() time.Duration {
	latency := m.getSyncLatency(m.NodeID)
	if route := m.Directory.Find([]byte(keyspace.SystemKey)); route != nil {
		for _, member := range route.Descriptor.Replicas {
			latency = max(latency, m.getSyncLatency(member.NodeID))
		}
	}
	return 2 * latency
}

func (m *Manager) takeRangeID() (keyspace.RangeID, error) {
	pool, deadline := &m.rangeIDs, m.getDeadline(stepTimeout+m.estimateSystemCommitDuration())
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.next == pool.end {
		first, err := m.AllocateRangeIDs(rangeIDBlockSize, deadline)
		if err != nil {
			return 0, kv.NewError(kv.StatusRetry, "allocate a range ID: %v", err)
		}
		pool.next, pool.end = first, first+rangeIDBlockSize
	}
	pool.next++
	return pool.next - 1, nil
}

func (s *hostedReplica) splitRange(target nodeapi.RangeTarget, request nodeapi.SplitRequest) (done kv.Empty, err error) {
	if len(target.Key) == 0 || len(target.Key) > kv.MaxKeySize {
		return done, kv.NewError(kv.StatusInvalid, "split key has %d bytes, expected 1 to %d", len(target.Key), kv.MaxKeySize)
	}
	descriptor := &target.State.Descriptor
	isBoundary, isObsolete := target.Key == descriptor.Span.Start, request.Epoch != 0 && request.Epoch != descriptor.Epoch
	// A frozen range is about to lose this boundary, so it refuses the command and the caller tries again.
	isDone := isBoundary && (descriptor.IsManualBoundary || !request.IsManual) && !target.State.IsFrozen()
	switch {
	case isDone && (isObsolete || !request.IsManual):
		return done, nil
	case isObsolete:
		return done, kv.NewError(kv.StatusConditionFailed, "range %d has epoch %d, not %d", s.rangeID, descriptor.Epoch, request.Epoch)
	case isBoundary:
		// A boundary that is already manual needs the entry too, against the delayed attempt of an earlier merge.
		return done, s.commitDuringRestore(request.Restore, rangestate.Command{SetManualBoundary: &rangestate.SetManualBoundary{IsManual: true, FencesMerges: true}})
	}
	// Nothing reserves space for the checkpoint of the new range.
	if m := s.worker.manager; m.getHealth().Disk == diskbudget.Full {
		return done, kv.NewError(kv.StatusDiskLimit, "node %d, which leads range %d, has no space for another range until uploads free some", m.NodeID, s.rangeID)
	}
	if err := s.worker.manager.checkRangeSpace(descriptor); err != nil {
		return done, err
	}
	hasHeadroom := func(member keyspace.Replica) bool {
		return s.worker.manager.getHeadroom(member.NodeID) == replica.HeadroomNormal
	}
	if !request.IsManual && !descriptor.HasQuorum(hasHeadroom) {
		return done, kv.NewError(kv.StatusDiskLimit, "most members of range %d have no space for another range until uploads free some", s.rangeID)
	}
	state, err := s.prepareBoundaryChange(flushAheadTimeout, false)
	if err == nil {
		err = s.admitRecordCopy()
	}
	if err != nil {
		return done, err
	}
	childID, err := s.worker.manager.takeRangeID()
	if err == nil {
		err = s.commitDuringRestore(request.Restore, rangestate.Command{Split: &rangestate.Split{
			Epoch: cmp.Or(request.Epoch, state.Descriptor.Epoch), Key: target.Key, ChildID: childID, IsManual: request.IsManual,
			ChildGroupID: s.worker.manager.generateGroupID(),
		}})
	}
	return done, err
}

// prepareBoundaryChange waits for a good moment to split, merge or freeze, and flushes ahead so that little is left to flush while requests wait.
// That also outwaits a background flush that holds the checkpoint lock, and keeps the replicas out of the next ones.
// It fails if full disks leave no majority that can apply the change, or with needsAllMembers if any disk is full.
func (s *hostedReplica) prepareBoundaryChange(flushTimeout time.Duration, needsAllMembers bool) (*rangestate.State, error) {
	m := s.worker.manager
	var isHeld, hasMemtable bool
	state, err := s.waitForLeaderState(func(r *replica.Replica) bool {
		isHeld, hasMemtable = s.isBoundaryHeld(), r.GetMemtableBytes() > 0
		// A follower that is behind at a burst of splits would need a snapshot for each child.
		return !isHeld && !r.GetState().HasUnsettledSplit() && !s.hasLaggingMember()
	})
	if err != nil {
		return nil, err
	}
	if isHeld {
		return nil, kv.NewError(kv.StatusRetry, "range %d is waiting for an upload to commit", s.rangeID)
	}
	if m.isOutOfSpace() {
		// The change would pause apply, and with it reads, until its flush finds space.
		return nil, kv.NewError(kv.StatusDiskLimit, "the disk of node %d, which leads range %d, is full", m.NodeID, s.rangeID)
	}
	descriptor := &state.Descriptor
	fullNodeIDs := slices.DeleteFunc(descriptor.ListNodes(), func(nodeID keyspace.NodeID) bool {
		return !m.IsNodeAlive(nodeID) || m.getNodeHealth(nodeID).Disk != diskbudget.OutOfSpace
	})
	// A follower can have a memtable although the leader has none.
	hasShortage := slices.ContainsFunc(descriptor.ListNodes(), func(nodeID keyspace.NodeID) bool {
		return m.IsNodeAlive(nodeID) && m.getHeadroom(nodeID) == replica.HeadroomNone
	})
	if hasMemtable || hasShortage {
		fullNodeIDs = append(fullNodeIDs, s.flushAhead(descriptor, m.getDeadline(flushTimeout))...)
	}
	canApply := func(member keyspace.Replica) bool {
		return m.IsNodeAlive(member.NodeID) && !slices.Contains(fullNodeIDs, member.NodeID)
	}
	if len(fullNodeIDs) > 0 && (needsAllMembers || !descriptor.HasQuorum(canApply)) {
		return nil, kv.NewError(kv.StatusDiskLimit, "the disk of node %d, which range %d needs for the change, is full", fullNodeIDs[0], s.rangeID)
	}
	return state, nil
}

// flushAhead flushes the range on every live member, and returns the nodes that had no space. Another failure only makes the flush at apply larger.
func (s *hostedReplica) flushAhead(descriptor *keyspace.Descriptor, deadline time.Time) (fullNodeIDs []keyspace.NodeID) {
	m := s.worker.manager
	nodeIDs := slices.DeleteFunc(descriptor.ListNodes(), func(nodeID keyspace.NodeID) bool { return !m.IsNodeAlive(nodeID) })
	for range maxFlushAheadCount {
		errs := make([]error, len(nodeIDs))
		_ = sched.RunParallel(m.Scheduler, len(nodeIDs), len(nodeIDs), func(index int) error {
			_, errs[index] = router.CallNode(m.Router, flushRangeMethod, nodeIDs[index], s.rangeID, deadline)
			return nil
		})
		for index, err := range errs {
			if err != nil && kv.NewErrorResponse(err).Status == kv.StatusDiskLimit {
				fullNodeIDs = append(fullNodeIDs, nodeIDs[index])
			}
		}
		var remainingBytes int64
		s.runWithReplica(func(r *replica.Replica) { remainingBytes = r.GetMemtableBytes() })
		if cmp.Or(errs...) != nil || remainingBytes <= maxPausedFlushBytes {
			break
		}
	}
	return fullNodeIDs
}

// hasLaggingMember reports, on a leader, whether a member on a live node is behind. It requires the worker's mutex.
func (s *hostedReplica) hasLaggingMember() bool {
	return slices.ContainsFunc(s.replica.GetState().Descriptor.Replicas, func(member keyspace.Replica) bool {
		return s.worker.manager.IsNodeAlive(member.NodeID) && !s.replica.IsCaughtUp(member)
	})
}

func (m *Manager) flushRange(rangeID keyspace.RangeID) (kv.Empty, error) {
	if s := m.findReplica(rangeID); s != nil {
		return kv.Empty{}, m.flushReplicas(m.Admission.NewPacer(admission.Flush), s)
	}
	return kv.Empty{}, nil
}

// commitProvenSplits commits each split in the log whose child exists. A member that holds keys of the child refuses
// this wider range's snapshot, and the child sends none to a node that it has left.
func (s *hostedReplica) commitProvenSplits(receiverID keyspace.NodeID) {
	m := s.worker.manager
	var keys []keyspace.Key
	s.runWithReplica(func(r *replica.Replica) {
		for _, split := range r.IterateUncommittedSplits {
			keys = append(keys, split.Key)
		}
	})
	if len(keys) == 0 {
		return
	}
	// The receiver knows its own replica even if that has no leader. A failed query is repeated after the next snapshot.
	known, _ := router.CallNode(m.Router, kv.GetRoutes, receiverID, kv.GetRoutesRequest{Keys: keys}, m.getDeadline(stepTimeout))
	m.Directory.UpdateAll(known.Routes)
	for _, key := range keys {
		route := m.Directory.Find([]byte(key))
		if route == nil || route.Descriptor.Span.Start != key {
			// The receiver may hold only a later split's child.
			described, err := m.describeRange(key)
			if err != nil || described.Descriptor.Span.Start != key {
				continue
			}
			route = &described
		}
		s.runWithReplica(func(r *replica.Replica) { r.CommitSplit(route.Descriptor.ID) })
	}
}

// settleSplit records that a majority holds the right half (I6). The child's leader answers only after it has committed an entry,
// which only replicas with durable data can acknowledge.
func (s *hostedReplica) settleSplit(state *rangestate.State) error {
	if _, err := s.worker.manager.describeRange(state.Descriptor.Span.End); err != nil {
		return err
	}
	_, err := s.commitCommand(rangestate.Command{SettleSplit: &rangestate.SettleSplit{Index: state.UnsettledSplit.Index}})
	return err
}
