package rpc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/rpc"
	"github.com/curlew-grid/tierkv/internal/rpc/rpctest"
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
