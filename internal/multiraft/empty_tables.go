package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/diskbudget"
	"github.com/curlew-grid/tierkv/internal/engine"
)

// dropEmptyReferences removes, on a node without headroom, the references in which a split or range deletion has left no key.
// They count as backlog and keep their tables, and a leader that has none of its own never seals their generation.
func (m *Manager) dropEmptyReferences() {
	if m.disk.GetState() < diskbudget.AtLimit {
		return
	}
	var candidates, unsaved, slots []*slot
	versions, emptyLists := map[*slot]*engine.Version{}, map[*slot][]engine.Reference{}
	m.visitSelectedSlots(func(s *slot) bool { return s.mayHaveEmptyReferences }, func(s *slot) {
		candidates, versions[s] = append(candidates, s), s.replica.GetDurableHot().Version.Acquire()
		if s.mayHaveEmptyReferences = s.replica.HasUnsavedDeletions(); s.mayHaveEmptyReferences {
			unsaved = append(unsaved, s)
		}
	})
	m.saveDeletions(unsaved)
	for _, s := range candidates {
		if emptyLists[s] = versions[s].ListEmptyReferences(); emptyLists[s] != nil {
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
