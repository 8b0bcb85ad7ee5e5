package consensus

import (
	"cmp"
	"math"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// UnknownPosition is a VoteLowerBound.Last that no log reaches. Only a leader can bring the replica to such a floor.
var UnknownPosition = Position{Term: math.MaxUint64}

// VoteLowerBound bounds what a replica can have promised on a disk that was since rolled back: no vote after Term, and no committed entry after Last.
type VoteLowerBound struct {
	Term keyspace.Term `cbor:"1,keyasint,omitempty"`
	Last Position      `cbor:"2,keyasint,omitzero"`
}

// Merge returns the least floor that includes both.
func (f VoteLowerBound) Merge(other VoteLowerBound) VoteLowerBound {
	if f.Term = max(f.Term, other.Term); f.Last.isBefore(other.Last) {
		f.Last = other.Last
	}
	return f
}

// ComparePositions compares the ends of two logs as an election does.
func ComparePositions(a, b Position) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

func (p Position) isBefore(other Position) bool { return ComparePositions(p, other) < 0 }

// GetFloorForPeers returns this replica's share of another member's floor.
// The shares of voters that meet every majority include all that the member has helped to elect or commit.
func (c *Core) GetFloorForPeers() VoteLowerBound {
	lastIndex := c.log.getLastIndex()
	if c.role == RoleLeader {
		// Later entries are not committed, and would make the range wait for this replica if it failed.
		lastIndex = max(c.state.Commit, c.leadership.inheritedIndex)
	}
	lastTerm, _ := c.log.getTerm(lastIndex)
	return VoteLowerBound{Term: c.state.Term, Last: Position{Index: lastIndex, Term: lastTerm}}
}

// Vote is a replica's vote in Term. Candidate is zero if it gave none.
type Vote struct {
	Term      keyspace.Term      `cbor:"1,keyasint,omitempty"`
	Candidate keyspace.ReplicaID `cbor:"2,keyasint,omitempty"`
}

// GetLastVote returns a vote after whose term this replica has voted for no other.
func (c *Core) GetLastVote() Vote { return c.lastVote }

// HasUnappliedMembers reports whether a committed entry may have changed the result of GetMembers.
func (c *Core) HasUnappliedMembers() bool {
	return c.log.hasMembershipChange(c.applied, c.state.Commit)
}

// GetUnappliedEntries includes the uncommitted entries. The slice is valid until the log changes.
func (c *Core) GetUnappliedEntries() []Entry {
	return c.log.getEntries(c.applied, c.log.getLastIndex())
}

// SetFloor makes the replica vote only in terms after floor.Term, and only for logs that reach floor.Last, its own included.
// Reset clears the floor.
func (c *Core) SetFloor(floor VoteLowerBound) {
	c.floor, c.hasUnknownFloor = floor, floor.Last == UnknownPosition
	c.RaiseTerm(floor.Term)
	if floor.Term != 0 && floor.Term == c.state.Term && c.state.Vote == 0 {
		// This replica never campaigns in its current term, so the vote goes to nobody.
		c.state.Vote = c.id
	}
}

// RaiseTerm makes the replica a follower without a leader, if term is above its own.
func (c *Core) RaiseTerm(term keyspace.Term) {
	if term > c.state.Term {
		c.acknowledgedIndex = 0
		c.becomeFollower(term, 0)
	}
}

// resolveUnknownFloor replaces UnknownPosition at an append, so that the replica can vote before it has caught up.
// A log that ends in the leader's term has all that earlier leaders committed. This leader counts no acknowledgement
// of this replica after message.Index.
func (c *Core) resolveUnknownFloor(message *Message) {
	if message.Kind == MessageAppend && c.hasUnknownFloor {
		c.floor.Last, c.hasUnknownFloor = Position{Index: max(message.Commit, message.Index), Term: message.Term}, false
	}
}

// GetFloor returns the argument of SetFloor, as resolveUnknownFloor has left it.
func (c *Core) GetFloor() VoteLowerBound { return c.floor }

// IsBelowFloor reports whether the log may still lack entries that this replica has acknowledged.
// An entry of the current leader's term follows all that earlier leaders committed, and that leader knows this disk's position:
// while the floor is unknown, the caller must not step the messages of any other leader.
func (c *Core) IsBelowFloor() bool {
	last := c.log.getLastPosition()
	return last.isBefore(c.floor.Last) && (c.floor.Last != UnknownPosition || c.leader == 0 || last.Term != c.state.Term)
}
