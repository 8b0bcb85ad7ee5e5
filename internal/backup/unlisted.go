package backup

import (
	"errors"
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
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(confirmed))) {
		if id <= summary.ID || !idPattern.MatchString(id) {
			continue
		}
		name := summaryDirectory + "/" + id
		if _, err := location.ReadFile(name, 1, acceptContent); !errors.Is(err, objstore.ErrNotFound) {
			return id, describeFileError(name, err)
		}
	}
	return "", nil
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
