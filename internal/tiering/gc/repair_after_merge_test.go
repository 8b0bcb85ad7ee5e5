package gc_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// deleteObjectsOf deletes the objects that the manifests name for key.
func deleteObjectsOf(c *nodetest.Cluster, key keyspace.Key) {
	for reference := range c.GetManifest().Clip(keyspace.NewPrefixSpan(key)).ListReferences() {
		c.RequireNoError(c.Bucket.Delete([]string{reference.Table.Object.GetName(c.ReadSystemState().ClusterID)}, c.GetDeadline()))
	}
}

// evictRightGenerations leaves a right range whose evicted generations are above the open one of the left range.
func evictRightGenerations(c *nodetest.Cluster) {
	c.SplitAt("m")
	for range 4 {
		c.PutValue("evicted", "z")
		_, err := tiering.TierSpan(c.Router, keyspace.Span{Start: "m"}, true, c.GetDeadline())
		c.RequireNoError(err)
	}
}

func TestMissingObjectIsRebuiltDespiteEvictionsOfOtherKeys(t *testing.T) {
	for name, uploadHotKey := range map[string]func(c *nodetest.Cluster){
		"upload before a merge": func(c *nodetest.Cluster) {
			evictRightGenerations(c)
			c.PutValue("hot", "a")
			c.TierAll()
			c.MergeAt("m")
		},
		"upload after a merge": func(c *nodetest.Cluster) {
			evictRightGenerations(c)
			c.PutValue("hot", "a", "zz")
			c.MergeAt("m")
			c.TierAll()
		},
		"compaction after a merge": func(c *nodetest.Cluster) {
			c.SplitAt("m")
			putRandomValues(c, "y", 100)
			evictRightGenerations(c)
			_, err := tiering.CompactSpan(c.Router, keyspace.Span{Start: "m"}, c.GetDeadline())
			c.RequireNoError(err)
			c.PutValue("hot", "a", "zz")
			c.MergeAt("m")
			for range 8 {
				c.TierAll()
				putRandomValues(c, "zz", 1)
			}
			c.WaitUntil("the hot runs are compacted", func() bool { return len(c.GetManifest().Runs) < 8 })
			c.TierAll()
		},
		"expiry": func(c *nodetest.Cluster) {
			c.SetRetention("z", 5*time.Second)
			c.Sleep(5 * time.Second)
			c.PutValue("hot", "a", "z")
			c.TierAll()
			c.Sleep(20 * time.Second)
			c.ExpectAbsent("z")
		},
	} {
		for _, isEvictedFirst := range []bool{false, true} {
			nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
				uploadHotKey(c)
				for _, member := range c.Nodes {
					c.KillNode(member)
					c.StartNode(member)
					c.RequireContents()
				}
				if deleteObjectsOf(c, "a"); isEvictedFirst {
					c.EvictAll()
				}
				if report := c.CollectGarbage(); report.LostObjects > 0 {
					t.Errorf("%s, isEvictedFirst %t: object %s is lost", name, isEvictedFirst, report.FirstLostObject)
					return
				}
				c.EvictAll()
				c.RequireIntact()
			})
		}
	}
}
