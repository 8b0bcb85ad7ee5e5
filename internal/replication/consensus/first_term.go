package consensus

// LeadFirstTerm makes the replica the leader without an election, and reports false if its log or term is past initial.
// Every log of the group starts at initial, so no election is ever held for that term. The caller guarantees that at
// most one replica calls it, and only once.
func (c *Core) LeadFirstTerm(initial Position) bool {
	if c.state.Term != initial.Term || c.log.getLastPosition() != initial || !c.canCampaign() {
		return false
	}
	c.becomeLeader()
	return true
}
