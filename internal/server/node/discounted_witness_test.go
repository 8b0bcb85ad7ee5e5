package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// The crash makes the restarted node forget that its absent witness has no stop object.
func TestKnownIssueCrashDiscountsAbsentWitness(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "three of five voters accept no write", func(hasCrashed bool) (hasFailed bool) {
		nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}, func(cluster *nodetest.Cluster) {
			c := &staleRecordCluster{Cluster: cluster, restarted: cluster.Nodes[2], holder: cluster.Nodes[3], absent: cluster.Nodes[4]}
			c.PutValue("stale", "key")
			c.Sleep(10 * time.Second)
			c.KillNode(c.absent)
			c.stopAndCopyDisk()
			c.startInOutage()
			c.KillNode(c.holder)
			c.PutValue("before the crash", "key")
			if hasCrashed {
				c.KillNode(c.restarted)
				c.StartNode(c.restarted)
			}
			hasFailed = c.executeRequest(kv.KindPut, []byte("current")).Status != kv.StatusOK
			c.Bucket.SetFaults(objstore.Faults{})
			c.PutValue("after the outage", "key")
			c.RequireContents()
		})
		return hasFailed
	})
}
