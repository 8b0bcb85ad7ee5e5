package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

var fiveReplicaOptions = nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}

// loseWriteOnTwoDisks leaves an acknowledged write only on the third node, and starts the other four.
func loseWriteOnTwoDisks(c *nodetest.Cluster) (holder *nodetest.Member) {
	holder = c.Nodes[2]
	c.PutValue("stale", "key")
	c.Sleep(time.Second)
	c.KillNode(c.Nodes[3])
	c.KillNode(c.Nodes[4])
	c.Sleep(10 * time.Second)
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.PutValue("stale", "key")
	snapshots := []nodetest.Snapshot{c.Nodes[0].TakeSnapshot(), c.Nodes[1].TakeSnapshot()}
	c.PutValue("current", "key")
	c.KillNode(holder)
	for index, member := range c.Nodes[:2] {
		c.CutPower(member)
		member.RestoreSnapshot(snapshots[index], false)
	}
	c.Bucket.SetFaults(objstore.Faults{})
	for _, member := range c.Nodes {
		if member.IsStopAllowed = true; member != holder {
			c.StartNode(member)
		}
	}
	return holder
}

func TestRollbackOfTwoOfFiveDisksLosesNoWrite(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, shouldCrashAgain := range []bool{false, true} {
		nodetest.Run(t, fiveReplicaOptions, func(c *nodetest.Cluster) {
			holder := loseWriteOnTwoDisks(c)
			if value := readValue(c); value != "" {
				t.Fatalf("a get returns %q without the holder of the last write", value)
			}
			for _, member := range c.Nodes[:2] {
				// The machine then confirms the disk, and its answers must still not count as complete.
				if shouldCrashAgain && member.Node != nil {
					c.KillNode(member)
					c.StartNode(member)
				}
			}
			requireUnavailable(t, c)
			c.StartNode(holder)
			c.RequireContents()
		})
	}
}

func TestFourOfFiveServeAfterOnePowerLossOrConfirmation(t *testing.T) {
	for _, rebootCount := range []int{1, 2, 4} {
		nodetest.Run(t, fiveReplicaOptions, func(c *nodetest.Cluster) {
			c.PutValue("value", "key")
			c.Sleep(10 * time.Second)
			var rebootedIDs []keyspace.NodeID
			for index, member := range c.Nodes {
				if index < rebootCount {
					rebootedIDs = append(rebootedIDs, member.GetNodeID())
					c.CutPower(member)
				} else {
					c.KillNode(member)
				}
			}
			for _, member := range c.Nodes[:4] {
				c.StartNode(member)
			}
			if rebootCount > 1 {
				requireUnavailable(t, c)
				if problem := findProblem(c, "disk_unconfirmed"); problem.Severity != admin.SeverityCritical {
					t.Fatalf("status has problem %+v after %d reboots, expected a critical one", problem, rebootCount)
				}
				c.RequireNoError(admin.ConfirmDisks(c.NewRouter(), rebootedIDs, false, c.GetDeadline()))
			}
			c.RequireContents()
			// The rebooted nodes vote again.
			c.Sleep(5 * time.Second)
			c.KillNode(c.Nodes[3])
			c.PutValue("later", "key")
		})
	}
}
