package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
)

func TestReturningWitnessReportsDiskThatServedAfterRollback(t *testing.T) {
	for _, hasServed := range []bool{false, true} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			c.PutValue("stale", "key")
			c.KillNode(lagging)
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			c.Sleep(time.Second)
			diskCopy := restored.Disk.Clone()
			c.PutValue("current", "key")
			c.Sleep(time.Second)
			c.KillNode(witness)
			c.CutPower(restored)
			restored.Disk, restored.IsStopAllowed = diskCopy, true
			c.StartNode(restored)
			if c.StartNode(lagging); hasServed {
				c.RequireNoError(admin.ConfirmDisks(c.NewRouter(), []keyspace.NodeID{restored.GetNodeID()}, false, c.GetDeadline()))
				c.PutValue("later", "other")
				// The proof then reaches a boot that has served nothing itself.
				c.CutPower(restored)
				c.StartNode(restored)
			}
			c.StartNode(witness)
			restartAfterRetirement(c, restored)
			c.Bucket.SetFaults(objstore.Faults{})
			c.RequireNoError(admin.WaitUntilReady(c.Router, 3, c.GetDeadline()))
			if problem := findProblem(c, "writes_lost"); strings.Contains(problem.Action, retirement.RollbackFileName) != hasServed {
				t.Fatalf("status has problem %+v, although hasServed is %t", problem, hasServed)
			}
			c.RequireNoError(restored.Disk.RemoveAll(retirement.RollbackFileName))
			c.WaitUntil("the problem ends", func() bool { return findProblem(c, "writes_lost").Code == "" })
		})
	}
}

func TestUnconfirmedBootKeepsRecordOfCleanShutdown(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		c.Sleep(10 * time.Second)
		c.CutPower(c.Nodes[2])
		for _, isBucketDown := range []bool{true, true, false} {
			for _, member := range c.Nodes[:2] {
				member.RecordShutdown(c.Now().Add(3 * time.Second))
				c.CutPower(member)
			}
			c.Bucket.SetFaults(objstore.Faults{IsDown: isBucketDown})
			c.StartNode(c.Nodes[0])
			c.StartNode(c.Nodes[1])
			c.Sleep(5 * time.Second)
		}
		c.RequireContents()
	})
}
