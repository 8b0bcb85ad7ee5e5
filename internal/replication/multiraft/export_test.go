package multiraft

import "github.com/curlew-grid/tierkv/internal/platform/sched"

// EstimateRecordCount adds up the deduplication records of all replicas.
func (m *Manager) EstimateRecordCount() (count int) {
	m.visitReplicas(func(s *hostedReplica) { count += s.replica.EstimateRecordCount() })
	return count
}

// WrapWorkerSignals replaces the signal on which each worker waits. It requires a simulated scheduler.
func (m *Manager) WrapWorkerSignals(wrap func(sched.Signal) sched.Signal) {
	for _, w := range m.workers {
		w.signal = wrap(w.signal)
	}
}

// GetManager returns the Manager that a node's host embeds.
func (m *Manager) GetManager() *Manager { return m }
