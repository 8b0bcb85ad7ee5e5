package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// runResumedProcess calls test after the first node's process has returned to an instant before writes that only the second
// node, which is down, has. The third is disconnected until test reconnects it.
// Two simulations with one seed are equal up to that instant, so the second takes the witness's disk from the end of the first.
func runResumedProcess(t *testing.T, test func(c *nodetest.Cluster, reconnectThirdNode func())) {
	options := nodetest.Options{Settings: []string{"auto_balance=false"}}
	runUntilSnapshot := func(c *nodetest.Cluster) (reconnect func()) {
		c.PutValue("stale", "key")
		transferFirstRange(c, c.Nodes[0])
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[2], c.Nodes[:2]...)
		c.Sleep(2 * time.Second)
		return func() { c.SetLinkFaults(nodetest.LinkFaults{}, c.Nodes[2], c.Nodes[:2]...) }
	}
	var witnessSnapshot nodetest.Snapshot
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		runUntilSnapshot(c)
		for range 10 {
			c.PutValue("lost", "key")
		}
		c.Sleep(time.Second)
		witnessSnapshot = c.Nodes[1].TakeSnapshot()
	})
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		reconnect := runUntilSnapshot(c)
		c.KillNode(c.Nodes[1])
		c.Nodes[1].RestoreSnapshot(witnessSnapshot, true)
		c.Nodes[0].IsStopAllowed = true
		test(c, reconnect)
	})
}

func TestWitnessRetiresResumedProcess(t *testing.T) {
	runResumedProcess(t, func(c *nodetest.Cluster, reconnectThirdNode func()) {
		c.StartNode(c.Nodes[1])
		c.Sleep(time.Second)
		reconnectThirdNode()
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(10 * time.Second)
		if err := c.Nodes[0].StopError; !errors.Is(err, node.ErrRetired) {
			t.Errorf("the resumed node has the stop error %v, expected %v", err, node.ErrRetired)
		}
		if value := readValue(c); value != "lost" {
			t.Errorf("a get returns %q, expected the witness's value", value)
		}
	})
}

// The resumed process and the third node see a witness that has crashed at the instant of the snapshot, and must serve.
func TestFaultModelLimitResumedProcessReusesTerm(t *testing.T) {
	serveWithoutWitness := func(c *nodetest.Cluster) {
		for range 20 {
			c.PutValue("later", "other")
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.StartNode(c.Nodes[1])
		c.Sleep(30 * time.Second)
		c.Router = c.NewRouter()
	}
	t.Run("a restart of the other node makes the term gap", func(t *testing.T) {
		runResumedProcess(t, func(c *nodetest.Cluster, reconnectThirdNode func()) {
			c.KillNode(c.Nodes[2])
			reconnectThirdNode()
			c.StartNode(c.Nodes[2])
			serveWithoutWitness(c)
			c.RequireIntact()
			if lines := readLostWrites(c, c.Nodes[1]); !strings.Contains(lines, fmt.Sprintf("%x", "lost")) {
				t.Errorf("the witness has saved %q, expected the lost write", lines)
			}
		})
	})
	t.Run("without any restart, verify reports the difference", func(t *testing.T) {
		runResumedProcess(t, func(c *nodetest.Cluster, reconnectThirdNode func()) {
			reconnectThirdNode()
			serveWithoutWitness(c)
			if problems := c.FindProblems(); !slices.ContainsFunc(problems, func(problem verify.Problem) bool { return problem.Kind == verify.ProblemDivergence }) {
				t.Errorf("verify found %v, expected a divergence", problems)
			}
		})
	})
}
