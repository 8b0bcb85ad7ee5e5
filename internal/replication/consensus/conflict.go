package consensus

import "github.com/curlew-grid/tierkv/internal/base/keyspace"

// Two replicas commit different entries at one index only if a voter has served from a disk that was rolled back (I11).

// conflictFlag is the Context of a rejection that asks for a snapshot in place of committed entries.
const conflictFlag = 1

// GetConflictIndex returns an index at which a leader has another entry than this replica has committed, or zero.
// Until the next Reset, the replica then acknowledges nothing and does not campaign.
func (c *Core) GetConflictIndex() keyspace.LogIndex { return c.conflictIndex }

// CompareCommitted takes an entry that another replica has committed, and records a conflict if this one has committed another.
func (c *Core) CompareCommitted(position Position) {
	if c.conflictIndex != 0 || position.Index > c.state.Commit || c.role == RoleLeader {
		return
	}
	term, isRetained := c.log.getTerm(position.Index)
	if isRetained && term != position.Term || !isRetained && position.Term > c.log.getStart().Term {
		c.conflictIndex, c.repairIndex, c.acknowledgedIndex = position.Index, position.Index, 0
	}
}

// GetRepairIndex returns the least index of a snapshot that ends the conflict.
func (c *Core) GetRepairIndex() keyspace.LogIndex { return c.repairIndex }

// CompareUncommitted precedes the Step of an append, and records a conflict with an entry that its leader has not committed yet.
// A leader has all that was committed up to its term, and may be unable to commit more without this replica.
//
// After MarkCommitted, the sender may instead be a deposed leader. If a restart hides that, the snapshot still loses nothing,
// since a majority without this replica has committed the entries.
func (c *Core) CompareUncommitted(message *Message) {
	if message.Commit < c.state.Commit && message.Term >= c.state.Term && !c.hasMarkedCommit && c.conflictIndex == 0 &&
		c.isUsable(message) && c.detectConflict(message, c.state.Commit) {
		c.repairIndex = min(c.conflictIndex, message.Commit)
	}
}

// detectConflict sets conflictIndex if the append differs from the committed entries up to lastIndex.
func (c *Core) detectConflict(message *Message, lastIndex keyspace.LogIndex) bool {
	position := Position{Index: message.Index, Term: message.LogTerm}
	for i := 0; position.Index <= lastIndex; i++ {
		if c.CompareCommitted(position); c.conflictIndex != 0 {
			return true
		}
		if i == len(message.Entries) {
			break
		}
		position = Position{Index: message.Entries[i].Index, Term: message.Entries[i].Term}
	}
	return false
}
