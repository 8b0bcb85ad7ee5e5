package backup_test

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

func TestRestoreIsASpanChangeOfAFeed(t *testing.T) {
	options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		c.CreateFeed("source", "")
		c.SplitAt("m")
		c.PutValue("restored", "a", "z")
		createBackup(c, options)
	})
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		copied := c.CreateFeed("target", "z")
		_, err := restoreBackup(c, options)
		c.RequireNoError(err)
		c.PutValue("later", "z")
		expected := []string{`replaced ["z", "{")`, "z=later"}
		if actual, feeds := copied.TakeLog(), c.ReadSystemState().Feeds; !slices.Equal(actual, expected) || len(feeds.Descriptors) != 1 {
			t.Errorf("the changes are %q and the feeds %+v, expected %q and only the target's feed", actual, feeds, expected)
		}
	})
}
