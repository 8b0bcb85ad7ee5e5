package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// loseLastWrite leaves an acknowledged write only on witness, whose record of restored is from before that write.
// All three nodes are down afterwards. If shouldSplit is set, the rollback also erases the replica that took the write.
func loseLastWrite(c *nodetest.Cluster, shouldSplit bool) (restored, witness *nodetest.Member) {
	restored, witness = c.Nodes[0], c.Nodes[1]
	c.PutValue("stale", "key")
	c.KillNode(c.Nodes[2])
	c.Sleep(2 * time.Second)
	c.PutValue("stale", "key")
	c.Sleep(time.Second)
	diskCopy := restored.Disk.Clone()
	if shouldSplit {
		c.SplitAt("k")
	}
	c.PutValue("current", "key")
	c.CutPower(restored)
	c.KillNode(witness)
	restored.Disk = diskCopy
	return restored, witness
}

// confirmWithoutElection lets all nodes confirm each other's disks, and kills witness before it can replicate anything.
func confirmWithoutElection(c *nodetest.Cluster, witness *nodetest.Member) {
	removeFilter := c.AddFilter(func(nodetest.RaftMessage) bool { return true })
	for _, member := range c.Nodes {
		c.StartNode(member)
	}
	c.Sleep(2 * time.Second)
	c.KillNode(witness)
	removeFilter()
}

func TestRollbackWithinPeersRecordLosesNoWrite(t *testing.T) {
	for name, restartAgain := range map[string]func(*nodetest.Cluster, *nodetest.Member){
		"one start": func(*nodetest.Cluster, *nodetest.Member) {},
		// The machine then confirms the disk, without the witness.
		"crash": func(c *nodetest.Cluster, member *nodetest.Member) {
			c.KillNode(member)
			c.StartNode(member)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, shouldSplit := range []bool{false, true} {
				nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
					restored, witness := loseLastWrite(c, shouldSplit)
					confirmWithoutElection(c, witness)
					restartAgain(c, restored)
					requireUnavailable(t, c)
					c.StartNode(witness)
					c.RequireContents()
					c.RequireIntact()
				})
			}
		})
	}
}

// The node cannot tell this rollback from a write that only the witness received, so it waits in both cases.
func TestOperatorEndsWaitForAbsentVotersLog(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		restored, witness := loseLastWrite(c, false)
		confirmWithoutElection(c, witness)
		requireUnavailable(t, c)
		problem, command := findProblem(c, "disk_unconfirmed"), fmt.Sprintf("`tierkv node confirm-disk %d`", restored.GetNodeID())
		if problem.Severity != admin.SeverityCritical || !strings.Contains(problem.Action, command) {
			t.Fatalf("status has problem %+v, expected the command %s", problem, command)
		}
		c.RequireNoError(admin.ConfirmDisks(c.NewRouter(), []keyspace.NodeID{restored.GetNodeID()}, false, c.GetDeadline()))
		c.PutValue("confirmed", "key")
		c.RequireContents()
	})
}
