package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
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
	testcheck.SkipUnlessLong(t)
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
	testcheck.SkipUnlessLong(t)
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
			_, stepsToLose, _ := strings.Cut(requireIgnoredPointRefusal(t, restored), "To lose the keys")
			deleteNamedObjects(c, stepsToLose)
			c.RequireNoError(newClient(restored).RecoverRanges(nil))
			restored.ExpectAbsent("a")
			restored.RequireContents()
		})
	}
}

func TestSnapshotReturnDropsDeletedPoints(t *testing.T) {
	testcheck.SkipUnlessLong(t)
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
	testcheck.SkipUnlessLong(t)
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

// deleteNamedObjects deletes the objects whose quoted names are in text.
func deleteNamedObjects(c *nodetest.Cluster, text string) {
	for _, object := range c.Bucket.ListObjects("") {
		if strings.Contains(text, `"`+object.Name+`"`) {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
	}
}

func TestCyclesKeepLastAbandonedPoint(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	// With the higher count, the IDs of the new points exceed that of the abandoned one.
	for _, cycleCount := range []int{0, 25} {
		nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
			c.SetSetting("gc_interval", "5m")
			moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
			moveRange(c, "a", c.Nodes[:3]...)
			c.SplitAt("m")
			moveRange(c, "a", c.Nodes[3:]...)
			c.PutValue("snapshot", "z")
			sourceID := c.ReadSystemState().ClusterID
			restored := returnToSnapshotsWithoutPoints(c)
			killNodes(restored, restored.Nodes[3:]...)
			requireIgnoredPointRefusal(t, restored)
			// Only the abandoned point then names the object of "z".
			restored.DeleteRange(keyspace.Span{Start: "m"})
			c.Sleep(10 * time.Minute)
			for range cycleCount {
				restored.CollectGarbage()
			}
			requireIgnoredPointRefusal(t, restored)
			killNodes(restored, restored.Nodes[:3]...)
			next := c.StartEmptyCluster("next-")
			stepsToUse, _, isRefused := strings.Cut(fmt.Sprint(newClient(next).RecoverCluster(sourceID, 0)), "To lose the keys")
			if !isRefused {
				t.Fatalf("the error is %s, expected a refusal", stepsToUse)
			}
			deleteNamedObjects(c, stepsToUse)
			c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
			for _, key := range []string{"a", "z"} {
				if value := next.GetKey(key).Value; string(value) != "snapshot" {
					t.Errorf(`key %q has value %q, expected "snapshot"`, key, value)
				}
			}
		})
	}
}

func TestCycleDeletesAbandonedPointOnceItsRangeAnswers(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[3:]...)
		prefix := "recovery-points/" + c.ReadSystemState().ClusterID.String()
		restored := returnToSnapshotsWithoutPoints(c)
		killNodes(restored, restored.Nodes[3:]...)
		restored.CollectGarbage()
		for _, member := range restored.Nodes[3:] {
			restored.StartNode(member)
		}
		restored.RequireContents()
		restored.CollectGarbage()
		if summaries := c.Bucket.ListObjects(prefix); len(summaries) != 1 {
			t.Errorf("the bucket has summaries %+v, expected one", summaries)
		}
	})
}

// The restored cluster serves for 6 s before its takeover records the return in the bucket.
func TestLossOfAllDisksDuringSnapshotReturn(t *testing.T) {
	for _, precedesTakeover := range []bool{false, true} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.PutValue("snapshot", "a")
			publishAll(c)
			state, restored := c.ReadSystemState(), c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
			c.PutValue("abandoned", "a")
			publishAll(c)
			returnToSnapshots(c, restored)
			if c.Sleep(4 * time.Second); !precedesTakeover {
				c.Sleep(20 * time.Second)
			}
			killNodes(restored, restored.Nodes...)
			next := c.StartEmptyCluster("next-")
			err := newClient(next).RecoverCluster(state.ClusterID, 0)
			if precedesTakeover {
				if !strings.Contains(fmt.Sprint(err), "--point") {
					t.Fatalf("the error is %v, expected a refusal that names --point", err)
				}
				// An interrupted recovery has stored an owner record, and its cluster is lost too.
				_, err = ownership.FenceCluster(objstore.NewClient(c.Bucket, c.Process, nil, objstore.ClientOptions{}), state.ClusterID, keyspace.ClusterID{1}, c.GetDeadline())
				c.RequireNoError(err)
				if err = newClient(next).RecoverCluster(state.ClusterID, 0); !strings.Contains(fmt.Sprint(err), "--point") {
					t.Fatalf("after the fence the error is %v, expected a refusal that names --point", err)
				}
				point, _ := state.Recovery.GetNewestPoint()
				err = newClient(next).RecoverCluster(state.ClusterID, point.ID)
			}
			c.RequireNoError(err)
			if value := next.GetKey("a").Value; string(value) != "snapshot" {
				t.Errorf(`key "a" has value %q, expected "snapshot"`, value)
			}
		})
	}
}
