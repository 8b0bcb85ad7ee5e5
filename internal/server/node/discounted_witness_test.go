package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func TestAbsentWitnessCountsAfterCrash(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}, func(cluster *nodetest.Cluster) {
		c := &staleRecordCluster{Cluster: cluster, restarted: cluster.Nodes[2], holder: cluster.Nodes[3], absent: cluster.Nodes[4]}
		c.PutValue("stale", "key")
		c.Sleep(10 * time.Second)
		c.KillNode(c.absent)
		c.stopAndCopyDisk()
		c.startInOutage()
		c.KillNode(c.holder)
		c.PutValue("before the crash", "key")
		c.KillNode(c.restarted)
		c.StartNode(c.restarted)
		if put := c.executeRequest(kv.KindPut, []byte("current")); put.Status != kv.StatusOK {
			t.Errorf("the put has status %v, expected that three of five voters accept it", put.Status)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.PutValue("after the outage", "key")
		c.RequireContents()
	})
}

// Each of the two nodes has saved that the other recorded its first boot, which says nothing about the copies.
func TestTwoStopObjectsLoseNoWriteAfterCrash(t *testing.T) {
	runWithTwoStopObjects(t, func(c *staleRecordCluster, diskCopies []*vfs.Memory) {
		for _, member := range c.Nodes[3:] {
			c.KillNode(member)
			c.StartNode(member)
			c.Sleep(5 * time.Second)
		}
		if put := c.executeRequest(kv.KindPut, []byte("current")); put.Status == kv.StatusOK {
			t.Errorf("the put was acknowledged, although %d copies and the absent voter are a majority without it", len(diskCopies))
		}
	})
}
