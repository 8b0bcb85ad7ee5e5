package node_test

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// loseOwnerTokens leaves the cluster in a bucket outage, after a rollback that has lost the token in the bucket.
// The witness of that token is down.
func loseOwnerTokens(c *nodetest.Cluster) (witness *nodetest.Member) {
	restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.PutValue("common", "key")
	c.KillNode(lagging)
	c.Sleep(5 * time.Second)
	snapshot := restored.TakeSnapshot()
	c.Sleep(10 * time.Second)
	c.KillNode(witness)
	c.KillNode(restored)
	restored.RestoreSnapshot(snapshot, true)
	restored.IsStopAllowed = true
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.StartNode(restored)
	c.StartNode(lagging)
	c.PutValue("later", "key")
	return witness
}

func TestTokenOfLostHistoryStopsNoNode(t *testing.T) {
	for _, restartsWitness := range []bool{false, true} {
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
			witness := loseOwnerTokens(c)
			c.StartNode(witness)
			c.Sleep(15 * time.Second)
			if restartsWitness {
				c.KillNode(witness)
				c.StartNode(witness)
				c.Sleep(5 * time.Second)
			}
			c.Bucket.SetFaults(objstore.Faults{})
			c.Sleep(time.Minute)
			c.PutValue("current", "other")
			c.RequireContents()
			// A cycle needs a new token.
			c.CollectGarbage()
			if findProblem(c, "objects_pinned").Code == "" {
				t.Errorf("status lacks objects_pinned: %+v", c.GetStatus().ListProblems())
			}
		})
	}
}

func TestTokenOfLostHistoryStopsClusterWithoutWitness(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		loseOwnerTokens(c)
		c.Nodes[2].IsStopAllowed = true
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(time.Minute)
		isCopy := func(member *nodetest.Member) bool { return errors.Is(member.StopError, ownership.ErrCopy) }
		if !slices.ContainsFunc(c.Nodes, isCopy) {
			t.Error("no node has exited as a copy")
		}
	})
}

// The witness is not restarted, so one process issues tokens in both histories, and their sequence numbers overlap.
func TestLostHistoryHidesNoLaterCopy(t *testing.T) {
	options := nodetest.Options{LogLevel: slog.LevelError + 1, Settings: []string{"auto_balance=false"}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		leadSystemRange := func() {
			request := nodeapi.TransferRequest{NodeID: witness.GetNodeID()}
			_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, keyspace.SystemKey, request, c.GetDeadline())
			c.RequireNoError(err)
		}
		c.PutValue("common", "key")
		leadSystemRange()
		c.KillNode(lagging)
		c.Sleep(5 * time.Second)
		snapshot := restored.TakeSnapshot()
		c.Sleep(3 * time.Minute)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		reconnect := c.DisconnectNode(witness)
		c.PauseNode(witness)
		c.KillNode(restored)
		restored.RestoreSnapshot(snapshot, true)
		restored.IsStopAllowed = true
		c.StartNode(restored)
		c.StartNode(lagging)
		c.PutValue("later", "key")
		reconnect()
		c.ResumeNode(witness)
		c.Sleep(15 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(15 * time.Second)
		// The nodes of a cluster that lacks a member record their positions, which would stop the copy by themselves.
		c.StartNode(restored)
		c.Sleep(time.Minute)
		leadSystemRange()
		c.Sleep(5 * time.Second)

		copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true})
		c.PutValue("current", "key")
		c.Sleep(10 * time.Second)
		applyToNodes(c.KillNode, c.Nodes...)
		applyToNodes(copied.StartNode, copied.Nodes...)
		c.Sleep(time.Minute)
		for _, member := range copied.Nodes {
			if !errors.Is(member.StopError, ownership.ErrCopy) {
				t.Errorf("%s has the stop error %v, expected %v", member.Address, member.StopError, ownership.ErrCopy)
			}
		}
		applyToNodes(c.StartNode, c.Nodes...)
		c.RequireContents()
	})
}
