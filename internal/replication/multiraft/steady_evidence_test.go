package multiraft_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// restartAsPossibleOldCopy restarts all nodes, and returns the first, whose only disk evidence is its shutdown record.
func (c testCluster) restartAsPossibleOldCopy() *nodetest.Member {
	for _, member := range c.Nodes {
		member.RecordShutdown(c.GetDeadline())
		c.CutPower(member)
	}
	for _, member := range c.Nodes {
		c.StartNode(member)
		c.Sleep(5 * time.Second)
	}
	if !getManager(c.Nodes[0]).GetPeers().MayBeOldCopy() {
		c.t.Fatal("MayBeOldCopy is false on the first node that started, expected true")
	}
	return c.Nodes[0]
}

// A steady log bypasses oldCopyFilter, so it must not open while the filter applies to a sender (I13).
func TestSteadyLogStaysClosedWhileOldCopyFilterApplies(t *testing.T) {
	for role, leaderIndex := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(role, func(t *testing.T) {
			runCluster(t, nodetest.Options{Tuning: steadyTuning}, func(c testCluster) {
				manager := getManager(c.restartAsPossibleOldCopy())
				c.transferLeadership(leftKey, c.Nodes[leaderIndex])
				c.writeBusily("e", 20)
				for _, hasMetQuorum := range []bool{false, true} {
					if canOpen := manager.CanOpenSteadyLogWithFilter(leftID, hasMetQuorum); canOpen != hasMetQuorum {
						t.Errorf("CanOpenSteadyLog is %t with hasMetQuorum=%t, expected %[2]t", canOpen, hasMetQuorum)
					}
				}
			})
		})
	}
}

// A steady log checks the disk evidence only when it opens (I11, I13).
func TestSteadyLogClosesWhenDiskEvidenceChanges(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: steadyTuning}, func(c testCluster) {
		const metric = "tierkv_steady_log_closes_total"
		peers := getManager(c.restartAsPossibleOldCopy()).GetPeers()
		c.requireSteadyWrites("e")
		initialCount := c.SumMetric(metric, "node")
		c.writeBusily("f", 20)
		if closeCount := c.SumMetric(metric, "node") - initialCount; closeCount != 0 {
			t.Fatalf("%v logs closed with cause=node before ConfirmByOperator, expected 0", closeCount)
		}
		peers.ConfirmByOperator()
		c.writeBusily("g", 20)
		if closeCount := c.SumMetric(metric, "node") - initialCount; closeCount != 1 {
			t.Errorf("%v logs closed with cause=node after ConfirmByOperator, expected 1", closeCount)
		}
		c.requireSteadyWrites("h")
	})
}
