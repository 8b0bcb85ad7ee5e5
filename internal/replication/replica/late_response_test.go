package replica

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// runWithLateResponse calls test once follower b has committed an entry, and the leader has deferred the acknowledgement of c.
func runWithLateResponse(t *testing.T, test func(g *streamingGroup, index keyspace.LogIndex)) {
	t.Helper()
	runStreamingGroup(t, func(g *streamingGroup) {
		g.streamWrites(g.newPut("key", "value"))
		if g.a.ExpectLateResponse(&g.lastAppend); g.a.CanDeferResponse(&g.lastAppend) {
			t.Fatal("the leader may defer a response to an uncommitted entry")
		}
		g.deliverResponses(0)
		earlier := g.lastAppend
		earlier.PreviousIndex--
		if g.a.ExpectLateResponse(&g.lastAppend); !g.a.CanDeferResponse(&g.lastAppend) || g.a.CanDeferResponse(&earlier) {
			t.Fatalf("the leader expects the response %+v, expected one to the entry after index %d", g.a.late, g.lastAppend.PreviousIndex)
		}
		g.a.DeferAcknowledgement(&g.lastAppend, 1)
		g.responses[1] = nil
		test(g, g.lastAppend.PreviousIndex+1)
	})
}

func TestLateResponseIsHandledByTheNextEvent(t *testing.T) {
	for name, runEvent := range map[string]func(*streamingGroup){
		"tick":       func(g *streamingGroup) { g.a.Tick() },
		"write":      func(g *streamingGroup) { g.streamWrites(g.newPut("key", "next")) },
		"processing": func(g *streamingGroup) { g.a.ProcessEvents(new(Scratch)) },
	} {
		runWithLateResponse(t, func(g *streamingGroup, index keyspace.LogIndex) {
			if runEvent(g); g.a.GetMatchIndex(g.a.GetMembers()[2]) != index || g.a.CanDeferResponse(&g.lastAppend) {
				t.Errorf("%s: the follower's match index is %d with the late response %+v, expected %d and none", name, g.a.GetMatchIndex(g.a.GetMembers()[2]), g.a.late, index)
			}
		})
	}
}

func TestLateResponseDoesNotDelayTransfer(t *testing.T) {
	runWithLateResponse(t, func(g *streamingGroup, _ keyspace.LogIndex) {
		g.a.TransferLeadership(g.a.GetMembers()[2])
		g.runUntilIdle()
		g.requireResponse(g.c.submitRequest(newGet("key")), kv.StatusOK, "value")
	})
}
