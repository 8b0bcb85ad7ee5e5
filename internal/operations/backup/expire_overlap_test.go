package backup_test

import (
	"os"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

// hideFile removes a file, and returns a function that writes it again.
func hideFile(c *nodetest.Cluster, path string) func() error {
	data, err := os.ReadFile(path)
	c.RequireNoError(err)
	c.RequireNoError(os.Remove(path))
	return func() error { return os.WriteFile(path, data, 0o600) }
}

func TestExpiryAppliesItsOptionsToEarlierBackupThatFinishesMeanwhile(t *testing.T) {
	for name, test := range map[string]struct {
		options       backup.ExpireOptions
		hasSummary    bool
		expectedCount int
	}{
		"summary arrives":      {backup.ExpireOptions{KeptCount: 7}, false, 2},
		"kept by KeptCount":    {backup.ExpireOptions{KeptCount: 2}, true, 2},
		"kept by KeptSince":    {backup.ExpireOptions{KeptSince: time.Unix(1, 0)}, true, 2},
		"outside of KeptCount": {backup.ExpireOptions{KeptCount: 1}, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runAtBothVersions(t, func(c *nodetest.Cluster) {
				location := backup.DirectoryLocation(t.TempDir())
				for range 2 {
					replaceObjects(c)
					createBackup(c, backup.Options{Location: location})
				}
				writeConfirmation, writeSummary := hideFile(c, listFiles(t, location, "confirmed/*/00000001-*")[0]), func() error { return nil }
				if !test.hasSummary {
					writeSummary = hideFile(c, listFiles(t, location, "backups/00000001-*")[0])
				}
				expireBackups(c, prefixHook{location, "objects/", func() error {
					c.RequireNoError(writeSummary())
					return writeConfirmation()
				}}, test.options)
				requireIntactBackups(t, c, location, test.expectedCount)
				if paths := listFiles(t, location, "confirmed/*/*"); len(paths) != test.expectedCount {
					t.Errorf("the confirmations are %v, expected %d", paths, test.expectedCount)
				}
			})
		})
	}
}
