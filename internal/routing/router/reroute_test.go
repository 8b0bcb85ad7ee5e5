package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// holdRequestsAt makes a node send only heartbeats, and returns the number of requests that it has received.
func (f *fixture) holdRequestsAt(heldNode keyspace.NodeID, duration time.Duration) *atomic.Int64 {
	requestCount := new(atomic.Int64)
	f.SetInterceptor(func(nodeID keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if nodeID != heldNode {
			serveAttempt(call, serve)
			return
		}
		requestCount.Add(1)
		response := serve()
		time.AfterFunc(duration, func() { call.Complete(response) })
	})
	return requestCount
}

func TestOperationsLeaveSlowFormerLeader(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.SplitRange("m", 1)
		f.requireStatus(newGet("busy"), kv.StatusNotFound)
		f.requireStatus(newGet("rare"), kv.StatusNotFound)
		requestCount := f.holdRequestsAt(1, time.Hour)
		time.AfterFunc(time.Second, func() {
			f.SetLeader("rare", 3)
			f.SetLeader("busy", 2)
		})
		request := newPut("busy", "v")
		request.Condition = kv.ConditionAbsent
		if _, duration := f.requireStatus(request, kv.StatusOK); duration > 1200*time.Millisecond || f.GetWriteCount() != 1 {
			f.t.Errorf("%d writes in %v of virtual time, expected 1 within 1.2s", f.GetWriteCount(), duration)
		}
		if f.requireStatus(newGet("rare"), kv.StatusNotFound); requestCount.Load() != 1 {
			f.t.Errorf("the former leader got %d requests, expected 1", requestCount.Load())
		}
	})
}

func TestOperationStaysAtSlowLeader(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		requestCount := f.holdRequestsAt(1, 3*time.Second)
		time.AfterFunc(time.Second, func() { f.SetLeader("k", 1) })
		if f.requireStatus(newPut("k", "v"), kv.StatusOK); requestCount.Load() != 1 {
			f.t.Errorf("the leader got %d requests, expected 1", requestCount.Load())
		}
	})
}
