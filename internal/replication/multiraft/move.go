package multiraft

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

// changeReplicas takes one step after another toward the requested nodes: add learners, wait for them, enter and leave a joint configuration, remove learners.
func (s *hostedReplica) changeReplicas(_ nodeapi.RangeTarget, request nodeapi.ChangeReplicasRequest) (kv.Route, error) {
	nodeIDs := slices.Compact(slices.Sorted(slices.Values(request.Nodes)))
	if request.RangeID != s.rangeID {
		return kv.Route{}, fmt.Errorf("range %d owns the key, not range %d", s.rangeID, request.RangeID)
	}
	if len(nodeIDs) == 0 || len(nodeIDs) != len(request.Nodes) || nodeIDs[0] == 0 {
		return kv.Route{}, kv.NewError(kv.StatusInvalid, "nodes %v are not a set of node IDs", request.Nodes)
	}
	for {
		state, err := s.waitForLeaderState(func(r *replica.Replica) bool { return !r.GetState().HasUnsettledSplit() })
		if err == nil {
			err = checkVoters(&state.Descriptor, request.VoterIDs, nodeIDs)
		}
		if err == nil {
			err = cmp.Or(s.checkNewMembers(&state.Descriptor, nodeIDs), s.checkKeepsWarmVoters(&state.Descriptor, nodeIDs))
		}
		if err != nil {
			return kv.Route{}, err
		}
		descriptor := &state.Descriptor
		voterCount := len(planLearners(descriptor, nil))
		switch members := planLearners(descriptor, nodeIDs); {
		case descriptor.IsJoint():
			err = s.leaveJoint(descriptor)
		case len(nodeIDs) < min(voterCount, s.getMinMoveNodeCount()):
			// A move or merge that was planned while the range needed fewer replicas must not take the others away again.
			err = fmt.Errorf("nodes %v are too few for range %d, which has %d voters", nodeIDs, s.rangeID, voterCount)
		case !slices.Equal(members, descriptor.Replicas):
			err = s.commitMembers(descriptor, members)
		case !descriptor.HasOnlyVoters() || len(members) != len(nodeIDs):
			err = s.enterJoint(descriptor, nodeIDs)
		default:
			return s.getLeaderRoute(state)
		}
		if err != nil {
			return kv.Route{}, err
		}
	}
}

// getMinMoveNodeCount is lower for the system range, whose replica count follows the number of nodes.
func (s *hostedReplica) getMinMoveNodeCount() int {
	if s.rangeID == keyspace.SystemRangeID {
		return s.GetRequiredVoterCount()
	}
	return s.worker.manager.System.GetSystemState().Settings.Replicas
}

// checkVoters fails if another move has replaced the voters that a request starts from.
func checkVoters(descriptor *keyspace.Descriptor, expectedIDs []keyspace.ReplicaID, nodeIDs []keyspace.NodeID) error {
	voters := keyspace.Descriptor{Replicas: rangestate.ListVotersAfterJoint(descriptor.Replicas)}
	hasID := func(voter keyspace.Replica, id keyspace.ReplicaID) bool { return voter.ID == id }
	if len(expectedIDs) == 0 || slices.EqualFunc(voters.Replicas, expectedIDs, hasID) || slices.Equal(voters.ListNodes(), nodeIDs) {
		return nil
	}
	return fmt.Errorf("another change has moved range %d to nodes %v", descriptor.ID, voters.ListNodes())
}

// checkNewMembers keeps the learners of a request for another LearnerTimeout, unless one of their nodes has left the cluster or stays down.
// The request then fails permanently, because its retries would keep the range from splitting, merging and being repaired.
func (s *hostedReplica) checkNewMembers(descriptor *keyspace.Descriptor, nodeIDs []keyspace.NodeID) (err error) {
	m := s.worker.manager
	cluster := m.System.GetSystemState()
	s.runWithReplica(func(*replica.Replica) {
		now, isEveryLearnerAlive := s.worker.now, true
		s.moveTarget = nodeIDs
		for _, nodeID := range nodeIDs {
			member, isMember := descriptor.FindReplicaOnNode(nodeID)
			node, _ := cluster.FindNode(nodeID)
			switch {
			case isMember && member.Role != keyspace.RoleLearner:
			case cluster.IsRemoved(nodeID) || !node.HasAddress():
				s.learnerDeadline, err = now, fmt.Errorf("node %d has left the cluster", nodeID)
			case isMember && !m.IsNodeAlive(nodeID):
				if isEveryLearnerAlive = false; now.Add(m.Tuning.LearnerTimeout / 2).After(s.learnerDeadline) {
					s.learnerDeadline, err = now, fmt.Errorf("node %d is not responding", nodeID)
				}
			}
		}
		if err == nil && isEveryLearnerAlive {
			s.learnerDeadline = now.Add(m.Tuning.LearnerTimeout)
		}
	})
	return err
}

// planLearners returns the members with a learner on exactly those of nodeIDs that have no voter.
func planLearners(descriptor *keyspace.Descriptor, nodeIDs []keyspace.NodeID) []keyspace.Replica {
	members := slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(member keyspace.Replica) bool {
		return member.Role == keyspace.RoleLearner && !slices.Contains(nodeIDs, member.NodeID)
	})
	nextID := descriptor.NextReplicaID
	for _, nodeID := range nodeIDs {
		if _, isMember := descriptor.FindReplicaOnNode(nodeID); !isMember {
			members = append(members, keyspace.Replica{ID: nextID, NodeID: nodeID, Role: keyspace.RoleLearner})
			nextID++
		}
	}
	return members
}

func (s *hostedReplica) commitMembers(descriptor *keyspace.Descriptor, members []keyspace.Replica) error {
	_, err := s.commitCommand(rangestate.Command{ChangeReplicas: &rangestate.ChangeReplicas{
		ConfigVersion: descriptor.ConfigVersion, Replicas: members, RecordsDemotion: descriptor.IsJoint(),
	}})
	return err
}

// enterJoint swaps the voters once every learner has caught up, provided that both the old and the new voters have a working majority.
func (s *hostedReplica) enterJoint(descriptor *keyspace.Descriptor, nodeIDs []keyspace.NodeID) error {
	joint := keyspace.Descriptor{ID: s.rangeID, Replicas: slices.Clone(descriptor.Replicas)}
	for i, member := range joint.Replicas {
		if member.Role == keyspace.RoleLearner {
			joint.Replicas[i].Role = keyspace.RoleIncoming
		} else if !slices.Contains(nodeIDs, member.NodeID) {
			joint.Replicas[i].Role = keyspace.RoleOutgoing
		}
	}
	var blockingReason error
	_, err := s.waitForLeaderState(func(r *replica.Replica) bool {
		blockingReason = nil
		if !canEnterJoint(&joint, r.IsCaughtUp) {
			blockingReason = kv.NewError(kv.StatusRetry, "range %d would have too few working voters on nodes %v", s.rangeID, nodeIDs)
		}
		for _, member := range joint.Replicas {
			if member.Role == keyspace.RoleIncoming && !r.IsCaughtUp(member) {
				blockingReason = kv.NewError(kv.StatusRetry, "the new replica of range %d on node %d has not caught up", s.rangeID, member.NodeID)
			}
		}
		return blockingReason == nil
	})
	if err != nil || blockingReason != nil {
		return cmp.Or(err, blockingReason)
	}
	// A range without objects, such as the system range, has nothing to check.
	if state := s.getState(); state != nil && len(state.Manifest.Runs) > 0 {
		if err := s.worker.manager.lastCopies.CheckOutgoingCopies(&joint, nodeIDs); err != nil {
			return err
		}
	}
	if err := s.checkPromotion(descriptor); err != nil {
		return err
	}
	if err := s.checkIncomingWitnesses(&joint); err != nil {
		return err
	}
	isAttempted, err := s.commitJoint(descriptor, &joint)
	if !isAttempted {
		// Writes must get through between two attempts.
		s.worker.manager.Scheduler.Sleep(stepTimeout)
		return kv.NewError(kv.StatusRetry, "too few of nodes %v have the whole log of range %d", nodeIDs, s.rangeID)
	}
	return err
}

// commitJoint holds writes back for a round trip or two. Until the entry is applied, the old voters alone commit; if the new voters then lacked
// the disk space for those writes, the range could commit nothing more, not even the upload that frees space.
func (s *hostedReplica) commitJoint(descriptor, joint *keyspace.Descriptor) (isAttempted bool, err error) {
	m := s.worker.manager
	var isProbed bool
	s.runWithReplica(func(r *replica.Replica) {
		// The caller's retry can arrive during a slow attempt, whose wait another entry would restart.
		// In an idle range, a member that has just failed still has the whole log.
		if isProbed = !r.HasWriteHolds() && r.ProposeEmptyEntry(); isProbed {
			r.AddWriteHolds(1)
		}
	})
	if !isProbed {
		return false, nil
	}
	defer s.runWithReplica(func(r *replica.Replica) { r.AddWriteHolds(-1) })
	deadline := m.getDeadline(m.Tuning.TransferTimeout / 2)
	m.waitUntil(m.Tuning.LearnerTimeout, func() bool {
		maySucceed := false
		s.runWithReplica(func(r *replica.Replica) {
			mayGetWholeLog := func(member keyspace.Replica) bool { return r.HasWholeLog(member) || r.MayBeSyncing(member, deadline) }
			isAttempted, maySucceed = canEnterJoint(joint, r.HasWholeLog), r.IsLeader() && canEnterJoint(joint, mayGetWholeLog)
		})
		return isAttempted || !maySucceed
	})
	if isAttempted {
		err = s.commitMembers(descriptor, joint.Replicas)
	}
	return isAttempted, err
}

// canEnterJoint requires a working majority of the old and of the new voters.
// A change to fewer voters must also not remove one that works while it keeps one that does not.
func canEnterJoint(joint *keyspace.Descriptor, isWorking func(keyspace.Replica) bool) bool {
	growth, removesWorking, keepsFailed := 0, false, false
	for _, member := range joint.Replicas {
		if member.Role == keyspace.RoleOutgoing {
			growth, removesWorking = growth-1, removesWorking || isWorking(member)
			continue
		}
		if keepsFailed = keepsFailed || !isWorking(member); member.Role == keyspace.RoleIncoming {
			growth++
		}
	}
	return joint.HasQuorum(isWorking) && (growth >= 0 || !removesWorking || !keepsFailed)
}

// leaveJoint ends a joint configuration. An outgoing leader hands over instead, so that the range is never without a leader.
func (s *hostedReplica) leaveJoint(descriptor *keyspace.Descriptor) error {
	if self, _ := descriptor.FindReplicaOnNode(s.worker.manager.NodeID); self.Role != keyspace.RoleOutgoing {
		return s.commitMembers(descriptor, rangestate.ListMembersAfterJoint(descriptor.Replicas))
	}
	_, err := s.waitForLeaderState(func(r *replica.Replica) bool {
		s.startHandover()
		return r.GetState().Descriptor.ConfigVersion != descriptor.ConfigVersion
	})
	return cmp.Or(err, kv.NewError(kv.StatusRetry, "no voter of range %d can take over its leadership", s.rangeID))
}

// finishAbandonedMove completes a joint configuration, and removes learners that no request has named for LearnerTimeout.
func (s *hostedReplica) finishAbandonedMove(state *rangestate.State) error {
	m := s.worker.manager
	// A request in progress takes the step itself within this time.
	m.Scheduler.Sleep(4 * m.Tuning.TickInterval)
	var isUnchanged, isExpired bool
	s.runWithReplica(func(r *replica.Replica) {
		isUnchanged = r.GetState().Descriptor.ConfigVersion == state.Descriptor.ConfigVersion
		isExpired = s.worker.now.After(s.learnerDeadline)
	})
	switch {
	case isUnchanged && state.Descriptor.IsJoint():
		return s.leaveJoint(&state.Descriptor)
	case isUnchanged && isExpired:
		return s.commitMembers(&state.Descriptor, planLearners(&state.Descriptor, nil))
	default:
		return nil
	}
}

// checkTransfer returns the reason for which the requested node may not take over now, or nil.
func (m *Manager) checkTransfer(request nodeapi.TransferRequest) error {
	if err := m.checkChangesAllowed(); err != nil {
		return err
	}
	health := m.getNodeHealth(request.NodeID)
	if verdict := health.Report.Verdict; verdict.State == degradation.StateDegraded {
		return fmt.Errorf("node %d is degraded (%s)", request.NodeID, verdict.Finding)
	}
	// The range serves no write during a transfer, whose messages wait in the receiver's queue several times.
	if request.IsOptional && (health.QueueDelay.High >= m.Tuning.TransferTimeout/4 || slices.Contains(m.peers.ListOverloadedPeers(), request.NodeID)) {
		return fmt.Errorf("node %d is overloaded (queue delay %s)", request.NodeID, health.QueueDelay.High)
	}
	// It also lasts for several syncs, which is too high a price for balance if one alone takes TransferTimeout.
	if latency := m.getSyncLatency(request.NodeID); request.IsOptional && latency >= m.Tuning.TransferTimeout {
		return fmt.Errorf("node %d has a slow disk (sync latency %s)", request.NodeID, latency)
	}
	return nil
}

// startTransfer requires the worker's mutex.
func (s *hostedReplica) startTransfer(nodeID keyspace.NodeID) bool {
	member, isMember := s.replica.GetState().Descriptor.FindReplicaOnNode(nodeID)
	return isMember && !s.worker.manager.getNodeHealth(nodeID).IsLeaving && s.replica.TransferLeadership(member)
}

func (s *hostedReplica) transferLeadership(_ nodeapi.RangeTarget, request nodeapi.TransferRequest) (done kv.Empty, err error) {
	m := s.worker.manager
	if request.NodeID == m.NodeID {
		return done, nil
	}
	if err := m.checkTransfer(request); err != nil {
		return done, err
	}
	if request.IsOptional && m.isKnownCold(request.NodeID, s.rangeID) {
		return done, fmt.Errorf("node %d is still copying the hot tables of range %d", request.NodeID, s.rangeID)
	}
	hasStarted := false
	s.runWithReplica(func(*replica.Replica) { hasStarted = s.startTransfer(request.NodeID) })
	if !hasStarted {
		if _, err := s.getLeaderState(); err != nil {
			return done, err
		}
		return done, fmt.Errorf("node %d is not a live, caught-up voter of range %d", request.NodeID, s.rangeID)
	}
	var leader keyspace.NodeID
	m.waitUntil(stepTimeout, func() bool {
		return !s.runWithReplica(func(r *replica.Replica) { leader = r.GetLeaderNode() }) || leader != m.NodeID && leader != 0
	})
	if leader != request.NodeID {
		return done, fmt.Errorf("node %d did not take over range %d", request.NodeID, s.rangeID)
	}
	return done, nil
}
