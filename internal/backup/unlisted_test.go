package backup_test

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/backup"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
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

func TestShortListingHidesNoBackupAndNoObject(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		omitNames := func(prefix string, count int) backup.Options {
			return backup.Options{Location: shortListings{location, prefix, &count}}
		}
		replaceObjects(c)
		createBackup(c, backup.Options{Location: location})
		newest := createBackup(c, omitNames("objects/", 100))
		for _, options := range []backup.Options{omitNames("backups", 1), omitNames("objects/", 100)} {
			summary, damages, err := backup.Verify(c, "", options)
			if c.RequireNoError(errors.Join(append(damages, err)...)); summary.ID != newest.ID {
				t.Errorf("Verify selected backup %s, expected %s", summary.ID, newest.ID)
			}
		}
		_, _, err := backup.Verify(c, "", omitNames("backups", 100))
		requireError(t, err, backup.ErrDamaged, newest.ID)
	})
}

func TestExpireKeepsObjectsOfUnlistedBackup(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		createBackup(c, backup.Options{Location: location})
		replaceObjects(c)
		newest := createBackup(c, backup.Options{Location: location})
		for _, prefix := range []string{"started/", "confirmed/"} {
			hiding := shortListings{shortListings{location, "backups", new(100)}, prefix, new(100)}
			_, err := backup.Expire(hiding, backup.ExpireOptions{ShouldCancelUnfinished: true}, 1)
			requireIntactBackups(t, c, location, 2)
			requireError(t, err, backup.ErrDamaged, newest.ID)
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
	if *s.skippedCount--; *s.skippedCount == -1 {
		name := []byte(objects[len(objects)-1].Name)
		name[len(name)-1] ^= 1
		objects[len(objects)-1].Name = string(name)
	}
	return objects, nextToken, err
}

func TestBucketLocationCorrectsCorruptListing(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		for skippedCount := range 3 {
			location := backup.NewBucketLocation(c, corruptListing{c.Bucket, &skippedCount}, "location")
			c.RequireNoError(location.WriteFile("backups/name", []byte("data")))
			if sizes, err := location.ListFiles("backups"); err != nil || !maps.Equal(sizes, map[string]int64{"name": 4}) {
				t.Errorf("ListFiles returned %v and error %v, expected only the written file", sizes, err)
			}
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

func TestKnownIssueShortListingsHideNewestBackup(t *testing.T) {
	nodetest.RunKnownIssue(t, sourceOptions, "an older backup is selected", func(c *nodetest.Cluster, isConfirmationHidden bool) bool {
		location, summaryCount, confirmationCount := backup.DirectoryLocation(t.TempDir()), 100, 0
		older := createBackup(c, backup.Options{Location: location})
		if createBackup(c, backup.Options{Location: location}); isConfirmationHidden {
			confirmationCount = 100
		}
		hiding := shortListings{shortListings{location, "backups", &summaryCount}, "confirmed/", &confirmationCount}
		summary, _, err := backup.Verify(c, "", backup.Options{Location: hiding})
		return err == nil && summary.ID == older.ID
	})
}
