package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

func publishAbandonedPoints(c *nodetest.Cluster) {
	for range 4 {
		c.Sleep(5 * time.Second)
		c.PutValue("abandoned", "a", "b")
		publishAll(c)
	}
}

// returnToSnapshots replaces c by its copy restored, and runs no cycle.
func returnToSnapshots(c, restored *nodetest.Cluster) {
	clusterID := c.ReadSystemState().ClusterID.String()
	killNodes(c, c.Nodes...)
	for _, prefix := range []string{clusterID + "/owner", "nodes/" + clusterID} {
		for _, object := range c.Bucket.ListObjects(prefix) {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
	}
	for _, member := range restored.Nodes {
		restored.StartNode(member)
	}
}

func TestAbandonedPointIsIgnoredWithoutASystemReplica(t *testing.T) {
	nodetest.Run(t, newRangeOptions(4), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[0], c.Nodes[1], c.Nodes[3])
		c.PutValue("snapshot", "a", "b")
		publishAll(c)
		restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
		publishAbandonedPoints(c)
		returnToSnapshots(c, restored)
		restored.PutValue("acknowledged", "a")
		c.Sleep(time.Minute)
		killNodes(restored, restored.Nodes[:3]...)
		c.RequireNoError(newClient(restored).RecoverRanges(nil))
		restored.RequireContents()
	})
}

func TestClusterRecoveryIgnoresAbandonedPoints(t *testing.T) {
	for _, returnsToLaterSnapshots := range []bool{false, true} {
		nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
			c.SetSetting("recovery_points", "10")
			c.PutValue("snapshot", "a", "b")
			_, expected := publishAll(c)
			restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
			publishAbandonedPoints(c)
			later := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
			returnToSnapshots(c, restored)
			c.Sleep(20 * time.Second)
			if returnsToLaterSnapshots {
				returnToSnapshots(restored, later)
				c.Sleep(20 * time.Second)
				restored, expected = later, c.CopyExpected()
			}
			next, sourceID := startSuccessor(restored)
			c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
			next.RevertExpected(keyspace.UserSpan, expected)
			next.CollectGarbage()
			next.RequireIntact()
		})
	}
}

func TestRetentionRulesOfSnapshotsRemoveNothingUntilResumed(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.SetRetention("m/", 20*time.Second)
		c.PutValue("value", "a", "m/1")
		publishAll(c)
		restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
		c.SetRetention("m/", 0)
		c.Sleep(time.Minute)
		returnToSnapshots(c, restored)
		c.Sleep(time.Minute)
		restored.RequireContents()

		command := system.ChangeRetention{Sequence: restored.ReadSystemState().Retention.Sequence, EndsPause: true}
		c.RequireNoError(retention.ChangeRules(restored.Router, command, c.GetDeadline()))
		// An ordinary restart pauses nothing.
		killNodes(restored, restored.Nodes...)
		for _, member := range restored.Nodes {
			restored.StartNode(member)
		}
		c.Sleep(30 * time.Second)
		if restored.ReadSystemState().Retention.IsPaused {
			t.Error("the rules are paused after a restart")
		}
		restored.ExpectAbsent("m/1")
		restored.RequireContents()
	})
}

// The restored range reuses the generations of the snapshot, both of a table that it has too and of one that it lacks.
func TestSnapshotOfAbandonedHistoryIsNotRebuiltFromOtherWrites(t *testing.T) {
	for name, isTableShared := range map[string]bool{"shared table": true, "abandoned table": false} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
				c.PutValue("shared", "a", "z")
				publishAll(c)
				lost := c.GetManifest().Runs[0][0].Table
				restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
				c.PutValue("billed", "m", "n")
				expected := c.CreateSnapshot("bill")
				if !isTableShared {
					lost = c.GetManifest().Runs[0][0].Table
				}
				returnToSnapshots(c, restored)
				c.WaitUntil("the snapshot is adopted", func() bool { return len(restored.ReadSystemState().Snapshots.Published) == 1 })
				restored.PutValue("later", "m", "o")
				restored.TierAll()
				name := lost.Object.GetName(restored.ReadSystemState().ClusterID)
				content, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
				c.RequireNoError(err)
				c.Bucket.SetObject(name, nil)
				if report := restored.CollectGarbage(); report.LostObjects != 1 {
					t.Errorf("the report is %+v, expected the snapshot's object as lost", report)
				}
				c.Bucket.SetObject(name, content)
				restored.RequireSnapshot("bill", expected)
				restored.RequireContents()
			})
		})
	}
}
