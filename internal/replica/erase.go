package replica

import (
	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/rangestate"
)

// maxQueuedErasureCount bounds the range deletions that a follower accepts while it applies one. Each costs a checkpoint that holds all unapplied entries,
// so a follower that acknowledged them faster than it applies them would fall ever further behind, and delay the next split or election by minutes.
const maxQueuedErasureCount = 4

// admitErasure reports whether a follower accepts entry, which is a command. The leader sends a refused one again.
func (r *Replica) admitErasure(entry *consensus.Entry) bool {
	if r.boundaryChange == nil || r.boundaryChange.Erasure == nil || r.hasEntry(consensus.Position{Index: entry.Index, Term: entry.Term}) {
		return true
	}
	if command, err := rangestate.DecodeCommand(entry.Data); err != nil || command.DeleteRange == nil {
		return true
	}
	if r.queuedErasureCount == maxQueuedErasureCount {
		return false
	}
	r.queuedErasureCount++
	return true
}

// proposeDeleteRange logs an admitted call of kind kv.KindDeleteRange.
func (r *Replica) proposeDeleteRange(call *kv.Call) {
	command := &rangestate.DeleteRange{
		Span: call.GetSpan(), Epoch: call.Epoch, ID: call.ID, Stamp: call.Stamp, ShouldPurge: true,
		Horizon: kv.NewStamp(r.host.GetTime().Add(-r.options.DeduplicationWindow)),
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
// the erasure in the log, so they must not rest on a value from before it. A lookup in progress names the old latch and is ignored.
func (r *Replica) restartLatches(span keyspace.Span) {
	for i, latch := range r.latches {
		if span.Contains(latch.key) {
			r.latches[i] = &Latch{
				call: latch.call, key: latch.key, barrier: r.group.GetStatus().LastIndex, isOvertaken: latch.isOvertaken, waiters: latch.waiters,
			}
		}
	}
}

// applyDeleteRange pauses apply until the host has flushed the memtables and clipped the hot references, which needs only the local disk (I5).
func (r *Replica) applyDeleteRange(position consensus.Position, command *rangestate.DeleteRange) {
	r.queuedErasureCount = max(r.queuedErasureCount-1, 0)
	status, next := rangestate.ApplyDeleteRange(r.state, &r.deduplicator, command)
	if next != nil {
		r.boundaryChange = &BoundaryChange{Position: position, Result: rangestate.Result{State: next}, Erasure: command}
		r.host.StartBoundaryChange(r.boundaryChange)
		return
	}
	r.markApplied(position, nil)
	if callback := r.takeProposal(position).callback; callback != nil {
		callback(rangestate.Result{}, (&kv.Response{Status: status}).GetError())
	}
}

// AdvancePastErasure turns a capture that was taken at the pause into the checkpoint after the erasure.
func (c *Checkpoint) AdvancePastErasure(change *BoundaryChange) error {
	deduplicator, err := decodeDeduplicator(c.Deduplication)
	if err != nil {
		return err
	}
	deduplicator.RecordErasure(change.Erasure)
	c.Deduplication = deduplicator.AppendEncoded(nil)
	c.AdvancePast(change, change.Result.State)
	return nil
}
