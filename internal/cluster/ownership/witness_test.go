package ownership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func transferLeadership(c *nodetest.Cluster, key keyspace.Key, nodeID keyspace.NodeID) {
	_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, key, nodeapi.TransferRequest{NodeID: nodeID}, c.GetDeadline())
	c.RequireNoError(err)
}

// firstUploadTimeout covers the 30 s after which a witness that has just failed is silent.
const firstUploadTimeout = 32 * time.Second

// requireFastUploads allows the first upload to wait for the witnesses that have just failed.
func requireFastUploads(t *testing.T, c *nodetest.Cluster, firstTimeout time.Duration) {
	t.Helper()
	for index, timeout := 0, firstTimeout; index < 30; index, timeout = index+1, time.Second {
		c.PutValue("hot", fmt.Sprint("key", index))
		if _, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(timeout)); err != nil {
			t.Fatalf("upload %d failed within %v: %v", index, timeout, err)
		}
		c.Sleep(2 * time.Second)
	}
}

func TestSlowVetoPreventsCompaction(t *testing.T) {
	for _, latency := range []time.Duration{70 * time.Millisecond, 1500 * time.Millisecond} {
		runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
			transferLeadership(c, "a", c.Nodes[2].GetNodeID())
			copied := c.Bucket.Clone()
			endpoints[1].Store, endpoints[2].Store = copied, copied
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: latency})
			if _, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(10*time.Second)); err == nil {
				t.Errorf("a compaction was committed to the copy at a latency of %v", latency)
			}
		})
	}
}

func TestStoppedWitnessesDelayOnlyFirstUpload(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 7, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		ranges := c.ListRanges()
		descriptor := ranges[len(ranges)-1].Descriptor
		targetIDs := slices.DeleteFunc([]keyspace.NodeID{5, 6, 7}, func(id keyspace.NodeID) bool {
			return slices.Contains(descriptor.ListNodes(), id)
		})
		for _, sourceID := range descriptor.ListNodes() {
			if sourceID < 5 {
				c.RequireNoError(admin.MoveReplica(c.Router, descriptor.ID, sourceID, targetIDs[0], c.GetDeadline()))
				targetIDs = targetIDs[1:]
			}
		}
		transferLeadership(c, "a", 7)
		c.Sleep(15 * time.Second)
		for _, member := range c.Nodes {
			if member.GetNodeID() <= 2 {
				c.KillNode(member)
			}
		}
		c.Sleep(15 * time.Second)
		requireFastUploads(t, c, 12*time.Second)
	})
}

func TestWitnessesWithoutBucketDelayOnlyFirstUpload(t *testing.T) {
	for _, faults := range []objstore.Faults{{IsDown: true}, {LatencyP50: time.Hour}} {
		runWithEndpoints(t, 4, func(c *nodetest.Cluster, endpoints []*switchedStore) {
			ranges, unavailable := c.ListRanges(), c.Bucket.Clone()
			transferLeadership(c, "a", slices.Max(ranges[len(ranges)-1].Descriptor.ListNodes()))
			unavailable.SetFaults(faults)
			for index, member := range c.Nodes {
				if member.GetNodeID() <= 2 {
					endpoints[index].Store = unavailable
				}
			}
			requireFastUploads(t, c, firstUploadTimeout)
		})
	}
}
