package retention_test

import (
	"log/slog"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestRewrittenHalfOfJoinedTableIsRebuilt(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		uploadInHighGeneration(c)
		// The expiry raises the right range's floor above the left range's generations.
		c.Sleep(duration * 3 / 2)
		c.ExpectAbsent("p")
		c.PutValue("new", "a", "z")
		c.TierAll()
		c.MergeAt("m")
		c.CompactSpan(keyspace.UserSpan)
		c.SplitAt("m")
		c.CompactSpan(keyspace.UserSpan)
		for _, object := range c.ListDataObjects() {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
		c.FindProblems()
		c.RequireIntact()
	})
}
