package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/rangestate"
)

const (
	// maxBlockedTickCount is how long a leader keeps entries that no majority has space for.
	maxBlockedTickCount = 40
	// abstentionStaggerCount is how long it then lets the other voters campaign.
	abstentionStaggerCount = 16
)

// checkHeadroom admits a write if the leader and a live majority have disk space (I12). A leader that alone lacks it hands the range over.
func (r *Replica) checkHeadroom() kv.Response {
	descriptor := &r.state.Descriptor
	hasHeadroom := func(member keyspace.Replica) bool {
		return r.host.GetHeadroom(member.NodeID) == HeadroomNormal && r.host.IsAlive(member.NodeID)
	}
	switch hasQuorum := descriptor.HasQuorum(hasHeadroom); {
	case hasQuorum && r.host.GetHeadroom(r.options.NodeID) == HeadroomNormal:
		return kv.Response{}
	case hasQuorum:
		for i := range descriptor.Replicas {
			// The order rotates, which spreads the node's leaderships.
			member := descriptor.Replicas[(i+int(r.rangeID%60))%len(descriptor.Replicas)]
			if hasHeadroom(member) && r.TransferLeadership(member) {
				break
			}
		}
		return kv.Response{Status: kv.StatusRetry, Message: leaderChangeMessage}
	case !r.hasLiveQuorum():
		return kv.Response{Status: kv.StatusRetry, Message: "a majority of the range's replicas is not responding"}
	default:
		return kv.Response{Status: kv.StatusDiskLimit, Message: "uploads must free disk space first"}
	}
}

// isBlockedByFullDisks reports whether the log ends in entries that too few members have or can store. The commands that free space would wait
// behind them for ever; a leader with a shorter log discards them.
func (r *Replica) isBlockedByFullDisks(status consensus.Status) bool {
	descriptor := &r.state.Descriptor
	canStore := func(member keyspace.Replica) bool {
		return member.ID == r.id || r.host.IsAlive(member.NodeID) &&
			(r.host.GetHeadroom(member.NodeID) != HeadroomNone || r.group.GetProgress(member.ID).Match > status.Commit)
	}
	// If every other voter is known to lack committed entries, none can take over, and staying keeps reads available.
	mayTakeOver := func(member keyspace.Replica) bool {
		match := r.group.GetProgress(member.ID).Match
		return member.ID != r.id && member.Role != keyspace.RoleLearner && r.host.IsAlive(member.NodeID) && (match == 0 || match >= status.Commit)
	}
	return status.Commit < status.LastIndex && !descriptor.HasQuorum(canStore) && slices.ContainsFunc(descriptor.Replicas, mayTakeOver)
}

// GetUnappliedBytes returns the size of the write batches that are in the log but not in a memtable.
func (r *Replica) GetUnappliedBytes() int64 { return r.unappliedBytes }

func sumWriteBytes(entries []consensus.Entry) (byteCount int64) {
	for i := range entries {
		if rangestate.IsWriteBatch(entries[i].Data) {
			byteCount += int64(len(entries[i].Data))
		}
	}
	return byteCount
}

// countPersisted adds entries, which the group has just output, to the unapplied bytes.
func (r *Replica) countPersisted(entries []consensus.Entry) {
	if len(entries) == 0 {
		return
	}
	if entries[0].Index > r.persistedIndex {
		r.unappliedBytes += sumWriteBytes(entries)
	} else {
		_, unapplied := r.group.GetPersisted(r.applied.Index)
		r.unappliedBytes = sumWriteBytes(unapplied)
	}
	r.persistedIndex = entries[len(entries)-1].Index
}
