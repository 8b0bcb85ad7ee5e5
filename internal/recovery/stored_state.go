package recovery

import (
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/ownership"
	"github.com/curlew-grid/tierkv/internal/recoverypoint"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/system"
)

// rebuildTokenBits is the size of the sequence numbers that a rebuilt system range skips.
const rebuildTokenBits = 32

// addStoredState updates the survivors' state, which may be hours old, from the bucket and from their replicas.
func (c Client) addStoredState(s *survey) error {
	state := *s.state
	source, err := c.readSource(state.ClusterID, 0)
	if err != nil && !errors.Is(err, errNoPoint) {
		return err
	}
	stored, err := router.CallNode(c.Router, checkOwnerStopped, c.nodeID, kv.Empty{}, c.Deadline)
	if err != nil {
		return err
	}
	if newest := source.selected; newest != nil && !s.hasDiscardedPoint(newest) && !s.isAbandonedPoint(newest, stored) {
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

// isAbandonedPoint reports whether the point belongs to a history that a return to snapshots has abandoned.
// The ownership tokens of two such histories differ from the return on (I14).
func (s *survey) isAbandonedPoint(summary *recoverypoint.Summary, stored ownership.TokenObservation) bool {
	if stored.Version == "" && stored.Token == (system.OwnerToken{}) {
		// The operator has deleted the owner record and its backup, and the restored history has stored no token yet.
		return true
	}
	history := summary.State.Ownership
	isFork := func(known system.Ownership) bool {
		return contradictsToken(history, known.GetNewestToken()) || contradictsToken(known, history.GetNewestToken())
	}
	return contradictsToken(history, stored.Token) || isFork(s.state.Ownership) ||
		slices.ContainsFunc(s.replicas, func(known knownReplica) bool { return isFork(known.Ownership) })
}

// contradictsToken reports whether history has issued another token with the sequence number of token.
// It knows none from before its last rebuild.
func contradictsToken(history system.Ownership, token system.OwnerToken) bool {
	newest := history.GetNewestToken().Sequence
	return token.Sequence != 0 && token.Sequence <= newest && token.Sequence>>rebuildTokenBits == newest>>rebuildTokenBits &&
		history.IsForeign(token)
}
