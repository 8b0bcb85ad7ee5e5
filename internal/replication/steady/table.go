package steady

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

const (
	// maxDueCount due logs are merged together, so that their cache misses overlap.
	maxDueCount = 16
	// maxBackoffCount bounds the attempts that are refused after logs that closed too early.
	maxBackoffCount = 63
)

// Host is the worker that has a Table.
type Host interface {
	// IsNodeHealthy reports whether a node is alive and has disk space. The result is constant during a batch.
	IsNodeHealthy(nodeID keyspace.NodeID) bool
	// AdmitProposal reserves disk space for an entry, and reports whether there is any.
	AdmitProposal(byteCount int64) bool
	// AcknowledgePuts answers puts with kv.StatusOK.
	AcknowledgePuts(rangeID keyspace.RangeID, puts replica.Puts)
	// SendHeartbeat sends a heartbeat or its response. It keeps no reference to envelope.
	SendHeartbeat(to keyspace.NodeID, envelope *replica.Envelope)
}

// Owner is the host's record of one replica.
type Owner interface {
	// GetReplica returns the same replica each time.
	GetReplica() *replica.Replica
	// CanOpenSteadyLog is false while the replica has unprocessed events, or needs checks that a log lacks.
	CanOpenSteadyLog() bool
	// RecordOpenedLog keeps the WAL records of the entries from firstIndex on. It returns the range's last open frame.
	RecordOpenedLog(firstIndex keyspace.LogIndex) stream.FrameNumber
	// RecordMergedLog follows Replica.MergeSteadyState for entries of dataSize bytes.
	RecordMergedLog(dataSize int, lastFrame stream.FrameNumber)
	// ContinueTicks is as in replica.Host. The replica of an open log gets no ticks.
	ContinueTicks()
	// PrefetchMerge starts loading the owner and the replica, without reading either.
	PrefetchMerge(isLeader bool)
}

// Options is what a Table needs from its worker.
type Options struct {
	Host    Host
	Sender  *Sender
	Scratch *replica.Scratch
	// RangeIDStride is the distance between the worker's range IDs.
	RangeIDStride int
	// TickInterval is the least time between two calls of Tick.
	TickInterval time.Duration
	// MinEntryCount is the number of entries below which a log has cost more than it saved.
	MinEntryCount int
}

// Table holds the logs of one worker.
type Table struct {
	Options
	Counts Counts

	index     logIndex
	logs      []*Log
	openCount int
	// spare takes the state of the next range without a log.
	spare *Log
	// due holds the logs that MergeDueLogs merges once isUrgent is set.
	due      []*Log
	isUrgent bool
	// dueEntryCount counts the entries that have found their log due.
	dueEntryCount int

	tickCount int
	// frameLatency is the time that the last frame took until it had a quorum.
	frameLatency time.Duration
	// healthyQuorum is the last one that was found healthy in this batch.
	healthyQuorum quorumKey

	remainingIndexes []int
	envelope         replica.Envelope
	message          consensus.Message
}

// NewTable returns a table without logs.
func NewTable(options Options) *Table {
	t := &Table{Options: options, index: newLogIndex(options.RangeIDStride)}
	t.envelope.Message = &t.message
	return t
}

// BeginBatch precedes each batch of events.
func (t *Table) BeginBatch() { t.healthyQuorum = quorumKey{} }

// OpenLog returns nil if the owner's replica must handle its next entry itself. Its log must not be open.
func (t *Table) OpenLog(rangeID keyspace.RangeID, owner Owner) *Log {
	l := t.FindLog(rangeID)
	isNew := l == nil
	if isNew {
		if t.spare == nil {
			t.spare = new(Log)
		}
		l = t.spare
		l.rangeID, l.owner, l.replica = rangeID, owner, owner.GetReplica()
	}
	if l.owner != owner {
		invariant.Fail("I9", "the steady log of range %d belongs to a removed replica", rangeID)
	}
	if l.skipCount > 0 {
		l.skipCount--
		return nil
	}
	if !t.beginState(l) {
		return nil
	}
	if isNew {
		t.spare = nil
		l.tableIndex = int32(len(t.logs))
		t.logs = append(t.logs, l)
		t.index.addLog(l)
	}
	l.openedIndex = l.state.LastIndex
	l.flags &^= flagIdle
	return l
}

func (t *Table) beginState(l *Log) (isOpen bool) {
	if !l.owner.CanOpenSteadyLog() || !l.replica.BeginSteadyState(&l.state, t.Scratch) {
		return false
	}
	// A checkpoint closes the log first, so this covers all entries until the next merge.
	l.frameNumber = l.owner.RecordOpenedLog(l.state.LastIndex + 1)
	l.dataSize, l.scanCount = 0, 0
	l.flags = l.flags&^flagProposal | flagOpen
	if l.isLeader() {
		l.proposalIndex = l.replica.GetFirstProposalIndex()
		if l.proposalIndex <= l.state.LastIndex {
			l.flags |= flagProposal
		}
	}
	t.openCount++
	return true
}

// mergeState gives the end of the log back to its replica, and serves a confirmed read.
// Either beginState or resumeReplica must succeed it.
func (t *Table) mergeState(l *Log) {
	l.flags &^= flagOpen
	t.openCount--
	l.replica.MergeSteadyState(&l.state, int(l.dataSize), t.Scratch)
	l.owner.RecordMergedLog(int(l.dataSize), l.frameNumber)
	if l.hasConfirmedRead() {
		l.replica.ServeConfirmedRead(l.takeRead())
	}
}

// resumeReplica hands the timers of a merged log back to its replica, and an unconfirmed read, which gets a new round.
func (t *Table) resumeReplica(l *Log, cause Cause) {
	t.Counts.Closes[cause]++
	if int(l.state.LastIndex-l.openedIndex) >= t.MinEntryCount {
		l.backoffCount = 0
	} else {
		l.backoffCount = min(2*l.backoffCount+1, maxBackoffCount)
	}
	l.skipCount = l.backoffCount
	if l.isLeader() {
		l.owner.ContinueTicks()
	}
	if l.hasFlag(flagRead) {
		l.replica.HandleCall(l.takeRead())
	}
}

// CloseLog does nothing if l is nil or closed. It sends and persists nothing.
func (t *Table) CloseLog(l *Log, cause Cause) {
	if l.IsOpen() {
		t.mergeState(l)
		t.resumeReplica(l, cause)
	}
}

// CloseLogs closes all logs.
func (t *Table) CloseLogs(cause Cause) {
	for i := 0; t.openCount > 0; i++ {
		t.CloseLog(t.logs[i], cause)
	}
}

// RemoveLog precedes the removal of a range's replica. Frames may still refer to its log.
func (t *Table) RemoveLog(rangeID keyspace.RangeID) {
	t.spare = nil
	l := t.FindLog(rangeID)
	if l == nil {
		return
	}
	t.CloseLog(l, CauseTask)
	t.index.removeLog(l)
	last := len(t.logs) - 1
	t.logs[last].tableIndex = l.tableIndex
	t.logs[l.tableIndex] = t.logs[last]
	t.logs[last] = nil
	t.logs = t.logs[:last]
}

// markUrgent makes HasUrgentLogs true, since a call waits for the merge of l.
func (t *Table) markUrgent(l *Log) {
	t.markDue(l)
	t.isUrgent = true
}

// markDue lets l wait for further due logs.
func (t *Table) markDue(l *Log) {
	if !l.hasFlag(flagDue) {
		l.flags |= flagDue
		t.due = append(t.due, l)
		prefetch.LoadValue(l)
	}
	// A hot range must not wait for others until its stage is full.
	t.dueEntryCount++
	t.isUrgent = t.isUrgent || t.dueEntryCount > maxDueCount
}

// HasUrgentLogs reports whether the host must call MergeDueLogs before the end of its batch.
func (t *Table) HasUrgentLogs() bool { return t.isUrgent }

// MergeDueLogs applies the committed writes of the due logs, which stay open if they can.
func (t *Table) MergeDueLogs() {
	due := t.due
	loadReplica := func(index int) {
		if l := due[index]; l.IsOpen() {
			l.owner.PrefetchMerge(l.isLeader())
			if l.hasFlag(flagRead) {
				prefetch.AcquireValue(l.read.call)
			}
		}
	}
	loadContents := func(index int) {
		if l := due[index]; l.IsOpen() {
			l.replica.PrefetchMerge(&l.state)
		}
	}
	for index := range prefetch.Iterate(len(due), loadReplica, loadContents) {
		l := due[index]
		l.flags &^= flagDue
		if l.IsOpen() {
			t.mergeLog(l)
		}
	}
	clear(due)
	t.due, t.dueEntryCount = due[:0], 0
	t.isUrgent = false
}

// mergeLog keeps flagIdle. Reads alone must not keep a log open, since only the replica's ticks repeat a lost append.
func (t *Table) mergeLog(l *Log) {
	followers := l.state.Progress.Followers
	t.mergeState(l)
	if !t.beginState(l) {
		t.resumeReplica(l, CauseMerge)
	} else if l.hasFlag(flagRead) && l.state.Progress.Followers != followers {
		invariant.Fail("I9", "the followers of range %d changed from %v during a read", l.rangeID, followers)
	}
}
