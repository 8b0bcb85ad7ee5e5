package backup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/manifest"
)

// Create and Expire exclude each other without a clock. Each writes a file and then lists those of the other, so at
// least one sees the other: Create writes a marker and later a summary, and Expire the list of the objects that it
// will delete. That list stays as long as a request to delete them may still arrive.

func getMarkerDirectory(clusterID keyspace.ClusterID) string { return "started/" + clusterID.String() }

func getDeletionDirectory(clusterID keyspace.ClusterID) string {
	return "deleting/" + clusterID.String()
}

func getCancellationDirectory(clusterID keyspace.ClusterID) string {
	return "cancelled/" + clusterID.String()
}

func (s *Summary) getMarkerName() string { return getMarkerDirectory(s.ClusterID) + "/" + s.ID }

// deletionSet holds the names of the objects that an expiry may delete at any time.
type deletionSet map[string]bool

// chooseCopyID returns the ID that a backup gives an object of the cluster: its own, unless that may be deleted.
func (d deletionSet) chooseCopyID(id manifest.ObjectID) manifest.ObjectID {
	for d[id.String()] {
		hash := sha256.Sum256(id.Random[:])
		copy(id.Random[:], hash[:])
	}
	return id
}

// announceBackup writes the marker, and returns the objects that an expiry may delete all the same.
func announceBackup(location Location, summary *Summary) (deletionSet, error) {
	if err := location.WriteFile(summary.getMarkerName(), encodeFile(summary.ID)); err != nil {
		return nil, describeFileError(summary.getMarkerName(), err)
	}
	return readDeletionLists(location, summary.ClusterID)
}

func readDeletionLists(location Location, clusterID keyspace.ClusterID) (deletionSet, error) {
	directory, isBeingDeleted := getDeletionDirectory(clusterID), deletionSet{}
	sizes, err := location.ListFiles(directory)
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		var objectNames []string
		if err := readCatalogFile(location, directory+"/"+name, sizes[name], verifyFile, &objectNames); err != nil {
			current, listErr := location.ListFiles(directory)
			if _, isListed := current[name]; listErr != nil || isListed {
				return nil, fmt.Errorf("%w; `tierkv backup expire` removes a damaged list", err)
			}
			// The expiry has ended, and may have left a shorter list.
			return readDeletionLists(location, clusterID)
		}
		for _, objectName := range objectNames {
			isBeingDeleted[objectName] = true
		}
	}
	return isBeingDeleted, err
}

var errCancelled = errors.New("`tierkv backup expire` has cancelled the backup; run the command again")

// checkMarker returns errCancelled if an expiry has removed the backup's marker.
func checkMarker(location Location, summary *Summary) error {
	sizes, err := location.ListFiles(getMarkerDirectory(summary.ClusterID))
	if err == nil && sizes[summary.ID] == 0 {
		return errCancelled
	}
	return err
}

// confirmObjectsKept follows the write of the summary. It returns errCancelled if an expiry that did not see the
// summary has deleted one of the objects, or may still do so.
func (c *catalog) confirmObjectsKept(location Location) error {
	if err := checkMarker(location, c.Summary); !errors.Is(err, errCancelled) {
		return err
	}
	isBeingDeleted, err := readDeletionLists(location, c.ClusterID)
	if err == nil {
		err = c.checkObjectSizes(location)
	}
	if errors.Is(err, ErrDamaged) || slices.ContainsFunc(c.objects, func(o *object) bool { return isBeingDeleted[o.id.String()] }) {
		return errCancelled
	}
	return err
}

// cancellations finds the summaries that a Create wrote after an expiry had cancelled it. They are no backups.
type cancellations struct {
	location Location
	// records caches the listing of each cluster's cancellation directory.
	records map[keyspace.ClusterID]map[string]int64
}

func newCancellations(location Location) cancellations {
	return cancellations{location, map[keyspace.ClusterID]map[string]int64{}}
}

// isCancelled also requires a missing object, since an expiry may record a Create that is just succeeding.
func (c cancellations) isCancelled(summary *Summary) (bool, error) {
	records, isListed := c.records[summary.ClusterID]
	if !isListed {
		var err error
		if records, err = c.location.ListFiles(getCancellationDirectory(summary.ClusterID)); err != nil {
			return false, fmt.Errorf("list the cancelled backups: %w", err)
		}
		c.records[summary.ClusterID] = records
	}
	if _, isRecorded := records[summary.ID]; !isRecorded {
		return false, nil
	}
	content, err := readParts(c.location, summary)
	if err == nil {
		if err = content.checkObjectSizes(c.location); errors.Is(err, ErrDamaged) {
			return true, nil
		}
	}
	return false, err
}
