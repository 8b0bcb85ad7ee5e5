package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

// SteadyState is the end of a busy range's log, which package steady extends outside the Replica.
// Every unapplied entry is a staged one of the current term. The fields that one event uses are adjacent.
type SteadyState struct {
	consensus.SteadyPosition
	ReplicatedIndex keyspace.LogIndex
	GroupID         rangestate.GroupID
	Vote            keyspace.ReplicaID
	Span            keyspace.InlineSpan
	Stage           Stage

	// The remaining fields are those of a leader.

	// MinSuccessStamp is a stamp from which a put that is appended next has kv.StatusOK, repeated or not.
	MinSuccessStamp kv.DeduplicationTime
	Nodes           consensus.FollowerNodes
	// ReadContext is the Context of the last heartbeat.
	ReadContext uint64
	Progress    consensus.SteadyProgress
}

// Puts are the unanswered puts of one entry that a leader has appended in its steady state.
type Puts struct {
	// Call has the fields that the puts share.
	Call *kv.Call
	// Tags are those of the kv.Put values, and DataSize is the sum of their sizes.
	Tags     []uint32
	DataSize int
}

// BeginSteadyState moves the end of the log to state, and reports whether it did. The replica must have no unprocessed
// event. Until MergeSteadyState, its getters return its state as of now, and its other methods call
// Host.EndSteadyState.
func (r *Replica) BeginSteadyState(state *SteadyState, scratch *Scratch) (hasBegun bool) {
	r.requireMergedState()
	if !r.canBeSteady(scratch) || !r.describeSteadyLog(state) {
		return false
	}
	if !r.group.CanStageEntry() {
		r.applyDeferredEntries(scratch)
		r.restageEntries(&scratch.batch)
	}
	if !r.ensureStage() {
		return false
	}
	if r.isLeader {
		state.MinSuccessStamp = max(r.deduplicator.GetMinSuccessStamp(), r.stage.findMaxHorizon(), r.getNextHorizon())
		state.ReadContext = r.group.GetReadContext()
	}
	r.stage.scheduleMerge()
	state.ReplicatedIndex = r.replicatedIndex
	state.GroupID = r.groupID
	state.Vote = r.group.GetVote()
	state.Span = r.scope.Span
	state.Stage = r.stage
	r.stage = Stage{}
	r.hasSteadyState = true
	return true
}

func (r *Replica) canBeSteady(scratch *Scratch) bool {
	switch {
	case r.stageDelay > 0 || r.state == nil || !r.canOpenStage(scratch):
		return false
	case r.isSuspended || r.isRemoved || r.isDamaged || r.isApplyPaused:
		return false
	case !r.isConfirmed || !r.termGap.isChecked || r.mustAbstain():
		return false
	case r.takeover != nil || !r.group.HasTermAndLeader(r.term, r.leader):
		return false
	default:
		return !r.isLeader || r.canLeadSteadily()
	}
}

func (r *Replica) canLeadSteadily() bool {
	switch {
	case r.writeHold != nil || r.writeHoldCount > 0:
		return false
	case len(r.latches) > 0 || r.writes.batchCount > 0:
		return false
	case len(r.reads.queued) > 0 || len(r.reads.rounds) > 0 || r.reads.minIndex > r.applied.Index:
		return false
	default:
		return !r.load.isSampling()
	}
}

// describeSteadyLog fills the group's part of state, if the group can do without further events.
func (r *Replica) describeSteadyLog(state *SteadyState) bool {
	if !r.isLeader {
		return r.group.BeginSteadyFollower(&state.SteadyPosition) && state.LastIndex == r.persistedIndex
	}
	hadLateResponse := r.handleLateResponse()
	if hadLateResponse && r.group.HasLeaderOutput() {
		r.host.ScheduleProcessing()
	}
	r.compactReplicatedLog()
	return r.group.BeginSteadyLeader(&state.SteadyPosition, &state.Progress, &state.Nodes) &&
		state.LastIndex == r.persistedIndex && r.describeAbsentMembers(&state.Progress)
}

// describeAbsentMembers sets IsLogRetained. It reports whether each member that gets no entries waits for an event,
// which ends the steady state. Any other one needs the heartbeats of the leader's ticks.
func (r *Replica) describeAbsentMembers(progress *consensus.SteadyProgress) bool {
	for _, member := range r.group.GetMembers() {
		switch _, isStreamed := progress.FindMember(member.ID, r.id); {
		case isStreamed:
			continue
		case !r.host.IsAlive(member.NodeID):
			// HandlePeerChange follows its return.
		case slices.Contains(r.deferredMembers, member.ID):
			// ResumeBacklog follows.
		case r.group.IsAwaitingSnapshot(member.ID):
			// ReportSnapshot follows.
		default:
			return false
		}
		if r.group.GetProgress(member.ID).Match >= r.discardedIndex {
			progress.IsLogRetained = true
		}
	}
	return true
}

// GetFirstProposalIndex returns the first entry for which a leader holds a call, or the highest index if it holds none.
func (r *Replica) GetFirstProposalIndex() keyspace.LogIndex {
	if len(r.writes.proposals) == 0 {
		return math.MaxUint64
	}
	return r.writes.proposals[0].position.Index
}

// MergeSteadyState takes back the end of the log, whose new entries have dataSize bytes, and applies the committed
// ones. It sends and persists nothing.
func (r *Replica) MergeSteadyState(state *SteadyState, dataSize int, scratch *Scratch) {
	r.hasSteadyState = false
	r.stage = state.Stage
	state.Stage = Stage{}
	r.countStreamed(state.LastIndex, dataSize)
	r.replicatedIndex = state.ReplicatedIndex
	if r.isLeader {
		r.creditBacklog(r.group.MergeSteadyLeader(&state.SteadyPosition, &state.Progress, dataSize))
		r.group.MergeReadContext(state.ReadContext)
		r.load.operationCount += uint64(len(r.stage.writes) - int(r.stage.startCount))
	} else {
		r.group.MergeSteadyFollower(&state.SteadyPosition)
	}
	if int(r.stage.entryCount) != r.group.CountStaged() {
		invariant.Fail("I9", "range %d has %d staged entries, expected %d",
			r.rangeID, r.stage.entryCount, r.group.CountStaged())
	}
	r.applyCommitted(scratch)
	// Puts were answered, and a read may be served, on the assumption that this applies all that is committed.
	if r.applied.Index != state.Commit {
		invariant.Fail("I9", "range %d has applied index %d after its steady state, expected %d",
			r.rangeID, r.applied.Index, state.Commit)
	}
	r.compactReplicatedLog()
}

// endSteadyState starts each exported method that needs the end of the log, so that no caller can forget it.
func (r *Replica) endSteadyState() {
	if r.hasSteadyState {
		r.host.EndSteadyState()
	}
}

// requireMergedState detects an exported method that lacks endSteadyState.
func (r *Replica) requireMergedState() {
	if r.hasSteadyState {
		invariant.Fail("I9", "range %d replica %d is used in its steady state", r.rangeID, r.id)
	}
}

// ServeConfirmedRead directly follows MergeSteadyState, which has applied the read index of a confirmed round.
func (r *Replica) ServeConfirmedRead(call *kv.Call) {
	r.requireMergedState()
	r.load.recordOperations(call.Key, 1)
	r.serveRead(call)
}

// AdoptEntry makes an entry that the replica has appended in its steady state one that it has proposed itself, and
// returns the argument of MarkStreamSynced. The replica answers puts, which may be empty, once their outcome is
// decided.
func (r *Replica) AdoptEntry(a *stream.Append, puts Puts) SyncToken {
	r.endSteadyState()
	position := consensus.Position{Index: a.PreviousIndex + 1, Term: a.Term}
	isProposer := r.isLeader && r.term == a.Term && r.id == a.Leader && r.groupID == a.GroupID
	switch {
	case len(puts.Tags) == 0:
	case !isProposer:
		for i := range puts.Tags {
			r.abandonWrite(puts.getPendingWrite(i))
		}
	case position.Index <= r.applied.Index:
		for i := range puts.Tags {
			r.host.AcknowledgePut(puts.getPendingWrite(i))
		}
	default:
		r.insertProposal(position, puts)
	}
	if !isProposer {
		return SyncToken{groupNumber: r.groupNumber}
	}
	return SyncToken{groupNumber: r.groupNumber, value: r.group.GetSyncToken(position)}
}

// getPendingWrite divides DataSize so that no put has zero, since only the sum matters.
func (p *Puts) getPendingWrite(index int) PendingWrite {
	write := PendingWrite{Call: p.Call, Tag: p.Tags[index], DataSize: 1}
	if index == 0 {
		write.DataSize = uint32(p.DataSize - (len(p.Tags) - 1))
	}
	return write
}

// insertProposal keeps the log order, since the replica may have proposed later entries meanwhile.
func (r *Replica) insertProposal(position consensus.Position, puts Puts) {
	// A version cache starts with a lookup, which waits for the apply of all earlier entries.
	if r.versions != nil {
		invariant.Fail("I9", "range %d has a version cache before entry %d is applied", r.rangeID, position.Index)
	}
	writes := &r.writes
	index, _ := slices.BinarySearchFunc(writes.proposals, position.Index, func(p proposal, index keyspace.LogIndex) int {
		return cmp.Compare(p.position.Index, index)
	})
	callIndex := len(writes.calls) - writes.batchCount
	for _, later := range writes.proposals[index:] {
		callIndex -= later.callCount
	}
	writes.proposals = slices.Insert(writes.proposals, index, proposal{position: position, callCount: len(puts.Tags)})
	writes.calls = append(writes.calls, make([]PendingWrite, len(puts.Tags))...)
	copy(writes.calls[callIndex+len(puts.Tags):], writes.calls[callIndex:])
	for i := range puts.Tags {
		writes.calls[callIndex+i] = puts.getPendingWrite(i)
	}
	r.host.ContinueTicks()
}

// GetSteadyStatus is GetRaftStatus for the result of BeginSteadyState, and does not end it.
func (r *Replica) GetSteadyStatus(state *SteadyState) consensus.Status {
	status := r.group.GetStatus()
	status.LastIndex, status.Commit = state.LastIndex, state.Commit
	return status
}

// PrefetchMerge starts loading what MergeSteadyState uses beyond the replica's own fields.
func (r *Replica) PrefetchMerge(state *SteadyState) {
	unapplied := state.Stage.listUnapplied()
	r.deduplicator.Prefetch(len(unapplied))
	r.memtables[0].PrefetchCounts()
	prefetch.LoadAll(unapplied[:min(len(unapplied), 2*steadyGroupLength)])
}

// GetMinSteadyEntryCount returns the number of entries below which a steady state costs more than it saves.
func (o *Options) GetMinSteadyEntryCount() int {
	const divisor = 16
	return cmp.Or(o.FrequentWriteCount, defaultFrequentWriteCount) / divisor
}
