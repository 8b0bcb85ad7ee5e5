package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// takeCloneSnapshots pauses collection, and returns a stopped copy of the disks of c, which has hot and cold keys.
func takeCloneSnapshots(c *nodetest.Cluster) *nodetest.Cluster {
	c.SplitAt("m")
	c.PutValue("cold", "a", "b", "n")
	c.EvictAll()
	publishPoint(c)
	c.PutValue("hot", "b", "c", "o")
	c.DeleteKeys("n")
	c.SetSetting("gc_paused", "true")
	return c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
}

// copyBucket gives clone a copy of the bucket of c, without the records that a return to snapshots deletes.
func copyBucket(c, clone *nodetest.Cluster) {
	clone.Bucket = c.Bucket.Clone()
	clusterID := c.ReadSystemState().ClusterID.String()
	for _, prefix := range []string{clusterID + "/owner", "nodes/" + clusterID} {
		for _, object := range clone.Bucket.ListObjects(prefix) {
			c.RequireNoError(clone.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
	}
	c.SetSetting("gc_paused", "false")
}

func requireIndependentClone(c, clone *nodetest.Cluster) {
	c.RequireNoError(admin.WaitUntilReady(clone.Router, len(c.Nodes), c.GetDeadline()))
	clone.SetSetting("gc_paused", "false")
	clone.RequireIntact()
	clone.PutValue("clone", "a", "z")
	clone.EvictAll()
	clone.CompactSpan(keyspace.UserSpan)
	clone.CollectGarbage()
	clone.RequireIntact()
	c.RequireIntact()
}

// These are the steps of docs/copies.md. The original continues, and may restart, before the bucket is copied.
func TestCloneFromSnapshotsOfOneInstant(t *testing.T) {
	for _, restartsOriginal := range []bool{false, true} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			clone := takeCloneSnapshots(c)
			if c.PutValue("original", "a", "y"); restartsOriginal {
				for _, member := range c.Nodes {
					c.KillNode(member)
					c.StartNode(member)
					c.Sleep(10 * time.Second)
				}
			}
			c.EvictAll()
			copyBucket(c, clone)
			for _, member := range clone.Nodes {
				clone.StartNode(member)
			}
			c.Sleep(5 * time.Second)
			c.RequireNoError(admin.ConfirmDisks(clone.Router, []keyspace.NodeID{1, 2, 3}, true, c.GetDeadline()))
			requireIndependentClone(c, clone)
		})
	}
}
