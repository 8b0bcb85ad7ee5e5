package admin_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestMoveRefusesSuccessorOfRemainingVoter(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		c.Sleep(time.Second)
		wiped := c.Nodes[2]
		replacedID, liveID := wiped.GetNodeID(), c.Nodes[1].GetNodeID()
		_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "key", nodeapi.TransferRequest{NodeID: liveID}, c.GetDeadline())
		c.RequireNoError(err)
		rangeID := c.ListRanges()[0].Descriptor.ID
		// The repair of the range cannot begin without its Raft messages.
		c.StopRanges(rangeID)
		c.CutPower(wiped)
		wiped.Disk = vfs.NewMemory(c.Process)
		c.StartNode(wiped)
		c.WaitUntil("the machine has joined as a new node", func() bool { return wiped.GetNodeID() > replacedID })

		if _, err := admin.PrepareMove(c.Router, rangeID, liveID, wiped.GetNodeID(), c.GetDeadline()); err == nil || !strings.Contains(err.Error(), "two replicas") {
			t.Errorf("the move of a live replica has error %v, expected a refusal of two replicas on one machine", err)
		}
		if move, err := admin.PrepareMove(c.Router, rangeID, replacedID, wiped.GetNodeID(), c.GetDeadline()); err != nil || slices.Contains(move.Nodes, replacedID) {
			t.Errorf("the move of the replaced node's replica has nodes %v and error %v", move.Nodes, err)
		}
	})
}
