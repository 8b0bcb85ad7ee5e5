package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/objstore"
)

// A listing has no checksum, and some servers end it early at delete markers. Only a read proves that a file is absent.

func acceptContent([]byte) error { return nil }

// findLaterBackup returns the ID of the newest confirmed backup of the summary's cluster that follows it, if any.
func findLaterBackup(location Location, summary *Summary) (string, error) {
	directory := getConfirmationDirectory(summary.ClusterID)
	confirmed, err := location.ListFiles(directory)
	if err != nil {
		return "", describeFileError(directory, err)
	}
	return findStoredSummary(location, confirmed, func(id string) bool { return id > summary.ID })
}

// findStoredSummary returns the highest ID among the keys of files that isCandidate accepts and whose summary exists, if any.
func findStoredSummary(location Location, files map[string]int64, isCandidate func(id string) bool) (string, error) {
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(files))) {
		if !idPattern.MatchString(id) || !isCandidate(id) {
			continue
		}
		name := summaryDirectory + "/" + id
		if _, err := location.ReadFile(name, 1, acceptContent); !errors.Is(err, objstore.ErrNotFound) {
			return id, describeFileError(name, err)
		}
	}
	return "", nil
}

func newUnlistedSummaryError(id string) error {
	return fmt.Errorf("%w: file %s/%s exists, but the location's listing omits it", ErrDamaged, summaryDirectory, id)
}

// checkSummaryListing fails if the listing omits the summary of a backup whose marker or confirmation the expiry has seen.
func (e *expirer) checkSummaryListing() error {
	for _, directory := range []string{getMarkerDirectory(e.clusterID), getConfirmationDirectory(e.clusterID)} {
		files, err := e.location.ListFiles(directory)
		if err != nil {
			return describeFileError(directory, err)
		}
		maps.Copy(e.seenRecords, files)
	}
	// A summary that was written after the listing is in the next one.
	for previousID := ""; ; {
		ids, _, err := listIDs(e.location)
		if err != nil {
			return err
		}
		id, err := findStoredSummary(e.location, e.seenRecords, func(id string) bool { return !slices.Contains(ids, id) })
		if err != nil || id == "" {
			return err
		}
		if id == previousID {
			return newUnlistedSummaryError(id)
		}
		previousID = id
	}
}

// addUnlistedObjects adds to sizes the objects that it lacks, but that can be read up to their expected size.
func (c *catalog) addUnlistedObjects(location Location, sizes map[string]int64) error {
	for _, o := range c.objects {
		if _, isListed := sizes[o.id.String()]; isListed {
			continue
		}
		name := getObjectName(c.ClusterID, o)
		data, err := location.ReadFile(name, o.size, acceptContent)
		if objstore.RecycleBuffer(data); err == nil {
			sizes[o.id.String()] = o.size
		} else if !objstore.IsDamage(err) {
			return describeFileError(name, err)
		}
	}
	return nil
}
