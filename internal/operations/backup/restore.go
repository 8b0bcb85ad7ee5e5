package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

const (
	rangeConcurrency  = 256
	supersededMessage = "another command has continued, completed or aborted the restore, or `tierkv recover range` has stopped it; " +
		"run it again if `tierkv status` still reports it"
)

// ErrNotEmpty is wrapped by the error for a cluster that already holds data.
var ErrNotEmpty = errors.New("a restore needs an empty cluster")

var errRestoreSuperseded = errors.New(supersededMessage)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	Options
	// BackupID is empty for the backup whose restore was interrupted, or else the newest. A cluster ID selects likewise among its backups.
	BackupID string
	// ShouldRestoreSettings replaces the cluster's settings. ShouldRestoreUsers adds the backup's users, rights and tokens to the cluster's.
	ShouldRestoreSettings, ShouldRestoreUsers bool
	// AllowsIncomplete accepts a backup that fails Summary.CheckComplete.
	AllowsIncomplete bool
}

type restorer struct {
	job
	*contents
	router *router.Router
	// state is the system state after the last change of its Restore.
	state *system.State
	// objectEpoch names the copies of the objects.
	objectEpoch keyspace.GCEpoch
}

// Restore loads a backup into an empty cluster, or continues an interrupted restore. The cluster refuses reads and writes until it is complete.
func Restore(r *router.Router, options RestoreOptions) (_ Report, err error) {
	s := &restorer{job: job{Options: options.Options, scheduler: r.GetScheduler()}, router: r}
	if err := s.beginRestore(options); err != nil {
		return Report{}, err
	}
	s.objectEpoch = s.state.GCEpoch
	err = s.restoreContent(options)
	// The cluster holds nothing of a backup that cannot be restored, so it returns to service.
	if !s.state.Restore.IsLoading && (errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotEmpty)) {
		return Report{}, errors.Join(err, s.endRestore())
	}
	if errors.Is(err, errRestoreSuperseded) {
		return Report{}, err
	} else if err != nil {
		return Report{}, fmt.Errorf("%w; the cluster refuses reads and writes until `tierkv restore` is run again, to continue or with --abort", err)
	}
	s.report.Summary = s.Summary
	return s.report, s.endRestore()
}

// AbortRestore returns a cluster to service, and returns the record of the restore that was in progress, if any.
// If that has IsLoading set, the cluster may hold a part of the backup.
func AbortRestore(r *router.Router, deadline time.Time) (system.Restore, error) {
	state, err := admin.GetSystemState(r, deadline)
	if err != nil {
		return system.Restore{}, err
	}
	// Even without a restore, the new sequence refuses the delayed first request of an interrupted one.
	if _, err = admin.SetRestore(r, system.Restore{Sequence: state.Restore.Sequence + 1}, deadline); err != nil {
		return state.Restore, err
	}
	return state.Restore, CancelPausedChanges(r, deadline)
}

// CancelPausedChanges follows the end of a restore. A paused run may have checked its condition, and not yet sent the change.
func CancelPausedChanges(r *router.Router, deadline time.Time) error {
	if err := fencing.CancelAttempts(r, deadline); err != nil {
		return fmt.Errorf("the cluster is in service, but a paused run may change one user, setting or rule until "+
			"`tierkv restore --abort` succeeds: %w", err)
	}
	return nil
}

func (s *restorer) endRestore() error {
	if err := s.setRestore("", false); err != nil {
		return err
	}
	return CancelPausedChanges(s.router, s.Deadline)
}

// beginRestore makes the checks that are quick, and then takes the cluster out of service.
func (s *restorer) beginRestore(options RestoreOptions) (err error) {
	if err := checkClusterVersion(s.router, s.Deadline); err != nil {
		return err
	}
	if s.state, err = admin.GetSystemState(s.router, s.Deadline); err != nil {
		return err
	}
	interrupted, selector := s.state.Restore, cmp.Or(options.BackupID, s.state.Restore.BackupID)
	if interrupted.IsActive() && selector != interrupted.BackupID {
		// The source cluster may have added a backup since the interruption.
		if summary, err := selectBackup(newIndexedLocation(s.Location), interrupted.BackupID); err == nil && summary.ClusterID.String() == selector {
			selector = interrupted.BackupID
		}
	}
	s.beginPhase("reading the backup's manifests", 0, 0)
	if s.contents, err = readContents(s.Location, selector); err != nil {
		return errors.Join(err, interrupted.CheckInactive())
	}
	if interrupted.IsActive() && s.ID != interrupted.BackupID {
		return interrupted.CheckInactive()
	}
	if err := s.CheckComplete(); err != nil && !options.AllowsIncomplete {
		return fmt.Errorf("%w; select another with --backup, or accept that with --allow-incomplete", err)
	}
	if err := version.RequireVersion("backup "+s.ID, s.getFormatVersion(), s.state.GetClusterVersion()); err != nil {
		return err
	}
	if err := s.checkObjectSizes(s.Location); err != nil {
		if errors.Is(err, ErrDamaged) {
			err = fmt.Errorf("%w; %s", err, suggestIntactBackup(s.Location, s.Summary))
		}
		return errors.Join(err, interrupted.CheckInactive())
	}
	if interrupted.IsActive() {
		// The interrupted command may not have waited for all nodes to learn of the restore.
		s.state, err = admin.SetRestore(s.router, interrupted, s.Deadline)
		return err
	}
	if options.ShouldRestoreSettings {
		command := &system.Command{SetSettings: &system.SetSettings{Assignments: s.listRestoredSettings(), IsValidated: true}}
		if _, _, err := system.Apply(s.state, command); err != nil {
			return fmt.Errorf("the cluster cannot take the backup's settings: %w", err)
		}
	}
	if err := EnsureEmpty(s.router, s.Deadline); err != nil {
		return err
	}
	return s.setRestore(s.ID, false)
}

func (s *restorer) setRestore(backupID string, isLoading bool) error {
	next := system.Restore{Sequence: s.state.Restore.Sequence + 1, BackupID: backupID, IsLoading: isLoading}
	next.IssuesGCEpoch = !s.state.Restore.IsActive()
	state, err := admin.SetRestore(s.router, next, s.Deadline)
	if err == nil {
		s.state = state
	} else if kv.GetStatus(err) == kv.StatusFailed && errors.Is(s.checkCurrent(), errRestoreSuperseded) {
		return errRestoreSuperseded
	}
	return err
}

// checkCurrent is the fencing.Condition of the restore's splits, and of its changes to settings, rules and users.
func (s *restorer) checkCurrent() error {
	state, err := admin.GetSystemState(s.router, s.Deadline)
	if err == nil && state.Restore != s.state.Restore {
		return errRestoreSuperseded
	}
	return err
}

// restoreContent may be repeated from its start.
func (s *restorer) restoreContent(options RestoreOptions) error {
	if !s.state.Restore.IsLoading {
		// A write may have arrived since the first check, at a node that had not learned of the restore.
		if err := FenceEmptyCluster(s.router, s.state.Restore, s.Deadline); err != nil {
			return err
		}
	}
	// Copying comes first, since only that finds a corrupt object.
	if err := s.copyObjects(); err != nil {
		return err
	}
	if options.ShouldRestoreSettings {
		if _, err := admin.SetSettings(s.router, s.listRestoredSettings(), s.Deadline, s.checkCurrent); err != nil {
			return err
		}
	}
	if err := s.splitRanges(); err != nil {
		return err
	}
	if !s.state.Restore.IsLoading {
		if err := s.setRestore(s.ID, true); err != nil {
			return err
		}
	}
	s.beginPhase("loading manifests", len(s.ranges), 0)
	err := runUntilError(s.scheduler, len(s.ranges), rangeConcurrency, func(index int) error { return s.loadRange(s.ranges[index]) })
	if err == nil {
		s.report.RetentionNotice = retention.DescribeAdoption(s.state.Retention, s.RetentionRules)
		err = retention.AdoptRules(s.router, s.RetentionRules, s.Deadline, s.checkCurrent)
	}
	if err == nil {
		err = grouping.AdoptRules(s.router, s.KeyGroups, s.Deadline, s.checkCurrent)
	}
	if err == nil {
		err = importapi.Client{Router: s.router, Deadline: s.Deadline}.RestoreRecords(s.Imports)
	}
	if err != nil || !options.ShouldRestoreUsers {
		return err
	}
	s.beginPhase("adding users", 0, 0)
	return AddUsers(s.router, s.Users, s.Revocations, s.Deadline, s.checkCurrent)
}

// listRestoredSettings omits gc_paused, which may have been set for the backup itself, and stops recovery points.
func (s *restorer) listRestoredSettings() []settings.Assignment {
	return slices.DeleteFunc(slices.Clone(s.Settings), func(a settings.Assignment) bool { return a.Name == "gc_paused" })
}

func (s *restorer) splitRanges() error {
	s.beginPhase(fmt.Sprintf("splitting into %d ranges", len(s.ranges)), 0, 0)
	var keys []keyspace.Key
	for _, r := range s.ranges[1:] {
		keys = append(keys, s.state.KeyGroups.AlignBoundary(r.Span.Start))
	}
	return admin.SplitKeysForRestore(s.router, keys, s.Deadline, s.state, s.checkCurrent)
}

// getTargetID returns the ID of an object's copy. It stays the same until the restore ends, unless `recover range` raises the epoch.
func (s *restorer) getTargetID(source manifest.ObjectID) manifest.ObjectID {
	return manifest.ObjectID{GCEpoch: s.objectEpoch, Random: source.Random}
}

func (s *restorer) copyObjects() error {
	storedSizes, err := collectSizes(manifest.GetObjectPrefix(s.state.ClusterID), func(token string) (objectPage, error) {
		return router.CallNode(s.router, listObjects, 0, token, s.Deadline)
	})
	if err != nil {
		return fmt.Errorf("list the objects of the cluster: %w", err)
	}
	objects := slices.DeleteFunc(slices.Clone(s.objects), func(o *object) bool { return storedSizes[s.getTargetID(o.id).String()] == o.size })
	objects = s.delegateObjects(newNodePool(s.router, s.state.Nodes), len(s.state.Nodes), objects, func(o *object) directRequest {
		return directRequest{
			ProofName: summaryDirectory + "/" + s.ID, FileName: getObjectName(s.ClusterID, o),
			Object: s.getTargetID(o.id), Restore: s.state.Restore,
		}
	})
	pool := newNodePool(s.router, s.state.Nodes)
	return s.processObjects("copying objects", objects, func(index int) error { return s.copyObject(pool, objects[index]) })
}

func (s *restorer) copyObject(pool *nodePool, o *object) error {
	name := getObjectName(s.ClusterID, o)
	data, err := o.readForRestore(s.Location, name)
	if err != nil {
		return describeFileError(name, err)
	}
	request := writeRequest{Header: objectHeader{Restore: s.state.Restore, Object: s.getTargetID(o.id), Size: o.size, Checksum: codec.ComputeChecksum(data)}}
	for nodeID := pool.selectNode(); request.Offset < o.size; {
		response, err := callPoolNode(pool, writeObject, nodeID, o.key, request, s.Deadline)
		if err != nil {
			return fmt.Errorf("write object %s to the cluster: %w", request.Header.Object, err)
		}
		request.Offset, request.Data = response.NextOffset, data[response.NextOffset:min(response.NextOffset+chunkSize, o.size)]
	}
	s.recordCopy(o)
	return nil
}

// loadRange continues with the rest of the span if the cluster has more boundaries than the backup.
func (s *restorer) loadRange(source Range) error {
	// The clipped range has its own references.
	rest := source.clipToSpan(source.Span)
	for reference := range rest.Manifest.ListReferences() {
		reference.Table.Object = s.getTargetID(reference.Table.Object)
	}
	for {
		loaded, err := router.CallRange(s.router, loadManifest, rest.Span.Start, loadRequest{Restore: s.state.Restore, Range: rest}, s.Deadline)
		if err != nil {
			return fmt.Errorf("load the manifest of span %s: %w", rest.Span, err)
		}
		if loaded.End == rest.Span.End {
			s.recordStep(0)
			return nil
		}
		rest = rest.clipToSpan(keyspace.Span{Start: loaded.End})
	}
}

// AddUsers adds users, with their rights and tokens, and the revocations of deleted ones to those of a cluster. It may be repeated.
// It does not wait for each node after each change, since the end of the restore distributes them all.
func AddUsers(r *router.Router, users access.Users, revocations access.Revocations, deadline time.Time, condition fencing.Condition) error {
	for _, user := range users {
		changes := []access.Change{{Name: user.Name, IsCreate: true, RevokedUntil: user.RevokedUntil}}
		for _, grant := range user.Grants {
			changes = append(changes, access.Change{Name: user.Name, Grant: &grant})
		}
		for _, token := range user.Tokens {
			changes = append(changes, access.Change{Name: user.Name, AddToken: &token})
		}
		for _, change := range changes {
			if _, err := fencing.CallSystemRange(r, control.ChangeUser, change, deadline, condition); err != nil {
				return fmt.Errorf("add user %q: %w", user.Name, err)
			}
		}
	}
	if len(revocations) == 0 {
		return nil
	}
	// These come last, since the revocation without a name would apply to the users above.
	_, err := admin.ChangeUser(r, access.Change{AdoptedRevocations: revocations}, deadline, condition)
	return err
}
