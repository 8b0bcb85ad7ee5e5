package gc_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestFrequentCollectionsDoNotStarveSlowJobs(t *testing.T) {
	for name, settings := range map[string][]string{"requested": nil, "automatic": {"gc_interval=1s", "gc_grace=0s"}} {
		t.Run(name, func(t *testing.T) {
			hooks := &storeHooks{}
			nodetest.Run(t, nodetest.Options{WrapStore: hooks.wrapStore, Settings: settings}, func(c *nodetest.Cluster) {
				hooks.beforePut = func(string, []byte) { c.Sleep(5 * time.Second) }
				isRequesting := settings == nil
				c.Go(func() {
					for ; isRequesting; c.Sleep(300 * time.Millisecond) {
						c.CollectGarbage()
					}
				})
				for _, value := range []string{"old", "new"} {
					c.PutValue(value, "a", "z")
					c.EvictAll()
				}
				cycleCount := c.SumMetric("tierkv_gc_cycles_total", "completed")
				c.CompactSpan(keyspace.UserSpan)
				isRequesting = false
				if c.SumMetric("tierkv_gc_cycles_total", "completed") == cycleCount {
					t.Error("no collection completed during the compaction")
				}
				if runCount := len(c.GetManifest().Runs); runCount != 1 {
					t.Errorf("the compaction left %d runs, expected 1", runCount)
				}
				c.RequireIntact()
			})
		})
	}
}
