package ownership_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// namedStore is a bucket behind another --s3-endpoint.
type namedStore struct {
	objstore.Store
	endpoint string
}

func (s namedStore) GetEndpoint() string { return s.endpoint }

func compactAll(c *nodetest.Cluster) error {
	_, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(time.Minute))
	return err
}

func TestUnknownEndpointsNeedAnOperator(t *testing.T) {
	startCount := 0
	wrapStore := func(store objstore.Store) objstore.Store {
		startCount++
		return namedStore{store, fmt.Sprint("proxy-", startCount)}
	}
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		// Each start has a new endpoint, for which a running node is the witness.
		for index, member := range c.Nodes {
			c.PutValue("cold", fmt.Sprint("key", index))
			c.EvictAll()
			c.Sleep(10 * time.Second)
			killNodes(c, member)
			startNodes(c, member)
			c.Sleep(10 * time.Second)
		}
		original := c.Bucket
		for _, bucket := range []*objstore.Memory{original.Clone(), original} {
			killNodes(c, c.Nodes...)
			c.Bucket = bucket
			startNodes(c, c.Nodes...)
			c.PutValue("hot", "key")
			for range 2 {
				if err := compactAll(c); err == nil || !strings.Contains(err.Error(), "tierkv bucket accept") {
					t.Fatalf("the compaction's error is %v, expected one that names the command", err)
				}
				c.Sleep(20 * time.Second)
			}
			c.RequireContents()
		}
		endpoint, err := ownership.GetBucketEndpoint(c.Router, 1, c.GetDeadline())
		c.RequireNoError(errors.Join(err, ownership.AcceptBucket(c.Router, endpoint, c.GetDeadline())))
		c.WaitUntil("all endpoints are permitted", func() bool { return len(c.ReadSystemState().Bucket.Endpoints) == len(c.Nodes) })
		c.EvictAll()
		c.RequireIntact()
	})
}

// switchEndpoints leads them to store, one after another as a DNS record's caches expire.
func switchEndpoints(c *nodetest.Cluster, endpoints []*switchedStore, store objstore.Store, interval time.Duration) {
	for _, endpoint := range endpoints {
		endpoint.Store = store
		c.Sleep(interval)
	}
}

func TestEarlierTokenStopsUploadsAndEviction(t *testing.T) {
	for _, interval := range []time.Duration{0, 20 * time.Second} {
		runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
			c.PutValue("uploaded", "c")
			c.TierAll()
			copied := c.Bucket.Clone()
			c.Sleep(time.Minute)
			switchEndpoints(c, endpoints, copied, interval)
			c.WaitUntil("the rollback is recorded", func() bool { return c.ReadSystemState().Bucket.IsRolledBack })
			c.Sleep(2 * time.Second)
			if compactAll(c) == nil {
				t.Error("a compaction was committed")
			}
			_, _ = tiering.TierSpan(c.Router, keyspace.UserSpan, true, c.Now().Add(time.Minute))
			copied.SetFaults(objstore.Faults{IsDown: true})
			if value := string(c.GetKey("c").Value); value != "uploaded" {
				t.Errorf("the hot copy has value %q, expected the uploaded one", value)
			}
			switchEndpoints(c, endpoints, c.Bucket, 0)
			c.Sleep(time.Minute)
			c.RequireNoError(ownership.AcceptBucket(c.Router, objstore.GetEndpoint(c.Bucket), c.GetDeadline()))
			c.EvictAll()
			c.RequireIntact()
		})
	}
}

// A current copy behind the same endpoint looks like the bucket, unless a witness reaches the original. The return to
// the original is noticed, and the objects of both together hold all data.
func TestFaultModelLimitWitnessesUseCopyOfBucket(t *testing.T) {
	for _, switchedCount := range []int{3, 2} {
		runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
			transferLeadership(c, "a", c.Nodes[0].GetNodeID())
			switched, copied := endpoints[:switchedCount], c.Bucket.Clone()
			c.Bucket.SetFaults(objstore.Faults{IsDown: switchedCount < len(endpoints)})
			switchEndpoints(c, switched, copied, 0)
			c.RequireNoError(compactAll(c))
			c.Sleep(2 * time.Minute)
			c.Bucket.SetFaults(objstore.Faults{})
			switchEndpoints(c, switched, c.Bucket, 0)
			c.WaitUntil("the rollback is recorded", func() bool { return c.ReadSystemState().Bucket.IsRolledBack })
			response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("a")}, c.Now().Add(time.Minute))
			if response.Status == kv.StatusNotFound || response.Status == kv.StatusOK && string(response.Value) != "cold" {
				t.Errorf("the response is %+v, expected an error or the value", response)
			}
			for _, object := range copied.ListObjects(manifest.GetObjectPrefix(c.ReadSystemState().ClusterID)) {
				data, err := copied.Get(object.Name, 0, -1, c.GetDeadline())
				c.RequireNoError(errors.Join(err, c.Bucket.Put(object.Name, data, c.GetDeadline())))
			}
			c.RequireNoError(ownership.AcceptBucket(c.Router, objstore.GetEndpoint(c.Bucket), c.GetDeadline()))
			c.EvictAll()
			c.RequireIntact()
		})
	}
}

func TestWritesStopAtBacklogLimitWhileEvictionIsSuspended(t *testing.T) {
	const diskLimit = 16 << 20
	runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		copied := c.Bucket.Clone()
		c.Sleep(time.Minute)
		for index := range diskLimit / 3 / valueSize {
			c.PutValue(newRandomValue(c), fmt.Sprint("uploaded", index))
		}
		c.TierAll()
		c.Sleep(time.Minute)
		switchEndpoints(c, endpoints, copied, 0)
		c.WaitUntil("the rollback is recorded", func() bool { return c.ReadSystemState().Bucket.IsRolledBack })
		for _, member := range c.Nodes {
			member.DiskLimit = diskLimit
			killNodes(c, member)
			startNodes(c, member)
			c.Sleep(10 * time.Second)
		}
		var response kv.Response
		for index := 0; response.Status == kv.StatusOK; index++ {
			c.Sleep(100 * time.Millisecond)
			response = c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, "key", index), Value: []byte(newRandomValue(c))}, c.Now().Add(30*time.Second))
		}
		if response.Status != kv.StatusDiskLimit {
			t.Errorf("the puts ended with %q (%s), expected StatusDiskLimit", response.Status, response.Message)
		}
	})
}
