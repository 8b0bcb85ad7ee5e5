package replica

import (
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

const restoreMessage = "the cluster is being restored"

// handleFencedCall serves a read or write of a range whose restore fence is active. If the node knows that the restore
// has ended, the call waits for the entry that records this. So no command has to reach the range to reopen it.
func (r *Replica) handleFencedCall(call *kv.Call) {
	fence := r.state.RestoreFence.SelectNewer(r.host.GetRestoreFence())
	if fence.IsActive {
		r.refuseCall(call, kv.StatusRetry, restoreMessage)
		return
	}
	if r.fencedCalls = append(r.fencedCalls, call); len(r.fencedCalls) > 1 {
		return
	}
	r.ProposeCommand(&rangestate.Command{Fence: &rangestate.Fence{Restore: fence}}, func(_ rangestate.Result, err error) {
		calls := r.fencedCalls
		r.fencedCalls = nil
		for _, call := range calls {
			if err != nil {
				r.refuseCall(call, kv.StatusRetry, err.Error())
			} else {
				r.HandleCall(call)
			}
		}
	})
}
