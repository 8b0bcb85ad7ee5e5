package steady

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

// Entry is what a leader keeps of an append in a frame. It has no Data.
type Entry struct {
	stream.Append
	// Owner and Token are set if the replica has proposed the entry, or has adopted it.
	Owner Owner
	Token replica.SyncToken

	log *Log
	// call is that of the entry's unanswered puts, which pin the frame. Their tags are in the frame.
	call               *kv.Call
	firstTagIndex      uint32
	putCount, dataSize uint16
}

// Frame is a sent frame of a worker.
type Frame = stream.SentFrame[Entry]

// Sender builds the frames of a worker.
type Sender = stream.Sender[Entry]

// takePuts returns the entry's unanswered puts, which the caller answers. They are valid until the frame is forgotten.
func (e *Entry) takePuts(frame *Frame) replica.Puts {
	if e.call == nil {
		return replica.Puts{}
	}
	puts := replica.Puts{Call: e.call, Tags: frame.Tags[e.firstTagIndex:][:e.putCount], DataSize: int(e.dataSize)}
	e.call = nil
	frame.PinCount--
	return puts
}

// Proposal is puts that have passed the checks which concern no range. Its Batch has a horizon.
type Proposal struct {
	// Call has the fields that the puts share.
	Call *kv.Call
	Run  *replica.PutRun
	// DataSize is the sum of the sizes of the keys and values.
	DataSize           int
	RequiredVoterCount int
}

// quorumKey is what hasHealthyQuorum depends on.
type quorumKey struct {
	nodes      consensus.FollowerNodes
	voters     consensus.MemberSet
	voterCount uint8
}

// hasHealthyQuorum is the first case of Replica.checkHeadroom, on a node that is healthy itself.
func (t *Table) hasHealthyQuorum(l *Log) bool {
	progress := &l.state.Progress
	key := quorumKey{l.state.Nodes, progress.Voters, progress.VoterCount}
	if key == t.healthyQuorum {
		return true
	}
	healthy := consensus.MemberSet(1 << consensus.OwnMatchIndex)
	for i, nodeID := range l.state.Nodes[:progress.FollowerCount] {
		if t.Host.IsNodeHealthy(nodeID) {
			healthy |= 1 << i
		}
	}
	if !progress.HasQuorum(healthy) {
		return false
	}
	t.healthyQuorum = key
	return true
}

func (t *Table) canPropose(l *Log, proposal *Proposal) bool {
	switch {
	case proposal.Call.DeduplicationTime < l.state.MinSuccessStamp:
		// Only apply can tell whether such a put has expired, or has the ID of a write whose condition failed.
		return false
	case int(l.state.Progress.VoterCount) < proposal.RequiredVoterCount:
		return false
	default:
		return t.hasHealthyQuorum(l) && l.canAppend(&proposal.Run.Batch)
	}
}

// ProposePuts appends an entry to a log with IsOpenLeader, and adds it to a frame. A refusal has no effect.
// The puts are acknowledged once the entry is committed, or their replica adopts them.
func (t *Table) ProposePuts(l *Log, proposal *Proposal) (isProposed bool) {
	if !t.canPropose(l, proposal) {
		return false
	}
	state, run := &l.state, proposal.Run
	frame := t.Sender.EnsureFrame(&state.Nodes)
	if frame == nil || !t.Host.AdmitProposal(replica.EstimateLogBytes(len(run.Tags), proposal.DataSize)) {
		return false
	}
	entry := t.Sender.AddEntry(frame, run.Batch.Size, state.Progress.GetQuorumSize(), &l.frameNumber)
	entry.log, entry.call = l, proposal.Call
	entry.firstTagIndex = uint32(len(frame.Sent.Tags))
	entry.putCount, entry.dataSize = uint16(len(run.Tags)), uint16(proposal.DataSize)
	for _, tag := range run.Tags { //nolint:staticcheck // A run has a few tags, for which a call of memmove is slower.
		frame.Sent.Tags = append(frame.Sent.Tags, tag)
	}
	frame.Sent.PinCount++
	state.ReplicatedIndex = max(state.ReplicatedIndex, state.Progress.FindReplicatedIndex(state.Commit))
	state.MinSuccessStamp = max(state.MinSuccessStamp, run.Batch.Horizon)
	l.describeNextAppend(&entry.Append)
	frame.EncodeAppend(&entry.Append, &run.Batch, state.Vote)
	t.appendBatch(l, &run.Batch)
	return true
}

// describeNextAppend assigns field by field: a copy of a whole struct would wait for the stores that built it.
func (l *Log) describeNextAppend(a *stream.Append) {
	a.RangeID = l.rangeID
	a.GroupID = l.state.GroupID
	a.ReplicatedIndex = l.state.ReplicatedIndex
	a.Leader = l.state.ID
	a.Followers = l.state.Progress.Followers
	a.Term = l.state.Term
	a.PreviousIndex = l.state.LastIndex
	a.Commit = l.state.Commit
}

// isProposerOf reports whether the log is open, and leads the term of a with the same followers.
func (l *Log) isProposerOf(a *stream.Append) bool {
	if !l.IsOpenLeader() {
		return false
	}
	isSameLeader := a.Term == l.state.Term && a.Leader == l.state.ID && a.GroupID == l.state.GroupID
	return isSameLeader && a.Followers == l.state.Progress.Followers
}

// DeliverResponses gives the new responses of a frame to the open logs, and acknowledges the puts that they commit.
// It returns the indexes of the other entries, whose replicas must get the responses. Those entries have an Owner,
// and their logs are closed. The result is valid until the next call.
func (t *Table) DeliverResponses(frame *Frame, now time.Time) (remainingIndexes []int) {
	if frame.HasNewQuorum() {
		t.frameLatency = now.Sub(frame.SentAt)
	}
	t.loadLogs(frame.Entries)
	remainingIndexes = t.remainingIndexes[:0]
	for index := range frame.Entries {
		if entry := &frame.Entries[index]; entry.log.isProposerOf(&entry.Append) {
			t.recordResponses(frame, index)
		} else {
			t.returnEntry(frame, entry, CauseResponse)
			remainingIndexes = append(remainingIndexes, index)
		}
	}
	t.remainingIndexes = remainingIndexes
	return remainingIndexes
}

// loadLogs also finds the logs that were opened after their replicas had proposed entries.
func (t *Table) loadLogs(entries []Entry) {
	if len(t.logs) == 0 {
		return
	}
	prefetch.LoadAll(entries)
	for i := range entries {
		entry := &entries[i]
		if entry.log == nil {
			entry.log = t.FindLog(entry.RangeID)
		}
		if entry.log != nil {
			prefetch.LoadLines(entry.log, responseLines)
		}
	}
}

// recordResponses handles those to one entry whose log has proposed it.
func (t *Table) recordResponses(frame *Frame, index int) {
	entry := &frame.Entries[index]
	l, entryIndex := entry.log, entry.PreviousIndex+1
	if entryIndex > l.state.LastIndex {
		invariant.Fail("I9", "range %d has sent entry %d, but its log ends at %d", l.rangeID, entryIndex, l.state.LastIndex)
	}
	progress, isRefused := &l.state.Progress, false
	for i := range int(progress.FollowerCount) {
		if frame.Accepted[i].Contains(index) {
			progress.Match[i] = max(progress.Match[i], entryIndex)
		} else if frame.HasNewAnswer[i] {
			isRefused = true
		}
	}
	if frame.HasNewSync {
		progress.Match[consensus.OwnMatchIndex] = max(progress.Match[consensus.OwnMatchIndex], entryIndex)
	}
	if entryIndex > l.state.Commit {
		l.state.Commit = progress.FindCommitIndex(l.state.Commit)
	}
	if l.hasFlag(flagProposal) && l.state.Commit >= l.proposalIndex {
		t.markUrgent(l)
	}
	switch {
	case entry.call == nil:
	case l.state.Commit >= entryIndex:
		t.Host.AcknowledgePuts(entry.RangeID, entry.takePuts(frame))
	case isRefused:
		// The follower answers with a message of its own, which may commit the entry without this frame.
		t.returnEntry(frame, entry, CauseResponse)
	}
}

// returnEntry closes the entry's log, and makes the entry one that its replica has proposed.
func (t *Table) returnEntry(frame *Frame, entry *Entry, cause Cause) {
	t.CloseLog(entry.log, cause)
	if entry.Owner == nil {
		entry.Owner = entry.log.owner
		entry.Token = entry.log.replica.AdoptEntry(&entry.Append, entry.takePuts(frame))
	}
}
