package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func (g *testGroup) putValue(value string) {
	g.t.Helper()
	g.requireResponse(g.a.submitRequest(g.newPut("key", value)), kv.StatusOK, "")
}

func (h *fakeHost) countUnapplied() int { return h.Replica.group.CountCommitted() }

// runDeferringGroup calls test while the followers have committed writes that they have not applied.
func runDeferringGroup(t *testing.T, test func(*testGroup)) {
	t.Helper()
	runLedGroup(t, func(g *testGroup) {
		for g.b.countUnapplied() < 3 {
			if g.putValue(fmt.Sprint(g.writeCount + 1)); g.writeCount > 100 {
				t.Fatalf("the follower deferred none of %d writes", g.writeCount)
			}
		}
		test(g)
	})
}

func TestFollowerAppliesDeferredWrites(t *testing.T) {
	for name, runEvent := range map[string]func(*testGroup){
		"idle range":  func(g *testGroup) { g.broadcastCommit(g.a) },
		"large write": func(g *testGroup) { g.putValue(strings.Repeat("v", maxDeferredBytes)) },
		"other task":  func(g *testGroup) { g.b.ApplyDeferredWrites(&Scratch{}) },
		"lost leader": func(g *testGroup) {
			g.b.HandlePeerChange(g.b.GetLeaderNode(), true)
			g.b.processEvents()
		},
		"command": func(g *testGroup) {
			g.a.proposeCommand(rangestate.Command{Seal: &rangestate.Seal{Generation: g.a.state.OpenGeneration}})
			g.putValue("after the command")
		},
	} {
		runDeferringGroup(t, func(g *testGroup) {
			if runEvent(g); g.b.countUnapplied() != 0 {
				t.Errorf("%s: %d committed entries are unapplied, expected 0", name, g.b.countUnapplied())
			}
		})
	}
}

func TestDeferredWritesAreBounded(t *testing.T) {
	runDeferringGroup(t, func(g *testGroup) {
		for range 3 * applyGroupLength {
			if g.putValue("value"); g.b.countUnapplied() >= applyGroupLength {
				t.Fatalf("%d committed entries are unapplied, expected fewer", g.b.countUnapplied())
			}
		}
	})
}

func TestSuccessorReadsDeferredWrites(t *testing.T) {
	runDeferringGroup(t, func(g *testGroup) {
		g.a.TransferLeadership(g.a.GetMembers()[1])
		g.runUntilIdle()
		g.requireResponse(g.b.submitRequest(newGet("key")), kv.StatusOK, fmt.Sprint(g.writeCount))
	})
}

// The followers commit such a leader's writes, and only a tick makes it step down.
func TestLeaderWithStalledDiskSkipsNoTicks(t *testing.T) {
	runDeferringGroup(t, func(g *testGroup) {
		if !g.a.IsBusyAndSettled() {
			t.Fatal("a healthy, busy leader is not settled")
		}
		g.a.isDiskStalled, g.a.suspectedNode = true, g.a.options.NodeID
		if g.putValue("value"); g.a.IsBusyAndSettled() {
			t.Error("a leader with a stalled disk is settled")
		}
	})
}
