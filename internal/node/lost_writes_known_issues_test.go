package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

// The allocator of range IDs is rolled back too, and all new ranges begin at the same log position.
func TestKnownIssueLostSplitReusesRangeID(t *testing.T) {
	runScenario := func(c *nodetest.Cluster, isSplitLost bool) bool {
		restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		c.KillNode(lagging)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.Sleep(3 * time.Second)
		snapshot := restored.TakeSnapshot()
		if isSplitLost {
			c.SplitAt("m")
		}
		for range 5 {
			c.PutValue("lost", "a", "z")
		}
		c.Sleep(time.Second)
		c.KillNode(witness)
		c.KillNode(restored)
		restored.RestoreSnapshot(snapshot, true)
		restored.IsStopAllowed = true
		c.StartNode(restored)
		c.StartNode(lagging)
		c.Router = c.NewRouter()
		c.SplitAt("f")
		c.PutValue("later", "g", "y")
		c.StartNode(witness)
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(30 * time.Second)
		for _, key := range []string{"g", "y"} {
			if response := c.NewRouter().Execute(kv.Request{Kind: kv.KindGet, Key: []byte(key)}, c.Now().Add(15*time.Second)); string(response.Value) != "later" {
				return true
			}
		}
		return false
	}
	testcheck.ExpectTriggeredFailure(t, "a write from after the rollback is not readable", func(isSplitLost bool) (hasFailed bool) {
		// The outcome varies with the schedule.
		for seed := uint64(0); seed < 5 && !hasFailed; seed++ {
			nodetest.Run(t, nodetest.Options{Seed: seed}, func(c *nodetest.Cluster) { hasFailed = runScenario(c, isSplitLost) })
		}
		return hasFailed
	})
}
