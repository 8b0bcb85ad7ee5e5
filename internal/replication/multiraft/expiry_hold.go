package multiraft

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

// HoldExpiry implements nodeapi.Host.
func (m *Manager) HoldExpiry(rangeID keyspace.RangeID) (term keyspace.Term, release func()) {
	release = func() {}
	m.runWithData(rangeID, func(s *hostedReplica) {
		s.expiryHoldCount++
		term, release = s.replica.GetTerm(), func() { s.runWithReplica(func(*replica.Replica) { s.expiryHoldCount-- }) }
	})
	return term, release
}
