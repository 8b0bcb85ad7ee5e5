package ownership_test

import (
	"slices"
	"testing"
	"time"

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

func TestKnownIssueIdenticalCopyCollectsObjects(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "the copy collects an object of the original", func(keepsAddresses bool) (isCollected bool) {
		runWithData(t, func(c *nodetest.Cluster) {
			original := c.ListDataObjects()[0]
			eraseInCopy(c, nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: keepsAddresses})
			isCollected = !slices.Contains(c.ListDataObjects(), original)
		})
		return isCollected
	})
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
	nodetest.RunKnownIssue(t, nodetest.Options{}, "a get returns an overwritten value", func(c *nodetest.Cluster, isBucketDown bool) bool {
		restored := copyBeforeOverwrite(c)
		killNodes(c, c.Nodes...)
		c.Bucket.SetFaults(objstore.Faults{IsDown: isBucketDown})
		startNodes(restored, restored.Nodes...)
		return readHotKey(restored, time.Minute) == "stale"
	})
}

// Two nodes use a copy of the bucket, and the third has a veto only while it reaches the original.
func TestKnownIssueWitnessesUseCopyOfBucket(t *testing.T) {
	for name, isOriginalDown := range map[string]bool{"all use the copy": false, "the original is down": true} {
		t.Run(name, func(t *testing.T) {
			testcheck.ExpectTriggeredFailure(t, "a cold key is unreadable from the original", func(lacksVeto bool) (isLost bool) {
				runWithEndpoints(t, 3, func(c *nodetest.Cluster, endpoints []*switchedStore) {
					transferLeadership(c, "a", c.Nodes[0].GetNodeID())
					switched, copied := endpoints[:2], c.Bucket.Clone()
					if lacksVeto && !isOriginalDown {
						switched = endpoints
					}
					c.Bucket.SetFaults(objstore.Faults{IsDown: lacksVeto && isOriginalDown})
					var originals []objstore.Store
					for _, endpoint := range switched {
						originals, endpoint.Store = append(originals, endpoint.Store), copied
					}
					_, _ = tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(time.Minute))
					for index, endpoint := range switched {
						endpoint.Store = originals[index]
					}
					c.Bucket.SetFaults(objstore.Faults{})
					c.Sleep(time.Minute)
					c.EvictAll()
					response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("a")}, c.Now().Add(time.Minute))
					isLost = response.Status != kv.StatusOK && len(c.FindProblems()) > 0
				})
				return isLost
			})
		})
	}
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

func TestKnownIssueOldDirectoriesServeWithoutBucket(t *testing.T) {
	isAcknowledged := false
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true})
		startNodes(moved, moved.Nodes...)
		c.Sleep(20 * time.Second)
		c.Bucket = c.Bucket.Clone()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		startNodes(c, c.Nodes...)
		isAcknowledged = deleteHotKey(c) == nil
		moved.PutValue("new value", "cold")
	})
	testcheck.ExpectFailure(t, isAcknowledged, "the directories that lose the takeover acknowledge a write")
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
