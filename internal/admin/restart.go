package admin

import (
	"errors"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/router"
)

// WaitUntilRestartable waits until any one node can stop without an error for callers: every member is ready, and every range has
// a leader and all its replicas, none of them behind. It passes each reason for waiting to onObstacle, and returns the last one at deadline.
func WaitUntilRestartable(r *router.Router, onObstacle func(error), deadline time.Time) error {
	var obstacle error
	err := pollUntil(r, deadline, func() error {
		status, err := GetStatus(r, deadline)
		if err == nil {
			err = status.findRestartObstacle()
		}
		// A survey that the deadline cuts short shows every node as down.
		if isLate := !deadline.IsZero() && !r.GetScheduler().Now().Before(deadline); err != nil && (obstacle == nil || !isLate) {
			obstacle = err
			onObstacle(err)
		}
		return err
	})
	if err != nil {
		return obstacle
	}
	return nil
}

func (s *Status) findRestartObstacle() error {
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
		if node.ReadinessObstacle != "" {
			return fmt.Errorf("node %d is not ready: %s", node.ID, node.ReadinessObstacle)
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
