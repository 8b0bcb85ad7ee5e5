package replica

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/kv"
)

// finishErasure completes the range deletion that the host is applying, and reports whether there was one.
func (h *fakeHost) finishErasure() bool {
	change := h.GetBoundaryChange()
	if change == nil {
		return false
	}
	capture := h.BeginCheckpoint()
	defer capture.View.Release()
	if err := capture.Checkpoint.AdvancePastErasure(change); err != nil {
		h.group.t.Fatal(err)
	}
	h.FinishBoundaryChange(&capture.Checkpoint, h.group.newHotTier())
	h.group.runUntilIdle()
	return true
}

func TestSlowFollowersHoldBackRangeDeletions(t *testing.T) {
	const deletionCount = 20
	runLedGroup(t, func(g *testGroup) {
		var last *kv.Call
		for range deletionCount {
			request := g.newPut("a", "")
			request.Kind, request.Value, request.End, request.Epoch = kv.KindDeleteRange, nil, []byte("b"), g.a.GetState().Descriptor.Epoch
			last = g.a.submitRequest(request)
			g.a.finishErasure()
		}
		// The follower learns of the first commit with the second deletion, which it has accepted by then.
		if lag, limit := int(g.a.GetApplied().Index-g.b.GetApplied().Index), maxQueuedErasureCount+2; lag > limit {
			t.Fatalf("the leader applied %d entries more than its followers, expected at most %d", lag, limit)
		}
		for range 2 * deletionCount {
			g.broadcastCommit(g.a)
			for _, host := range g.listHosts() {
				host.finishErasure()
			}
		}
		g.requireResponse(last, kv.StatusOK, "")
	})
}
