package replica

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func TestUndecodableCommandIsRefusedBeforeItEntersTheLog(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		var refusal error
		g.a.ProposeCommand(&rangestate.Command{}, func(_ rangestate.Result, err error) { refusal = err })
		if g.runUntilIdle(); kv.GetStatus(refusal) != kv.StatusFailed {
			t.Errorf("the proposal ended with error %v, expected a failure", refusal)
		}
		g.requireResponse(g.a.submitRequest(g.newPut("k", "value")), kv.StatusOK, "")
	})
}
