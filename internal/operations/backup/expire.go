package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// maxListedNameCount keeps a list of objects to delete near 40 MB.
const maxListedNameCount = 1 << 20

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
	// OnDeletion, if set, is called before the first change of the location.
	OnDeletion func()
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
	location  *indexedLocation
	clusterID keyspace.ClusterID
	// newestSequence is that of the newest complete backup.
	newestSequence int
	// pending holds the unconfirmed summaries that would be kept if they were confirmed, as each still may be.
	pending []*Summary
	// keptPendingIDs names those that precede a complete backup. Their objects stay, and so do their markers, by which readers accept them.
	keptPendingIDs []string
	// abandonedIDs names the other unconfirmed summaries.
	abandonedIDs []string
	// expired and kept are the summaries of ExpiredIDs and KeptIDs.
	expired, kept []*Summary
	// partialErr is the last error that deferPartialFailure has withheld.
	partialErr error
}

// Expire deletes old backups of one cluster, and the objects that no other backup needs. It may be interrupted.
func Expire(location Location, options ExpireOptions, nonce uint64) (ExpireReport, error) {
	e := &expirer{ExpireOptions: options, location: newIndexedLocation(location)}
	// The first selection finds the cluster.
	if err := e.selectBackups(); err != nil {
		return ExpireReport{}, err
	}
	if err := cmp.Or(e.location.discoverBackups(e.clusterID), e.selectBackups()); err != nil {
		return ExpireReport{}, err
	}
	unused, err := e.findUnusedObjects()
	if err != nil {
		return ExpireReport{}, fmt.Errorf("nothing was deleted, since a backup that would stay is unusable: %w", err)
	}
	if !e.IsDryRun {
		if e.OnDeletion != nil {
			e.OnDeletion()
		}
		names := slices.Sorted(maps.Keys(unused))
		if err = e.deleteBackups(); err == nil {
			err = e.deleteDamagedLists()
		}
		for first := 0; first <= len(names) && err == nil; first += maxListedNameCount {
			err = e.deleteObjects(names[first:min(first+maxListedNameCount, len(names))], nonce+uint64(first))
		}
	}
	if e.UnfinishedID == "" {
		for _, size := range unused {
			e.ObjectCount, e.ObjectBytes = e.ObjectCount+1, e.ObjectBytes+size
		}
	}
	return e.ExpireReport, cmp.Or(err, e.partialErr)
}

// deferPartialFailure returns deleteErr, unless it concerns only single files. Expire then returns it at its end.
func (e *expirer) deferPartialFailure(deleteErr error) error {
	if !objstore.IsPartialDelete(deleteErr) {
		return deleteErr
	}
	e.partialErr = deleteErr
	return nil
}

func (e *expirer) selectBackups() error {
	e.newestSequence, e.pending, e.abandonedIDs = 0, nil, nil
	summaries, unconfirmed, err := listSummaries(newConfirmations(e.location, false))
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
		if e.shouldKeep(summary, completeCount) {
			firstKept = index
		}
		if summary.CheckComplete() == nil {
			completeCount, e.newestSequence = completeCount+1, cmp.Or(e.newestSequence, getSequence(summary.ID))
		}
	}
	if e.ExpiredIDs, e.KeptIDs = ids[:firstKept], ids[firstKept:]; completeCount == 0 {
		return fmt.Errorf("the location has %w of the cluster", ErrNoBackup)
	}
	e.expired, e.kept = summaries[:firstKept], summaries[firstKept:]
	for _, summary := range unconfirmed {
		switch {
		case summary.ClusterID != e.clusterID:
		// completeCount includes older backups only if some are expired, and then the newer ones alone reach KeptCount.
		case summary.ID > e.KeptIDs[0] || e.shouldKeep(summary, completeCount):
			e.pending = append(e.pending, summary)
		default:
			e.abandonedIDs = append(e.abandonedIDs, summary.ID)
		}
	}
	return nil
}

// shouldKeep reports whether the options select a backup that newerCount complete backups follow.
func (o *ExpireOptions) shouldKeep(summary *Summary, newerCount int) bool {
	return newerCount < max(o.KeptCount, 1) || !o.KeptSince.IsZero() && summary.StartedAt.After(o.KeptSince)
}

// listObjectNames returns the objects that the location may have. Those of expired backups do not depend on a listing.
func (e *expirer) listObjectNames() (map[string]int64, error) {
	names, err := e.location.ListFiles(getObjectDirectory(e.clusterID))
	if err != nil {
		return nil, err
	}
	for _, summary := range e.expired {
		// A damaged backup can be expired too.
		if expired, err := readParts(e.location, summary); err == nil {
			for _, o := range expired.objects {
				names[o.id.String()] = o.size
			}
		}
	}
	return names, nil
}

// findUnusedObjects returns the sizes of the objects that no kept backup or pending summary names.
func (e *expirer) findUnusedObjects() (map[string]int64, error) {
	unused, err := e.listObjectNames()
	if err != nil {
		return nil, err
	}
	keptSizes := map[string]int64{}
	for _, summary := range e.kept {
		kept, err := readParts(e.location, summary)
		if err == nil {
			err = kept.checkUnknownObjectSizes(e.location, keptSizes)
		}
		if err != nil {
			return nil, fmt.Errorf("backup %s: %w", summary.ID, err)
		}
		for _, o := range kept.objects {
			delete(unused, o.id.String())
		}
	}
	for _, summary := range e.pending {
		content, err := readParts(e.location, summary)
		if errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("backup %s: %w", summary.ID, err)
		}
		for _, o := range content.objects {
			delete(unused, o.id.String())
		}
		if getSequence(summary.ID) <= e.newestSequence && !e.ShouldCancelUnfinished {
			e.keptPendingIDs = append(e.keptPendingIDs, summary.ID)
		}
	}
	return findFiles(e.location, getObjectDirectory(e.clusterID), slices.Sorted(maps.Keys(unused)))
}

func (e *expirer) isKept(id string) bool {
	return slices.Contains(e.KeptIDs, id) || slices.Contains(e.keptPendingIDs, id)
}

// deleteBackups deletes the summaries and parts of expired backups, and cancels unfinished ones.
func (e *expirer) deleteBackups() error {
	markers, err := e.location.ListFiles(getMarkerDirectory(e.clusterID))
	if err != nil {
		return err
	}
	removedIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(markers)), func(id string) bool {
		return e.isKept(id) || getSequence(id) > e.newestSequence && !e.ShouldCancelUnfinished
	})
	deletedIDs := slices.Concat(e.ExpiredIDs, e.abandonedIDs)
	if err := e.location.DeleteFiles(summaryDirectory, deletedIDs); err != nil {
		return err
	}
	for _, id := range deletedIDs {
		parts, err := e.location.ListFiles(getPartDirectory(id))
		deleteErr := e.location.DeleteFiles(getPartDirectory(id), slices.Sorted(maps.Keys(parts)))
		if err = errors.Join(err, e.deferPartialFailure(deleteErr)); err != nil {
			return err
		}
	}
	if err := e.deferPartialFailure(e.deleteConfirmations()); err != nil {
		return err
	}
	return e.location.DeleteFiles(getMarkerDirectory(e.clusterID), removedIDs)
}

// deleteConfirmations removes those before the oldest kept backup whose summary is deleted.
// It lists the summaries last, since a Create writes its summary before its confirmation.
func (e *expirer) deleteConfirmations() error {
	directory := getConfirmationDirectory(e.clusterID)
	sizes, err := e.location.ListFiles(directory)
	if err != nil {
		return err
	}
	summaryIDs, _, err := listIDs(e.location)
	if err != nil {
		return err
	}
	isKept := func(id string) bool { return id >= e.KeptIDs[0] || slices.Contains(summaryIDs, id) }
	return e.location.DeleteFiles(directory, slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), isKept))
}

// deleteDamagedLists removes the lists whose write was interrupted, so that no deletion followed it.
func (e *expirer) deleteDamagedLists() error {
	directory := getDeletionDirectory(e.clusterID)
	sizes, err := e.location.ListFiles(directory)
	damaged := slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool {
		return !errors.Is(readListedFile(e.location, directory+"/"+name, sizes[name], verifyFile, new([]string)), ErrDamaged)
	})
	return errors.Join(err, e.location.DeleteFiles(directory, damaged))
}

// findUnfinished sets UnfinishedID. It reads the summaries last, since a Create may have checked its marker just before the removal.
func (e *expirer) findUnfinished() error {
	markers, markersErr := e.location.ListFiles(getMarkerDirectory(e.clusterID))
	ids := slices.Sorted(maps.Keys(markers))
	finished, unconfirmed, err := listSummaries(newConfirmations(e.location, false))
	for _, summary := range slices.Concat(finished, unconfirmed) {
		isPending := slices.ContainsFunc(e.pending, func(other *Summary) bool { return other.ID == summary.ID })
		if summary.ClusterID == e.clusterID && !isPending {
			ids = append(ids, summary.ID)
		}
	}
	if index := slices.IndexFunc(ids, func(id string) bool { return !e.isKept(id) }); index >= 0 {
		e.UnfinishedID = ids[index]
	}
	return errors.Join(markersErr, err)
}

func (e *expirer) deleteObjects(names []string, nonce uint64) error {
	// This first check only spares a Create the sight of a list that would come to nothing.
	if err := e.findUnfinished(); err != nil || e.UnfinishedID != "" || len(names) == 0 {
		return err
	}
	directory, listName := getDeletionDirectory(e.clusterID), fmt.Sprintf("%016x", nonce)
	if err := e.location.WriteFile(directory+"/"+listName, encodeFile(markerVersion, names)); err != nil {
		return err
	}
	if err := cmp.Or(e.location.discoverBackups(e.clusterID), e.findUnfinished()); err != nil || e.UnfinishedID != "" {
		return errors.Join(err, e.location.DeleteFiles(directory, []string{listName}))
	}
	var unsettledNames []string
	for batch := range slices.Chunk(names, objstore.MaxDeleteCount) {
		failureCount := e.location.CountFailedDeletions()
		err := e.location.DeleteFiles(getObjectDirectory(e.clusterID), batch)
		if e.deferPartialFailure(err) != nil {
			return err
		}
		if err != nil || e.location.CountFailedDeletions() > failureCount {
			unsettledNames = append(unsettledNames, batch...)
		}
	}
	if len(unsettledNames) > 0 {
		if err := e.location.WriteFile(directory+"/"+listName+"-unsettled", encodeFile(markerVersion, unsettledNames)); err != nil {
			return err
		}
	}
	return e.location.DeleteFiles(directory, []string{listName})
}
