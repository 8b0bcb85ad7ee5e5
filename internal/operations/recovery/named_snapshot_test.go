package recovery_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// requireOnlySnapshot first collects every object that only the snapshot "bill" needs.
func requireOnlySnapshot(t *testing.T, c *nodetest.Cluster, expected nodetest.Contents) {
	t.Helper()
	c.PutValue("replaced", "a", "b")
	c.EvictAll()
	c.CompactSpan(keyspace.UserSpan)
	for range 2 {
		c.CollectGarbage()
	}
	c.Bucket.SetFaults(objstore.Faults{})
	c.Sleep(10 * time.Second)
	c.RequireSnapshot("bill", expected)
	if descriptors, err := c.NewSnapshotClient().ListSnapshots(); err != nil || len(descriptors) != 1 {
		t.Errorf("the snapshots are %+v (error: %v), expected only one", descriptors, err)
	}
}

func TestRecoveryOfTheSystemRangeAtEveryStepOfANamedSnapshot(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for delay, isCreated := time.Duration(0), false; !isCreated; delay += 40 * time.Millisecond {
		nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
			lost := slices.DeleteFunc(slices.Clone(c.Nodes), func(member *nodetest.Member) bool { return member == c.FindSystemLeader() })
			survivors, lost := slices.Clone(lost[1:]), append(lost[:2], c.FindSystemLeader())
			// The user range keeps a majority.
			moveRange(c, "a", survivors...)
			c.PutValue("point", "a", "b")
			publishAll(c)
			c.PutValue("billed", "a")
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 20 * time.Millisecond})
			var expected nodetest.Contents
			c.Go(func() { expected = c.CreateSnapshot("bill") })
			c.Sleep(delay)
			isCreated = expected != nil
			killNodes(c, lost...)
			c.RequireNoError(newClient(c).RecoverRanges(nil))
			c.WaitUntil("the snapshot is created", func() bool { return expected != nil })
			requireOnlySnapshot(t, c, expected)
		})
	}
}

func TestReturnToDiskCopiesKeepsLaterNamedSnapshots(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("copied", "a", "b")
		publishAll(c)
		c.CreateSnapshot("deleted")
		restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
		c.RequireNoError(c.NewSnapshotClient().DeleteSnapshot("deleted"))
		c.PutValue("billed", "a")
		expected := c.CreateSnapshot("bill")
		returnToSnapshots(c, restored)
		// The collector must keep the objects even though the system state cannot adopt the snapshot.
		c.Bucket.SetFaults(objstore.Faults{CorruptedNamePart: "snapshots/" + restored.ReadSystemState().ClusterID.String()})
		if report := restored.CollectGarbage(); report.SnapshotObjects == 0 || len(report.SnapshotNames) > 0 {
			t.Fatalf("the report is %+v, expected the objects of a snapshot that is not adopted", report)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		requireOnlySnapshot(t, restored, expected)
	})
}

func TestClusterRecoveryAdoptsANamedSnapshotThatFollowsTheNewestPoint(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("point", "a", "b")
		publishAll(c)
		// These cycles end before their points.
		for range 10 {
			issue := &system.Command{IssueGCEpoch: &system.IssueGCEpoch{IsRequested: true}}
			_, err := c.FindSystemLeader().GetHost().Propose(keyspace.SystemRangeID, &rangestate.Command{System: issue}).Wait(c.GetDeadline())
			c.RequireNoError(err)
		}
		c.Sleep(5 * time.Second)
		c.PutValue("billed", "a")
		expected := c.CreateSnapshot("bill")
		next, sourceID := startSuccessor(c)
		c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
		requireOnlySnapshot(t, next, expected)
		c.RequireNoError(next.NewSnapshotClient().DeleteSnapshot("bill"))
		next.CollectGarbage()
		for _, object := range next.ListDataObjects() {
			if strings.HasPrefix(object.Name, sourceID.String()) {
				t.Errorf("object %s remains", object.Name)
			}
		}
	})
}

func TestSpanRecoveryAtEveryStepOfANamedSnapshot(t *testing.T) {
	for delay := time.Duration(0); delay < 600*time.Millisecond; delay += 30 * time.Millisecond {
		nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
			c.PutValue("point", "a", "b")
			pointID, recovered := publishAll(c)
			c.PutValue("cold", "a", "b")
			c.TierAll()
			c.PutValue("hot", "a")
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 20 * time.Millisecond})
			var expected nodetest.Contents
			c.GoAfter(delay, func() { expected = c.CreateSnapshot("bill") })
			c.Sleep(200 * time.Millisecond)
			c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, pointID))
			c.WaitUntil("the snapshot is created", func() bool { return expected != nil })
			if c.ReadSnapshot("bill")["a"] != "hot" {
				expected = recovered
			}
			requireOnlySnapshot(t, c, expected)
		})
	}
}

func TestClusterRecoveryRefusesTargetWithSnapshot(t *testing.T) {
	for _, isConcurrent := range []bool{false, true} {
		nodetest.Run(t, newRangeOptions(3), func(source *nodetest.Cluster) {
			c, commands := prepareRestore(t, source)
			var expected nodetest.Contents
			createSnapshot := func() {
				c.PutValue("target", "b")
				expected = c.CreateSnapshot("bill")
				c.DeleteRange(keyspace.UserSpan)
			}
			r := c.Router
			if isConcurrent {
				r = newPausingRouter(t, c, "control.set_restore", createSnapshot)
			} else {
				createSnapshot()
			}
			if err := commands["recover cluster"](r); err == nil || !strings.Contains(err.Error(), `"bill"`) {
				t.Fatalf("isConcurrent %t: the error is %v, expected a refusal that names the snapshot", isConcurrent, err)
			}
			c.RequireSnapshot("bill", expected)
			c.RequireNoError(c.NewSnapshotClient().DeleteSnapshot("bill"))
			c.RequireNoError(commands["recover cluster"](c.Router))
		})
	}
}
