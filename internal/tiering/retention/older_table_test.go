package retention_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// The merges put the new tables of "a" and "z" into the deepest run, below the old table of "m".
func TestCompactionBelowOlderTableDoesNotPostponeExpiry(t *testing.T) {
	const longDuration = 400 * time.Second
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SetRetention("", longDuration)
		c.SplitAt("h", "s")
		for _, value := range []string{"overwritten", "old"} {
			c.PutValue(value, "m")
			c.TierAll()
		}
		c.Sleep(longDuration * 3 / 4)
		c.PutValue("new", "a", "z")
		// The eviction leaves no bounds of hot tables at which the compaction would cut.
		c.EvictAll()
		c.MergeAt("h", "s")
		// The first compaction drops the overwritten table, which leaves a gap between "a" and "z".
		c.CompactSpan(keyspace.UserSpan)
		c.CompactSpan(keyspace.UserSpan)
		c.Sleep(longDuration / 2)
		c.ExpectAbsent("m")
		c.RequireIntact()
	})
}
