package ownership_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func getEndpoint(c *nodetest.Cluster, endpoints []*switchedStore, nodeID keyspace.NodeID) *switchedStore {
	return endpoints[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.GetNodeID() == nodeID })]
}

func moveReplicas(c *nodetest.Cluster, descriptor keyspace.Descriptor, targetIDs ...keyspace.NodeID) {
	sourceIDs := slices.DeleteFunc(descriptor.ListNodes(), func(id keyspace.NodeID) bool { return slices.Contains(targetIDs, id) })
	for _, targetID := range targetIDs {
		if !slices.Contains(descriptor.ListNodes(), targetID) {
			c.RequireNoError(admin.MoveReplica(c.Router, descriptor.ID, sourceIDs[0], targetID, c.GetDeadline()))
			sourceIDs = sourceIDs[1:]
		}
	}
}

func TestSilentWitnessIsReplacedAfterConfirmation(t *testing.T) {
	runWithEndpoints(t, 7, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		systemRanges, err := admin.ListSpanRanges(c.Router, keyspace.SystemSpan, c.GetDeadline())
		c.RequireNoError(err)
		moveReplicas(c, systemRanges[0].Descriptor, 3, 6, 7)
		moveReplicas(c, c.ListRanges()[0].Descriptor, 1, 2, 3)
		transferLeadership(c, keyspace.SystemKey, 3)
		transferLeadership(c, "a", 1)
		c.Sleep(time.Minute)
		copied, unavailable := c.Bucket.Clone(), c.Bucket.Clone()
		unavailable.SetFaults(objstore.Faults{IsDown: true})
		for index, store := range []objstore.Store{copied, copied, unavailable} {
			getEndpoint(c, endpoints, keyspace.NodeID(index+1)).Store = store
		}
		if _, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(15*time.Second)); err == nil {
			t.Error("a compaction was committed to the copy while nodes 4 to 7 reach the original")
		}
	})
}

func TestSilentWitnessIsAwaitedOnlyAfterItAnswers(t *testing.T) {
	runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		transferLeadership(c, "a", 3)
		witness, unavailable := getEndpoint(c, endpoints, 1), c.Bucket.Clone()
		original := witness.Store
		unavailable.SetFaults(objstore.Faults{LatencyP50: time.Hour})
		witness.Store = unavailable
		for index, timeout := range []time.Duration{firstUploadTimeout, time.Second, time.Second} {
			c.PutValue("hot", fmt.Sprint("key", index))
			if _, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(timeout)); err != nil {
				t.Fatalf("upload %d failed within %v: %v", index, timeout, err)
			}
			c.Sleep(45 * time.Second)
		}
		witness.Store = original
		c.Sleep(time.Minute)
		c.PutValue("hot", "c")
		copied := c.Bucket.Clone()
		getEndpoint(c, endpoints, 2).Store, getEndpoint(c, endpoints, 3).Store = copied, copied
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 500 * time.Millisecond})
		if _, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(10*time.Second)); err == nil {
			t.Error("the veto of node 1 was ignored after its recovery")
		}
	})
}

// slowHeadStore delays GetAttributes, which is all that a witness sends.
type slowHeadStore struct {
	objstore.Store
	cluster *nodetest.Cluster
	delay   time.Duration
}

func (s slowHeadStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	s.cluster.Sleep(s.delay)
	return s.Store.GetAttributes(name, deadline)
}

func TestSlowWitnessDoesNotSerializeUploads(t *testing.T) {
	for _, rangeCount := range []int{1, 24} {
		var endpoints []*switchedStore
		options := nodetest.Options{Settings: []string{"auto_balance=false", "auto_merge=false"}}
		options.Tuning.Tiering.ObjectSize, options.Tuning.Tiering.DisablePacking = 1024, true
		options.WrapStore = func(store objstore.Store) objstore.Store {
			endpoints = append(endpoints, &switchedStore{store})
			return endpoints[len(endpoints)-1]
		}
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			var keys []string
			for index := range 24 {
				keys = append(keys, fmt.Sprintf("key%02d", index))
			}
			for _, key := range keys[1:rangeCount] {
				c.SplitAt(keyspace.Key(key))
			}
			for _, key := range keys[:rangeCount] {
				transferLeadership(c, keyspace.Key(key), 3)
			}
			witness := getEndpoint(c, endpoints, 1)
			witness.Store = slowHeadStore{witness.Store, c, 1500 * time.Millisecond}
			c.PutKeys(keys, func(string) string {
				var value strings.Builder
				for value.Len() < 4096 {
					fmt.Fprint(&value, c.Random().Uint64())
				}
				return value.String()
			})
			if _, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(8*time.Second)); err != nil {
				t.Errorf("the upload of %d ranges failed within 8 s: %v", rangeCount, err)
			}
			if count := len(c.ListDataObjects()); !t.Failed() && count < len(keys) {
				t.Errorf("the bucket has %d objects, expected at least %d", count, len(keys))
			}
		})
	}
}

func TestCompactionAwaitsVetoOfOverdueWitness(t *testing.T) {
	for _, latency := range []time.Duration{3 * time.Second, 6 * time.Second} {
		runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
			transferLeadership(c, "a", 3)
			copied := c.Bucket.Clone()
			getEndpoint(c, endpoints, 2).Store, getEndpoint(c, endpoints, 3).Store = copied, copied
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: latency})
			if _, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(3*time.Minute)); err == nil {
				t.Errorf("a compaction was committed to the copy at a latency of %v", latency)
			}
		})
	}
}

func TestWitnessWithoutBucketDelaysOnlyFirstCompaction(t *testing.T) {
	for _, faults := range []objstore.Faults{{IsDown: true}, {LatencyP50: time.Hour}} {
		runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
			transferLeadership(c, "a", 3)
			unavailable := c.Bucket.Clone()
			unavailable.SetFaults(faults)
			getEndpoint(c, endpoints, 1).Store = unavailable
			for _, timeout := range []time.Duration{35 * time.Second, time.Second, time.Second} {
				_, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(timeout))
				c.RequireNoError(err)
				c.PutValue("hot", "a")
				_, err = tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(time.Second))
				c.RequireNoError(err)
				c.Sleep(45 * time.Second)
			}
		})
	}
}

// uploadBeforeVeto commits an upload to a copy while the original is down. Node 1 objects only to the next one.
func uploadBeforeVeto(t *testing.T, c *nodetest.Cluster, endpoints []*switchedStore) (copied *objstore.Memory) {
	c.SetSetting("hot_retention", "2m")
	c.PutValue("hot", "c")
	copied = switchToCopy(c, endpoints)
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.TierAll()
	c.Bucket.SetFaults(objstore.Faults{LatencyP50: 3 * time.Second})
	c.Sleep(20 * time.Second)
	c.PutValue("hot", "d")
	requireVeto(t, c, false)
	c.Sleep(10 * time.Minute)
	// Node 1 finds the object missing and would keep its hot copy from an eviction by age, but a request does not wait
	// for its slow bucket. TierSpan would stop at the veto. A node that holds its copy returns an error.
	for _, member := range c.Nodes {
		request := nodeapi.EvictRequest{Span: keyspace.UserSpan}
		_, _ = router.CallNode(c.Router, nodeapi.EvictSpan, member.GetNodeID(), request, c.Now().Add(time.Minute))
	}
	return copied
}

func TestLateVetoKeepsHotCopyAcrossRestarts(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, isCorrected := range map[string]bool{"on the slow original": true, "on the copy": false} {
		t.Run(name, func(t *testing.T) {
			runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
				original, copied := c.Bucket, uploadBeforeVeto(t, c, endpoints)
				if !isCorrected {
					restartOnBucket(c, copied, c.KillNode)
				}
				restartOnBucket(c, original, c.KillNode)
				original.SetFaults(objstore.Faults{})
				c.Sleep(2 * time.Minute)
				c.EvictAll()
				c.RequireIntact()
			})
		})
	}
}

func TestLateVetoKeepsHotCopyOfUpload(t *testing.T) {
	runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		switched := []*switchedStore{getEndpoint(c, endpoints, 2), getEndpoint(c, endpoints, 3)}
		originals := []objstore.Store{switched[0].Store, switched[1].Store}
		uploadBeforeVeto(t, c, endpoints)
		switched[0].Store, switched[1].Store = originals[0], originals[1]
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(2 * time.Minute)
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestSlowWitnessWithoutHeartbeatsHasVeto(t *testing.T) {
	for _, downtime := range []time.Duration{0, 10 * time.Second, 50 * time.Second} {
		runWithEndpoints(t, 7, func(c *nodetest.Cluster, endpoints []*switchedStore) {
			moveReplicas(c, c.ListRanges()[0].Descriptor, 5, 6, 7)
			transferLeadership(c, "a", 7)
			c.Sleep(time.Minute)
			witness := c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.GetNodeID() == 1 })]
			var switched []*switchedStore
			for nodeID := keyspace.NodeID(2); nodeID <= 7; nodeID++ {
				switched = append(switched, getEndpoint(c, endpoints, nodeID))
			}
			if downtime > 0 {
				c.KillNode(witness)
				c.PutValue("hot", "b")
				c.TierAll()
				c.Sleep(downtime)
			}
			copied := c.Bucket.Clone()
			for _, endpoint := range switched {
				endpoint.Store = copied
			}
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 6 * time.Second})
			if downtime > 0 {
				c.StartNode(witness)
				c.Sleep(5 * time.Second)
			}
			c.PutValue("hot", "c")
			requireVeto(t, c, false)
		})
	}
}
