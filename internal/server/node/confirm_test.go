package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func requireUnavailable(t *testing.T, c *nodetest.Cluster) {
	t.Helper()
	response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("key")}, c.Now().Add(20*time.Second))
	if response.Status != kv.StatusRetry {
		t.Fatalf("a get returned status %q and value %q, expected no answer", response.Status, response.Value)
	}
}

func findProblem(c *nodetest.Cluster, code string) admin.Problem {
	for _, problem := range c.GetStatus().ListProblems() {
		if problem.Code == code {
			return problem
		}
	}
	return admin.Problem{}
}

func TestRestoredDiskAndLaggingDiskServeNothing(t *testing.T) {
	for _, hasRebooted := range []bool{false, true} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			restored, lagging, witness := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			c.PutValue("stale", "key")
			c.KillNode(lagging)
			c.Sleep(time.Second)
			diskCopy := restored.Disk.Clone()
			c.PutValue("current", "key")
			c.Sleep(time.Second)
			c.KillNode(witness)
			if c.KillNode(restored); hasRebooted {
				c.CutPower(restored)
			}
			restored.Disk, restored.IsStopAllowed = diskCopy, true
			c.StartNode(restored)
			c.StartNode(lagging)
			requireUnavailable(t, c)
			if !hasRebooted {
				err := admin.ConfirmDisks(c.Router, []keyspace.NodeID{restored.GetNodeID()}, false, c.GetDeadline())
				if err == nil || findProblem(c, "disk_rolled_back").Code == "" || findProblem(c, "disk_unconfirmed").Code != "" {
					t.Fatalf("confirm-disk returned %v, and status has %+v", err, c.GetStatus().ListProblems())
				}
			}

			c.StartNode(witness)
			c.RequireContents()
			restartAfterRetirement(c, restored)
			c.RequireNoError(admin.WaitUntilReady(c.Router, 3, c.GetDeadline()))
			c.RequireIntact()
		})
	}
}

// The peers are killed before they have saved their records of the last write, so only the machine knows of it.
func TestRollbackOfLastWriteRetiresNode(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		restored := c.Nodes[0]
		c.KillNode(c.Nodes[1])
		c.PutValue("stale", "key")
		c.Sleep(time.Second)
		diskCopy := restored.Disk.Clone()
		c.PutValue("current", "key")
		c.KillNode(restored)
		c.KillNode(c.Nodes[2])
		restored.Disk, restored.IsStopAllowed = diskCopy, true
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		restartAfterRetirement(c, restored)
		c.RequireContents()
	})
}

func TestCrashAndPlannedRebootResumeWithMinorityDown(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.CutPower(c.Nodes[2])
		for _, stopNode := range []func(*nodetest.Member){
			func(member *nodetest.Member) {
				member.RecordShutdown(c.GetDeadline())
				c.CutPower(member)
			},
			func(member *nodetest.Member) {
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				member.RecordShutdown(c.GetDeadline())
				c.KillNode(member)
			},
			c.KillNode,
		} {
			c.PutValue(c.Now().String(), "key")
			c.Sleep(10 * time.Second)
			stopNode(c.Nodes[0])
			stopNode(c.Nodes[1])
			c.StartNode(c.Nodes[0])
			c.StartNode(c.Nodes[1])
			c.RequireContents()
		}
	})
}

func TestPowerLossWithAbsentVoterWaitsForOperator(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		options := nodetest.Options{NodeCount: nodeCount, Settings: []string{fmt.Sprint("replicas=", nodeCount)}}
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			c.PutValue("value", "key")
			for _, member := range c.Nodes {
				c.CutPower(member)
			}
			var nodeIDs []keyspace.NodeID
			for _, member := range c.Nodes[:nodeCount/2+1] {
				c.StartNode(member)
				nodeIDs = append(nodeIDs, member.GetNodeID())
			}
			requireUnavailable(t, c)
			problem := findProblem(c, "disk_unconfirmed")
			command := "`tierkv node confirm-disk " + strings.Trim(fmt.Sprint(nodeIDs), "[]") + "`"
			if problem.Severity != admin.SeverityCritical || !strings.Contains(problem.Action, command) {
				t.Fatalf("status has problem %+v, expected the command %s", problem, command)
			}
			c.RequireNoError(admin.ConfirmDisks(c.NewRouter(), nodeIDs, false, c.GetDeadline()))
			c.RequireContents()
		})
	}
}

func TestVotersConfirmNodeAlthoughPeerIsAbsent(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}, func(c *nodetest.Cluster) {
		rebooted := c.Nodes[0]
		c.CutPower(c.Nodes[4])
		c.CutPower(rebooted)
		c.StartNode(rebooted)
		c.WaitUntil("the disk is confirmed", func() bool { return !rebooted.GetHost().GetNodeLoad().IsUnconfirmed })
	})
}

func TestNodeWithoutReplicasIsConfirmedAfterPowerLoss(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 9}, func(c *nodetest.Cluster) {
		spare := c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool {
			return member.GetHost().GetNodeLoad().ReplicaCount == 0
		})]
		c.CutPower(spare)
		c.StartNode(spare)
		c.WaitUntil("the disk is confirmed", func() bool { return !spare.GetHost().GetNodeLoad().IsUnconfirmed })
	})
}

// The moved node is killed before it owns the bucket, so it has stored neither a token nor a boot object.
func TestOldMachineDoesNotConfirmDirectoryThatWasMoved(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		original, lagging, witness := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		nodeIDs := []keyspace.NodeID{original.GetNodeID()}
		c.PutValue("stale", "key")
		c.Sleep(3 * time.Second)
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		moved := &nodetest.Member{Address: "moved:7401", Disk: original.Disk.Clone()}
		c.Nodes[0] = moved
		c.StartNode(witness)
		c.StartNode(moved)
		c.Sleep(3 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		if err := admin.ConfirmDisks(c.NewRouter(), nodeIDs, false, c.GetDeadline()); err == nil {
			t.Error("confirm-disk succeeded although it cannot revoke the old machine's record")
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.RequireNoError(admin.ConfirmDisks(c.NewRouter(), nodeIDs, false, c.GetDeadline()))
		c.PutValue("current", "key")
		c.KillNode(moved)
		c.KillNode(witness)

		c.Nodes[0] = original
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 1300 * time.Millisecond, LatencyP99: 1400 * time.Millisecond})
		c.StartNode(lagging)
		for range 3 {
			c.StartNode(original)
			requireUnavailable(t, c)
			c.KillNode(original)
		}
	})
}
