package ownership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// switchedStore is an endpoint whose target can change while its node runs.
type switchedStore struct{ objstore.Store }

// runWithEndpoints passes test the endpoints in the order of the nodes.
func runWithEndpoints(t *testing.T, nodeCount int, test func(*nodetest.Cluster, []*switchedStore)) {
	var endpoints []*switchedStore
	options := nodetest.Options{NodeCount: nodeCount, Settings: []string{"auto_balance=false"}}
	options.WrapStore = func(store objstore.Store) objstore.Store {
		endpoints = append(endpoints, &switchedStore{store})
		return endpoints[len(endpoints)-1]
	}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		for _, key := range []string{"a", "b"} {
			c.PutValue("cold", key)
			c.EvictAll()
		}
		c.Sleep(10 * time.Second)
		test(c, endpoints)
	})
}

func TestNothingIsCommittedOrCollectedInCopyOfBucket(t *testing.T) {
	for _, isSystemLeader := range []bool{false, true} {
		for _, isBucketDown := range []bool{false, true} {
			t.Run(fmt.Sprintf("system leader=%t outage=%t", isSystemLeader, isBucketDown), func(t *testing.T) {
				runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
					keys, request := []keyspace.Key{"a"}, nodeapi.TransferRequest{NodeID: c.Nodes[2].GetNodeID()}
					if isSystemLeader {
						keys = append(keys, keyspace.SystemKey)
					}
					for _, key := range keys {
						_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, key, request, c.GetDeadline())
						c.RequireNoError(err)
					}
					original, copied := endpoints[2].Store, c.Bucket.Clone()
					endpoints[2].Store = copied
					c.Bucket.SetFaults(objstore.Faults{IsDown: isBucketDown})
					c.Sleep(time.Second)
					// The commands succeed if the leadership moves to another node. Only their effects matter.
					_, _ = tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(time.Minute))
					c.PutValue("hot", "c")
					_, _ = tiering.TierSpan(c.Router, keyspace.UserSpan, true, c.Now().Add(time.Minute))
					_, _ = gc.RunCollection(c.Router, 0, c.Now().Add(time.Minute))
					if count := copied.GetStats().Delete; count > 0 {
						t.Errorf("the copy has received %d deletions", count)
					}
					endpoints[2].Store = original
					c.Bucket.SetFaults(objstore.Faults{})
					c.Sleep(time.Minute)
					c.EvictAll()
					c.RequireIntact()
				})
			})
		}
	}
}

func TestMajorityWithCopyOfBucketCommitsNothing(t *testing.T) {
	runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		request := nodeapi.TransferRequest{NodeID: c.Nodes[2].GetNodeID()}
		_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "a", request, c.GetDeadline())
		c.RequireNoError(err)
		copied, originals := c.Bucket.Clone(), []objstore.Store{endpoints[1].Store, endpoints[2].Store}
		endpoints[1].Store, endpoints[2].Store = copied, copied
		if _, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(time.Minute)); err == nil {
			t.Error("a compaction was committed")
		}
		endpoints[1].Store, endpoints[2].Store = originals[0], originals[1]
		c.Sleep(time.Minute)
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestUploadsContinueWhileFirstMembersLackBucket(t *testing.T) {
	runWithEndpoints(t, 5, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		unavailable := c.Bucket.Clone()
		unavailable.SetFaults(objstore.Faults{IsDown: true})
		for index, member := range c.Nodes {
			if member.GetNodeID() <= 2 {
				endpoints[index].Store = unavailable
			}
		}
		c.PutValue("hot", "c")
		c.WaitUntil("an upload succeeds", func() bool {
			_, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.GetDeadline())
			return err == nil
		})
	})
}
