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
