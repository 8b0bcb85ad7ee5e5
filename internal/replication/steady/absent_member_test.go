package steady

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// setDownNode takes zero if no node is down.
func (g *testGroup) setDownNode(nodeID keyspace.NodeID) {
	changedID := max(nodeID, g.downNodeID)
	g.downNodeID = nodeID
	for _, n := range g.nodes {
		if n.id != changedID {
			n.replica.HandlePeerChange(changedID, false)
		}
	}
}

// requireSteadyPuts writes with ticks, and checks that the logs of nodes take all entries.
func (g *testGroup) requireSteadyPuts(nodes ...*testNode) {
	g.t.Helper()
	const putCount = 500
	for index := -20; index < putCount; index++ {
		if index == 0 {
			for _, n := range nodes {
				n.table.Counts = Counts{}
			}
		}
		put := g.nodes[0].submitPut(fmt.Sprint("key", len(g.calls)), strings.Repeat("v", 100))
		g.deliverAll()
		g.requireResponse(put, kv.StatusOK, "")
		if index < 0 || index%10 == 0 {
			g.runTicks(1)
		}
	}
	for _, n := range nodes {
		if counts := n.table.Counts; counts != (Counts{Entries: putCount}) {
			g.t.Fatalf("node %d has the counts %+v, expected %d entries and no closed log", n.id, counts, putCount)
		}
	}
}

func TestMemberThatWasDownGetsThePackedEntriesOfSteadyLogs(t *testing.T) {
	for name, isLeaderReplaced := range map[string]bool{"from the leader": false, "from a former follower": true} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, listVoters(3), func(g *testGroup) {
				g.setDownNode(3)
				g.requireSteadyPuts(g.nodes[:2]...)
				for _, n := range g.nodes[:2] {
					if byteCount := n.replica.GetLogBytes(); byteCount > 30_000 {
						t.Errorf("node %d retains %d bytes, expected a packed log of at most 30,000", n.id, byteCount)
					}
				}
				g.setDownNode(0)
				if isLeaderReplaced {
					g.replaceLeader()
				}
				// A snapshot would call a method that the nodes lack.
				g.requireEqualReplicas()
			})
		})
	}
}

func TestReturnedMemberCatchesUpDuringSteadyWrites(t *testing.T) {
	runGroup(t, listVoters(5), func(g *testGroup) {
		g.setDownNode(5)
		g.requireSteadyPuts(g.nodes[:4]...)
		g.isBacklogRefused = true
		g.setDownNode(0)
		g.requireSteadyPuts(g.nodes[:4]...)
		if g.backlogCredit < 50_000 {
			t.Errorf("the deferred member has a credit of %d bytes, expected that of 500 puts", g.backlogCredit)
		}
		g.isBacklogRefused = false
		g.nodes[0].replica.ResumeBacklog()
		g.requireSteadyPuts(g.nodes...)
		g.requireEqualReplicas()
	})
}

func TestFollowerRetainsNothingForAMemberThatNeedsASnapshot(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		g.setDownNode(3)
		g.requireSteadyPuts(g.nodes[:2]...)
		g.nodes[0].replica.CompactAppliedLog()
		g.requireSteadyPuts(g.nodes[:2]...)
		for _, n := range g.nodes[:2] {
			n.EndSteadyState()
			if byteCount := n.replica.GetLogBytes(); byteCount > 500 {
				t.Errorf("node %d retains %d bytes, expected only its last entries", n.id, byteCount)
			}
		}
	})
}

// The two followers commit the first entry, which a log of the leader and one of them would not know.
func TestLogStaysClosedWhileAnAbsentMemberHasUncommittedEntries(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader := g.nodes[0]
		put := leader.submitPut("key", "value")
		g.deliverSelected(func(d delivery) bool { return d.from.id == 3 || d.kind == consensus.MessageAppend })
		// This loses the other acknowledgement, and stalls the leader's sync.
		g.inTransit = nil
		g.runTicks(1)
		g.setDownNode(3)
		leader.finishBatch()
		leader.submitPut("next", "value")
		g.deliverSelected(func(d delivery) bool { return !d.isSync() })
		g.now = g.now.Add(testTickInterval)
		leader.finishBatch()
		leader.EndSteadyState()
		g.runTicks(1)
		g.requireResponse(put, kv.StatusOK, "")
	})
}
