package gc_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// Only the lost object could tell that it has no key between the prefixes.
func TestKnownIssueLostObjectOutlastsPrefixDeletions(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		c.PutValue("value", "m/1/a", "m/2/a")
		c.EvictAll()
		deleteObjectsOf(c, "m/")
		c.DeleteRange(keyspace.NewPrefixSpan("m/1/"))
		c.DeleteRange(keyspace.NewPrefixSpan("m/2/"))
		testcheck.ExpectFailure(t, c.CollectGarbage().LostObjects > 0, "the lost object stays referenced")
	})
}

// The recovery points of the last 20 s keep the value.
func TestKnownIssueShortPurgeAgeIsExceeded(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "a deleted value is in the bucket after purge_age", func(isShort bool) (isStored bool) {
		purgeAge := time.Minute
		if isShort {
			purgeAge = 10 * time.Second
		}
		nodetest.Run(t, newPurgeOptions(0, "purge_age="+purgeAge.String()), func(c *nodetest.Cluster) {
			c.SetSetting("recovery_points", "20")
			marker := putRandomValues(c, "m/", 10)
			c.EvictAll()
			c.DeleteKeys("m/0")
			c.Sleep(purgeAge)
			isStored = isInBucket(c, marker)
		})
		return isStored
	})
}
