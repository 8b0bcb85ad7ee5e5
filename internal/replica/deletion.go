package replica

import (
	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/rangestate"
)

// proposeDeleteRange logs an admitted call of kind kv.KindDeleteRange.
func (r *Replica) proposeDeleteRange(call *kv.Call) {
	command := &rangestate.DeleteRange{
		Span: call.GetSpan(), Epoch: call.Epoch, ID: call.ID, Stamp: call.Stamp, IsNumbered: true, ShouldPurge: true,
		Horizon: min(r.getNextHorizon(), call.Stamp),
	}
	r.ProposeCommand(&rangestate.Command{DeleteRange: command}, func(_ rangestate.Result, err error) {
		switch status := kv.GetStatus(err); status {
		case kv.StatusWrongRange:
			r.host.RedirectCall(call)
		case kv.StatusStampExpired:
			r.host.CompleteCall(call, kv.Response{Status: status, Stamp: r.getFreshStamp()})
		default:
			r.host.CompleteCall(call, kv.Response{Status: status, Route: r.GetRoute()})
		}
	})
	r.restartLatches(command.Span)
	r.host.ScheduleProcessing()
}

// restartLatches makes the conditional writes in span read their keys again, after the end of the log. Their outcomes will follow
// the range deletion in the log, so they must not rest on a value from before it. A lookup in progress names the old latch and is ignored.
func (r *Replica) restartLatches(span keyspace.Span) {
	for i, latch := range r.latches {
		if span.Contains(latch.key) {
			r.latches[i] = &Latch{
				call: latch.call, key: latch.key, barrier: r.group.GetStatus().LastIndex, isOvertaken: latch.isOvertaken, waiters: latch.waiters,
			}
		}
	}
}

// applyDeleteRange changes only memory. Like a write, it is replayed from the log until a checkpoint includes it.
func (r *Replica) applyDeleteRange(position consensus.Position, command *rangestate.DeleteRange) {
	status, next := rangestate.ApplyDeleteRange(r.state, &r.deduplicator, command)
	r.markApplied(position, nil)
	if next != nil {
		r.setState(next)
		r.deleteLocalSpan(command.Span)
		r.host.NotifyChange()
	}
	if callback := r.takeProposal(position).callback; callback != nil {
		callback(rangestate.Result{}, (&kv.Response{Status: status}).GetError())
	}
}

func (r *Replica) deleteLocalSpan(span keyspace.Span) {
	for i := range r.memtables {
		memtable := &r.memtables[i]
		if memtable.DeleteSpan(span); span == r.state.Descriptor.Span {
			memtable.deletedBytes = memtable.GetDataBytes()
		}
	}
	// A flush in progress may be turning a memtable into a table.
	if version := r.hot.Version; len(version.GetReferences())+len(r.memtables) > 0 {
		r.hot.Version = version.AttachDeletions(version.GetDeletions().Add(span))
	}
}

// HasUnsavedDeletions reports whether the hot tables have range deletions that no checkpoint includes.
func (r *Replica) HasUnsavedDeletions() bool {
	return r.hot.Version.GetDeletions().GetLast() > r.durableDeletions.GetLast()
}

// CountSpansAwaitingRewrite counts the deleted spans of each tier that has enough for its tables to be rewritten.
func (r *Replica) CountSpansAwaitingRewrite() (spanCount int) {
	if r.state == nil {
		return 0
	}
	hot, cold := r.hot.Version.GetDeletions(), r.state.Manifest.Deletions
	if hot.IsRewriteDue(0) && hot.IsRewriteDue(engine.SumBytes(r.hot.Version.GetReferences())) {
		spanCount += hot.CountSpans()
	}
	if cold.IsRewriteDue(0) && cold.IsRewriteDue(r.state.Manifest.GetBytes()) {
		spanCount += cold.CountSpans()
	}
	return spanCount
}

// GetDurableHot is GetHot as of the last checkpoint. An edit of the stored list starts from it, so that the list never
// reflects a log entry that the rest of the checkpoint lacks.
func (r *Replica) GetDurableHot() HotTier {
	hot := r.hot
	hot.Version = hot.Version.AttachDeletions(r.durableDeletions)
	return hot
}
