package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

const (
	// mergeSyncCount bounds the syncs of the flush before Freeze, and again those of a replica's report.
	mergeSyncCount = 8
	// minSlowSyncLatency makes a merge collect a replica's report before those of the others.
	minSlowSyncLatency = 50 * time.Millisecond
	// maxAutomaticSyncLatency keeps an automatic merge from delaying writes for more than about 7 s.
	maxAutomaticSyncLatency = 1100 * time.Millisecond
)

var (
	// setFrozenMethod commits Freeze or Unfreeze in the right range.
	setFrozenMethod = kv.NewCommand[setFrozenRequest, kv.Empty](
		"range.set_frozen", kv.ForNodes, kv.AuditName, kv.FenceByField("Attempt"), kv.MetadataMemory)
	// awaitFrozenMethod succeeds once a node can apply the attempt's CommitMerge.
	awaitFrozenMethod = kv.NewCommand[awaitFrozenRequest, kv.Empty](
		"node.await_frozen", kv.ForNodes, kv.AuditName, kv.FenceByField("Attempt"), kv.MetadataMemory)
)

type setFrozenRequest struct {
	Attempt  rangestate.Attempt `cbor:"1,keyasint"`
	IsFrozen bool               `cbor:"2,keyasint"`
	// LeftDeletionBytes is the encoded size of the range deletions in the left manifest.
	LeftDeletionBytes int64 `cbor:"3,keyasint,omitempty"`
	// LeftHoldBytes is the size of the left range's import holds.
	LeftHoldBytes int `cbor:"50,keyasint,omitempty"`
}

type awaitFrozenRequest struct {
	Attempt       rangestate.Attempt `cbor:"1,keyasint"`
	LeftReplicaID keyspace.ReplicaID `cbor:"2,keyasint"`
}

// mergeRange begins an attempt and waits for the driver to decide it.
func (s *hostedReplica) mergeRange(target nodeapi.RangeTarget, request nodeapi.MergeRequest) (done kv.Empty, err error) {
	span := target.State.Descriptor.Span
	switch {
	case s.rangeID == keyspace.SystemRangeID || request.Boundary <= span.Start:
		return done, kv.NewError(kv.StatusInvalid, "boundary %q does not follow range %d %s", request.Boundary, s.rangeID, span)
	case span.ContainsKey(request.Boundary):
		return done, nil
	case span.End != request.Boundary:
		return done, fmt.Errorf("range %d %s ends before boundary %q", s.rangeID, span, request.Boundary)
	}
	state := target.State
	if !state.HasMerge() {
		if state, err = s.prepareMerge(request); err != nil {
			return done, err
		}
	}
	attempt := state.Merge.Attempt
	state, err = s.waitForLeaderState(func(r *replica.Replica) bool { return r.GetState().Merge.Attempt != attempt })
	if err == nil && !state.Descriptor.Span.ContainsKey(request.Boundary) {
		err = kv.NewError(kv.StatusRetry, "the merge of ranges %d and %d has not committed", attempt.LeftID, attempt.RightID)
	}
	return done, err
}

func (s *hostedReplica) prepareMerge(request nodeapi.MergeRequest) (*rangestate.State, error) {
	m := s.worker.manager
	isBackingOff := false
	if s.runWithReplica(func(*replica.Replica) { isBackingOff = s.worker.now.Before(s.mergeBackoffUntil) }); isBackingOff {
		return nil, kv.NewError(kv.StatusRetry, "range %d has just aborted a merge", s.rangeID)
	}
	state, err := s.prepareBoundaryChange(flushAheadTimeout, true)
	if err != nil {
		return nil, err
	}
	route, err := m.describeRange(request.Boundary)
	if err != nil {
		return nil, kv.NewError(kv.StatusRetry, "describe the range at %q: %v", request.Boundary, err)
	}
	left, right := &state.Descriptor, &route.Descriptor
	switch {
	case request.RightEpoch != 0 && (right.Epoch != request.RightEpoch || right.ConfigVersion != request.RightConfigVersion):
		return nil, kv.NewError(kv.StatusConditionFailed, "the range at %q has epoch %d and config version %d, not %d and %d",
			request.Boundary, right.Epoch, right.ConfigVersion, request.RightEpoch, request.RightConfigVersion)
	case right.IsManualBoundary && !request.IsManual:
		return nil, fmt.Errorf("boundary %q was set by an operator", request.Boundary)
	case left.HasOnlyVoters() && right.HasOnlyVoters() && !slices.Equal(left.ListNodes(), right.ListNodes()):
		return nil, fmt.Errorf("range %d is on nodes %v, but range %d is on nodes %v", left.ID, left.ListNodes(), right.ID, right.ListNodes())
	}
	if err := m.requireLiveMembers(left); err != nil {
		return nil, err
	}
	if latency := m.getMaxSyncLatency(left); !request.IsManual && latency > maxAutomaticSyncLatency {
		return nil, fmt.Errorf("a merge needs every replica, and one of range %d has a sync latency of %s", left.ID, latency)
	}
	prepare := &rangestate.PrepareMerge{Epoch: left.Epoch, ConfigVersion: left.ConfigVersion, Right: *right}
	s.runWithReplica(func(r *replica.Replica) { prepare.Term = r.GetTerm() })
	return s.commitCommand(rangestate.Command{PrepareMerge: prepare})
}

func (m *Manager) requireLiveMembers(descriptor *keyspace.Descriptor) error {
	for _, member := range descriptor.Replicas {
		if !m.IsNodeAlive(member.NodeID) {
			return kv.NewError(kv.StatusRetry, "a merge needs every replica, and node %d is not responding", member.NodeID)
		}
	}
	return nil
}

func (m *Manager) getMaxSyncLatency(descriptor *keyspace.Descriptor) (latency time.Duration) {
	for _, member := range descriptor.Replicas {
		latency = max(latency, m.getSyncLatency(member.NodeID))
	}
	return latency
}

// decideMerge commits the attempt once every right replica is durably frozen. It aborts on a refusal, a timeout or a suspected node,
// since the right range serves no write meanwhile.
func (s *hostedReplica) decideMerge(state *rangestate.State) error {
	m, attempt := s.worker.manager, state.Merge.Attempt
	startTime, deadline := m.Scheduler.Now(), m.getDeadline(m.Tuning.MergeTimeout+2*mergeSyncCount*m.getMaxSyncLatency(&state.Descriptor))
	frozen := sched.NewFuture[kv.Empty](m.Scheduler)
	m.Scheduler.Go(func() { frozen.Resolve(kv.Empty{}, m.freezeRight(state, deadline)) })
	var err error
	for !frozen.IsResolved() && err == nil {
		_, _ = frozen.Wait(m.getDeadline(m.Tuning.TickInterval))
		err = m.requireLiveMembers(&state.Descriptor)
	}
	if err == nil {
		_, err = frozen.Wait(time.Time{})
	}
	if err == nil {
		_, err = s.commitCommand(rangestate.Command{CommitMerge: &rangestate.CommitMerge{Attempt: attempt}})
		return err
	}
	m.Logger.Info("aborting a merge", "left", attempt.LeftID, "right", attempt.RightID, "reason", err)
	// Without a backoff, a repeated request would keep the right range frozen for as long as the cause lasts.
	s.runWithReplica(func(*replica.Replica) { s.mergeBackoffUntil = m.getDeadline(2 * m.Scheduler.Now().Sub(startTime)) })
	if _, err = s.commitCommand(rangestate.Command{AbortMerge: &rangestate.AbortMerge{Attempt: attempt}}); err == nil {
		m.metrics.mergeAborts.Inc()
	}
	return err
}

func (m *Manager) freezeRight(left *rangestate.State, deadline time.Time) error {
	attempt := left.Merge.Attempt
	freeze := setFrozenRequest{Attempt: attempt, IsFrozen: true, LeftDeletionBytes: left.Manifest.Deletions.GetSize().EncodedBytes}
	freeze.LeftHoldBytes = left.Import.MeasureHolds()
	if _, err := router.CallRange(m.Router, setFrozenMethod, left.Descriptor.Span.End, freeze, deadline); err != nil {
		return err
	}
	// The right range serves reads until its leader's node has reported, so slow nodes go first.
	var slowMembers, otherMembers []keyspace.Replica
	slowLatency := max(m.getMaxSyncLatency(&left.Descriptor)/mergeSyncCount, minSlowSyncLatency)
	for _, member := range left.Descriptor.Replicas {
		if m.getSyncLatency(member.NodeID) >= slowLatency {
			slowMembers = append(slowMembers, member)
		} else {
			otherMembers = append(otherMembers, member)
		}
	}
	if len(slowMembers) > 0 {
		if err := m.collectFrozenReports(attempt, slowMembers, deadline); err != nil {
			return err
		}
	}
	return m.collectFrozenReports(attempt, otherMembers, deadline)
}

func (m *Manager) collectFrozenReports(attempt rangestate.Attempt, members []keyspace.Replica, deadline time.Time) error {
	return sched.RunParallel(m.Scheduler, len(members), len(members), func(index int) error {
		request := awaitFrozenRequest{Attempt: attempt, LeftReplicaID: members[index].ID}
		_, err := router.CallNode(m.Router, awaitFrozenMethod, members[index].NodeID, request, deadline)
		return err
	})
}

// finishAbortedMerge thaws the right range. state proves that the abort is in the left log (I7).
func (s *hostedReplica) finishAbortedMerge(state *rangestate.State) error {
	m, attempt := s.worker.manager, state.Merge.Attempt
	_, err := router.CallRange(m.Router, setFrozenMethod, state.Descriptor.Span.End, setFrozenRequest{Attempt: attempt}, m.getDeadline(stepTimeout))
	if err == nil {
		_, err = s.commitCommand(rangestate.Command{FinishMerge: &rangestate.FinishMerge{Attempt: attempt}})
	}
	return err
}

func (s *hostedReplica) setFrozen(target nodeapi.RangeTarget, request setFrozenRequest) (done kv.Empty, err error) {
	descriptor := &target.State.Descriptor
	if !request.IsFrozen && descriptor.ID != request.Attempt.RightID && descriptor.Epoch > request.Attempt.RightEpoch {
		// `tierkv recover range` has replaced the right range, so there is nothing to unfreeze.
		return done, nil
	}
	isUnfrozen := descriptor.ID == request.Attempt.RightID && descriptor.ConfigVersion > request.Attempt.RightConfigVersion && !target.State.IsFrozen()
	if !request.IsFrozen && isUnfrozen {
		// An earlier call may have timed out during its syncs, and so would each one that commits the command again.
		return done, nil
	}
	command := rangestate.Command{Unfreeze: &rangestate.Unfreeze{Attempt: request.Attempt}}
	if request.IsFrozen {
		if target.State.FrozenBy == request.Attempt {
			return done, nil
		}
		if request.LeftDeletionBytes+target.State.Manifest.Deletions.GetSize().EncodedBytes > deletion.MaxMergedEncodedBytes {
			return done, errors.New(replica.DeletionBacklogMessage)
		}
		if request.LeftHoldBytes+target.State.Import.MeasureHolds() > rangestate.MaxImportHoldBytes {
			return done, errors.New("the ranges have too many open imports")
		}
		// A flush that is still in progress on a slow disk would prolong the freeze.
		flushTimeout := s.worker.manager.Tuning.MergeTimeout/2 + mergeSyncCount*s.worker.manager.getMaxSyncLatency(descriptor)
		if _, err := s.prepareBoundaryChange(flushTimeout, true); err != nil {
			return done, err
		}
		// Only this leader can send the entry, and the left one may reach a member that it does not.
		if err := s.worker.manager.requireLiveMembers(descriptor); err != nil {
			return done, err
		}
		// The range would stay frozen, serving no write, until that member has caught up or the attempt times out.
		isLagging := false
		if s.runWithReplica(func(*replica.Replica) { isLagging = s.hasLaggingMember() }); isLagging {
			return done, kv.NewError(kv.StatusRetry, "a merge needs every replica, and one of range %d is behind", s.rangeID)
		}
		s.runWithReplica(func(r *replica.Replica) { r.AllowFrozenReads(request.Attempt) })
		command = rangestate.Command{Freeze: &rangestate.Freeze{Attempt: request.Attempt}}
	}
	state, err := s.commitCommand(command)
	switch {
	case state == nil || err == nil:
		return done, err
	case request.IsFrozen && state.FrozenBy == request.Attempt:
		return done, nil
	default:
		// The versions that the attempt expects are permanently obsolete, so a retry cannot help.
		return done, kv.NewError(kv.StatusFailed, "%v", err)
	}
}

func (m *Manager) awaitFrozen(request awaitFrozenRequest) (kv.Empty, error) {
	attempt := request.Attempt
	var right *hostedReplica
	isReady := m.waitUntil(m.Tuning.MergeTimeout+mergeSyncCount*m.getSyncLatency(m.NodeID), func() bool {
		// A left replica without data could later be filled from before the merge, after the frozen replica was collected as an orphan.
		hasLeft := false
		if left := m.findReplica(attempt.LeftID); left != nil {
			left.runWithReplica(func(r *replica.Replica) { hasLeft = r.GetID() == request.LeftReplicaID && r.GetState() != nil })
		}
		if right = m.findReplica(attempt.RightID); right == nil {
			return false
		}
		state := right.getState()
		return hasLeft && state != nil && state.FrozenBy == attempt
	})
	if isReady {
		right.acquireCheckpointLockUrgently()
	}
	isDurable := false
	if isReady && m.flushLockedReplicas([]*hostedReplica{right}, m.newUrgentYielder()) == nil {
		m.advanceWitnessedSequence()
		right.runWithReplica(func(r *replica.Replica) {
			r.StopFrozenReads()
			isDurable = right.durableState.FrozenBy == attempt
		})
	}
	if !isDurable {
		return kv.Empty{}, fmt.Errorf("range %d is not frozen beside range %d on node %d", attempt.RightID, attempt.LeftID, m.NodeID)
	}
	return kv.Empty{}, nil
}
