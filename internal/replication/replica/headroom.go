package replica

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

const (
	// maxBlockedTickCount is how long a leader keeps entries that no majority has space for.
	maxBlockedTickCount = 40
	// abstentionStaggerCount is how long it then lets the other voters campaign.
	abstentionStaggerCount = 16
	// stalledAppendDelay is how long a follower refuses one entry before it reports that to its host.
	stalledAppendDelay = 2 * time.Second

	diskLimitMessage = "uploads must free disk space first"
	// erasedCheckpointsMessage replaces diskLimitMessage if no upload can end the refusal.
	erasedCheckpointsMessage = "nodes with damaged checkpoints count as full, whatever their free space; see checkpoints_erased in `tierkv status`"
)

// refusedEntry is the last entry that a follower had no space for.
type refusedEntry struct {
	index keyspace.LogIndex
	since time.Time
}

// checkHeadroom admits a write if the leader and a live majority have disk space (I12). A leader that alone lacks it hands the range over,
// or uses the reserve in which it would store the write as a follower too.
func (r *Replica) checkHeadroom(call *kv.Call) kv.Response {
	if r.host.AreHealthy(r.group.GetMembers()) {
		return kv.Response{}
	}
	descriptor := keyspace.Descriptor{Replicas: r.group.GetMembers()}
	switch hasQuorum := descriptor.HasQuorum(r.hasHeadroom); {
	case hasQuorum && r.host.GetHeadroom(r.options.NodeID) == HeadroomNormal:
		return kv.Response{}
	case hasQuorum:
		for i := range descriptor.Replicas {
			// The order rotates, which spreads the node's leaderships.
			member := descriptor.Replicas[(i+int(r.rangeID%60))%len(descriptor.Replicas)]
			if r.hasHeadroom(member) && r.host.ShouldTransferForSpace(member.NodeID) && r.TransferLeadership(member) {
				return kv.Response{Status: kv.StatusRetry, Message: leaderChangeMessage}
			}
		}
		if r.host.CanLeadInReserve() {
			return kv.Response{}
		}
		return kv.Response{Status: kv.StatusRetry, Message: diskLimitMessage}
	case call.IsAmbiguous && r.host.CanUseReserve() && descriptor.HasQuorum(r.canStoreWrites):
		// It was probably admitted before a leader change, and a refusal would leave its outcome unknown.
		return kv.Response{}
	case !r.hasLiveQuorum():
		return kv.Response{Status: kv.StatusRetry, Message: "a majority of the range's replicas is not responding"}
	default:
		return r.refuseAtDiskLimit()
	}
}

// deferWrite refuses a write during a merge or move. Full disks can prolong either by seconds, so the disk limit is reported first (P5).
func (r *Replica) deferWrite(call *kv.Call, message string) kv.Response {
	if !call.IsAmbiguous && !r.state.Descriptor.HasQuorum(r.hasHeadroom) && r.hasLiveQuorum() {
		return r.refuseAtDiskLimit()
	}
	return kv.Response{Status: kv.StatusRetry, Message: message}
}

// refuseAtDiskLimit makes a write wait if uploads are only slower than the clients, and fail if they have stopped (P5).
func (r *Replica) refuseAtDiskLimit() kv.Response {
	expectsHeadroom := func(member keyspace.Replica) bool {
		return r.hasHeadroom(member) || r.host.IsAlive(member.NodeID) && r.host.IsFreeingSpace(member.NodeID)
	}
	if r.state.Descriptor.HasQuorum(expectsHeadroom) {
		return kv.Response{Status: kv.StatusRetry, Message: diskLimitMessage}
	}
	isIntact := func(member keyspace.Replica) bool {
		return r.host.IsAlive(member.NodeID) && !r.host.HasErasedCheckpoints(member.NodeID)
	}
	if !r.state.Descriptor.HasQuorum(isIntact) {
		return kv.Response{Status: kv.StatusDiskLimit, Message: erasedCheckpointsMessage}
	}
	return kv.Response{Status: kv.StatusDiskLimit, Message: diskLimitMessage}
}

func (r *Replica) hasHeadroom(member keyspace.Replica) bool {
	return r.host.GetHeadroom(member.NodeID) == HeadroomNormal && r.host.IsAlive(member.NodeID)
}

func (r *Replica) canStoreWrites(member keyspace.Replica) bool {
	return r.host.IsAlive(member.NodeID) && r.host.GetHeadroom(member.NodeID) != HeadroomNone
}

// tickBlockedLog handles a log that ends in entries which too few members have or can store, and reports whether the leader must step down.
// The commands that free space would wait behind those entries for ever; a leader with a shorter log discards them.
func (r *Replica) tickBlockedLog(status consensus.Status) (mustStepDown bool) {
	timer, descriptor := &r.heartbeat, &r.state.Descriptor
	canStore := func(member keyspace.Replica) bool {
		match := r.group.GetProgress(member.ID).Match
		lacksSnapshotSpace := match < status.CompactedIndex && !r.hasHeadroom(member)
		// Part of the log is not enough: inherited entries commit only together with this term's first one, which follows them.
		return member.ID == r.id || r.canStoreWrites(member) && !lacksSnapshotSpace || match == status.LastIndex
	}
	if timer.blockedTicks++; status.Commit != timer.commitIndex || status.Commit == status.LastIndex || descriptor.HasQuorum(canStore) {
		timer.blockedTicks = 0
	}
	if timer.blockedTicks <= maxBlockedTickCount {
		return false
	}
	timer.blockedTicks = 0
	mayTakeOver := func(member keyspace.Replica) bool {
		match := r.group.GetProgress(member.ID).Match
		return member.ID != r.id && member.Role != keyspace.RoleLearner && r.host.IsAlive(member.NodeID) && (match == 0 || match >= status.Commit)
	}
	isOtherAlive := func(member keyspace.Replica) bool { return member.ID != r.id && r.host.IsAlive(member.NodeID) }
	if !slices.ContainsFunc(descriptor.Replicas, mayTakeOver) || !descriptor.HasQuorum(isOtherAlive) {
		// Every other voter lacks committed entries, or needs this one's vote, which a shorter log does not get.
		// Staying keeps reads available and lets the entries commit one by one, but the waiting calls must not keep the node's call budget.
		r.abandonProposals()
		r.abandonLatches()
		return false
	}
	r.election.campaignAt = r.host.GetTime().Add(abstentionStaggerCount * r.options.ElectionStagger)
	return true
}

// NeedsForQuorum reports, on a leader, whether the other members are too few to commit the log without member.
func (r *Replica) NeedsForQuorum(member keyspace.Replica) bool {
	status := r.group.GetStatus()
	return member.Role != keyspace.RoleLearner && !r.state.Descriptor.HasQuorum(func(other keyspace.Replica) bool {
		match := r.group.GetProgress(other.ID).Match
		canFollow := match >= status.Commit && r.canStoreWrites(other) || match == status.LastIndex && r.host.IsAlive(other.NodeID)
		return other.ID == r.id || other.ID != member.ID && canFollow
	})
}

// admitEntries returns the length of the prefix of entries that the node has space for (I12).
func (r *Replica) admitEntries(entries []consensus.Entry, commitIndex keyspace.LogIndex) (admittedCount int) {
	for i := range entries {
		// Commands use space, but never wait for it: Seal and CommitUpload are what frees it.
		entry := &entries[i]
		isCommand := !rangestate.IsWriteBatch(entry.Data)
		// A follower that has missed a split skips it by a snapshot, as it does writes.
		lacksRangeSpace := isCommand && entry.Index <= commitIndex && !r.host.HasRangeSpace() && isSplitEntry(entry)
		if !lacksRangeSpace && (r.host.AdmitAppend(int64(len(entry.Data))) || isCommand) {
			continue
		}
		// A new leader repeats entries that the log has. Refusing one would restart the delay of the entry that lacks space.
		if entry.Index <= r.applied.Index || r.hasEntry(consensus.Position{Index: entry.Index, Term: entry.Term}) {
			continue
		}
		if now := r.host.GetTime(); r.refused.index != entry.Index {
			r.refused = refusedEntry{index: entry.Index, since: now}
		} else if now.Sub(r.refused.since).Abs() >= stalledAppendDelay {
			isInherited := entry.Index > commitIndex && entry.Term < r.GetTerm()
			if isInherited && r.host.AdmitInherited(int64(len(entry.Data))) {
				r.refused.index++
				continue
			}
			r.host.ReportStalledAppend(entry.Index <= commitIndex)
		}
		return i
	}
	return len(entries)
}

func isSplitEntry(entry *consensus.Entry) bool {
	command, err := rangestate.DecodeCommand(entry.Data)
	return err == nil && command.Split != nil
}

// GetUnappliedBytes returns the size of the entries that are in the log but not applied.
func (r *Replica) GetUnappliedBytes() int64 { return r.unappliedBytes }

// HasUnappliedEntries reports whether the log has, or is about to get, data after the applied entry.
func (r *Replica) HasUnappliedEntries() bool {
	return r.unappliedBytes > 0 || len(r.writes.proposals) > 0
}

// GetMembers returns the members as of the applied entry. The slice is valid until the next event.
func (r *Replica) GetMembers() []keyspace.Replica { return r.group.GetMembers() }

func sumDataBytes(entries []consensus.Entry) (byteCount int64) {
	for i := range entries {
		byteCount += int64(len(entries[i].Data))
	}
	return byteCount
}

// countPersisted adds entries, which the group has just output, to the unapplied bytes.
func (r *Replica) countPersisted(entries []consensus.Entry) {
	if len(entries) == 0 {
		return
	}
	if entries[0].Index > r.persistedIndex {
		r.unappliedBytes += sumDataBytes(entries)
	} else {
		_, unapplied := r.group.GetPersisted(r.applied.Index)
		r.unappliedBytes = sumDataBytes(unapplied)
	}
	for i := range entries {
		if !rangestate.IsWriteBatch(entries[i].Data) {
			r.lastCommandIndex = entries[i].Index
		}
	}
	r.persistedIndex = entries[len(entries)-1].Index
}
