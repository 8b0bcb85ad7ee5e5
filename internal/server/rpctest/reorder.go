package rpctest

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// ReorderConcurrentGets delays the first get until value has been written. The gets that overtake it find no value.
func (c *Cluster) ReorderConcurrentGets(value string) {
	var hasFirstGet, isWritten atomic.Bool
	c.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		switch {
		case !hasFirstGet.Swap(true):
			time.AfterFunc(50*time.Millisecond, func() {
				isWritten.Store(true)
				call.Complete(kv.Response{Value: []byte(value)})
			})
		case isWritten.Load():
			call.Complete(kv.Response{Value: []byte(value)})
		default:
			call.Complete(kv.Response{Status: kv.StatusNotFound})
		}
	})
}
