package ownership_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// readHotKey returns the value of "hot", or nothing if the get does not succeed within timeout.
func readHotKey(c *nodetest.Cluster, timeout time.Duration) string {
	return string(c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("hot")}, c.Now().Add(timeout)).Value)
}

func TestKnownIssueWritesNeedSystemRangeOrBucket(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{}, "a range with a majority refuses a put", func(c *nodetest.Cluster, isBucketDown bool) bool {
		c.PutValue("value", "key")
		c.Sleep(10 * time.Second)
		c.StopRanges(keyspace.SystemRangeID)
		c.Bucket.SetFaults(objstore.Faults{IsDown: isBucketDown})
		c.Sleep(20 * time.Second)
		return c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("key")}, c.Now().Add(15*time.Second)).Status != kv.StatusOK
	})
}

func TestKnownIssueOnlyNodeWithBucketUploadsNothing(t *testing.T) {
	isRefused := false
	runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
		transferLeadership(c, "a", c.Nodes[2].GetNodeID())
		unavailable := c.Bucket.Clone()
		unavailable.SetFaults(objstore.Faults{IsDown: true})
		endpoints[0].Store, endpoints[1].Store = unavailable, unavailable
		c.PutValue("hot", "c")
		_, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(time.Minute))
		isRefused = err != nil
	})
	testcheck.ExpectFailure(t, isRefused, "a leader that reaches the bucket uploads nothing")
}

func TestKnownIssueMovedClusterNeedsBucket(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{}, "a moved cluster refuses a put", func(c *nodetest.Cluster, isMoved bool) bool {
		c.PutValue("value", "hot")
		c.Sleep(3 * time.Second)
		killNodes(c, c.Nodes...)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		if isMoved {
			c = c.CopyCluster(nodetest.CopyOptions{})
		}
		c.Go(func() { startNodes(c, c.Nodes...) })
		return c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("hot")}, c.Now().Add(time.Minute)).Status != kv.StatusOK
	})
}
