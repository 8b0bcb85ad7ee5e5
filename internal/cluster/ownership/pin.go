package ownership

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// pinDisplacedObjects precedes the first token of a cluster that may be a copy, so that no collection deletes what the
// original references. An operator who has deleted the record has given up the original.
func (r *renewer) pinDisplacedObjects(stored *ownerRecord, state *system.State, isMoved bool) error {
	if wasRecordDeleted(stored, state) {
		return nil
	}
	// The objects of a lost history can hold the only copy of its writes (I15).
	if !isMoved && !r.isKnownLostToken(stored.Token) && r.hasVoterOnOwnerMachine() {
		return nil
	}
	command := system.Command{SetObjectsPinned: new(true)}
	// This node's clock may be behind the original's.
	command.PinnedTime = max(r.Scheduler.Now().UnixNano(), state.Retention.Timeline.Time, state.PinnedTime)
	for _, snapshot := range state.Snapshots.Published {
		command.PinnedTime = max(command.PinnedTime, snapshot.CreateTime)
	}
	_, err := r.commitCommand(command)
	return err
}

// isOnOwnerMachine reports whether this machine has run the owner, and has not rebooted since. No copy of a disk includes that.
func (g *Guard) isOnOwnerMachine(peers Peers) bool {
	return g.IsOwner() || peers.HasMachineContinuity()
}

// hasVoterOnOwnerMachine asks the voters of the system range for isOnOwnerMachine.
func (r *renewer) hasVoterOnOwnerMachine() bool {
	return r.guard.isOnOwnerMachine(r.peers) ||
		r.hasOtherVoter(func(view memberView) bool { return view.IsOwner || view.HasMachineContinuity })
}

// hasOtherVoter asks the other live voters of the system range for their views, until one satisfies isMatch.
func (r *renewer) hasOtherVoter(isMatch func(memberView) bool) bool {
	replica, isFound := r.Host.GetReplica(keyspace.SystemRangeID)
	if !isFound {
		return false
	}
	answers, pendingCount := sched.NewQueue[bool](r.Scheduler), 0
	for _, member := range replica.State.Descriptor.Replicas {
		if member.NodeID == r.NodeID || member.Role == keyspace.RoleLearner || !r.peers.IsAlive(member.NodeID) {
			continue
		}
		pendingCount++
		r.Scheduler.Go(func() {
			view, err := router.CallNode(r.Router, describeMember, member.NodeID, r.NodeID, r.Scheduler.Now().Add(probeTimeout))
			answers.Push(err == nil && isMatch(view))
		})
	}
	for pendingCount > 0 {
		taken := answers.TakeAll(nil, time.Time{})
		if pendingCount -= len(taken); slices.Contains(taken, true) {
			return true
		}
	}
	return false
}
