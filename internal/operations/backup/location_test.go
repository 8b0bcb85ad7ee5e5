package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

func TestBackupReplacesDamagedObjectOfEarlierBackup(t *testing.T) {
	directory := t.TempDir()
	options := backup.Options{Location: backup.DirectoryLocation(directory)}
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		putRandomValues(c, 128, listKeys(0, 400))
		_, err := backup.Create(c.Router, options)
		c.RequireNoError(err)
		paths, err := filepath.Glob(filepath.Join(directory, "objects", "*", "*"))
		c.RequireNoError(err)
		data, err := os.ReadFile(paths[0])
		c.RequireNoError(err)
		data[100] ^= 1
		c.RequireNoError(os.WriteFile(paths[0], data, 0o600))
		for expectedCopiedCount, shouldTrust := range []bool{true, false} {
			options.ShouldTrustStoredObjects = shouldTrust
			report, err := backup.Create(c.Router, options)
			c.RequireNoError(err)
			_, damages, err := backup.Verify(c, "", options)
			c.RequireNoError(err)
			if report.CopiedCount != expectedCopiedCount || len(damages) != 1-expectedCopiedCount {
				t.Fatalf("ShouldTrustStoredObjects=%t copied %d objects and left %v", shouldTrust, report.CopiedCount, damages)
			}
		}
	})
}

func TestRestoreFromSharedLocationNeedsSelection(t *testing.T) {
	options := backup.RestoreOptions{Options: backup.Options{Location: backup.DirectoryLocation(t.TempDir())}}
	var clusterIDs []string
	for index, values := range [][]string{{"old", "expected"}, {"foreign"}} {
		nodetest.Run(t, nodetest.Options{Seed: uint64(10 + index)}, func(c *nodetest.Cluster) {
			for _, value := range values {
				c.PutValue(value, "key")
				report, err := backup.Create(c.Router, options.Options)
				c.RequireNoError(err)
				clusterIDs = append(clusterIDs, report.ClusterID.String())
			}
		})
	}
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		if _, err := backup.Restore(c.Router, options); !errors.Is(err, backup.ErrAmbiguous) {
			t.Fatalf("without BackupID the error is %v, expected ErrAmbiguous", err)
		}
		options.BackupID = clusterIDs[0]
		_, err := backup.Restore(c.Router, options)
		if value := string(c.GetKey("key").Value); err != nil || value != "expected" {
			t.Fatalf("the restore of the first cluster gave value %q and error %v", value, err)
		}
	})
}
