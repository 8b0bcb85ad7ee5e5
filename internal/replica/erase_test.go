package replica

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/kv"
)

func TestRangeDeletionsApplyWithoutACheckpoint(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		for range 20 {
			g.a.submitRequest(g.newPut("a", "value"))
			g.requireResponse(g.a.submitRequest(newGet("a")), kv.StatusOK, "value")
			request := g.newPut("a", "")
			request.Kind, request.Value, request.End = kv.KindDeleteRange, nil, []byte("b")
			g.requireResponse(g.a.submitRequest(request), kv.StatusOK, "")
			g.requireResponse(g.a.submitRequest(newGet("a")), kv.StatusNotFound, "")
		}
		g.broadcastCommit(g.a)
		for _, host := range g.listHosts() {
			if host.GetApplied() != g.a.GetApplied() || !host.HasUnsavedDeletions() {
				t.Errorf("replica %d is at %v, expected %v with unsaved deletions", host.id, host.GetApplied(), g.a.GetApplied())
			}
		}
	})
}
