package consensus

import "github.com/curlew-grid/tierkv/internal/keyspace"

// Floor bounds what a replica can have promised on a disk that was since rolled back: no vote after Term, and no committed entry after Last.
type Floor struct {
	Term keyspace.Term `cbor:"1,keyasint,omitempty"`
	Last Position      `cbor:"2,keyasint,omitzero"`
}

// Merge returns the least floor that includes both.
func (f Floor) Merge(other Floor) Floor {
	if f.Term = max(f.Term, other.Term); f.Last.isBefore(other.Last) {
		f.Last = other.Last
	}
	return f
}

// isBefore compares the ends of two logs as an election does.
func (p Position) isBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// GetFloorForPeers returns this replica's share of another member's floor.
// The shares of replicas that meet every majority include all that the member has helped to elect or commit.
func (c *Core) GetFloorForPeers() Floor {
	floor := Floor{Term: c.state.Term}
	switch {
	case c.role == RoleLeader:
		// Later entries are not committed, and would make the range wait for this replica if it failed.
		floor.Last.Index = max(c.state.Commit, c.leadership.inheritedIndex)
		floor.Last.Term, _ = c.log.getTerm(floor.Last.Index)
	case c.isVoter(c.id) || c.HasUnappliedMembers():
		// A learner is in no majority. It cannot campaign, so no candidate might ever reach the end of its log.
		floor.Last = c.log.getLastPosition()
	}
	return floor
}

// HasUnappliedMembers reports whether a committed entry may have changed the result of GetMembers.
func (c *Core) HasUnappliedMembers() bool {
	return c.log.hasMembershipChange(c.applied, c.state.Commit)
}

// SetFloor makes the replica vote only in terms after floor.Term, and only for logs that reach floor.Last, its own included.
// Reset clears the floor.
func (c *Core) SetFloor(floor Floor) {
	c.floor = floor
	if floor.Term > c.state.Term {
		c.acknowledgedIndex = 0
		c.becomeFollower(floor.Term, 0)
	}
	if floor.Term != 0 && floor.Term == c.state.Term && c.state.Vote == 0 {
		// This replica never campaigns in its current term, so the vote goes to nobody.
		c.state.Vote = c.id
	}
}

// GetFloor returns the argument of SetFloor.
func (c *Core) GetFloor() Floor { return c.floor }

// IsBelowFloor reports whether the log may still lack entries that this replica has acknowledged.
func (c *Core) IsBelowFloor() bool { return c.log.getLastPosition().isBefore(c.floor.Last) }
