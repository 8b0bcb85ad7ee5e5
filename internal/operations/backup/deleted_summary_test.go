package backup_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

// staleListing keeps listing the files of directory after their deletion.
type staleListing struct {
	backup.Location
	directory string
	sizes     map[string]int64
}

func newStaleListing(c *nodetest.Cluster, location backup.Location, directory string) staleListing {
	sizes, err := location.ListFiles(directory)
	c.RequireNoError(err)
	return staleListing{location, directory, sizes}
}

func (l staleListing) ListFiles(directory string) (map[string]int64, error) {
	sizes, err := l.Location.ListFiles(directory)
	if err == nil && directory == l.directory {
		maps.Copy(sizes, l.sizes)
	}
	return sizes, err
}

func TestListedSummaryOfExpiredBackupIsSkipped(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		createBackup(c, backup.Options{Location: location})
		createBackup(c, backup.Options{Location: location})
		stale := newStaleListing(c, location, "backups")
		for range 2 {
			expireBackups(c, stale, backup.ExpireOptions{})
		}
		requireIntactBackups(t, c, stale, 1)
		_, _, err := backup.Verify(c, "", backup.Options{Location: stale})
		c.RequireNoError(err)
	})
}

func TestListedSummaryThatIsLostIsDamage(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		for _, patterns := range [][]string{{"backups/00000001-*"}, {"backups/00000002-*", "ranges/00000002-*/0"}} {
			location := backup.DirectoryLocation(t.TempDir())
			createBackup(c, backup.Options{Location: location})
			createBackup(c, backup.Options{Location: location})
			stale := newStaleListing(c, location, "backups")
			for _, pattern := range patterns {
				c.RequireNoError(os.Remove(listFiles(t, location, pattern)[0]))
			}
			_, _, err := backup.Verify(c, "", backup.Options{Location: stale})
			requireError(t, err, backup.ErrDamaged, "backups/")
			_, err = backup.Expire(stale, backup.ExpireOptions{KeptCount: 2}, 1)
			requireError(t, err, backup.ErrDamaged, "nothing was deleted")
		}
	})
}

func TestBackupReplacesCopyWithCorruptDirectoryMagic(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		replaceObjects(c)
		createBackup(c, backup.Options{Location: location})
		path := listFiles(t, location, "objects/*/*")[0]
		original, err := os.ReadFile(path)
		c.RequireNoError(err)
		corrupt := slices.Clone(original)
		corrupt[len(corrupt)-1] ^= 1
		c.RequireNoError(os.WriteFile(path, corrupt, 0o600))
		createBackup(c, backup.Options{Location: location})
		if stored, err := os.ReadFile(path); err != nil || !slices.Equal(stored, original) {
			t.Errorf("file %s differs from the original object; read error: %v", path, err)
		}
	})
}

func TestListedDeletedMarkerKeepsNoObject(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		var location backup.Location = backup.DirectoryLocation(t.TempDir())
		replaceObjects(c)
		older := createBackup(c, backup.Options{Location: location})
		replaceObjects(c)
		createBackup(c, backup.Options{Location: location})
		for _, root := range []string{"started/", "confirmed/", "objects/"} {
			location = newStaleListing(c, location, root+older.ClusterID.String())
		}
		for _, expectedCount := range []int{older.ObjectCount, 0} {
			if report := expireBackups(c, location, backup.ExpireOptions{}); report.UnfinishedID != "" || report.ObjectCount != expectedCount {
				t.Errorf("the report is %+v, expected %d deleted objects and no unfinished backup", report, expectedCount)
			}
		}
		requireIntactBackups(t, c, location, 1)
	})
}

func TestListedDeletedObjectIsNotTrusted(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		intact := createBackup(c, backup.Options{Location: location})
		replaceObjects(c)
		createBackup(c, backup.Options{Location: location})
		options := backup.Options{Location: newStaleListing(c, location, "objects/"+intact.ClusterID.String()), ShouldTrustStoredObjects: true}
		c.RequireNoError(os.Remove(listFiles(t, location, "objects/*/*")[0]))
		_, err := restoreBackup(c, options)
		requireError(t, err, backup.ErrDamaged, "--backup "+intact.ID)
		createBackup(c, options)
		requireIntactBackups(t, c, location, 3)
	})
}

func TestLostNewestBackupOfSelectedClusterIsDamage(t *testing.T) {
	location := backup.DirectoryLocation(t.TempDir())
	var lost backup.Report
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		createBackup(c, backup.Options{Location: location})
		lost = createBackup(c, backup.Options{Location: location})
	})
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		createBackup(c, backup.Options{Location: location})
		stale := newStaleListing(c, location, "backups")
		c.RequireNoError(location.DeleteFiles("backups", []string{lost.ID}))
		c.RequireNoError(location.DeleteFiles("ranges/"+lost.ID, []string{"0"}))
		_, _, err := backup.Verify(c, lost.ClusterID.String(), backup.Options{Location: stale})
		requireError(t, err, backup.ErrDamaged, lost.ID)
	})
}
