package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// addStoredState updates the survivors' state, which may be hours old, from the bucket and from their replicas.
func (c Client) addStoredState(s *survey) error {
	record, err := c.readStateRecord(s.state.ClusterID)
	if err != nil {
		return err
	}
	source, err := c.readSource(s.state.ClusterID, 0)
	if err != nil && !errors.Is(err, errNoPoint) {
		return err
	}
	stored, err := router.CallNode(c.Router, checkOwnerStopped, c.nodeID, tokenRequest{}, c.Deadline)
	if err != nil {
		return err
	}
	// After a return to snapshots, the abandoned points are listed until the first token replaces the deleted owner record.
	hasOwnerRecord := !stored.IsUnowned && (stored.Version != "" || stored.Token != system.OwnerToken{})
	// The record may be from the start of an adoption that has ended since.
	hasSeenAdoption := len(s.state.Recovery.Ancestors) > 0 || s.state.Restore.IsRecovery
	if s.recordedNodeIDs = record.NodeIDs; hasOwnerRecord && record.State != nil && record.State.Version > s.state.Version {
		s.state = record.State
	}
	state := *s.state
	if newest := source.selected; newest != nil && hasOwnerRecord && !s.hasDiscardedPoint(newest) {
		if newest.State.Version > state.Version {
			state = newest.State
		}
		state.Recovery.Points = source.adoption.Points
	} else {
		points, err := c.ListPoints()
		if err != nil {
			return err
		}
		state.Recovery.Points = slices.DeleteFunc(slices.Clone(state.Recovery.Points), func(point system.RecoveryPoint) bool {
			return !containsPoint(points, point)
		})
	}
	if !hasSeenAdoption {
		if _, err := router.CallNode(c.Router, checkNoAdoption, c.nodeID, kv.Empty{}, c.Deadline); err != nil {
			return err
		}
	}
	for _, known := range s.replicas {
		state.GCEpoch, state.NextRangeID = max(state.GCEpoch, known.GCEpoch), max(state.NextRangeID, known.Descriptor.ID+1)
	}
	s.state = &state
	return nil
}

// checkUnknownNodes fails if the bucket has records of a node that joined after the newest known state. It may hold the
// latest writes, and no survivor has its address.
func (s *survey) checkUnknownNodes() error {
	index, _ := slices.BinarySearch(s.recordedNodeIDs, s.state.NextNodeID)
	if unknownIDs := s.recordedNodeIDs[index:]; len(unknownIDs) > 0 {
		return fmt.Errorf("nodes %v have joined without the knowledge of any survivor, and may hold later writes. Add their addresses "+
			"to the endpoints or, if they are permanently lost, delete the objects under %s<node ID>/", unknownIDs, getNodesPrefix(s.state.ClusterID))
	}
	return nil
}

func containsPoint(points []system.RecoveryPoint, point system.RecoveryPoint) bool {
	return slices.ContainsFunc(points, func(other system.RecoveryPoint) bool { return other.Nonce == point.Nonce })
}

// hasDiscardedPoint reports whether the survivors' state follows the point's cycle, and does not keep the point.
// An adoption drops the points from before it, but they stay in the bucket until the next cycle.
func (s *survey) hasDiscardedPoint(summary *recoverypoint.Summary) bool {
	return s.state.Version > summary.State.Version && s.state.GCEpoch != summary.Point.ID &&
		!containsPoint(s.state.Recovery.Points, summary.Point)
}
