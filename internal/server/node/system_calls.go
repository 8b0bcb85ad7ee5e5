package node

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// Every node calls the system range periodically, and each ReadIndex round costs its leader eight frames. A large
// cluster therefore submits those calls in batches, each of which shares one round.
const (
	maxUnbatchedNodeCount = 32
	// systemBatchInterval is below the interval of a session's heartbeats, so that the wait adds no frame.
	systemBatchInterval = 70 * time.Millisecond
)

func (m *member) isBatchedSystemCall(call *kv.Call) bool {
	return call.RangeID == keyspace.SystemRangeID && len(m.GetSystemState().Nodes) > maxUnbatchedNodeCount
}

func (m *member) submitSystemCalls() {
	var calls []*kv.Call
	for {
		calls = m.systemCalls.TakeAll(calls, time.Time{})
		m.SubmitCalls(calls)
		m.Scheduler.Sleep(systemBatchInterval)
	}
}
