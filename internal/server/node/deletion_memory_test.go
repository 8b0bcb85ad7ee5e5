package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestRangeDeletionsWaitForCompactionAtTheirMemoryBudget(t *testing.T) {
	// The budget is about 11,000 spans.
	options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}, MemoryLimit: 32 << 20}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "y", "z")
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		successCount, hasFailed := 0, false
		_ = sched.RunParallel(c, 100_000, 16, func(index int) error {
			if !hasFailed {
				key := fmt.Sprintf("m/%06d/", index)
				request := kv.Request{Kind: kv.KindDeleteRange, Key: []byte(key), End: []byte(key + "x")}
				if c.Router.Execute(request, c.Now().Add(3*time.Second)).Status == kv.StatusOK {
					successCount++
				} else {
					hasFailed = true
				}
			}
			return nil
		})
		if !hasFailed || successCount < 10_000 {
			t.Fatalf("%d range deletions succeeded, expected a refusal after at least 10,000", successCount)
		}
		c.PutValue("value", "b")
		c.Bucket.SetFaults(objstore.Faults{})
		c.DeleteRange(keyspace.NewPrefixSpan("y"))
		c.RequireIntact()
	})
}
