package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// dropEmptyReferences removes the references in which a split or range deletion has left no key.
// They count as backlog and keep their tables, and a leader that has none of its own never seals their generation.
// The other side of such a split gets back the whole size of the table, or it would look small enough to merge.
func (m *Manager) dropEmptyReferences() {
	isAtLimit := m.disk.GetState() >= diskbudget.AtLimit
	isCandidate := func(s *hostedReplica) bool {
		// In a range with writes, the next upload covers them.
		mayStay := s.isFollower() && s.memtableBytes == 0 && s.usage.backlogBytes > 0
		return s.mayHaveEmptyReferences && (isAtLimit || mayStay)
	}
	var candidates, unsaved, hostedReplicas []*hostedReplica
	versions, emptyLists := map[*hostedReplica]*engine.Version{}, map[*hostedReplica][]engine.Reference{}
	m.visitSelectedReplicas(isCandidate, func(s *hostedReplica) {
		candidates, versions[s] = append(candidates, s), s.replica.GetDurableHot().Version.Acquire()
		if s.mayHaveEmptyReferences = s.replica.HasUnsavedDeletions(); s.mayHaveEmptyReferences {
			unsaved = append(unsaved, s)
		}
	})
	m.saveDeletions(unsaved)
	pacer := m.Admission.NewPacer(admission.Compaction)
	underestimatedLists := map[*hostedReplica][]engine.Reference{}
	for _, s := range candidates {
		pacer.YieldIfDue()
		underestimatedLists[s] = versions[s].ListUnderestimatedReferences()
		if emptyLists[s] = versions[s].ListEmptyReferences(); emptyLists[s] != nil || underestimatedLists[s] != nil {
			hostedReplicas = append(hostedReplicas, s)
		}
		defer versions[s].Release()
	}
	busy := m.editHotLists(hostedReplicas, func(s *hostedReplica, record *replicarecord.Hot) bool {
		previousCount := len(record.References)
		record.References = slices.DeleteFunc(slices.Clone(record.References), func(r engine.Reference) bool { return slices.Contains(emptyLists[s], r) })
		isChanged := len(record.References) < previousCount
		for index, reference := range record.References {
			if slices.Contains(underestimatedLists[s], reference) {
				record.References[index].Bytes, isChanged = reference.Info.Size, true
			}
		}
		return isChanged
	})
	for _, s := range busy {
		s.worker.runLocked(func() { s.mayHaveEmptyReferences = true })
	}
}
