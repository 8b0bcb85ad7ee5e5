package ownership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/overflow"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// eraseInCopy stops c, lets a copy take over and erase the key "cold", and returns that copy.
func eraseInCopy(c *nodetest.Cluster, options nodetest.CopyOptions) *nodetest.Cluster {
	killNodes(c, c.Nodes...)
	copied := c.CopyCluster(options)
	eraseColdKey(copied)
	return copied
}

// eraseColdKey starts a stopped cluster, deletes the key "cold" and collects the garbage.
func eraseColdKey(c *nodetest.Cluster) {
	startNodes(c, c.Nodes...)
	c.Sleep(time.Minute)
	c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
	c.DeleteKeys("cold")
	c.EvictAll()
	c.CompactSpan(keyspace.UserSpan)
	c.CollectGarbage()
}

func TestCopyKeepsObjectsOfStoppedCluster(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		ownerName, nodePrefix := getOwnerName(c), "nodes/"
		copied := eraseInCopy(c, nodetest.CopyOptions{})
		killNodes(copied, copied.Nodes...)
		startNodes(copied, copied.Nodes...)
		c.Sleep(10 * time.Second)
		copied.CollectGarbage()
		killNodes(copied, copied.Nodes...)

		// The original follows the runbook for a return to snapshots.
		for _, object := range slices.Concat(c.Bucket.ListObjects(ownerName), c.Bucket.ListObjects(nodePrefix)) {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
		startNodes(c, c.Nodes...)
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		c.RequireIntact()
	})
}

func TestCopyKeepsRecoveryPointsOfStoppedCluster(t *testing.T) {
	for _, isUnpinned := range []bool{false, true} {
		runWithData(t, func(c *nodetest.Cluster) {
			c.TierAll()
			pointID, expected := c.CollectGarbage().PointID, c.CopyExpected()
			c.DeleteKeys("hot")
			ownerName := getOwnerName(c)
			copied := eraseInCopy(c, nodetest.CopyOptions{})
			if isUnpinned {
				c.RequireNoError(gc.UnpinObjects(copied.Router, c.GetDeadline()))
			}
			copied.CollectGarbage()
			if summaries := c.Bucket.ListObjects("recovery-points/" + copied.ReadSystemState().ClusterID.String()); isUnpinned {
				if len(summaries) != 1 {
					t.Errorf("the bucket has the summaries %v after the unpin, expected one", summaries)
				}
				return
			}
			killNodes(copied, copied.Nodes...)
			for _, object := range slices.Concat(c.Bucket.ListObjects(ownerName), c.Bucket.ListObjects("nodes/")) {
				c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
			}
			startNodes(c, c.Nodes...)
			c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
			c.RequireNoError(recovery.Client{Router: c.Router, Deadline: c.GetDeadline()}.RecoverSpan(keyspace.UserSpan, pointID))
			c.RevertExpected(keyspace.UserSpan, expected)
			c.RequireIntact()
		})
	}
}

func TestMovedClusterCollectsNewObjectsAndUnpinnedOnes(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		original, moved := c.ListDataObjects()[0], eraseInCopy(c, nodetest.CopyOptions{})
		// No node holds this overflow file.
		overflowName := overflow.GetPrefix(moved.ReadSystemState().ClusterID) + "1-8000000000000001"
		c.RequireNoError(c.Bucket.Put(overflowName, []byte{0}, c.GetDeadline()))
		requirePin := func(expected bool) {
			t.Helper()
			moved.PutValue("new value", "hot")
			moved.EvictAll()
			moved.CompactSpan(keyspace.UserSpan)
			report := moved.CollectGarbage()
			isReported := slices.ContainsFunc(moved.GetStatus().ListProblems(), func(p admin.Problem) bool { return p.Code == "objects_pinned" })
			isKept := slices.Contains(c.ListDataObjects(), original)
			if count := len(c.Bucket.ListObjects(overflowName)); count > 0 != expected {
				t.Errorf("the bucket has %d overflow objects; a pin is expected: %t", count, expected)
			}
			if report.DeletedObjects == 0 || report.PinnedObjects > 0 != expected || isReported != expected || isKept != expected {
				t.Fatalf("report %+v, problem %t, object kept %t; expected deletions, and a pin: %t", report, isReported, isKept, expected)
			}
		}
		requirePin(true)
		c.RequireNoError(gc.UnpinObjects(moved.Router, c.GetDeadline()))
		requirePin(false)
	})
}

func TestOldDirectoriesWithoutBucketStopTakeover(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, delaySeconds := range []int{0, 5, 20, 27} {
		t.Run(fmt.Sprint(delaySeconds), func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				ownerName := getOwnerName(c)
				killNodes(c, c.Nodes...)
				moved := c.CopyCluster(nodetest.CopyOptions{})
				// The second start finds an unchanged location.
				for range 2 {
					startNodes(moved, moved.Nodes...)
					c.Sleep(time.Second)
					killNodes(moved, moved.Nodes...)
				}
				record, err := c.Bucket.Get(ownerName, 0, -1, c.GetDeadline())
				c.RequireNoError(err)
				startNodes(moved, moved.Nodes...)
				c.Sleep(time.Duration(delaySeconds) * time.Second)
				c.Bucket = c.Bucket.Clone()
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				startNodes(c, c.Nodes...)
				c.PutValue("new value", "hot")
				c.Sleep(time.Minute)
				requireStopped(t, `is running at "node`, moved.Nodes...)
				if actual, err := moved.Bucket.Get(ownerName, 0, -1, c.GetDeadline()); err != nil || !slices.Equal(actual, record) {
					t.Errorf("the moved cluster has replaced the owner record; error %v", err)
				}
			})
		})
	}
}

func TestWritesOfMovedClusterSurviveStartOfOldDirectories(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes...)
		// The old directories start right after the first acknowledgement, whenever that comes.
		moved.PutValue("new value", "hot", "cold")
		for _, member := range c.Nodes {
			member.IsStopAllowed = true
		}
		startNodes(c, c.Nodes...)
		requireNoLeases(t, c, time.Minute, c.Nodes...)
		requireStopped(t, "", c.Nodes...)
		moved.RequireIntact()
	})
}
