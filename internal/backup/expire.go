package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// Create and Expire exclude each other without a clock. Each writes a file and then lists those of the other, so at
// least one sees the other: Create writes a marker, and Expire the list of the objects that it will delete.

// maxListedNameCount keeps such a list near 40 MB.
const maxListedNameCount = 1 << 20

func getMarkerDirectory(clusterID keyspace.ClusterID) string { return "started/" + clusterID.String() }

func getDeletionDirectory(clusterID keyspace.ClusterID) string {
	return "deleting/" + clusterID.String()
}

func (s *Summary) getMarkerName() string { return getMarkerDirectory(s.ClusterID) + "/" + s.ID }

// announceBackup writes the marker, and returns the names of the objects that an expiry may delete all the same.
func announceBackup(location Location, summary *Summary) (isBeingDeleted map[string]bool, _ error) {
	if err := location.WriteFile(summary.getMarkerName(), encodeFile(summary.ID)); err != nil {
		return nil, describeFileError(summary.getMarkerName(), err)
	}
	directory, isBeingDeleted := getDeletionDirectory(summary.ClusterID), map[string]bool{}
	sizes, err := location.ListFiles(directory)
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		var objectNames []string
		if err := readCatalogFile(location, directory+"/"+name, sizes[name], verifyFile, &objectNames); err != nil {
			// An expiry deletes its list last.
			if current, listErr := location.ListFiles(directory); listErr != nil || current[name] != 0 {
				return nil, err
			}
		}
		for _, objectName := range objectNames {
			isBeingDeleted[objectName] = true
		}
	}
	return isBeingDeleted, err
}

// checkMarker fails if an expiry has cancelled the backup.
func checkMarker(location Location, summary *Summary) error {
	sizes, err := location.ListFiles(getMarkerDirectory(summary.ClusterID))
	if err == nil && sizes[summary.ID] == 0 {
		err = fmt.Errorf("`tierkv backup expire` has cancelled backup %s; run the command again", summary.ID)
	}
	return err
}

// ExpireOptions selects the backups that Expire deletes.
type ExpireOptions struct {
	// ClusterID may be empty if the location serves one cluster.
	ClusterID string
	// The newest KeptCount complete backups stay, at least one, and so does every backup that follows one that stays.
	KeptCount int
	// KeptSince, unless it is zero, also keeps the backups that started after it.
	KeptSince time.Time
	// ShouldCancelUnfinished makes every Create in progress fail. By default that happens only to those that began
	// before the newest complete backup ended.
	ShouldCancelUnfinished bool
	IsDryRun               bool
}

// ExpireReport describes what Expire deleted.
type ExpireReport struct {
	ExpiredIDs  []string `json:"expired"`
	KeptIDs     []string `json:"kept"`
	ObjectCount int      `json:"deleted_objects"`
	ObjectBytes int64    `json:"deleted_bytes"`
	// UnfinishedID names a running or interrupted backup that may need any object. None was deleted then.
	UnfinishedID string `json:"unfinished,omitempty"`
}

type expirer struct {
	ExpireOptions
	ExpireReport
	location  Location
	clusterID keyspace.ClusterID
	// newestSequence is that of the newest complete backup.
	newestSequence int
}

// Expire deletes old backups of one cluster, and the objects that no other backup needs. It may be interrupted.
func Expire(location Location, options ExpireOptions, nonce uint64) (ExpireReport, error) {
	e := &expirer{ExpireOptions: options, location: location}
	if err := e.selectBackups(); err != nil {
		return ExpireReport{}, err
	}
	unused, err := e.findUnusedObjects()
	if err != nil {
		return ExpireReport{}, fmt.Errorf("nothing was deleted, since a backup that would stay is unusable: %w", err)
	}
	if !e.IsDryRun {
		names := slices.Sorted(maps.Keys(unused))
		err = e.deleteBackups()
		for first := 0; first <= len(names) && err == nil; first += maxListedNameCount {
			err = e.deleteObjects(names[first:min(first+maxListedNameCount, len(names))], nonce+uint64(first))
		}
	}
	if e.UnfinishedID == "" {
		for _, size := range unused {
			e.ObjectCount, e.ObjectBytes = e.ObjectCount+1, e.ObjectBytes+size
		}
	}
	return e.ExpireReport, err
}

func (e *expirer) selectBackups() error {
	summaries, err := List(e.location)
	if err != nil {
		return fmt.Errorf("nothing was deleted, since any object may belong to a backup that cannot be read: %w", err)
	}
	isExcluded := func(s *Summary) bool { return e.ClusterID != "" && s.ClusterID.String() != e.ClusterID }
	summaries = slices.DeleteFunc(summaries, isExcluded)
	ids, firstKept, completeCount := make([]string, len(summaries)), 0, 0
	for index, summary := range slices.Backward(summaries) {
		if ids[index], e.clusterID = summary.ID, summary.ClusterID; e.clusterID != summaries[0].ClusterID {
			return fmt.Errorf("%w, such as %s and %s; select one with --cluster",
				ErrAmbiguous, e.clusterID, summaries[0].ClusterID)
		}
		if completeCount < max(e.KeptCount, 1) || !e.KeptSince.IsZero() && summary.StartedAt.After(e.KeptSince) {
			firstKept = index
		}
		if summary.CheckComplete() == nil {
			completeCount, e.newestSequence = completeCount+1, cmp.Or(e.newestSequence, getSequence(summary.ID))
		}
	}
	if e.ExpiredIDs, e.KeptIDs = ids[:firstKept], ids[firstKept:]; completeCount == 0 {
		return fmt.Errorf("the location has %w of the cluster", ErrNoBackup)
	}
	return nil
}

// findUnusedObjects returns the sizes of the objects that no kept backup names.
func (e *expirer) findUnusedObjects() (map[string]int64, error) {
	sizes, err := e.location.ListFiles(getObjectDirectory(e.clusterID))
	if err != nil {
		return nil, err
	}
	unused := maps.Clone(sizes)
	for _, id := range e.KeptIDs {
		kept, err := readCatalog(e.location, id)
		if err == nil {
			err = kept.compareObjectSizes(sizes)
		}
		if err != nil {
			return nil, fmt.Errorf("backup %s: %w", id, err)
		}
		for _, o := range kept.objects {
			delete(unused, o.id.String())
		}
	}
	return unused, nil
}

// deleteBackups deletes the catalogs of expired backups, and cancels unfinished ones.
func (e *expirer) deleteBackups() error {
	markers, err := e.location.ListFiles(getMarkerDirectory(e.clusterID))
	if err != nil {
		return err
	}
	cancelledIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(markers)), func(id string) bool {
		return slices.Contains(e.KeptIDs, id) || getSequence(id) > e.newestSequence && !e.ShouldCancelUnfinished
	})
	if err := e.location.DeleteFiles(summaryDirectory, e.ExpiredIDs); err != nil {
		return err
	}
	for _, id := range e.ExpiredIDs {
		parts, err := e.location.ListFiles(getPartDirectory(id))
		if err = errors.Join(err, e.location.DeleteFiles(getPartDirectory(id), slices.Sorted(maps.Keys(parts)))); err != nil {
			return err
		}
	}
	return e.location.DeleteFiles(getMarkerDirectory(e.clusterID), cancelledIDs)
}

// findUnfinished sets UnfinishedID. It reads the summaries last, since a cancelled Create may have just succeeded.
func (e *expirer) findUnfinished() error {
	markers, markersErr := e.location.ListFiles(getMarkerDirectory(e.clusterID))
	ids := slices.Sorted(maps.Keys(markers))
	summaries, err := List(e.location)
	for _, summary := range summaries {
		if summary.ClusterID == e.clusterID {
			ids = append(ids, summary.ID)
		}
	}
	if index := slices.IndexFunc(ids, func(id string) bool { return !slices.Contains(e.KeptIDs, id) }); index >= 0 {
		e.UnfinishedID = ids[index]
	}
	return errors.Join(markersErr, err)
}

func (e *expirer) deleteObjects(names []string, nonce uint64) error {
	// This first check only spares a Create the sight of a list that would come to nothing.
	if err := e.findUnfinished(); err != nil || e.UnfinishedID != "" {
		return err
	}
	directory, listName := getDeletionDirectory(e.clusterID), fmt.Sprintf("%016x", nonce)
	earlierLists, err := e.location.ListFiles(directory)
	if err = errors.Join(err, e.location.WriteFile(directory+"/"+listName, encodeFile(names))); err != nil {
		return err
	}
	if err := e.findUnfinished(); err != nil || e.UnfinishedID != "" {
		return errors.Join(err, e.location.DeleteFiles(directory, []string{listName}))
	}
	if err := e.location.DeleteFiles(getObjectDirectory(e.clusterID), names); err != nil {
		return err
	}
	return e.location.DeleteFiles(directory, append(slices.Sorted(maps.Keys(earlierLists)), listName))
}
