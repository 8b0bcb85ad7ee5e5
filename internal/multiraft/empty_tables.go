package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/peer"
)

// dropEmptyReferences removes, on a node without headroom, the references in which a split or erasure has left no key.
// They count as backlog and keep their tables, and a leader that has none of its own never seals their generation.
func (m *Manager) dropEmptyReferences() {
	if peer.DiskState(m.budget.diskState.Load()) < peer.DiskAtLimit {
		return
	}
	var candidates, slots []*slot
	versions, emptyLists := map[*slot]*engine.Version{}, map[*slot][]engine.Reference{}
	m.visitSelectedSlots(func(s *slot) bool { return s.mayHaveEmptyReferences }, func(s *slot) {
		candidates, versions[s], s.mayHaveEmptyReferences = append(candidates, s), s.replica.GetHot().Version.Acquire(), false
	})
	for _, s := range candidates {
		if emptyLists[s] = m.engine.ListEmptyReferences(versions[s].GetReferences()); emptyLists[s] != nil {
			slots = append(slots, s)
		}
		defer versions[s].Release()
	}
	busy := m.editHotLists(slots, func(s *slot, record *hotRecord) bool {
		previousCount := len(record.References)
		record.References = slices.DeleteFunc(slices.Clone(record.References), func(r engine.Reference) bool { return slices.Contains(emptyLists[s], r) })
		return len(record.References) < previousCount
	})
	for _, s := range busy {
		s.worker.runLocked(func() { s.mayHaveEmptyReferences = true })
	}
}
