package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// WaitUntilRestartable waits until any one node can stop without an error for callers: every member is ready, and every range has
// a leader and all its replicas, none of them behind. It passes each reason for waiting to onBlockingReason, and returns the last one at deadline.
func WaitUntilRestartable(r *router.Router, onBlockingReason func(error), deadline time.Time) error {
	return waitUntilNoBlockingReason(r, (*Status).findRestartBlockingReason, onBlockingReason, deadline)
}

// WaitUntilZoneRestartable is WaitUntilRestartable, and also waits until every range has a majority outside zone.
// It fails at once if no member is in zone.
func WaitUntilZoneRestartable(r *router.Router, zone string, onBlockingReason func(error), deadline time.Time) error {
	var members []keyspace.NodeID
	err := waitUntilNoBlockingReason(r, func(s *Status) error {
		members = s.selectNodes(func(node *NodeInfo) bool { return node.Zone == zone && node.HasAddress() })
		if len(members) == 0 {
			return nil
		}
		return cmp.Or(s.findRestartBlockingReason(), s.checkQuorumsWithout(members))
	}, onBlockingReason, deadline)
	if err == nil && len(members) == 0 {
		return kv.NewError(kv.StatusInvalid, "no member is in zone %q; `tierkv node list` shows the zones", zone)
	}
	return err
}

func (s *Status) checkQuorumsWithout(stopped []keyspace.NodeID) error {
	var rangeIDs []keyspace.RangeID
	ranges, _ := s.ListAllRanges()
	for _, info := range ranges {
		if !keepsQuorumWithout(&info.Descriptor, stopped) {
			rangeIDs = append(rangeIDs, info.Descriptor.ID)
		}
	}
	if len(rangeIDs) > 0 {
		return fmt.Errorf("%s would have no majority without %s, now or after a move in progress", formatIDs("range", rangeIDs), formatIDs("node", stopped))
	}
	return nil
}

// keepsQuorumWithout assumes that each learner on a stopped node replaces a voter that keeps running, as its move may do at any moment.
func keepsQuorumWithout(descriptor *keyspace.Descriptor, stopped []keyspace.NodeID) bool {
	isRunning := func(member keyspace.Replica) bool { return !slices.Contains(stopped, member.NodeID) }
	voterCount, runningCount := 0, 0
	for _, member := range descriptor.Replicas {
		switch isLearner := member.Role == keyspace.RoleLearner; {
		case isLearner && !isRunning(member):
			runningCount--
		case !isLearner && isRunning(member):
			voterCount, runningCount = voterCount+1, runningCount+1
		case !isLearner:
			voterCount++
		}
	}
	return descriptor.HasQuorum(isRunning) && (descriptor.IsJoint() || 2*runningCount > voterCount)
}

func waitUntilNoBlockingReason(r *router.Router, findBlockingReason func(*Status) error, onBlockingReason func(error), deadline time.Time) error {
	var blockingReason error
	err := pollUntil(r, deadline, func() error {
		status, err := GetStatus(r, deadline)
		if err == nil {
			err = findBlockingReason(status)
		}
		// A survey that the deadline cuts short shows every node as down.
		if isLate := !deadline.IsZero() && !r.GetScheduler().Now().Before(deadline); err != nil && (blockingReason == nil || !isLate) {
			blockingReason = err
			onBlockingReason(err)
		}
		return err
	})
	if err != nil {
		return blockingReason
	}
	return nil
}

func (s *Status) findRestartBlockingReason() error {
	for _, node := range s.Nodes {
		if problem := describeUnreadyNode(&node); problem != "" && node.HasAddress() {
			return fmt.Errorf("node %d %s", node.ID, problem)
		}
	}
	switch {
	case !s.IsSystemAvailable || len(s.UnavailableRanges) > 0 || !s.IsComplete:
		return errors.New("some ranges have no leader")
	case s.UnderReplicatedCount > 0:
		return fmt.Errorf("%d ranges lack replicas", s.UnderReplicatedCount)
	case s.LaggingCount > 0:
		return fmt.Errorf("%d ranges have a replica that is behind", s.LaggingCount)
	}
	if links := s.listCutLinks(); len(links) > 0 {
		return fmt.Errorf("running nodes cannot reach each other on %s", formatIDs("link", links))
	}
	// A load balancer must get the last node back before it loses the next.
	for _, node := range s.Nodes {
		if node.ReadinessBlockingReason != "" {
			return fmt.Errorf("node %d is not ready: %s", node.ID, node.ReadinessBlockingReason)
		}
	}
	return nil
}

func describeUnreadyNode(node *NodeInfo) string {
	switch {
	case !node.IsLive:
		return "is down; start it, or decommission it if it is permanently lost"
	case node.IsOutdated:
		return "runs a release with an older cluster version"
	case node.Load.IsLeaving:
		return "is stopping"
	case node.Load.IsDiskStalled:
		return "has a stalled disk"
	case node.Load.IsUnconfirmed:
		return "waits for the confirmation of its disk"
	case node.Load.IsCatchingUp:
		return "is catching up after its start"
	case node.LeaseFailure != "":
		return "has no lease"
	default:
		return ""
	}
}

// hasLaggingVoter leaves out the learners of a move, which no majority needs.
func (i *RangeInfo) hasLaggingVoter() bool {
	for _, nodeID := range i.Stats.LaggingNodes {
		if member, isMember := i.Descriptor.FindReplicaOnNode(nodeID); isMember && member.Role != keyspace.RoleLearner {
			return true
		}
	}
	return false
}
