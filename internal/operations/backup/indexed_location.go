package backup

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// formatGuardID names a file among the summaries that describes no backup. Release 0.3 deletes nothing while it lists a
// summary of a newer format, and this name precedes all others, so a listing that ends early has it too.
const formatGuardID = "00000000-00000000"

// indexedLocation is a Location that records the summaries, markers, confirmations and deletion lists in its catalog,
// if it has one. Some servers end a listing early, or list deleted files, and release 0.3 and operators change files
// without the catalog. So wherever the catalog and a listing differ, a HEAD request decides. It is not thread-safe.
type indexedLocation struct {
	Location
	catalog catalog
	// seenIDs holds the backup IDs of all markers and confirmations that were listed. Each may have unlisted files.
	seenIDs map[string]int64
	// lostNames holds the files that the catalog has, and the location did not have at their last listing.
	lostNames map[string]bool
}

func newIndexedLocation(location Location) *indexedLocation {
	return &indexedLocation{location, catalog{location: location}, map[string]int64{}, map[string]bool{}}
}

func isIndexed(name string) bool {
	root, _, _ := strings.Cut(name, "/")
	return root != objectRoot && root != partRoot
}

// ListFiles implements Location.
func (l *indexedLocation) ListFiles(directory string) (map[string]int64, error) {
	listed, err := l.Location.ListFiles(directory)
	if err != nil || !isIndexed(directory) {
		return listed, err
	}
	recorded, err := l.listRecordedFiles(directory)
	if err != nil {
		return nil, err
	}
	candidates := map[string]int64{}
	maps.Copy(candidates, listed)
	if maps.Copy(candidates, recorded); directory != summaryDirectory {
		maps.Copy(l.seenIDs, candidates)
		maps.DeleteFunc(l.seenIDs, func(name string, _ int64) bool { return !isBackupID(name) })
	}
	if directory == summaryDirectory || path.Dir(directory) == confirmationRoot {
		maps.Copy(candidates, l.seenIDs)
	}
	// Two listings show the same deleted files. Only for a summary, which is read anyway, is their agreement enough.
	isAgreementProof := l.catalog.lastNumber > 0 || directory == summaryDirectory
	maps.DeleteFunc(listed, func(name string, size int64) bool { return !isAgreementProof || size == 0 || recorded[name] != size })
	maps.DeleteFunc(candidates, func(name string, _ int64) bool { return listed[name] > 0 })
	sizes, err := findFiles(l.Location, directory, slices.Sorted(maps.Keys(candidates)))
	if err != nil {
		return nil, err
	}
	maps.Copy(sizes, listed)
	for name := range recorded {
		_, isStored := sizes[name]
		l.lostNames[directory+"/"+name] = !isStored && l.catalog.lastNumber > 0
	}
	return sizes, nil
}

// listRecordedFiles returns the catalog's files in directory. Without a catalog, a second listing stands in.
func (l *indexedLocation) listRecordedFiles(directory string) (map[string]int64, error) {
	if err := l.catalog.readNewestRevision(); err != nil {
		return nil, err
	} else if l.catalog.lastNumber == 0 {
		return l.Location.ListFiles(directory)
	}
	sizes := map[string]int64{}
	for name, size := range l.catalog.FileSizes {
		if path.Dir(name) == directory {
			sizes[path.Base(name)] = size
		}
	}
	return sizes, nil
}

// WriteFile implements Location.
func (l *indexedLocation) WriteFile(name string, data []byte) error {
	if err := l.Location.WriteFile(name, data); err != nil || !isIndexed(name) {
		return err
	}
	return l.updateCatalog(func(revision *catalogRevision) { revision.FileSizes[name] = int64(len(data)) })
}

// DeleteFiles also removes the directory's lost files from the catalog. That comes first, so that an interruption does
// not look like a loss.
func (l *indexedLocation) DeleteFiles(directory string, names []string) error {
	err := l.updateCatalog(func(revision *catalogRevision) {
		maps.DeleteFunc(revision.FileSizes, func(name string, _ int64) bool {
			return path.Dir(name) == directory && (l.lostNames[name] || slices.Contains(names, path.Base(name)))
		})
	})
	if err != nil {
		return err
	}
	return l.Location.DeleteFiles(directory, names)
}

// updateCatalog does nothing in a location without a catalog.
func (l *indexedLocation) updateCatalog(change func(*catalogRevision)) error {
	return l.catalog.commitChange(func(revision *catalogRevision) {
		if l.catalog.lastNumber > 0 {
			change(revision)
		}
	})
}

// discoverBackups makes later listings include each summary of the cluster whose marker or confirmation is listed.
// That protects the backups that are in no catalog.
func (l *indexedLocation) discoverBackups(clusterID keyspace.ClusterID) error {
	_, markerErr := l.ListFiles(getMarkerDirectory(clusterID))
	_, confirmationErr := l.ListFiles(getConfirmationDirectory(clusterID))
	return cmp.Or(markerErr, confirmationErr)
}

// findLostBackup returns the ID of a confirmed backup of the same cluster that follows summary and has lost its own, if any.
func (l *indexedLocation) findLostBackup(summary *Summary) string {
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(l.seenIDs))) {
		isConfirmed := l.catalog.FileSizes[getConfirmationDirectory(summary.ClusterID)+"/"+id] > 0
		if id > summary.ID && isConfirmed && l.lostNames[summaryDirectory+"/"+id] {
			return id
		}
	}
	return ""
}

// importCluster creates the catalog if necessary, and once adds the files that the cluster has written without it.
func (l *indexedLocation) importCluster(clusterID keyspace.ClusterID) error {
	if err := l.catalog.readNewestRevision(); err != nil || slices.Contains(l.catalog.ImportedClusters, clusterID) {
		return err
	}
	imported := map[string]int64{}
	// The summaries come last, as after discoverBackups.
	for _, directory := range []string{
		getMarkerDirectory(clusterID), getConfirmationDirectory(clusterID), getDeletionDirectory(clusterID), summaryDirectory,
	} {
		sizes, err := l.ListFiles(directory)
		if err == nil {
			sizes, err = findFiles(l.Location, directory, slices.Sorted(maps.Keys(sizes)))
		}
		if err != nil {
			return describeFileError(directory, err)
		}
		for name, size := range sizes {
			imported[directory+"/"+name] = size
		}
	}
	if err := l.writeFormatGuard(clusterID); err != nil {
		return err
	}
	return l.catalog.commitChange(func(revision *catalogRevision) {
		if !slices.Contains(revision.ImportedClusters, clusterID) {
			revision.ImportedClusters = append(revision.ImportedClusters, clusterID)
			maps.Copy(revision.FileSizes, imported)
		}
	})
}

// writeFormatGuard does nothing for a cluster without backups, whose objects release 0.3 never deletes.
func (l *indexedLocation) writeFormatGuard(clusterID keyspace.ClusterID) error {
	finished, unconfirmed, err := listSummaries(newConfirmations(l, true))
	isOwn := func(summary *Summary) bool { return summary.ClusterID == clusterID }
	if err == nil && !slices.ContainsFunc(slices.Concat(finished, unconfirmed), isOwn) {
		return nil
	}
	name := summaryDirectory + "/" + formatGuardID
	return describeFileError(name, l.Location.WriteFile(name, encodeFile(firstCatalogVersion, formatGuardID)))
}
