package consensus

import "github.com/curlew-grid/tierkv/internal/base/keyspace"

// Flow control of a leader toward one member.
const (
	maxAppendBytes   = 256 << 10
	maxInflightBytes = 8 << 20
	// A member that is short of disk space or memory drops the end of a burst, and the leader must send it again.
	// After a loss the window therefore restarts at minWindowBytes, and grows by a share of the acknowledged bytes.
	minWindowBytes      = 64 << 10
	windowGrowthDivisor = 4
)

type replicationMode uint8

const (
	// modeProbe sends one append at a time until the member's log is found to match.
	modeProbe replicationMode = iota
	// modeStream sends entries as they are appended.
	modeStream
	// modeSnapshot sends nothing until the member has a snapshot.
	modeSnapshot
)

// memberProgress is a leader's record of one member.
type memberProgress struct {
	match, next keyspace.LogIndex
	// commit is the member's last reported commit index. It can fall, because a member that restarts forgets what it did not persist.
	commit      keyspace.LogIndex
	readContext uint64
	// inflightBytes is the size of the streamed entries after match.
	inflightBytes int32
	// windowReduction is what a recent loss subtracts from maxInflightBytes.
	windowReduction int32
	id              keyspace.ReplicaID
	mode            replicationMode
	// isPaused is set in modeProbe until the member responds.
	isPaused bool
	// isLossSuspected makes the next heartbeat response test the stream with an empty append. The heartbeats of reads do not set it.
	isLossSuspected bool
	// isSnapshotPending is set from naming a SnapshotTarget until its report.
	isSnapshotPending bool
}

// GetWireBytes estimates the size of entries in a message.
func GetWireBytes(entries []Entry) int64 {
	return sumDataBytes(entries) + int64(len(entries))*entryOverheadBytes
}

// GetEntryWireBytes is GetWireBytes for one entry with dataSize bytes.
func GetEntryWireBytes(dataSize int) int64 { return int64(dataSize) + entryOverheadBytes }

func (p *memberProgress) startProbing(nextIndex keyspace.LogIndex, isPaused bool) {
	p.mode, p.next, p.inflightBytes, p.isPaused = modeProbe, max(nextIndex, p.match+1), 0, isPaused
}

// getSendableBytes returns the size limit of the next append. It is not positive while the window is full.
func (p *memberProgress) getSendableBytes() int64 {
	return int64(min(maxInflightBytes-p.windowReduction-p.inflightBytes, maxAppendBytes))
}

func (p *memberProgress) needsAppend(lastIndex keyspace.LogIndex) bool {
	return p.mode == modeProbe && !p.isPaused || p.mode == modeStream && p.next <= lastIndex && p.getSendableBytes() > 0
}

// recordSent follows an append in modeStream that ends at last.
func (p *memberProgress) recordSent(last keyspace.LogIndex, byteCount int64) {
	p.next, p.inflightBytes = last+1, p.inflightBytes+int32(byteCount)
}

// releaseWindow records that the member has acknowledged byteCount of the streamed bytes.
func (p *memberProgress) releaseWindow(byteCount int32) {
	p.inflightBytes = max(p.inflightBytes-byteCount, 0)
	p.windowReduction = max(p.windowReduction-byteCount/windowGrowthDivisor, 0)
}

// newAppend returns the append of the entries in (after, last].
func (c *Core) newAppend(to keyspace.ReplicaID, after, last keyspace.LogIndex) Message {
	term, _ := c.log.getTerm(after)
	message := Message{Kind: MessageAppend, From: c.id, To: to, Term: c.state.Term, Index: after, LogTerm: term, Commit: c.state.Commit}
	if last > after {
		message.Entries = c.log.getEntries(after, last)
	}
	return message
}

// takeAppend outputs the member's next append, and returns its last index and size.
// It takes at least one entry, if there is one.
func (c *Core) takeAppend(p *memberProgress, output *Output) (last keyspace.LogIndex, byteCount int64) {
	to, after, maxBytes := p.id, p.next-1, p.getSendableBytes()
	if after < c.log.compacted.Index {
		packed := c.log.packed.newAppend(to, after, maxBytes)
		output.PackedAppends = append(output.PackedAppends, packed)
		return c.log.packed.blocks[packed.endBlock-1].last.Index, packed.WireBytes
	}
	last = after
	for entries := c.log.getEntries(after, c.log.getLastIndex()); len(entries) > 0 && byteCount < maxBytes; entries = entries[1:] {
		last, byteCount = last+1, byteCount+GetWireBytes(entries[:1])
	}
	output.Messages = append(output.Messages, c.newAppend(to, after, last))
	return last, byteCount
}

func (c *Core) takeAppends(p *memberProgress, output *Output) {
	for p.needsAppend(c.log.getLastIndex()) {
		if start := c.log.getStart(); p.next <= start.Index {
			// Remembering the index lets a successful report resume from there.
			p.mode, p.next = modeSnapshot, start.Index+1
			if !p.isSnapshotPending {
				p.isSnapshotPending, output.SnapshotTargets = true, append(output.SnapshotTargets, p.id)
			}
			return
		}
		last, byteCount := c.takeAppend(p, output)
		if p.mode == modeProbe {
			p.isPaused = true
		} else {
			p.recordSent(last, byteCount)
		}
	}
}

func (c *Core) handleResponse(message *Message) {
	p := c.findProgress(message.From)
	if p == nil {
		return
	}
	p.commit = message.Commit
	switch {
	case message.Kind == MessageHeartbeatResponse:
		p.readContext = max(p.readContext, min(message.Context, c.leadership.lastReadContext))
		c.resumeReplication(p)
	case message.IsRejected:
		c.handleRejection(p, message)
	default:
		c.handleAcknowledgement(p, message.Index)
	}
}

// resumeReplication restarts whatever a lost message may have stopped, now that the member has responded.
func (c *Core) resumeReplication(p *memberProgress) {
	compactedIndex, isLossSuspected := c.log.getStart().Index, p.isLossSuspected
	p.isPaused, p.isLossSuspected = false, false
	switch {
	case p.match < compactedIndex && p.commit >= compactedIndex && p.mode != modeStream:
		// The member reached the retained log without this leader, through a snapshot or by applying a split.
		p.startProbing(compactedIndex+1, false)
	case p.mode != modeStream || !isLossSuspected || p.match == c.log.getLastIndex():
	case p.next <= compactedIndex:
		p.startProbing(p.next, false)
	default:
		c.queueMessage(c.newAppend(p.id, p.next-1, p.next-1))
	}
}

func (c *Core) handleRejection(p *memberProgress, rejection *Message) {
	switch {
	case rejection.Context == conflictFlag:
		if p.mode != modeSnapshot {
			// The member's acknowledgements were for other entries, and only a snapshot replaces committed ones.
			p.match = 0
			p.startProbing(1, false)
		}
	case p.mode == modeStream && rejection.Index > p.match:
		p.windowReduction = maxInflightBytes - minWindowBytes
		p.startProbing(p.match+1, false)
	case p.mode == modeProbe && rejection.Index == p.next-1:
		hintIndex := rejection.RejectHint
		if rejection.LogTerm != 0 {
			hintIndex, _ = c.log.findPossibleMatch(hintIndex, rejection.LogTerm)
		}
		p.startProbing(min(rejection.Index, hintIndex+1), false)
	}
}

func (c *Core) handleAcknowledgement(p *memberProgress, index keyspace.LogIndex) {
	if index < p.match || index == p.match && p.mode != modeProbe {
		return
	}
	compactedIndex := c.log.getStart().Index
	switch {
	case p.mode != modeStream && index >= compactedIndex:
		p.mode, p.next, p.inflightBytes = modeStream, index+1, 0
	case p.mode == modeProbe:
		p.startProbing(index+1, false)
	case p.mode == modeSnapshot:
	case index+1 >= p.next || p.match < compactedIndex:
		p.next = max(p.next, index+1)
		p.releaseWindow(p.inflightBytes)
	default:
		p.releaseWindow(c.sumReleasedBytes(p, index))
	}
	if p.match = index; index > c.state.Commit {
		c.advanceCommit()
	}
	c.continueTransfer(p)
}

func (c *Core) ReportUnreachable(to keyspace.ReplicaID) {
	if p := c.findProgress(to); p != nil && p.mode == modeStream {
		p.startProbing(p.match+1, true)
	}
}

// IsProbing reports whether the leader still looks for the end of the member's log, with one append at a time.
func (c *Core) IsProbing(id keyspace.ReplicaID) bool {
	p := c.findProgress(id)
	return p != nil && p.mode == modeProbe
}

// ResumeProbe repeats a probe that the owner did not send.
func (c *Core) ResumeProbe(id keyspace.ReplicaID) {
	if p := c.findProgress(id); p != nil {
		p.isPaused = false
	}
}

func (c *Core) ReportSnapshot(to keyspace.ReplicaID, isSuccess bool) {
	p := c.findProgress(to)
	if p == nil {
		return
	}
	p.isSnapshotPending = false
	switch {
	case p.mode != modeSnapshot:
	case isSuccess:
		// The response shows how far the snapshot went, in case the log was compacted again meanwhile.
		p.startProbing(p.next, true)
		c.leadership.needsHeartbeats = true
	default:
		p.startProbing(p.match+1, true)
	}
}

// IsAwaitingSnapshot reports whether the leader sends the member nothing until ReportSnapshot.
func (c *Core) IsAwaitingSnapshot(id keyspace.ReplicaID) bool {
	p := c.findProgress(id)
	return p != nil && p.mode == modeSnapshot && p.isSnapshotPending
}
