package router

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/kv"
)

func TestRelayIsNotRequestedOfNodeThatDoesNotOfferIt(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		f.setHandler("n1", nil)
		f.SetLeader("k", 2)
		f.scriptAttempts(func(call *kv.Call, serve func() kv.Response) {
			if call.BypassedLeader != 0 {
				f.t.Errorf("the request asks for a relay to node %d", call.BypassedLeader)
			}
			serveAttempt(call, serve)
		})
		f.requireStatus(newPut("k", "v"), kv.StatusOK)
	})
}
