package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodetest"
)

// returnToSnapshotsWithoutPoints returns a copy of c with key "a", all of whose points the abandoned history has deleted.
func returnToSnapshotsWithoutPoints(c *nodetest.Cluster) *nodetest.Cluster {
	c.SetSetting("recovery_points", "1")
	c.PutValue("snapshot", "a")
	publishAll(c)
	restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
	// The abandoned state must have a higher version than the restored one reaches.
	c.Sleep(2 * time.Minute)
	for range 20 {
		c.CollectGarbage()
	}
	returnToSnapshots(c, restored)
	c.Sleep(20 * time.Second)
	return restored
}

func requireIgnoredPointRefusal(t *testing.T, c *nodetest.Cluster) (message string) {
	t.Helper()
	if message = fmt.Sprint(newClient(c).RecoverRanges(nil)); !strings.Contains(message, "/abandoned-points") {
		t.Fatalf("the error is %s, expected a refusal that names abandoned-points", message)
	}
	return message
}

func TestRangeRecoveryRefusesToLoseKeysOfAnAbandonedPoint(t *testing.T) {
	nodetest.Run(t, newRangeOptions(4), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[:3]...)
		listName := c.ReadSystemState().ClusterID.String() + "/abandoned-points"
		restored := returnToSnapshotsWithoutPoints(c)
		killNodes(restored, restored.Nodes[:3]...)
		requireIgnoredPointRefusal(t, restored)
		c.RequireNoError(c.Bucket.Delete([]string{listName}, c.GetDeadline()))
		c.RequireNoError(newClient(restored).RecoverRanges(nil))
		restored.RequireContents()
	})
}

func TestRangeRecoveryRefusesUntilIgnoredSummariesAreDeleted(t *testing.T) {
	for _, deletesList := range []bool{false, true} {
		nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
			moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
			moveRange(c, "a", c.Nodes[3:]...)
			listName := c.ReadSystemState().ClusterID.String() + "/abandoned-points"
			restored := returnToSnapshotsWithoutPoints(c)
			killNodes(restored, restored.Nodes[3:]...)
			if deletesList {
				// A surviving system range does not keep the points that this reveals.
				c.RequireNoError(c.Bucket.Delete([]string{listName}, c.GetDeadline()))
			}
			message := requireIgnoredPointRefusal(t, restored)
			for _, object := range c.Bucket.ListObjects("") {
				if object.Name != listName && strings.Contains(message, `"`+object.Name+`"`) {
					c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
				}
			}
			c.RequireNoError(newClient(restored).RecoverRanges(nil))
			restored.ExpectAbsent("a")
			restored.RequireContents()
		})
	}
}

func TestSnapshotReturnDropsDeletedPoints(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[2:]...)
		restored := returnToSnapshotsWithoutPoints(c)
		if points := restored.ReadSystemState().Recovery.Points; len(points) > 0 {
			t.Errorf("the state keeps points %+v, expected none", points)
		}
		killNodes(restored, restored.Nodes[3:]...)
		c.RequireNoError(newClient(restored).RecoverRanges(nil))
		restored.RequireContents()
	})
}

func TestClusterRecoveryUsesThePointThatRangeRecoveryRefuses(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[3:]...)
		sourceID := c.ReadSystemState().ClusterID
		restored := returnToSnapshotsWithoutPoints(c)
		killNodes(restored, restored.Nodes[3:]...)
		requireIgnoredPointRefusal(t, restored)
		c.RequireNoError(c.Bucket.Delete([]string{sourceID.String() + "/abandoned-points"}, c.GetDeadline()))
		killNodes(restored, restored.Nodes[:3]...)
		next := c.StartEmptyCluster("next-")
		c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
		if value := next.GetKey("a").Value; string(value) != "snapshot" {
			t.Errorf(`key "a" has value %q, expected "snapshot"`, value)
		}
	})
}

func TestKnownIssueCycleDeletesLastAbandonedPoint(t *testing.T) {
	nodetest.RunKnownIssue(t, newRangeOptions(6), "the range's only point is gone", func(c *nodetest.Cluster, runsCycle bool) bool {
		c.SetSetting("gc_interval", "5m")
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[3:]...)
		restored := returnToSnapshotsWithoutPoints(c)
		killNodes(restored, restored.Nodes[3:]...)
		requireIgnoredPointRefusal(t, restored)
		restored.SetSetting("gc_paused", fmt.Sprint(!runsCycle))
		c.Sleep(10 * time.Minute)
		return !strings.Contains(fmt.Sprint(newClient(restored).RecoverRanges(nil)), "/abandoned-points")
	})
}
