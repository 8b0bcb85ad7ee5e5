package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// isBacklogAppend reports whether message carries entries that were committed without its addressee.
func isBacklogAppend(message *consensus.Message) bool {
	return len(message.Entries) > 0 && message.Index < message.Commit
}

// admitBacklogAppend reports whether to send the append now. When a node returns, all its leaders have a backlog for it at the same moment,
// and sending them together would stall the requests of every range (journal/failover.md).
// A stream that the host has admitted continues. One that it has not follows the late acknowledgement of a paused node, and becomes a probe again.
func (r *Replica) admitBacklogAppend(to keyspace.ReplicaID, byteCount int64) bool {
	member, isMember := r.state.Descriptor.FindReplica(to)
	// A node behind a narrow link returns every few seconds, and cannot receive the window of appends that follows.
	isPaced := r.group.IsProbing(member.ID) || !r.hasSentBacklog || r.host.HasNarrowLink(member.NodeID)
	canWait := isMember && r.rangeID != keyspace.SystemRangeID && isPaced &&
		!r.group.GetStatus().IsTransferring && !r.NeedsForQuorum(member)
	isAdmitted := r.host.AdmitBacklog(member.NodeID, byteCount, canWait)
	r.deferredMembers = slices.DeleteFunc(r.deferredMembers, func(id keyspace.ReplicaID) bool { return id == to })
	if isAdmitted {
		r.hasSentBacklog = true
		r.host.ScheduleTicks()
	} else {
		r.group.ReportUnreachable(to)
		r.deferredMembers = append(r.deferredMembers, to)
	}
	return isAdmitted
}

// creditBacklog offsets the new entries that deferred members would have received unpaced, had they been current.
// Otherwise each wait would lengthen the next, and the catch-up time would be exponential in the write rate.
func (r *Replica) creditBacklog(wireBytes int64) {
	if r.isLeader && len(r.deferredMembers) > 0 {
		r.host.CreditBacklog(int64(len(r.deferredMembers)) * wireBytes)
	}
}

// ResumeBacklog tries again to send the appends that Host.AdmitBacklog refused.
func (r *Replica) ResumeBacklog() {
	r.endSteadyState()
	for _, id := range r.deferredMembers {
		r.group.ResumeProbe(id)
		r.host.ScheduleProcessing()
		r.host.ScheduleTicks()
	}
	r.deferredMembers = nil
}
