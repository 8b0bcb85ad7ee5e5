package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/operations/namedsnapshot"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

var errNoPoint = kv.NewError(kv.StatusInvalid, "the bucket holds no recovery point")

// clusterSource is what the bucket holds of the cluster that is recovered.
type clusterSource struct {
	selected *recoverypoint.Summary
	adoption system.AdoptCluster
	newest   *recoverypoint.Summary
	// clusterVersion is that of the newest point.
	clusterVersion int
}

// RecoverCluster makes an empty cluster fence another and adopt its point pointID, or continues doing so. Zero selects
// the point of the interrupted command, or else the newest. Meanwhile the cluster refuses reads and writes.
func (c Client) RecoverCluster(sourceID keyspace.ClusterID, pointID keyspace.GCEpoch) error {
	c.allowsListing = true
	state, err := admin.GetSystemState(c.Router, c.Deadline)
	if err != nil {
		return err
	}
	if err := checkTarget(state, sourceID); err != nil {
		return err
	}
	if state.Restore.IsActive() && len(state.Recovery.Ancestors) > 0 {
		pointID = cmp.Or(pointID, state.Recovery.Pin.GetLoadPointID())
	}
	if _, err := router.CallNode(c.Router, checkSource, c.nodeID, sourceID, c.Deadline); err != nil {
		return err
	}
	source, err := c.readSource(sourceID, pointID)
	if err == nil && pointID == 0 {
		err = c.checkNewestPoint(source)
	}
	if err == nil {
		err = c.checkAdoptable(source, state)
	}
	if err != nil {
		return err
	}
	if c.reportClusterLoss(state, source.selected); c.IsDryRun {
		return nil
	}
	if state, err = c.suspendService(state, sourceID, source.selected); err != nil {
		return err
	}
	if state, err = c.loadCluster(state, sourceID, pointID, &source); errors.Is(err, errSuperseded) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w; the cluster refuses reads and writes until the command is run again", err)
	}
	state, err = c.commitCommand(system.RecoveryCommand{FinishAdoption: c.numberPin(state, system.RecoveryPin{})})
	if err == nil {
		// This changes nothing, and waits until the nodes serve requests again.
		_, err = admin.SetRestore(c.Router, state.Restore, c.Deadline)
	}
	if err == nil {
		err = backup.CancelPausedChanges(c.Router, c.Deadline)
	}
	if err == nil {
		err = c.confirmListedObjects(source.selected)
	}
	return err
}

func checkTarget(state *system.State, sourceID keyspace.ClusterID) error {
	ancestors := state.Recovery.Ancestors
	switch {
	case len(ancestors) > 0 && (ancestors[len(ancestors)-1].ClusterID != sourceID || !state.Restore.IsActive()):
		return fmt.Errorf("this cluster has already adopted cluster %s; use `tierkv recover span`, or a new cluster",
			ancestors[len(ancestors)-1].ClusterID)
	case state.Restore.IsRecovery && state.Restore.BackupID == sourceID.String():
		return nil
	}
	return cmp.Or(state.Restore.CheckInactive(), checkNoSnapshots(state))
}

// checkNoSnapshots fails if the target has a named snapshot, whose objects the adoption would assign to the source cluster.
func checkNoSnapshots(state *system.State) error {
	if published := state.Snapshots.Published; len(published) > 0 {
		return fmt.Errorf("%w, and this one has %d snapshots, including %q; delete them, or use a new cluster",
			backup.ErrNotEmpty, len(published), published[0].Name)
	} else if state.Snapshots.AttemptID != 0 {
		return fmt.Errorf("%w, and this one is creating a snapshot", backup.ErrNotEmpty)
	}
	return nil
}

func (c Client) readSource(sourceID keyspace.ClusterID, pointID keyspace.GCEpoch) (source clusterSource, _ error) {
	stored, err := c.ListPoints()
	own := selectClusterPoints(stored, sourceID)
	if err != nil || len(own) == 0 {
		return source, cmp.Or(err, fmt.Errorf("%w of cluster %s; see `tierkv recover list`, and docs/recovery.md "+
			"if it had returned to snapshots", errNoPoint, sourceID))
	}
	newest, err := c.readSummary(own[len(own)-1])
	if err != nil {
		return source, err
	}
	// The list includes the points that the source has adopted itself.
	kept := system.Recovery{Points: append(newest.State.Recovery.Points, newest.Point)}
	kept.Points = slices.DeleteFunc(kept.Points, func(point system.RecoveryPoint) bool {
		return !containsPoint(stored, point)
	})
	source.adoption = system.AdoptCluster{Points: kept.Points, Ancestors: newest.State.Recovery.Ancestors, Imports: newest.State.Imports.Records}
	source.newest = newest
	source.clusterVersion = newest.State.GetClusterVersion()
	switch point, isKept := kept.FindPoint(cmp.Or(pointID, newest.Point.ID)); {
	case !isKept:
		err = newUnknownPointError(sourceID, pointID)
	case point == newest.Point:
		source.selected = newest
	default:
		source.selected, err = c.readSummary(point)
	}
	return source, err
}

// checkAdoptable fails if the cluster of target lacks the formats of source, or the selected point needs a choice of the operator.
func (c Client) checkAdoptable(source clusterSource, target *system.State) error {
	if err := version.RequireVersion("the recovery of that cluster", source.clusterVersion, target.GetClusterVersion()); err != nil {
		return err
	}
	point := source.selected.Point
	return errors.Join(c.checkObjects(point, keyspace.UserSpan, source.adoption.Points), c.checkOlderEntries(point, source.selected.Entries))
}

func (c Client) reportClusterLoss(state *system.State, summary *recoverypoint.Summary) {
	point := summary.Point
	completeUntil, missing := findCompleteUntil(point, summary.Entries)
	c.reportLoss("Point %d of %s has %d ranges. Writes and deletions since about %s will be lost.",
		point.ID, FormatTime(point.Time), len(summary.Entries), FormatTime(completeUntil))
	for _, span := range missing {
		c.reportLoss("All keys of span %s will be lost: its range did not answer for this point.", span)
	}
	c.reportLoss("Settings return to that point. Users and tokens stay revoked, unless the bucket was down from then until the loss.")
	if sentence := retention.DescribeAdoption(state.Retention, summary.State.Retention.Rules); sentence != "" {
		c.reportLoss("%s", sentence)
	}
	c.reportLoss("The source cluster will stop if it runs, and its data directories can never be used again.")
	c.reportLoss("If it runs where it reaches clients but not the bucket, it serves old values and acknowledges " +
		"writes that are lost. Keep it off such a network.")
}

// newUnchangedCondition returns a condition that fails once another command has changed the restore or pin of expected.
func (c Client) newUnchangedCondition(expected *system.State) fencing.Condition {
	return func() error {
		state, err := admin.GetSystemState(c.Router, c.Deadline)
		if err == nil && (state.Restore != expected.Restore || state.Recovery.Pin != expected.Recovery.Pin) {
			return errSuperseded
		}
		return err
	}
}

// suspendService makes the checks that can refuse the recovery, and returns once the cluster is known to stay empty.
func (c Client) suspendService(
	state *system.State, sourceID keyspace.ClusterID, summary *recoverypoint.Summary,
) (_ *system.State, err error) {
	restore := state.Restore
	if !restore.IsActive() {
		if err := backup.EnsureEmpty(c.Router, c.Deadline); err != nil {
			return nil, err
		}
		restore = system.Restore{Sequence: restore.Sequence + 1, BackupID: sourceID.String(), IsRecovery: true}
	}
	if _, err := admin.SetSettings(c.Router, summary.State.Settings.ListAssignments(), c.Deadline, c.newUnchangedCondition(state)); err != nil {
		return nil, err
	}
	if state, err = admin.SetRestore(c.Router, restore, c.Deadline); err != nil || restore.IsLoading {
		return state, err
	}
	// A snapshot or a write may have arrived since the first checks.
	if err = checkNoSnapshots(state); err == nil {
		err = backup.FenceEmptyCluster(c.Router, restore, c.Deadline)
	}
	if err != nil {
		_, abortErr := admin.SetRestore(c.Router, system.Restore{Sequence: restore.Sequence + 1}, c.Deadline)
		return nil, errors.Join(err, abortErr)
	}
	restore.Sequence, restore.IsLoading = restore.Sequence+1, true
	return admin.SetRestore(c.Router, restore, c.Deadline)
}

// loadCluster reads the source again behind the fence, and replaces checked with it. It checks a newly selected point.
func (c *Client) loadCluster(
	state *system.State, sourceID keyspace.ClusterID, pointID keyspace.GCEpoch, checked *clusterSource,
) (*system.State, error) {
	if _, err := router.CallNode(c.Router, fenceSource, c.nodeID, sourceID, c.Deadline); err != nil {
		return nil, fmt.Errorf("fence cluster %s: %w", sourceID, err)
	}
	fenceTime := c.Router.GetScheduler().Now()
	// Until the fence, a running source could publish and drop points.
	source, err := c.readSource(sourceID, pointID)
	if err == nil && source.selected.Point.ID != checked.selected.Point.ID {
		err = c.checkAdoptable(source, state)
	}
	if err != nil {
		return nil, err
	}
	*checked = source
	summary := source.selected
	source.adoption.Restore = state.Restore
	if epoch, err := namedsnapshot.GetLastEpoch(c.Router, sourceID, c.Deadline); err != nil {
		return nil, fmt.Errorf("read the snapshots of cluster %s: %w", sourceID, err)
	} else if points := source.adoption.Points; epoch > points[len(points)-1].ID {
		source.adoption.SnapshotEpoch = epoch
	}
	if state, err = c.commitCommand(system.RecoveryCommand{AdoptCluster: &source.adoption}); err != nil {
		return nil, err
	}
	if state, err = c.replacePin(state, system.RecoveryPin{PointID: summary.Point.ID}); err != nil {
		return nil, err
	}
	var boundaries []keyspace.Key
	for _, entry := range summary.Entries[1:] {
		boundaries = append(boundaries, state.KeyGroups.AlignBoundary(entry.Span.Start))
	}
	if err := admin.SplitKeysForRestore(c.Router, boundaries, c.Deadline, state, c.newUnchangedCondition(state)); err != nil {
		return nil, err
	}
	request := loadRequest{Pin: state.Recovery.Pin, Point: summary.Point, SetsBoundary: true}
	if err := c.loadEntries(request, summary.Entries); err != nil {
		return nil, err
	}
	// An interruption is likeliest here, and a repetition may select another point.
	c.waitForLeaseExpiry(fenceTime)
	if err := retention.AdoptRules(c.Router, summary.State.Retention.Rules, c.Deadline, c.newUnchangedCondition(state)); err != nil {
		return nil, err
	}
	if err := grouping.AdoptRules(c.Router, summary.State.KeyGroups, c.Deadline, c.newUnchangedCondition(state)); err != nil {
		return nil, err
	}
	users, revocations, err := c.selectUsers(source)
	if err != nil {
		return nil, err
	}
	return state, backup.AddUsers(c.Router, users, revocations, c.Deadline, c.newUnchangedCondition(state))
}

// selectUsers returns the source's newest users. For an earlier point, which may be chosen to undo their changes,
// it returns that point's users without what was revoked since.
func (c Client) selectUsers(source clusterSource) (access.Users, access.Revocations, error) {
	newest := &source.newest.State
	successors, err := router.CallNode(c.Router, checkSource, c.nodeID, newest.ClusterID, c.Deadline)
	if err != nil {
		return nil, nil, err
	}
	for index, clusterID := range append([]keyspace.ClusterID{newest.ClusterID}, successors.IDs...) {
		record, err := c.readStateRecord(clusterID)
		if err != nil {
			return nil, nil, err
		} else if record.State == nil {
			continue
		}
		// A successor that has finished its recovery has continued the source's users.
		hasRecovered := len(record.State.Recovery.Ancestors) > 0 && !record.State.Restore.IsActive()
		if index == 0 && record.State.Version > newest.Version || index > 0 && hasRecovered {
			newest = record.State
		}
	}
	if source.selected == source.newest {
		return newest.Users, newest.Revocations, nil
	}
	return source.selected.State.Users.Intersect(newest.Users), newest.Revocations, nil
}
