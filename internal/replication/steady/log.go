// Package steady keeps the ends of a worker's busy logs outside their replicas, so that an entry touches three or five
// cache lines instead of 25. README.md has the protocol and its invariants. The package does no I/O, starts no task and
// reads no clock. It is not thread-safe.
package steady

import (
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

const (
	cacheLineSize = 64
	// logLineCount is a size class of the allocator, which aligns each Log and packs them densely.
	logLineCount = 6

	// These are the cache lines of a Log that an event uses.
	followerLines prefetch.LineSet = 0b00111
	leaderLines   prefetch.LineSet = 0b11111
	responseLines prefetch.LineSet = 0b10001
	messageLines  prefetch.LineSet = 0b111001
)

type logFlags uint8

const (
	flagOpen logFlags = 1 << iota
	// flagDue is set while the log is in Table.due.
	flagDue
	// flagIdle is set by each scan, and cleared by each entry.
	flagIdle
	// flagRead is set while Log.read has a call.
	flagRead
	// flagProposal is set while the replica holds calls of its own.
	flagProposal
)

// Log is the end of one range's log. It lives as long as the replica, and is open or closed.
type Log struct {
	rangeID keyspace.RangeID
	// dataSize is that of the entries since the last merge.
	dataSize    uint32
	frameNumber stream.FrameNumber
	flags       logFlags
	// scanCount counts the scans since the last merge.
	scanCount uint8
	state     replica.SteadyState

	owner   Owner
	replica *replica.Replica
	// proposalIndex is the first entry for which the replica holds a call.
	proposalIndex keyspace.LogIndex
	// openedIndex was the last index when the log was opened. Merges leave it alone.
	openedIndex keyspace.LogIndex
	read        pendingRead
	// tableIndex is the log's index in Table.logs.
	tableIndex int32
	// skipCount is the number of attempts to open the log that are still refused, and backoffCount its initial value.
	skipCount, backoffCount uint8
}

// The sets of lines depend on this layout.
var (
	_ = [1]struct{}{}[unsafe.Offsetof(Log{}.state)+unsafe.Offsetof(replica.SteadyState{}.Span)-cacheLineSize]
	_ = [1]struct{}{}[unsafe.Offsetof(Log{}.state)+unsafe.Offsetof(replica.SteadyState{}.Progress)-4*cacheLineSize]
	_ = [1]struct{}{}[unsafe.Sizeof(Log{})-logLineCount*cacheLineSize]
)

func (l *Log) hasFlag(flag logFlags) bool { return l.flags&flag != 0 }

// IsOpen reports whether the log has the end of its range's log. l may be nil.
func (l *Log) IsOpen() bool { return l != nil && l.hasFlag(flagOpen) }

// IsOpenLeader reports whether the log is open on the range's leader. l may be nil.
func (l *Log) IsOpenLeader() bool { return l.IsOpen() && l.isLeader() }

func (l *Log) isLeader() bool { return l.state.ID == l.state.Leader }

// GetStatus returns the Raft state of an open log, and a leader's record of its followers.
func (l *Log) GetStatus() (status consensus.Status, progress consensus.SteadyProgress) {
	if l.isLeader() {
		progress = l.state.Progress
	}
	return l.replica.GetSteadyStatus(&l.state), progress
}

// PrefetchAppend starts loading the memory that an entry of size bytes will fill in an open log.
func (l *Log) PrefetchAppend(size int) { l.state.Stage.PrefetchAppend(size) }

// PrefetchMessage starts loading what a get, a heartbeat or its response uses. l may be nil.
func (l *Log) PrefetchMessage() {
	if l != nil {
		prefetch.LoadLines(l, messageLines)
	}
}

func (l *Log) canAppend(batch *rangestate.WriteBatch) bool {
	return l.state.Stage.CanAddBatch(batch, &l.state.Span)
}

// appendBatch adds an entry that canAppend has admitted.
func (t *Table) appendBatch(l *Log, batch *rangestate.WriteBatch) {
	l.state.Stage.AddBatch(batch)
	l.state.LastIndex++
	l.dataSize += uint32(batch.Size)
	l.flags &^= flagIdle
	t.Counts.Entries++
	if l.state.Stage.IsMergeDue() {
		t.markDue(l)
	}
}

// AcceptAppend is Replica.AcceptStreamAppend for a log that may be nil or closed. A refusal has no effect.
func (t *Table) AcceptAppend(
	l *Log, a *stream.Append, batch *rangestate.WriteBatch, followerIndex int,
) (vote keyspace.ReplicaID, isAccepted bool) {
	if !l.IsOpen() || !l.isContinuedBy(a, followerIndex) || !l.canAppend(batch) {
		return 0, false
	}
	l.state.Commit = a.Commit
	l.state.ReplicatedIndex = max(l.state.ReplicatedIndex, a.ReplicatedIndex)
	t.appendBatch(l, batch)
	return l.state.Vote, true
}

// isContinuedBy reports whether a is the next append of a follower's leader.
func (l *Log) isContinuedBy(a *stream.Append, followerIndex int) bool {
	switch state := &l.state; {
	case l.isLeader() || a.Followers[followerIndex] != state.ID || a.GroupID != state.GroupID:
		return false
	case a.Term != state.Term || a.Leader != state.Leader:
		return false
	case a.PreviousIndex != state.LastIndex:
		return false
	default:
		return a.Commit >= state.Commit && a.Commit <= a.PreviousIndex
	}
}

// pendingRead is the get that waits for a leader's round of heartbeats.
type pendingRead struct {
	call *kv.Call
	// startTick is the low bits of Table.tickCount at the start of the round.
	startTick uint32
	// confirmers have answered the round.
	confirmers consensus.MemberSet
}
