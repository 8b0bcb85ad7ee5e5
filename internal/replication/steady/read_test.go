package steady

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

func isHeartbeat(d delivery) bool { return d.kind == consensus.MessageHeartbeat }

func TestGetNeedsTheConfirmationsOfAQuorumOfVoters(t *testing.T) {
	for _, roles := range [][]keyspace.Role{listVoters(5), {keyspace.RoleVoter, keyspace.RoleLearner, keyspace.RoleVoter, keyspace.RoleVoter}} {
		runGroup(t, roles, func(g *testGroup) {
			get := g.nodes[0].submitGet("first")
			g.deliverSelected(isHeartbeat)
			// A duplicated response counts once.
			g.inTransit = append(g.inTransit, g.inTransit[0])
			g.deliverAmong(g.nodes[:2]...)
			g.requireResponse(get, statusPending, "")
			g.deliverAmong(g.nodes[:3]...)
			g.requireResponse(get, kv.StatusOK, "value")
			if closes := g.nodes[0].table.Counts.Closes; closes != [CauseCount]int{} {
				t.Errorf("the leader has the close counts %v, expected none", closes)
			}
		})
	}
}

func TestDeposedLeaderServesNoGetWhenItsLogCloses(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		g.replaceLeader()
		put := g.nodes[1].submitPut("first", "new")
		g.deliverAmong(g.nodes[1:]...)
		g.requireResponse(put, kv.StatusOK, "")
		get := g.nodes[0].submitGet("first")
		g.nodes[0].EndSteadyState()
		g.deliverAll()
		g.requireResponse(get, kv.StatusNotLeader, "")
	})
}

func TestLateResponseConfirmsNoLaterGet(t *testing.T) {
	for name, isClosed := range map[string]bool{"in the log": false, "in the replica": true} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, listVoters(3), func(g *testGroup) {
				leader := g.nodes[0]
				first := leader.submitGet("first")
				g.deliverSelected(isHeartbeat)
				late := g.inTransit[1]
				g.inTransit = g.inTransit[:1]
				g.deliverAll()
				g.requireResponse(first, kv.StatusOK, "value")
				if isClosed {
					leader.EndSteadyState()
				}
				second := leader.submitGet("first")
				g.inTransit = slices.Insert(g.inTransit, 0, late)
				g.deliverOne(0)
				g.requireResponse(second, statusPending, "")
				g.deliverAll()
				g.requireResponse(second, kv.StatusOK, "value")
			})
		})
	}
}

func TestGetWithLostHeartbeatsGetsAnotherRoundDespiteWrites(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		get := g.nodes[0].submitGet("first")
		g.inTransit = nil
		for range 2 * scanTickCount {
			g.nodes[0].submitPut("key", "value")
			g.runTicks(1)
			g.deliverAll()
		}
		g.requireResponse(get, kv.StatusOK, "value")
	})
}
