package consensus

import "github.com/curlew-grid/tierkv/internal/base/keyspace"

// A staged entry is one whose data the owner keeps, in a form of its own, so the log only counts it. The staged entries are
// the whole log, have the term of the entry before them, and change no members. A call that needs their data, or appends
// an ordinary entry, first makes them all ordinary ones.

// EntryStage keeps the data of staged entries.
type EntryStage interface {
	// TakeEntries passes the data of all staged entries to add, oldest first, and forgets them. The log then owns the data.
	TakeEntries(add func(data []byte))
}

// unstageEntries makes the staged entries ordinary ones.
func (l *entryLog) unstageEntries() {
	l.stagedCount = 0
	l.stage.TakeEntries(func(data []byte) {
		l.appendEntry(Entry{Index: l.getLastIndex() + 1, Term: l.compacted.Term, Data: data})
	})
}

// UnstageEntries calls Config.Stage if there are staged entries.
func (c *Core) UnstageEntries() {
	if c.log.stagedCount > 0 {
		c.log.unstageEntries()
	}
}

// CountStaged returns the number of staged entries. After CompactLog, the owner forgets the oldest ones beyond that number.
func (c *Core) CountStaged() int { return c.log.stagedCount }

// CanStageEntry reports whether the next entry of the current term may be a staged one.
func (c *Core) CanStageEntry() bool {
	return len(c.log.buffer) == c.log.offset && c.log.packed == nil && c.log.compacted.Term == c.state.Term
}

// ProposeStaged is Propose for a staged entry. CanProposeAfter and CanStageEntry must be true.
func (c *Core) ProposeStaged() Position {
	c.log.stagedCount++
	return c.log.getLastPosition()
}

// AppendStagedEntry is AppendStreamEntry for a staged entry. CanStageEntry must be true.
func (c *Core) AppendStagedEntry() {
	c.log.stagedCount++
	c.writtenIndex++
}

// sumReleasedBytes returns the share of a member's inflight bytes that an acknowledgement of index releases.
func (c *Core) sumReleasedBytes(p *memberProgress, index keyspace.LogIndex) int32 {
	if c.log.stagedCount > 0 {
		// The sizes of staged entries are unknown here, but small. The last acknowledgement releases the remainder.
		return int32(int64(p.inflightBytes) * int64(index-p.match) / int64(p.next-1-p.match))
	}
	return int32(c.log.sumWireBytes(p.match, index))
}
