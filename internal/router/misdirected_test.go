package router

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/kv"
)

func TestConnectionToAnotherNodeThanItsAddressNamesIsReplaced(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		// A stale DNS record gives the name of node 1, the leader, the IP address of node 2.
		f.setHandler("n1", f.GetHandler(2))
		f.requireStatus(newPut("k", "v"), kv.StatusRetry)
		// Its correction breaks no connection.
		f.mutex.Lock()
		f.handlers["n1"] = f.GetHandler(1)
		f.mutex.Unlock()
		f.requireStatus(newPut("k", "v"), kv.StatusOK)
	})
}
