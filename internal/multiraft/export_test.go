package multiraft

// EstimateRecordCount adds up the deduplication records of all replicas.
func (m *Manager) EstimateRecordCount() (count int) {
	m.visitSlots(func(s *slot) { count += s.replica.EstimateRecordCount() })
	return count
}
