package tiering_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestRequestedCompactionSupersedesAnAutomaticOne(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Tuning: smallObjects}, func(c *nodetest.Cluster) {
		countSteps := func(outcome string) float64 { return c.SumMetric("tierkv_tiering_edits_total", "compaction", outcome) }
		c.PutKeys(listKeys(0, 6000), newValueSource(c.Random()))
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 100 * time.Millisecond, LatencyP99: 200 * time.Millisecond})
		var deletedKeys []string
		for index, key := range listKeys(0, 6000) {
			if index%4 != 0 {
				deletedKeys = append(deletedKeys, key)
			}
		}
		c.DeleteKeys(deletedKeys...)
		c.EvictAll()
		c.WaitUntil("the automatic compaction has begun", func() bool { return countSteps("committed") > 0 })
		c.CompactSpan(keyspace.UserSpan)
		if _, tombstoneCount := countEntries(c); countSteps("refused") != 0 || tombstoneCount != 0 {
			t.Errorf("%v steps were refused and %d tombstones remain, expected none", countSteps("refused"), tombstoneCount)
		}
		c.RequireIntact()
	})
}
