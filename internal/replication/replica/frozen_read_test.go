package replica

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func TestFrozenRangeServesReadsOnlyBeforeItsLeaderReports(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		descriptor := g.a.GetState().Descriptor
		attempt := rangestate.Attempt{LeftID: 99, PrepareIndex: 1, RightID: descriptor.ID, RightEpoch: descriptor.Epoch, RightConfigVersion: descriptor.ConfigVersion}
		g.a.AllowFrozenReads(attempt)
		g.a.ProposeCommand(&rangestate.Command{Freeze: &rangestate.Freeze{Attempt: attempt}}, nil)
		g.requireResponse(g.a.submitRequest(g.newPut("a", "late")), kv.StatusRetry, "")
		g.requireResponse(g.a.submitRequest(newGet("a")), kv.StatusNotFound, "")
		g.a.StopFrozenReads()
		g.a.AllowFrozenReads(attempt)
		g.requireResponse(g.a.submitRequest(newGet("a")), kv.StatusRetry, "")
		g.replaceLeader(g.a, g.b)
		g.requireResponse(g.b.submitRequest(newGet("a")), kv.StatusRetry, "")
	})
}
