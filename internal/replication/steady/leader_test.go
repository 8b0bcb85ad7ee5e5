package steady

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// replaceLeader elects the second node without the first, whose messages are lost.
func (g *testGroup) replaceLeader() {
	g.t.Helper()
	g.inTransit = slices.DeleteFunc(g.inTransit, func(d delivery) bool { return d.from == g.nodes[0] && !d.isSync() })
	for _, n := range g.nodes[1:] {
		n.replica.HandlePeerChange(1, true)
		n.finishBatch()
	}
	g.nodes[1].replica.Campaign()
	g.deliverAmong(g.nodes[1:]...)
	if !g.nodes[1].replica.IsLeader() {
		g.t.Fatal("node 2 did not become the leader")
	}
}

// listContents returns the applied index, the keys and values, and the deduplication records.
func (n *testNode) listContents() (contents []string) {
	capture := n.replica.CaptureState()
	defer capture.View.Release()
	for _, memtable := range capture.View.Memtables {
		for iterator := memtable.NewIterator(keyspace.UserSpan, table.Forward); iterator.Next(); {
			key, value, _ := iterator.GetEntry()
			contents = append(contents, fmt.Sprintf("%s=%s", key, value))
		}
	}
	return append(contents, fmt.Sprint(capture.Checkpoint.Applied), string(capture.Checkpoint.Deduplication))
}

// requireEqualReplicas lets the ticks repeat what was lost and announce the last commit.
func (g *testGroup) requireEqualReplicas() {
	g.t.Helper()
	for range 60 {
		g.deliverAll()
		g.runTicks(1)
	}
	expected := g.nodes[0].listContents()
	for _, n := range g.nodes[1:] {
		if actual := n.listContents(); !slices.Equal(actual, expected) {
			g.t.Fatalf("node %d has %.20q, expected %.20q", n.id, actual, expected)
		}
	}
}

func TestPutIsAcknowledgedExactlyWithAQuorumOfVoters(t *testing.T) {
	for _, roles := range [][]keyspace.Role{
		listVoters(3), listVoters(4), listVoters(5), append(listVoters(3), keyspace.RoleLearner),
		{keyspace.RoleVoter, keyspace.RoleLearner, keyspace.RoleLearner, keyspace.RoleVoter, keyspace.RoleVoter},
	} {
		for holders := range 1 << len(roles) {
			runGroup(t, roles, func(g *testGroup) {
				leader, margin := g.nodes[0], 0
				put := leader.submitPut("key", "value")
				for i, role := range roles {
					if role == keyspace.RoleVoter {
						margin += 2*(holders>>i&1) - 1
					}
				}
				g.deliverSelected(func(d delivery) bool { return d.to != leader || holders>>(d.from.id-1)&1 != 0 })
				// A tick ends the wait of a single response for others.
				g.runTicks(1)
				if isAcknowledged := put.Response.Status == kv.StatusOK; isAcknowledged != (margin > 0) || !leader.getLog().IsOpen() {
					t.Fatalf("with the roles %v and the holders %b, the put has status %d, or the log is closed", roles, holders, put.Response.Status)
				}
				g.deliverAll()
				g.requireValue(leader, "key", "value")
			})
		}
	}
}

func TestPutWithTheIDOfAFailedConditionalWriteIsNotAcknowledged(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader, request := g.nodes[0], g.newPut("first", "other")
		request.Condition = kv.ConditionAbsent
		conditional := leader.submitRequest(request)
		g.deliverAll()
		g.requireResponse(conditional, kv.StatusConditionFailed, "")
		g.now = g.now.Add(time.Millisecond)
		g.openLogs()
		request.Condition = kv.ConditionNone
		put := leader.submitRequest(request)
		g.deliverAll()
		g.requireResponse(put, kv.StatusConditionFailed, "")
		g.requireValue(leader, "first", "value")
	})
}

func TestPutThatAnUnappliedEntryExpiresIsNotAcknowledged(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader, request := g.nodes[0], g.newPut("first", "expired")
		request.ID.Client++
		g.now = g.now.Add(testWindow + time.Second)
		leader.submitPut("key", "value")
		put := leader.submitRequest(request)
		g.deliverAll()
		g.requireResponse(put, kv.StatusStampExpired, "")
		g.requireValue(leader, "first", "value")
	})
}

func TestRepeatedPutIsAcknowledgedWithoutASecondEffect(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader, request := g.nodes[0], g.newPut("key", "old")
		leader.submitRequest(request)
		leader.submitPut("key", "new")
		repeated := leader.submitRequest(request)
		g.deliverAll()
		g.requireResponse(repeated, kv.StatusOK, "")
		g.requireValue(leader, "key", "new")
		g.requireEqualReplicas()
	})
}

func TestPutsOfADeposedLeaderAreUnknownWithinTwoTicks(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		put := g.nodes[0].submitPut("first", "lost")
		g.replaceLeader()
		g.deliverAll()
		g.runTicks(2)
		g.requireResponse(put, kv.StatusUnknown, "")
		g.requireValue(g.nodes[1], "first", "value")
		g.requireEqualReplicas()
	})
}

func TestLostFrameIsRepeated(t *testing.T) {
	for name, hasNextPut := range map[string]bool{"by the ticks": false, "after a refusal": true} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, listVoters(3), func(g *testGroup) {
				put := g.nodes[0].submitPut("key", "value")
				g.inTransit = slices.DeleteFunc(g.inTransit, func(d delivery) bool { return !d.isSync() })
				if hasNextPut {
					g.nodes[0].submitPut("next", "value")
				}
				for tickCount := 0; put.Response.Status == statusPending && tickCount < 2*scanTickCount; tickCount++ {
					g.deliverAll()
					g.runTicks(1)
				}
				g.requireResponse(put, kv.StatusOK, "")
				g.requireEqualReplicas()
			})
		})
	}
}

// The replica proposes the deletion before it adopts the earlier puts.
func TestAdoptedPutsKeepTheirOrderAmongProposals(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader := g.nodes[0]
		first, second := leader.submitPut("a", "value"), leader.submitPut("b", "value")
		deletion := g.newPut("a", "")
		deletion.Kind = kv.KindDelete
		last := leader.submitRequest(deletion)
		g.runTicks(1)
		g.deliverAll()
		for _, call := range []*kv.Call{first, second, last} {
			g.requireResponse(call, kv.StatusOK, "")
		}
		g.requireEqualReplicas()
	})
}

func TestCheckpointHasTheUncommittedTailOfAnOpenLog(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader := g.nodes[0]
		leader.submitPut("a", "uncommitted")
		leader.table.markUrgent(leader.getLog())
		leader.finishBatch()
		status, _ := leader.getLog().GetStatus()
		if leader.firstPinnedIndex != status.LastIndex+1 {
			t.Errorf("the next WAL record is said to start at entry %d, expected %d", leader.firstPinnedIndex, status.LastIndex+1)
		}
		leader.submitPut("b", "uncommitted")
		g.deliverSelected(func(d delivery) bool { return d.kind == consensus.MessageAppend })
		for _, n := range g.nodes {
			capture := n.replica.BeginFlush()
			capture.View.Release()
			entries := capture.Checkpoint.Entries
			if len(entries) != 2 || !strings.HasSuffix(string(entries[1].Data), "uncommitted") || n.getLog().IsOpen() {
				t.Fatalf("node %d has captured the entries %v, expected the two uncommitted ones and a closed log", n.id, entries)
			}
		}
		g.requireEqualReplicas()
	})
}

func TestLogStaysOpenWithAMegabyteUncommitted(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		var last *kv.Call
		for index := range 4000 {
			last = g.nodes[0].submitPut(fmt.Sprint("key", index), strings.Repeat("v", 256))
			g.deliverSelected(func(d delivery) bool { return d.kind == consensus.MessageAppend })
		}
		g.deliverAll()
		g.requireResponse(last, kv.StatusOK, "")
		for _, n := range g.nodes {
			if closes := n.table.Counts.Closes; closes != [CauseCount]int{} {
				t.Errorf("node %d has the close counts %v, expected none", n.id, closes)
			}
		}
		g.requireEqualReplicas()
	})
}

// runRandomStep submits a request or causes a fault. It returns the request's call, or nil.
func (g *testGroup) runRandomStep(random *rand.Rand) *kv.Call {
	leader, key := g.nodes[0], fmt.Sprint("key", random.IntN(4))
	switch choice := random.IntN(100 * len(g.nodes)); {
	case choice < 32:
		return leader.submitPut(key, fmt.Sprintf("%06d%s", len(g.calls), strings.Repeat("v", random.IntN(400))))
	case choice < 34:
		return leader.submitGet(key)
	case choice < 36:
		g.runTicks(1)
	case choice < 37:
		g.nodes[random.IntN(len(g.nodes))].EndSteadyState()
	case choice < 38 && len(g.inTransit) > 0 && !g.inTransit[0].isSync() && random.IntN(4) == 0:
		g.inTransit = g.inTransit[1:]
	case len(g.inTransit) > 0:
		// Each link keeps its order.
		chosen := g.inTransit[random.IntN(len(g.inTransit))]
		g.deliverOne(slices.IndexFunc(g.inTransit, func(d delivery) bool { return d.from == chosen.from && d.to == chosen.to }))
	}
	return nil
}

// The values of each key rise in log order, so a get must return at least the last one that was acknowledged before it.
func TestRandomSchedulesLoseNoAcknowledgedPut(t *testing.T) {
	for seed := range uint64(20) {
		runGroup(t, listVoters(3+2*int(seed%2)), func(g *testGroup) {
			random := rand.New(rand.NewPCG(seed, 0))
			minValues := map[*kv.Call]string{}
			for range 5000 {
				if call := g.runRandomStep(random); call != nil && call.Kind == kv.KindGet {
					minValues[call] = g.findAcknowledgedValue(call.Key)
				}
			}
			g.requireEqualReplicas()
			for _, call := range g.calls {
				status, isGet := call.Response.Status, call.Kind == kv.KindGet
				if isGet && status != statusPending && string(call.Response.Value) >= minValues[call] {
					continue
				}
				if isGet || status != kv.StatusOK {
					t.Fatalf("seed %d: the call on key %q has status %d and value %.6q, expected at least %.6q",
						seed, call.Key, status, call.Response.Value, minValues[call])
				}
			}
			g.requireValue(g.nodes[0], "key0", g.findAcknowledgedValue([]byte("key0")))
			if count := g.nodes[0].table.Counts.Entries; count < len(g.calls)/10 {
				t.Errorf("seed %d: %d entries of %d calls were steady, expected at least a tenth", seed, count, len(g.calls))
			}
		})
	}
}

func (g *testGroup) findAcknowledgedValue(key []byte) string {
	for _, call := range slices.Backward(g.calls) {
		if call.Kind == kv.KindPut && call.Response.Status == kv.StatusOK && string(call.Key) == string(key) {
			return string(call.Value)
		}
	}
	return ""
}

func TestPutWithoutDiskSpaceIsRefused(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		g.isDiskFull = true
		put := g.nodes[0].submitPut("first", "refused")
		g.deliverAll()
		g.requireResponse(put, kv.StatusRetry, "")
		g.requireValue(g.nodes[0], "first", "value")
	})
}
