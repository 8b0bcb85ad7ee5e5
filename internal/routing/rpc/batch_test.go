package rpc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func TestGetsOfOneKeyInABatchDoNotGoBackInTime(t *testing.T) {
	cluster := rpctest.StartCluster(t)
	cluster.ReorderConcurrentGets("new")
	requests := slices.Repeat([]kv.Request{{Kind: kv.KindGet, Key: []byte("a")}}, 3)
	for index, response := range rpc.ExecuteBatch(t.Context(), cluster.NewRouter(t), requests, time.Time{}) {
		if string(response.Value) != "new" {
			t.Errorf("get %d returned %+v, expected the value new", index, response)
		}
	}
}
