package replica

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

// lateResponse is one response to a leader's last entry, which earlier responses have committed. No call waits for it, and handling it
// would load most of the replica, so it waits for the next processing or tick. To the group it is a delayed message.
type lateResponse struct {
	// position is that entry. It is zero unless a response may wait.
	position consensus.Position
	// from is zero until the response has arrived, and the leader's own ID for its sync.
	from keyspace.ReplicaID
	// value is the commit index of an acknowledgement, or the value of a SyncToken.
	value uint64
}

// ExpectLateResponse follows the responses to a, on a replica that has no unprocessed event and will get a Tick.
func (r *Replica) ExpectLateResponse(a *stream.Append) {
	if index := a.PreviousIndex + 1; r.late.position.Index == 0 && r.isSteady(a) && r.group.IsSettledAt(index) {
		r.late.position.Index, r.late.position.Term = index, a.Term
	}
}

// CanDeferResponse reports whether DeferAcknowledgement or DeferSync may take a response to a.
func (r *Replica) CanDeferResponse(a *stream.Append) bool {
	return r.late.from == 0 && r.late.position.Index == a.PreviousIndex+1 && r.late.position.Term == a.Term
}

// DeferAcknowledgement is HandleStreamAcknowledgement at a later time.
func (r *Replica) DeferAcknowledgement(a *stream.Append, followerIndex int) {
	r.late.from, r.late.value = a.Followers[followerIndex], uint64(a.Commit)
}

// DeferSync is MarkStreamSynced for a at a later time.
func (r *Replica) DeferSync(a *stream.Append, token SyncToken) {
	r.late.from, r.late.value = a.Leader, token.value
}

// GetLateResponseFields returns the memory that CanDeferResponse, DeferAcknowledgement and DeferSync use.
func (r *Replica) GetLateResponseFields() prefetch.Interval {
	return prefetch.NewInterval(&r.late, &r.late)
}

// handleLateResponse ends the wait for a late response, and reports whether there was one. The caller checks for output.
func (r *Replica) handleLateResponse() (isHandled bool) {
	late := &r.late
	switch isHandled = late.from != 0; {
	case !isHandled:
	case late.from == r.id:
		r.MarkStreamSynced(SyncToken{groupNumber: r.groupNumber, value: late.value})
	default:
		r.group.HandleEntryAcknowledgement(late.from, late.position, keyspace.LogIndex(late.value))
	}
	late.position.Index, late.from = 0, 0
	return isHandled
}
