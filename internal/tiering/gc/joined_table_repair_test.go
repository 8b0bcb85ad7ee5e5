package gc_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestTableThatJoinsMergedRangesIsRebuilt(t *testing.T) {
	for _, isEvictedFirst := range []bool{false, true} {
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
			c.SplitAt("m")
			c.PutValue("evicted", "a", "c")
			c.EvictAll()
			evictRightGenerations(c)
			c.CompactSpan(keyspace.Span{Start: "m"})
			// So many fragments make the compactor rewrite their run alone.
			var boundaries []keyspace.Key
			keys := []string{"a", "zz"}
			for index := range 40 {
				key := fmt.Sprintf("b%02d", index)
				boundaries, keys = append(boundaries, keyspace.Key(key)), append(keys, key)
			}
			c.SplitAt(boundaries...)
			c.PutValue("hot", keys...)
			c.TierAll()
			c.MergeAt("m")
			slices.Reverse(boundaries)
			c.MergeAt(boundaries...)
			var joined *manifest.Reference
			c.WaitUntil("one table holds both sides", func() bool {
				joined = c.GetManifest().Runs[0].Find([]byte("zz"))
				return joined.Span.ContainsKey("b39")
			})
			name := joined.Table.Object.GetName(c.ReadSystemState().ClusterID)
			if c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline())); isEvictedFirst {
				c.EvictAll()
			}
			if report := c.CollectGarbage(); report.LostObjects > 0 {
				t.Fatalf("isEvictedFirst %t: object %s is lost", isEvictedFirst, report.FirstLostObject)
			}
			c.EvictAll()
			c.RequireIntact()
		})
	}
}
