package multiraft

import (
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/replica"
)

// HoldExpiry implements nodeapi.Host.
func (m *Manager) HoldExpiry(rangeID keyspace.RangeID) (term keyspace.Term, release func()) {
	release = func() {}
	m.runWithData(rangeID, func(s *slot) {
		s.expiryHoldCount++
		term, release = s.replica.GetTerm(), func() { s.run(func(*replica.Replica) { s.expiryHoldCount-- }) }
	})
	return term, release
}
