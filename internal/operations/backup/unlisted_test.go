package backup_test

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// shortListings omits the last name from the next *remainingCount listings under prefix.
type shortListings struct {
	backup.Location
	prefix         string
	remainingCount *int
}

func (l shortListings) ListFiles(directory string) (map[string]int64, error) {
	sizes, err := l.Location.ListFiles(directory)
	if strings.HasPrefix(directory, l.prefix) && len(sizes) > 0 && *l.remainingCount > 0 {
		*l.remainingCount--
		delete(sizes, slices.Max(slices.Collect(maps.Keys(sizes))))
	}
	return sizes, err
}

// runAtBothVersions runs test before and after finalization.
func runAtBothVersions(t *testing.T, test func(*nodetest.Cluster)) {
	options := sourceOptions
	for _, options.ClusterVersion = range []int{version.PreviousCluster, version.Cluster} {
		t.Logf("cluster version %d", options.ClusterVersion)
		nodetest.Run(t, options, test)
	}
}

func requireNewestBackup(t *testing.T, c *nodetest.Cluster, location backup.Location, expectedID string) {
	t.Helper()
	summary, damages, err := backup.Verify(c, "", backup.Options{Location: location})
	if c.RequireNoError(errors.Join(append(damages, err)...)); summary.ID != expectedID {
		t.Errorf("Verify selected backup %s, expected %s", summary.ID, expectedID)
	}
}

func TestShortListingHidesNoBackupAndNoObject(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		omitNames := func(prefix string, count int) backup.Options {
			return backup.Options{Location: shortListings{location, prefix, &count}}
		}
		replaceObjects(c)
		createBackup(c, backup.Options{Location: location})
		newest := createBackup(c, omitNames("objects/", 100))
		for _, options := range []backup.Options{omitNames("backups", 1), omitNames("backups", 100), omitNames("objects/", 100)} {
			requireNewestBackup(t, c, options.Location, newest.ID)
		}
	})
}

func TestExpireKeepsObjectsOfUnlistedBackup(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		createBackup(c, backup.Options{Location: location})
		replaceObjects(c)
		newest := createBackup(c, backup.Options{Location: location})
		for _, prefix := range []string{"started/", "confirmed/"} {
			hiding := shortListings{shortListings{location, "backups", new(100)}, prefix, new(100)}
			report := expireBackups(c, hiding, backup.ExpireOptions{KeptCount: 2, ShouldCancelUnfinished: true})
			if requireIntactBackups(t, c, location, 2); !slices.Contains(report.KeptIDs, newest.ID) {
				t.Errorf("the expiry kept %v, expected %s too", report.KeptIDs, newest.ID)
			}
		}
	})
}

// corruptListing flips a bit of the last name in the listing that *skippedCount others precede.
type corruptListing struct {
	objstore.Store
	skippedCount *int
}

func (s corruptListing) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	objects, nextToken, err := s.Store.List(prefix, token, deadline)
	if *s.skippedCount--; *s.skippedCount == -1 && len(objects) > 0 {
		name := []byte(objects[len(objects)-1].Name)
		name[len(name)-1] ^= 1
		objects[len(objects)-1].Name = string(name)
	}
	return objects, nextToken, err
}

func TestCorruptListingHidesNoBackup(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		store := objstore.NewMemory(c)
		createBackup(c, backup.Options{Location: backup.NewBucketLocation(c, store, "")})
		for skippedCount := range 20 {
			requireIntactBackups(t, c, backup.NewBucketLocation(c, corruptListing{store, &skippedCount}, ""), 1)
		}
	})
}

func TestLateMarkerDoesNotConfirmCancelledBackup(t *testing.T) {
	for _, isDeletionPending := range []bool{false, true} {
		nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
			location := backup.DirectoryLocation(t.TempDir())
			createBackup(c, backup.Options{Location: location})
			replaceObjects(c)
			_, err := tryBackup(c, backup.Options{Location: summaryHook{location, func() {
				path := slices.Max(listFiles(t, location, "started/*/*"))
				marker, err := os.ReadFile(path)
				c.RequireNoError(err)
				if selection := (backup.ExpireOptions{ShouldCancelUnfinished: true}); isDeletionPending {
					_, err := backup.Expire(undeletableObjects{location}, selection, 1)
					requireError(t, err, errInterrupted, "")
				} else {
					expireBackups(c, location, selection)
				}
				c.RequireNoError(os.WriteFile(path, marker, 0o600))
			}}})
			requireError(t, err, nil, "cancelled")
			requireIntactBackups(t, c, location, 1)
		})
	}
}

func TestShortListingsDoNotHideNewestBackup(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		createBackup(c, backup.Options{Location: location})
		newest := createBackup(c, backup.Options{Location: location})
		var hiding backup.Location = location
		for _, prefix := range []string{"backups", "confirmed/", "started/", "catalog"} {
			hiding = shortListings{hiding, prefix, new(100)}
			requireNewestBackup(t, c, hiding, newest.ID)
		}
	})
}
