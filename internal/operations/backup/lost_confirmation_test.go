package backup_test

import (
	"os"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

func TestLostConfirmationSelectsNoEarlierBackup(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		options := backup.Options{Location: location}
		earlier := createBackup(c, options)
		replaceObjects(c)
		newest := createBackup(c, options)
		c.RequireNoError(os.Remove(listFiles(t, location, "confirmed/*/"+newest.ID)[0]))
		expireBackups(c, location, backup.ExpireOptions{})
		requireIntactBackups(t, c, location, 2)
		selectors := []string{"", newest.ClusterID.String()}
		for _, selector := range selectors {
			summary, _, err := backup.Verify(c, selector, options)
			if c.RequireNoError(err); summary.ID != newest.ID {
				t.Errorf("selector %q gives backup %s, expected %s", selector, summary.ID, newest.ID)
			}
		}

		// Without its marker too, the backup looks like a cancelled one.
		c.RequireNoError(os.Remove(listFiles(t, location, "started/*/"+newest.ID)[0]))
		for _, selector := range selectors {
			_, _, err := backup.Verify(c, selector, options)
			requireError(t, err, backup.ErrNoBackup, "confirmed/"+newest.ClusterID.String()+"/"+newest.ID)
		}
		_, _, err := backup.Verify(c, earlier.ID, options)
		c.RequireNoError(err)
	})
}

func TestExpiryKeepsABackupWithoutConfirmationListed(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		earlier := createBackup(c, backup.Options{Location: location})
		replaceObjects(c)
		createBackup(c, backup.Options{Location: location})
		c.RequireNoError(os.Remove(listFiles(t, location, "confirmed/*/"+earlier.ID)[0]))
		expireBackups(c, location, backup.ExpireOptions{KeptCount: 2})
		requireIntactBackups(t, c, location, 2)
	})
}
