package ownership_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// switchToCopy leaves only node 1, with 3 s for each request, on the original. Node 3 uploads.
func switchToCopy(c *nodetest.Cluster, endpoints []*switchedStore) (copied *objstore.Memory) {
	transferLeadership(c, "a", 3)
	copied = c.Bucket.Clone()
	getEndpoint(c, endpoints, 2).Store, getEndpoint(c, endpoints, 3).Store = copied, copied
	c.Bucket.SetFaults(objstore.Faults{LatencyP50: 3 * time.Second})
	return copied
}

// restartOnBucket restarts all nodes but node 1.
func restartOnBucket(c *nodetest.Cluster, bucket *objstore.Memory, stopNode func(*nodetest.Member)) {
	original := c.Bucket
	for _, member := range c.Nodes {
		if member.GetNodeID() != 1 {
			stopNode(member)
			c.Bucket = bucket
			c.StartNode(member)
			c.Bucket = original
			c.Sleep(time.Minute)
		}
	}
}

func requireVeto(t *testing.T, c *nodetest.Cluster, isEvicted bool) {
	t.Helper()
	_, err := tiering.TierSpan(c.Router, keyspace.UserSpan, isEvicted, c.Now().Add(time.Minute))
	if err == nil || !strings.Contains(err.Error(), "different copies of the bucket") {
		t.Errorf("the upload to the copy ended with %v, expected a veto", err)
	}
}

func TestRequestedEvictionAwaitsLateVeto(t *testing.T) {
	runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		c.PutValue("hot", "c")
		switchToCopy(c, endpoints)
		requireVeto(t, c, true)
		restartOnBucket(c, c.Bucket, c.CutPower)
		c.Bucket.SetFaults(objstore.Faults{})
		c.EvictAll()
		c.RequireIntact()
	})
}

const smallDiskLimit, valueSize = 64 << 20, 64 << 10

func newRandomValue(c *nodetest.Cluster) string {
	var value strings.Builder
	for range valueSize {
		value.WriteByte(byte(c.Random().Uint32()))
	}
	return value.String()
}

// fillDisks stores more incompressible data than a node with smallDiskLimit keeps once it is uploaded.
func fillDisks(c *nodetest.Cluster) {
	c.SetSetting("upload_age", "1h")
	var keys []string
	for index := range smallDiskLimit * 3 / 4 / valueSize {
		keys = append(keys, fmt.Sprint("key", index))
	}
	c.PutKeys(keys, func(string) string { return newRandomValue(c) })
}

func TestDiskPressureAwaitsLateVeto(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		fillDisks(c)
		// A put needs only a majority, and node 3 must catch up before it can lead.
		c.Sleep(time.Second)
		copied := switchToCopy(c, endpoints)
		requireVeto(t, c, false)
		for _, member := range c.Nodes {
			member.DiskLimit = smallDiskLimit
		}
		restartOnBucket(c, copied, c.CutPower)
		for _, member := range c.Nodes {
			if member.GetNodeID() == 1 {
				c.KillNode(member)
				c.StartNode(member)
			}
		}
		restartOnBucket(c, c.Bucket, c.CutPower)
		c.Bucket.SetFaults(objstore.Faults{})
		c.PutValue("value", "later")
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestLateConfirmationAllowsEviction(t *testing.T) {
	runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		transferLeadership(c, "a", 3)
		witness := getEndpoint(c, endpoints, 1)
		witness.Store = slowHeadStore{witness.Store, c, 6 * time.Second}
		c.PutValue("hot", "c")
		c.EvictAll()
	})
}

func TestMoveAfterSlowVetoLosesNothing(t *testing.T) {
	runWithEndpoints(t, 4, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		moveReplicas(c, c.ListRanges()[0].Descriptor, 1, 2, 3)
		c.PutValue("hot", "c")
		getEndpoint(c, endpoints, 4).Store = switchToCopy(c, endpoints)
		requireVeto(t, c, true)
		transferLeadership(c, "a", 2)
		moveReplicas(c, c.ListRanges()[0].Descriptor, 1, 2, 4)
		restartOnBucket(c, c.Bucket, c.KillNode)
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(2 * time.Minute)
		c.RequireIntact()
	})
}

// writePastDiskLimit writes twice the disk limit, or until a refusal, while failedCount witnesses give no vote.
func writePastDiskLimit(t *testing.T, failedCount int) (isRefused bool, longestDuration time.Duration) {
	var endpoints []*switchedStore
	options := nodetest.Options{Settings: []string{"auto_balance=false"}}
	options.WrapStore = func(store objstore.Store) objstore.Store {
		endpoints = append(endpoints, &switchedStore{store})
		return endpoints[len(endpoints)-1]
	}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		endpoints = nil
		for _, member := range c.Nodes {
			member.DiskLimit = smallDiskLimit
			c.KillNode(member)
			c.StartNode(member)
			c.Sleep(time.Minute)
		}
		transferLeadership(c, "a", 3)
		unavailable := c.Bucket.Clone()
		unavailable.SetFaults(objstore.Faults{LatencyP50: time.Hour})
		for index := range failedCount {
			witness := getEndpoint(c, endpoints, keyspace.NodeID(index+1))
			witness.Store = splitHeadStore{witness.Store, unavailable, manifest.GetObjectPrefix(c.ReadSystemState().ClusterID)}
		}
		for index := 0; index < 2*smallDiskLimit/valueSize && !isRefused; index++ {
			startTime := c.Now()
			put := kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, "key", index), Value: []byte(newRandomValue(c))}
			response := c.Router.Execute(put, c.GetDeadline())
			if isRefused = response.Status == kv.StatusDiskLimit; !isRefused {
				c.RequireNoError(response.GetError())
			}
			longestDuration = max(longestDuration, c.Now().Sub(startTime))
			// A leader that fills before a heartbeat has reported the others as full would hand the range to a witness.
			c.Sleep(10 * time.Millisecond)
		}
	})
	return isRefused, longestDuration
}

func TestWritesAtDiskLimitWaitOnlyForUploadWithVote(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for failedCount, expectsRefusal := range map[int]bool{1: false, 2: true} {
		isRefused, longestDuration := writePastDiskLimit(t, failedCount)
		if isRefused != expectsRefusal || longestDuration < 15*time.Second || longestDuration > firstUploadTimeout {
			t.Errorf("with %d failed witnesses, isRefused is %t, and the longest put took %v; expected %t, and 15 s to %v",
				failedCount, isRefused, longestDuration, expectsRefusal, firstUploadTimeout)
		}
	}
}

func TestKnownIssueSlowWitnessStallsFullDisks(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	testcheck.ExpectTriggeredFailure(t, "a put waits over 10 s although two of three nodes reach the bucket", func(hasFailedWitness bool) bool {
		failedCount := 0
		if hasFailedWitness {
			failedCount = 1
		}
		_, longestDuration := writePastDiskLimit(t, failedCount)
		return longestDuration > 10*time.Second
	})
}

// splitHeadStore sends the HEADs of data objects to another store, so that only a node's votes fail, and not its probes.
type splitHeadStore struct {
	objstore.Store
	dataStore  objstore.Store
	dataPrefix string
}

func (s splitHeadStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	if strings.HasPrefix(name, s.dataPrefix) {
		return s.dataStore.GetAttributes(name, deadline)
	}
	return s.Store.GetAttributes(name, deadline)
}
