package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// intermittentRevision answers two of three HEAD requests for one file of the catalog with 404.
type intermittentRevision struct {
	backup.Location
	name         string
	requestCount int
}

func (l *intermittentRevision) GetFileSizes(directory string, names []string) (map[string]int64, error) {
	if slices.Contains(names, l.name) {
		if l.requestCount++; l.requestCount%3 != 0 {
			return map[string]int64{}, nil
		}
	}
	return l.Location.GetFileSizes(directory, names)
}

func TestTransientAbsenceOfRevisionHidesNoBackup(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		directory := backup.DirectoryLocation(t.TempDir())
		createBackup(c, backup.Options{Location: directory})
		createBackup(c, backup.Options{Location: directory})
		for _, path := range listFiles(t, directory, "catalog/*") {
			summaries, err := backup.List(&intermittentRevision{Location: emptyListings{directory}, name: filepath.Base(path)})
			if len(summaries) != 2 || err != nil {
				t.Errorf("revision %s: the list has %d backups and error %v, expected 2 backups", filepath.Base(path), len(summaries), err)
			}
		}
	})
}

func TestBackupFollowsThoseThatOnlyTheCatalogNames(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		for range 3 {
			createBackup(c, backup.Options{Location: location})
		}
		for _, directory := range []string{"backups", "confirmed", "objects", "ranges", "started"} {
			c.RequireNoError(os.RemoveAll(filepath.Join(string(location), directory)))
		}
		requireNewestBackup(t, c, location, createBackup(c, backup.Options{Location: location}).ID)
	})
}

// partialDeletions fails for the first file of each bulk delete under root.
type partialDeletions struct {
	backup.Location
	root string
}

func (l partialDeletions) DeleteFiles(directory string, names []string) error {
	if len(names) == 0 || !strings.HasPrefix(directory, l.root) {
		return l.Location.DeleteFiles(directory, names)
	}
	partialErr := &objstore.DeleteError{Failures: []objstore.DeleteFailure{{Name: names[0], Err: errInterrupted}}}
	return errors.Join(partialErr, l.Location.DeleteFiles(directory, names[1:]))
}

func TestExpiryContinuesAfterPartialDelete(t *testing.T) {
	// A summary or marker that stays may belong to a backup that needs the objects.
	for root, deletesObjects := range map[string]bool{"ranges": true, "confirmed": true, "objects": true, "backups": false, "started": false} {
		nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
			location := backup.DirectoryLocation(t.TempDir())
			var newest backup.Report
			for range 3 {
				replaceObjects(c)
				newest = createBackup(c, backup.Options{Location: location})
			}
			initialCount := len(listFiles(t, location, "objects/*/*"))
			_, err := backup.Expire(partialDeletions{location, root}, backup.ExpireOptions{}, 1)
			requireError(t, err, errInterrupted, "were not deleted")
			if count := len(listFiles(t, location, "objects/*/*")); (count < initialCount) != deletesObjects {
				t.Errorf("%s: %d of %d objects stay, expected deletions: %t", root, count, initialCount, deletesObjects)
			}
			expireBackups(c, location, backup.ExpireOptions{})
			requireIntactBackups(t, c, location, 1)
			if count := len(listFiles(t, location, "objects/*/*")); count != newest.ObjectCount {
				t.Errorf("%s: %d objects stay after the next expiry, expected %d", root, count, newest.ObjectCount)
			}
		})
	}
}
