package backup_test

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// emptyListings ends every listing before its first name.
type emptyListings struct{ backup.Location }

func (emptyListings) ListFiles(string) (map[string]int64, error) { return map[string]int64{}, nil }

func TestBackupsNeedNoListing(t *testing.T) {
	directory := backup.DirectoryLocation(t.TempDir())
	location := emptyListings{directory}
	var contents map[string]string
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		for range 3 {
			replaceObjects(c)
			newest := createBackup(c, backup.Options{Location: location})
			expireBackups(c, location, backup.ExpireOptions{})
			requireIntactBackups(t, c, directory, 1)
			if paths := listFiles(t, directory, "objects/*/*"); len(paths) != newest.ObjectCount {
				t.Errorf("the location has %d objects, expected %d", len(paths), newest.ObjectCount)
			}
		}
		contents = scanContents(c)
	})
	requireRestorable(t, location, contents)
}

func TestConcurrentCommandsLoseNoCatalogEntry(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		for range 20 {
			store := objstore.NewMemory(c)
			store.SetFaults(objstore.Faults{ErrorRate: 0.1, PartialWriteRate: 0.3, LatencyP50: time.Millisecond, LatencyP99: 50 * time.Millisecond})
			location, ids := emptyListings{backup.NewBucketLocation(c, store, "")}, make([]string, 4)
			c.RequireNoError(sched.RunParallel(c, len(ids), len(ids), func(index int) error {
				ids[index] = createBackup(c, backup.Options{Location: location}).ID
				return nil
			}))
			requireIntactBackups(t, c, location, len(ids))
			expireBackups(c, location, backup.ExpireOptions{})
			requireNewestBackup(t, c, location, slices.Max(ids))
		}
	})
}

func TestDamagedCatalogHidesNoBackup(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		for _, damageFile := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 20) }} {
			for _, pattern := range []string{"catalog/*", "catalog/*[1-4]", "catalog/*[5-7]"} {
				location := backup.DirectoryLocation(t.TempDir())
				createBackup(c, backup.Options{Location: location})
				newest := createBackup(c, backup.Options{Location: location})
				for _, path := range listFiles(t, location, pattern) {
					c.RequireNoError(damageFile(path))
				}
				requireNewestBackup(t, c, location, newest.ID)
				createBackup(c, backup.Options{Location: location})
				requireIntactBackups(t, c, location, 3)
			}
		}
	})
}

func TestLostNewestSummaryIsReportedUntilAnExpiry(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		options := backup.Options{Location: location}
		older, lost := createBackup(c, options), createBackup(c, options)
		c.RequireNoError(location.DeleteFiles("backups", []string{lost.ID}))
		_, _, err := backup.Verify(c, "", options)
		requireError(t, err, backup.ErrDamaged, lost.ID)
		expireBackups(c, location, backup.ExpireOptions{})
		requireNewestBackup(t, c, location, older.ID)
	})
}

// undeletableParts interrupts an expiry after it has deleted the summaries.
type undeletableParts struct{ backup.Location }

func (l undeletableParts) DeleteFiles(directory string, names []string) error {
	if strings.HasPrefix(directory, "ranges/") {
		return errInterrupted
	}
	return l.Location.DeleteFiles(directory, names)
}

func TestListedSummaryOfInterruptedExpiryIsSkipped(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		createBackup(c, backup.Options{Location: location})
		newest := createBackup(c, backup.Options{Location: location})
		stale := newStaleListing(c, location, "backups")
		_, err := backup.Expire(undeletableParts{stale}, backup.ExpireOptions{}, 1)
		requireError(t, err, errInterrupted, "")
		requireNewestBackup(t, c, stale, newest.ID)
		expireBackups(c, stale, backup.ExpireOptions{})
		requireIntactBackups(t, c, stale, 1)
	})
}

func readFormatVersion(c *nodetest.Cluster, path string) int {
	data, err := os.ReadFile(path)
	c.RequireNoError(err)
	return int(data[len("tierkvbk")])
}

func TestBackupsHaveFormatOfActiveVersion(t *testing.T) {
	location, clusterOptions := backup.DirectoryLocation(t.TempDir()), sourceOptions
	options := backup.Options{Location: location}
	clusterOptions.ClusterVersion = version.PreviousCluster
	var previous backup.Report
	nodetest.Run(t, clusterOptions, func(c *nodetest.Cluster) {
		replaceObjects(c)
		createBackup(c, options)
		previous = createBackup(c, options)
		expireBackups(c, location, backup.ExpireOptions{})
		c.RequireNoError(fs.WalkDir(os.DirFS(string(location)), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && !strings.HasPrefix(name, "objects/") && readFormatVersion(c, string(location)+"/"+name) > version.PreviousCluster {
				return fmt.Errorf("file %s has a format version above %d", name, version.PreviousCluster)
			}
			return err
		}))

		// The backup that overlaps the finalization has the new format.
		replaceObjects(c)
		createBackup(c, hookObject(location, 0, func() error {
			return upgrade.FinalizeUpgrade(c.Router, c.GetDeadline())
		}))
		requireIntactBackups(t, c, emptyListings{location}, 2)
	})
	nodetest.Run(t, nodetest.Options{Seed: 2, ClusterVersion: version.PreviousCluster}, func(c *nodetest.Cluster) {
		_, err := restoreBackup(c, options)
		requireError(t, err, version.ErrNotFinalized, "upgrade finalize")
		requireContents(t, c, nil)
		_, err = backup.Restore(c.Router, backup.RestoreOptions{Options: options, BackupID: previous.ID})
		c.RequireNoError(err)
	})
}
