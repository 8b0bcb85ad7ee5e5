package consensus

import "github.com/curlew-grid/tierkv/internal/keyspace"

// Two replicas commit different entries at one index only if a voter has served from a disk that was rolled back (I11).

// conflictFlag is the Context of a rejection that asks for a snapshot in place of committed entries.
const conflictFlag = 1

// GetConflictIndex returns an index at which this replica and a leader have committed different entries, or zero.
// Until the next Reset, the replica then acknowledges nothing and does not campaign.
func (c *Core) GetConflictIndex() keyspace.LogIndex { return c.conflictIndex }

// CompareCommitted takes an entry that another replica has committed, and records a conflict if this one has committed another.
func (c *Core) CompareCommitted(position Position) {
	if c.conflictIndex != 0 || position.Index > c.state.Commit || c.role == RoleLeader {
		return
	}
	term, isRetained := c.log.getTerm(position.Index)
	if isRetained && term != position.Term || !isRetained && position.Term > c.log.getStart().Term {
		c.conflictIndex, c.acknowledgedIndex = position.Index, 0
	}
}

// detectConflict sets conflictIndex if the append proves one. An entry that the leader has not committed proves
// nothing, since a replica can learn of a commit from a later leader without learning its term.
func (c *Core) detectConflict(message *Message) bool {
	position, lastIndex := Position{Index: message.Index, Term: message.LogTerm}, min(c.state.Commit, message.Commit)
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
