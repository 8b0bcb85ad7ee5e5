package recovery

import (
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// addStoredState updates the survivors' state, which may be hours old, from the bucket and from their replicas.
func (c Client) addStoredState(s *survey) error {
	state := *s.state
	source, err := c.readSource(state.ClusterID, 0)
	if err != nil && !errors.Is(err, errNoPoint) {
		return err
	}
	stored, err := router.CallNode(c.Router, checkOwnerStopped, c.nodeID, tokenRequest{}, c.Deadline)
	if err != nil {
		return err
	}
	// After a return to snapshots, the abandoned points are listed until the first token replaces the deleted owner record.
	hasOwnerRecord := !stored.IsUnowned && (stored.Version != "" || stored.Token != system.OwnerToken{})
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
	if len(state.Recovery.Ancestors) == 0 && !state.Restore.IsRecovery {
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

func containsPoint(points []system.RecoveryPoint, point system.RecoveryPoint) bool {
	return slices.ContainsFunc(points, func(other system.RecoveryPoint) bool { return other.Nonce == point.Nonce })
}

// hasDiscardedPoint reports whether the survivors' state follows the point's cycle, and does not keep the point.
// An adoption drops the points from before it, but they stay in the bucket until the next cycle.
func (s *survey) hasDiscardedPoint(summary *recoverypoint.Summary) bool {
	return s.state.Version > summary.State.Version && s.state.GCEpoch != summary.Point.ID &&
		!containsPoint(s.state.Recovery.Points, summary.Point)
}
