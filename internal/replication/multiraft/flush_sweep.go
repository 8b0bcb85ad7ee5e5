package multiraft

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

type flushCandidate struct {
	hostedReplica *hostedReplica
	memtableBytes int64
	leader        keyspace.NodeID
	startKey      keyspace.Key
}

// newFlushCandidate runs under the worker's mutex.
func newFlushCandidate(s *hostedReplica) flushCandidate {
	return flushCandidate{
		hostedReplica: s, memtableBytes: s.memtableBytes, leader: s.route.Leader, startKey: s.route.Descriptor.Span.Start,
	}
}

func (m *Manager) listFlushCandidates(isSelected func(s *hostedReplica) bool, candidates []flushCandidate) []flushCandidate {
	m.visitReplicaFields(func(s *hostedReplica) {
		if isSelected(s) {
			candidates = append(candidates, newFlushCandidate(s))
		}
	})
	return m.sortCandidates(candidates)
}

// sortCandidates puts replicas in the order in which their leaders upload them. The tables of one file are then
// uploaded and evicted together, so that the file is removed at once instead of being punched table by table.
func (m *Manager) sortCandidates(candidates []flushCandidate) []flushCandidate {
	yielder := m.Scheduler.NewYielder()
	comparisonCount := 0
	slices.SortFunc(candidates, func(a, b flushCandidate) int {
		if comparisonCount++; comparisonCount%1024 == 0 {
			yielder.YieldIfDue()
		}
		return cmp.Or(cmp.Compare(a.leader, b.leader), cmp.Compare(a.startKey, b.startKey), compareReplicas(a.hostedReplica, b.hostedReplica))
	})
	return candidates
}

// flushSweep frees memory by flushing the replicas in turn. Each has then waited for a whole sweep, which gives tables of twice the mean
// memtable size, as taking the largest would, without a search of all replicas for each flush.
type flushSweep struct {
	candidates []flushCandidate
	nextIndex  int
}

// takeCandidates returns the next replicas, whose memtables hold at least byteCount bytes unless the sweep ends first.
// The result is valid until the next call.
func (w *flushSweep) takeCandidates(m *Manager, byteCount int64) []flushCandidate {
	if w.nextIndex == len(w.candidates) {
		clear(w.candidates)
		w.candidates, w.nextIndex = m.listFlushCandidates(func(s *hostedReplica) bool { return s.memtableBytes > 0 }, w.candidates[:0]), 0
	}
	// A memtable far below the mean would add a table and free almost nothing.
	minBytes := max(m.budget.memtableBytes.Load()/int64(4*len(w.candidates)+1), 1)
	// The result overwrites the candidates that the sweep has passed.
	taken := w.candidates[:0]
	for byteCount > 0 && w.nextIndex < len(w.candidates) {
		chunk := w.candidates[w.nextIndex:min(w.nextIndex+lockedChunkLength, len(w.candidates))]
		runOnReplicas(listCandidateReplicas(chunk), func(index int, s *hostedReplica) { chunk[index].memtableBytes = s.memtableBytes })
		for i := 0; i < len(chunk) && byteCount > 0; i++ {
			if w.nextIndex++; chunk[i].memtableBytes >= minBytes {
				taken, byteCount = append(taken, chunk[i]), byteCount-chunk[i].memtableBytes
			}
		}
	}
	return taken
}

func listCandidateReplicas(candidates []flushCandidate) []*hostedReplica {
	hostedReplicas := make([]*hostedReplica, len(candidates))
	for i := range candidates {
		hostedReplicas[i] = candidates[i].hostedReplica
	}
	return hostedReplicas
}
