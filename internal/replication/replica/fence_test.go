package replica

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func TestFencedRangeServesOnlyOnceItsLeaderKnowsThatTheRestoreHasEnded(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		fence := rangestate.RestoreFence{SystemVersion: 5, IsActive: true}
		// The put is proposed before the fence is applied, and follows it in the log.
		g.a.ProposeCommand(&rangestate.Command{Fence: &rangestate.Fence{Restore: fence}}, nil)
		g.requireResponse(g.a.submitRequest(g.newPut("a", "early")), kv.StatusRetry, "")
		for _, g.a.restoreFence = range []rangestate.RestoreFence{{SystemVersion: 4}, fence} {
			g.requireResponse(g.a.submitRequest(g.newPut("a", "early")), kv.StatusRetry, "")
			g.requireResponse(g.a.submitRequest(newGet("a")), kv.StatusRetry, "")
		}
		g.a.restoreFence = rangestate.RestoreFence{SystemVersion: 6}
		put := &kv.Call{Request: g.newPut("b", "value"), Response: kv.Response{Status: statusPending}}
		g.a.HandleCall(put)
		g.requireResponse(g.a.submitRequest(newGet("a")), kv.StatusNotFound, "")
		g.requireResponse(put, kv.StatusOK, "")
		if count := g.a.GetState().RecoveryCount; count != 2 {
			t.Errorf("the range has applied %d fences, expected 2", count)
		}
		g.replaceLeader(g.a, g.b)
		g.requireResponse(g.b.submitRequest(newGet("b")), kv.StatusOK, "value")
	})
}
