package manifest

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

// DeleteSpan returns the manifest without the keys of span, and without the references that have no key left.
// hasPendingData says that an upload in progress may hold keys of span.
func (m Manifest) DeleteSpan(span keyspace.Span, hasPendingData bool) Manifest {
	isOverlapped := func(run Run) bool { return len(run.SelectOverlapping(span)) > 0 }
	if !hasPendingData && !slices.ContainsFunc(m.Runs, isOverlapped) {
		return m
	}
	m.Deletions = m.Deletions.Add(span)
	// Most deletions lie inside all references, which one lookup shows.
	isEndVisible := span.End != "" && m.Deletions.Find([]byte(span.End)) == 0
	isDeleted := func(r Reference) bool { return (!isEndVisible || !r.Span.ContainsKey(span.End)) && m.isDeleted(r) }
	for _, run := range m.Runs {
		if slices.ContainsFunc(run.SelectOverlapping(span), isDeleted) {
			return m.dropDeletedReferences()
		}
	}
	return m
}

func (m Manifest) isDeleted(reference Reference) bool {
	return m.Deletions.CoversSpan(reference.Span, reference.Table.LastDeletion)
}

func (m Manifest) dropDeletedReferences() Manifest {
	return m.mapRuns(func(run Run) Run {
		if slices.ContainsFunc(run, m.isDeleted) {
			return slices.DeleteFunc(slices.Clone(run), m.isDeleted)
		}
		return run
	})
}

// mapRuns replaces each run by the result of edit, and drops it if that is empty.
func (m Manifest) mapRuns(edit func(Run) Run) Manifest {
	runs := m.Runs
	m.Runs = nil
	for _, run := range runs {
		if edited := edit(run); len(edited) > 0 {
			m.Runs = append(m.Runs, edited)
		}
	}
	return m
}

// CutSpan is DeleteSpan for log entries of format version 1: it cuts span out of every reference.
func (m Manifest) CutSpan(span keyspace.Span) Manifest {
	return m.mapRuns(func(run Run) Run { return run.CutSpan(span) })
}

// HasDeletedKeys reports whether a range deletion may have removed keys that the reference's table still holds.
func (m Manifest) HasDeletedKeys(reference *Reference) bool {
	return reference.IsPartlyErased || m.Deletions.OverlapsSpan(reference.Span, reference.Table.LastDeletion)
}

// PruneDeletions drops wholly deleted references, and the range deletions that no other reference needs. A compaction
// in progress needs only those of its inputs. An upload in progress may need any.
func (m Manifest) PruneDeletions() Manifest {
	if m.Deletions.CountSpans() == 0 {
		return m
	}
	m = m.dropDeletedReferences()
	m.Deletions = m.Deletions.Prune(func(yield func(keyspace.Span, deletion.Number) bool) {
		for reference := range m.ListReferences() {
			if !yield(reference.Span, reference.Table.LastDeletion) {
				return
			}
		}
	})
	return m
}

func (m Manifest) validateDeletions(span keyspace.Span) error {
	if !m.Deletions.IsInside(span) {
		return fmt.Errorf("a range deletion is outside %s", span)
	}
	for reference := range m.ListReferences() {
		if seen, last := reference.Table.LastDeletion, m.Deletions.GetLast(); seen > last {
			return fmt.Errorf("the table of %s follows range deletion %d, but the last is %d", reference.Span, seen, last)
		}
	}
	return nil
}
