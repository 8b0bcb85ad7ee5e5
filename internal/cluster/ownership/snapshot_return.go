package ownership

import (
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// recordSnapshotReturn ends a takeover. If an operator has deleted the owner record, or its token is that of a lost
// history, this history replaces a later one, whose recovery points are the newest in the bucket.
// The next token erases that evidence, so it is recorded first.
func (r *renewer) recordSnapshotReturn(stored *ownerRecord, state *system.State) error {
	if !wasRecordDeleted(stored, state) && !r.isKnownLostToken(stored.Token) {
		return nil
	}
	points := recoverypoint.Store{Objects: r.Objects, Scheduler: r.Scheduler, Priority: objstore.PriorityProbe}
	deletedNonces, err := points.ListDeletedNonces(state.Recovery.Points)
	if err != nil {
		return err
	}
	command := system.RecoveryCommand{IsSnapshotReturn: true, DeletedPointNonces: deletedNonces}
	return points.AbandonPoints(r.ClusterID, func() ([]system.RecoveryPoint, error) {
		next, err := r.commitCommand(system.Command{Recovery: &command})
		if err != nil {
			return nil, err
		}
		return next.Recovery.Points, nil
	})
}

func wasRecordDeleted(stored *ownerRecord, state *system.State) bool {
	return stored.IsUnowned && len(state.Ownership.LastTokens) > 0 && !state.Ownership.IsFirstRecordPending
}

// setFirstRecordPending lets recordSnapshotReturn tell a record that was never stored from one that was deleted.
func (r *renewer) setFirstRecordPending(state *system.State, isPending bool) error {
	if state.Ownership.IsFirstRecordPending == isPending {
		return nil
	}
	_, err := r.commitCommand(system.Command{SetFirstRecordPending: &isPending})
	return err
}
