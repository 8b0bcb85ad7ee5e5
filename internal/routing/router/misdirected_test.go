package router

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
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

func TestConnectionToNonMemberIsReplaced(t *testing.T) {
	for name, handler := range map[string]kv.Handler{
		"another cluster": kvtest.NewCluster(keyspace.ClusterID{2}, "n1").GetHandler(1),
		"no cluster":      handlerFunc(func(*kv.Request) kv.Response { return kv.Response{Status: kv.StatusRetry} }),
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.requireStatus(newPut("k", "v"), kv.StatusOK)
				f.setHandler("n1", handler)
				f.requireStatus(newGet("k"), kv.StatusRetry)
				f.mutex.Lock()
				f.handlers["n1"] = f.GetHandler(1)
				f.mutex.Unlock()
				f.requireStatus(newGet("k"), kv.StatusOK)
			})
		})
	}
}
