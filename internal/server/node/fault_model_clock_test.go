package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// serveFromTwoBoots starts one copy of the first node's disk twice, each time with one other node, and leaves all nodes down.
// The boot with the second node has a clock that is a year ahead, and writes "winner"; the other writes "loser".
// The bucket is down until the second boot if isBucketRestored is set, and otherwise until the end.
func serveFromTwoBoots(c *nodetest.Cluster, partners []*nodetest.Member, isBucketRestored bool) {
	restored := c.Nodes[0]
	c.PutValue("initial", "key")
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.Sleep(3 * time.Second)
	applyToNodes(c.KillNode, c.Nodes...)
	for index, snapshot := range []nodetest.Snapshot{restored.TakeSnapshot(), restored.TakeSnapshot()} {
		value := "loser"
		if restored.InitialClockError = 0; partners[index] == c.Nodes[1] {
			restored.InitialClockError, value = 365*24*time.Hour, "winner"
		}
		c.Bucket.SetFaults(objstore.Faults{IsDown: index == 0 || !isBucketRestored})
		restored.RestoreSnapshot(snapshot, true)
		applyToNodes(c.StartNode, restored, partners[index])
		c.Router = c.NewRouter()
		for range 3 {
			c.PutValue(value, "key")
		}
		// This exceeds the wait for the first ownership token.
		c.Sleep(12 * time.Second)
		applyToNodes(c.KillNode, restored, partners[index])
	}
	c.Bucket.SetFaults(objstore.Faults{})
}

func requireExportedValue(t *testing.T, c *nodetest.Cluster, member *nodetest.Member, value string) {
	if lines := readLostWrites(c, member); !strings.Contains(lines, fmt.Sprintf("%x", value)) {
		t.Errorf("%s has saved %q, expected the value %q", member.Address, lines, value)
	}
}

// requireWinnerServes starts the partners of serveFromTwoBoots.
func requireWinnerServes(t *testing.T, c *nodetest.Cluster) {
	winner, loser := c.Nodes[1], c.Nodes[2]
	applyToNodes(c.StartNode, winner, loser)
	c.Sleep(30 * time.Second)
	c.Router = c.NewRouter()
	for _, leader := range []*nodetest.Member{loser, winner} {
		transferFirstRange(c, leader)
		if response := c.GetKey("key"); response.Status != kv.StatusOK || string(response.Value) != "winner" {
			t.Errorf("%s returns status %q and value %q, expected %q", leader.Address, response.Status, response.Value, "winner")
		}
	}
	if requireExportedValue(t, c, loser, "loser"); findProblem(c, "writes_lost").Code == "" {
		t.Errorf("status has the problems %+v, expected writes_lost", c.GetStatus().ListProblems())
	}
}

// Both orders of the boots leave the other two nodes with equivalent logs, so the same log wins in both.
func TestFaultModelLimitWrongClockOrdersHistories(t *testing.T) {
	options := nodetest.Options{Settings: []string{"auto_balance=false"}}
	for name, partnerIndexes := range map[string][2]int{"before the rollback": {1, 2}, "after the rollback": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, options, func(c *nodetest.Cluster) {
				serveFromTwoBoots(c, []*nodetest.Member{c.Nodes[partnerIndexes[0]], c.Nodes[partnerIndexes[1]]}, false)
				requireWinnerServes(t, c)
			})
		})
	}
	t.Run("the loser has stored a token", func(t *testing.T) {
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			serveFromTwoBoots(c, c.Nodes[1:], true)
			requireWinnerServes(t, c)
			// A cycle needs a token of the winner.
			c.CollectGarbage()
			if findProblem(c, "objects_pinned").Code == "" {
				t.Errorf("status has the problems %+v, expected objects_pinned", c.GetStatus().ListProblems())
			}
		})
	})
}
