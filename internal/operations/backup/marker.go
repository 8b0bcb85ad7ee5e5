package backup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// Create and Expire exclude each other without a clock. Each writes a file and then lists those of the other, so at
// least one sees the other: Create writes a marker and later a summary, and Expire the list of the objects that it
// will delete. That list stays as long as a request to delete them may still arrive.
//
// An expiry counts a summary as a backup only with its confirmation, which Create writes if its marker has outlasted
// the write of the summary. Every expiry that removes the marker later sees that summary, and keeps its objects.

const confirmationRoot = "confirmed"

func getMarkerDirectory(clusterID keyspace.ClusterID) string { return "started/" + clusterID.String() }

func getDeletionDirectory(clusterID keyspace.ClusterID) string {
	return "deleting/" + clusterID.String()
}

func getConfirmationDirectory(clusterID keyspace.ClusterID) string {
	return confirmationRoot + "/" + clusterID.String()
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
	if err := location.WriteFile(summary.getMarkerName(), encodeFile(markerVersion, summary.ID)); err != nil {
		return nil, describeFileError(summary.getMarkerName(), err)
	}
	return readDeletionLists(location, summary.ClusterID)
}

func readDeletionLists(location Location, clusterID keyspace.ClusterID) (deletionSet, error) {
	directory, isBeingDeleted := getDeletionDirectory(clusterID), deletionSet{}
	sizes, err := location.ListFiles(directory)
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		var objectNames []string
		if err := readListedFile(location, directory+"/"+name, sizes[name], verifyFile, &objectNames); err != nil {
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

// checkNotCancelled does not rely on the marker alone, since a failed write of it can take effect after its removal.
func (c *contents) checkNotCancelled(location Location) error {
	if err := checkMarker(location, c.Summary); err != nil {
		return err
	}
	isBeingDeleted, err := readDeletionLists(location, c.ClusterID)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(c.objects, func(o *object) bool { return isBeingDeleted[o.copyID.String()] }) {
		return errCancelled
	}
	// An expiry removes its list only after the objects.
	if err = c.checkObjectSizes(location); errors.Is(err, ErrDamaged) {
		return errCancelled
	}
	return err
}

// confirmBackup follows the write of the summary.
func confirmBackup(location Location, content *contents) error {
	summary := content.Summary
	if err := content.checkNotCancelled(location); errors.Is(err, errCancelled) {
		// Readers could not tell this summary from that of a backup whose confirmation is lost.
		return errors.Join(err, location.DeleteFiles(summaryDirectory, []string{summary.ID}))
	} else if err != nil {
		return err
	}
	name := getConfirmationDirectory(summary.ClusterID) + "/" + summary.ID
	return describeFileError(name, location.WriteFile(name, encodeFile(markerVersion, summary.ID)))
}

// confirmations tells backups from the summaries of commands that were cancelled, were interrupted or still run.
type confirmations struct {
	location Location
	// acceptsMarker also counts a summary whose marker exists after the summary was read, which is all that a confirmation
	// records. An expiry must not rely on that, since a delayed deletion of the marker may yet cancel the backup.
	acceptsMarker bool
	// listings caches the files of each directory.
	listings map[string]map[string]int64
}

func newConfirmations(location Location, acceptsMarker bool) confirmations {
	return confirmations{location, acceptsMarker, map[string]map[string]int64{}}
}

func (c confirmations) isConfirmed(summary *Summary) (bool, error) {
	if !summary.NeedsConfirmation {
		return true, nil
	}
	isFound, err := c.hasFile(getConfirmationDirectory(summary.ClusterID), summary.ID)
	if isFound || err != nil || !c.acceptsMarker {
		return isFound, err
	}
	return c.hasFile(getMarkerDirectory(summary.ClusterID), summary.ID)
}

func (c confirmations) hasFile(directory, name string) (bool, error) {
	listing, isListed := c.listings[directory]
	if !isListed {
		var err error
		if listing, err = c.location.ListFiles(directory); err != nil {
			return false, fmt.Errorf("list the confirmed backups: %w", err)
		}
		c.listings[directory] = listing
	}
	_, isFound := listing[name]
	return isFound, nil
}
