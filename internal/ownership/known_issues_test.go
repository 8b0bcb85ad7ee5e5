package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/testcheck"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func TestKnownIssueRemovedMajorityServesWithoutBucket(t *testing.T) {
	isAcknowledged := false
	runWithData(t, func(c *nodetest.Cluster) {
		lost := isolateMajority(c)
		resumeNodes := pauseNodes(c, lost...)
		c.RequireNoError(recoverRanges(c))
		c.KillNode(c.Nodes[2])
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		resumeNodes()
		isAcknowledged = c.NewRouter().Execute(kv.Request{Kind: kv.KindPut, Key: []byte("key")}, c.GetDeadline()).Status == kv.StatusOK
	})
	testcheck.ExpectFailure(t, isAcknowledged, "the removed nodes acknowledge a write")
}

func TestKnownIssueCopyCollectsObjectsOfStoppedCluster(t *testing.T) {
	isCollected := false
	runWithData(t, func(c *nodetest.Cluster) {
		original := c.ListDataObjects()[0]
		killNodes(c, c.Nodes...)
		copied := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(copied, copied.Nodes...)
		c.Sleep(time.Minute)
		c.RequireNoError(admin.WaitUntilReady(copied.Router, len(copied.Nodes), c.GetDeadline()))
		copied.DeleteKeys("cold")
		copied.EvictAll()
		copied.CompactSpan(keyspace.UserSpan)
		copied.CollectGarbage()
		isCollected = !slices.Contains(c.ListDataObjects(), original)
	})
	testcheck.ExpectFailure(t, isCollected, "the copy collects an object of the original")
}

// readHotKey returns the value of "hot", or nothing if the get does not succeed within timeout.
func readHotKey(c *nodetest.Cluster, timeout time.Duration) string {
	return string(c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("hot")}, c.Now().Add(timeout)).Value)
}

// copyBeforeOverwrite returns a stopped copy at the same addresses, in which "hot" is "stale".
func copyBeforeOverwrite(c *nodetest.Cluster) *nodetest.Cluster {
	c.PutValue("stale", "hot")
	c.Sleep(3 * time.Second)
	copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
	c.PutValue("current", "hot")
	c.Sleep(10 * time.Second)
	return copied
}

func TestKnownIssueRollbackOfAllDisksWithoutOwnerRecord(t *testing.T) {
	for name, hideRecord := range map[string]func(*nodetest.Cluster, string){
		"truncated PUTs": recordFaults["truncated"],
		"bucket outage":  func(c *nodetest.Cluster, _ string) { c.Bucket.SetFaults(objstore.Faults{IsDown: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunKnownIssue(t, nodetest.Options{}, "a get returns an overwritten value", func(c *nodetest.Cluster, isRecordHidden bool) bool {
				restored, ownerName := copyBeforeOverwrite(c), getOwnerName(c)
				if killNodes(c, c.Nodes...); isRecordHidden {
					hideRecord(c, ownerName)
				}
				startNodes(restored, restored.Nodes...)
				return readHotKey(restored, time.Minute) == "stale"
			})
		})
	}
}

func TestKnownIssueAllWitnessesUseCopyOfBucket(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "a cold key is unreadable from the real bucket", func(isLastNodeSwitched bool) (isLost bool) {
		runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
			switched, copied := endpoints[:2], c.Bucket.Clone()
			if isLastNodeSwitched {
				switched = endpoints
			}
			var originals []objstore.Store
			for _, endpoint := range switched {
				originals, endpoint.Store = append(originals, endpoint.Store), copied
			}
			_, _ = tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(time.Minute))
			for index, endpoint := range switched {
				endpoint.Store = originals[index]
			}
			c.Sleep(time.Minute)
			c.EvictAll()
			isLost = c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("a")}, c.Now().Add(time.Minute)).Status != kv.StatusOK && len(c.FindProblems()) > 0
		})
		return isLost
	})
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
