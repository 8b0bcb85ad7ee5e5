package gc

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

const (
	attemptPollInterval = 100 * time.Millisecond
	// attemptTimeout bounds a cycle's wait for a snapshot attempt.
	attemptTimeout = 10 * time.Minute
)

func (c *collector) getSnapshotStore() snapshotstore.Store {
	return snapshotstore.Store{Objects: c.Objects, Scheduler: c.Scheduler, Priority: objstore.PriorityCollection}
}

// waitForSnapshotAttempt returns a state in which the attempt of state, which follows the walk, has ended. That attempt
// may have captured manifests that the walk did not see. A later one captures only what the walk found, or new objects (I8).
func (c *collector) waitForSnapshotAttempt(state *system.State) (*system.State, error) {
	attemptID, deadline := state.Snapshots.AttemptID, c.Scheduler.Now().Add(attemptTimeout)
	for current := state; ; current = c.Host.GetSystemState() {
		if attemptID == 0 || current.Version > state.Version && current.Snapshots.AttemptID != attemptID {
			return current, nil
		}
		if c.Scheduler.Now().After(deadline) {
			return nil, errors.New("a snapshot is still being created")
		}
		c.Scheduler.Sleep(attemptPollInterval)
	}
}

// listKeptSnapshots returns those that either state or the bucket shows as live, since a recovery can return the
// system state to an earlier time (I20).
func listKeptSnapshots(state *system.State, catalog snapshotstore.Catalog) []snapshotstore.Location {
	kept := slices.Clone(catalog.Live)
	for _, descriptor := range state.Snapshots.Published {
		if location := snapshotstore.GetLocation(descriptor); !slices.Contains(kept, location) {
			kept = append(kept, location)
		}
	}
	return kept
}

// keepSnapshotObjects removes the objects of named snapshots from found.unreferenced, and deletes the objects of content
// that belong to deleted snapshots and failed attempts. content was listed before the walk, and state follows it.
func (c *collector) keepSnapshotObjects(state *system.State, content []snapshotstore.ContentObject, found *findings) error {
	if len(content)+len(found.unreferenced) == 0 {
		return nil
	}
	state, err := c.waitForSnapshotAttempt(state)
	if err != nil {
		return err
	}
	store := c.getSnapshotStore()
	catalog, err := store.ReadCatalog(state.ListObjectClusters()...)
	if err != nil {
		return err
	}
	kept := listKeptSnapshots(state, catalog)
	usage, err := c.removeSnapshotObjects(state, kept, found)
	if err != nil {
		return err
	}
	c.reportSnapshotUsage(state, usage, &found.report)
	names := selectDeletable(state, snapshotstore.ListUnusedObjects(catalog, content, kept))
	err = c.Objects.Delete(objstore.PriorityCollection, names, c.getDeadline())
	if err != nil && found.pointDeletionErr == nil {
		found.pointDeletionErr = fmt.Errorf("delete the manifests of deleted snapshots: %w", err)
	}
	return nil
}

// removeSnapshotObjects returns the size of the objects that it has removed from found.unreferenced.
func (c *collector) removeSnapshotObjects(state *system.State, kept []snapshotstore.Location, found *findings) (system.SnapshotUsage, error) {
	usage := system.SnapshotUsage{Bytes: map[snapshotmeta.ID]int64{}}
	if len(kept) == 0 || len(found.unreferenced) == 0 {
		return usage, nil
	}
	sizes, isKept := make(map[fingerprint]int64, len(found.unreferenced)), map[fingerprint]bool{}
	for _, object := range found.unreferenced {
		sizes[object.id.GetFingerprint()] += object.size
	}
	// Every object of an epoch below keptEpochLimit is kept.
	var keptEpochLimit keyspace.GCEpoch
	for _, location := range kept {
		err := c.getSnapshotStore().VisitFingerprints(location, func(named manifest.Fingerprint) {
			if size, isUnreferenced := sizes[named]; isUnreferenced {
				usage.Bytes[location.ID] += size
				isKept[named] = true
			}
		})
		if objstore.IsDamage(err) {
			c.Logger.Warn("keeping every object that a damaged snapshot may name", "error", err)
			if descriptor, isFound := state.Snapshots.FindByID(location.ID); isFound {
				keptEpochLimit = max(keptEpochLimit, descriptor.GCEpoch+1)
			} else {
				keptEpochLimit = math.MaxInt64
			}
		} else if err != nil {
			return usage, err
		}
	}
	found.unreferenced = slices.DeleteFunc(found.unreferenced, func(object listedObject) bool {
		isNamed := isKept[object.id.GetFingerprint()] || object.id.GCEpoch < keptEpochLimit
		if isNamed {
			usage.TotalBytes += object.size
			found.report.SnapshotObjects++
		}
		return isNamed
	})
	return usage, nil
}

func (c *collector) reportSnapshotUsage(state *system.State, usage system.SnapshotUsage, report *Report) {
	hasChanged := false
	report.SnapshotBytes = usage.TotalBytes
	for _, descriptor := range state.Snapshots.Published {
		hasChanged = hasChanged || usage.Bytes[descriptor.ID] != descriptor.RetainedBytes || usage.TotalBytes != state.Snapshots.RetainedBytes
		if usage.Bytes[descriptor.ID] > 0 {
			report.SnapshotNames = append(report.SnapshotNames, descriptor.Name)
		}
	}
	if hasChanged {
		// After a failure the next cycle reports it.
		_, _ = c.CommitCommand(keyspace.SystemRangeID, &rangestate.Command{System: &system.Command{Snapshot: &system.SnapshotCommand{SetUsage: &usage}}})
	}
}
