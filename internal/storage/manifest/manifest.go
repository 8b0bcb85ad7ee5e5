// Package manifest describes the cold data of a range: which parts of which tables in the bucket are visible, and in what order.
// All values are immutable, and every operation returns a new one.
package manifest

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

// Manifest lists runs, newest first. For each key, the first run that has an entry decides. No run is empty.
type Manifest struct {
	Runs []Run `cbor:"1,keyasint,omitempty"`
	// Deletions hides keys of the tables that were written before each range deletion.
	Deletions deletion.Map `cbor:"15,keyasint,omitzero"`
}

// Clip returns the part of the manifest inside span.
func (m Manifest) Clip(span keyspace.Span) Manifest {
	runs, _ := m.projectRuns(span)
	return Manifest{Runs: runs, Deletions: m.Deletions.Clip(span)}
}

// projectRuns returns the runs that overlap span, clipped to it, and their indexes in m.Runs.
func (m Manifest) projectRuns(span keyspace.Span) (runs []Run, indexes []int) {
	for index, run := range m.Runs {
		if clipped := run.Clip(span); len(clipped) > 0 {
			runs, indexes = append(runs, clipped), append(indexes, index)
		}
	}
	return runs, indexes
}

// Merge returns the manifest of two adjacent ranges. It pairs runs by their depth from the oldest, so the result has no more runs than the deeper side.
func Merge(left, right Manifest) Manifest {
	runCount := max(len(left.Runs), len(right.Runs))
	merged := Manifest{Deletions: deletion.Concatenate(left.Deletions, right.Deletions)}
	for depth := runCount - 1; depth >= 0; depth-- {
		merged.Runs = append(merged.Runs, concatenateRuns(left.getRunAtDepth(depth), right.getRunAtDepth(depth)))
	}
	return merged
}

// ReplaceSpan returns the manifest with its content inside span replaced. All of replacement must lie inside span.
func (m Manifest) ReplaceSpan(span keyspace.Span, replacement Manifest) Manifest {
	if span.Start != "" {
		replacement = Merge(m.Clip(keyspace.Span{End: span.Start}), replacement)
	}
	if span.End != "" {
		replacement = Merge(replacement, m.Clip(keyspace.Span{Start: span.End}))
	}
	return replacement
}

func (m Manifest) getRunAtDepth(depth int) Run {
	if depth >= len(m.Runs) {
		return nil
	}
	return m.Runs[len(m.Runs)-1-depth]
}

// AddRun returns the manifest with run as its newest run. An empty run changes nothing.
func (m Manifest) AddRun(run Run) Manifest {
	if len(run) == 0 {
		return m
	}
	m.Runs = packRuns(append([]Run{run}, m.Runs...))
	return m
}

// AddOldestRun returns the manifest with run below all entries of its keys. It joins the oldest run if that has no
// reference between its first and last key, so consecutive parts of one import form one run.
func (m Manifest) AddOldestRun(run Run) Manifest {
	if len(run) == 0 {
		return m
	}
	runs, last, span := slices.Clone(m.Runs), len(m.Runs)-1, run[0].Span.Enclose(run[len(run)-1].Span)
	if last >= 0 && len(runs[last].SelectOverlapping(span)) == 0 {
		runs[last] = runs[last].replaceSpan(span, run)
	} else {
		runs = append(runs, run)
	}
	m.Runs = packRuns(runs)
	return m
}

// ReplaceRuns returns the manifest with inputs replaced by output inside span. Inputs must be adjacent runs of m.Clip(span), newest first.
//
// The output joins an existing run, so a compaction that advances span by span never adds one. That run is the one with depth older runs
// below it, if the output can go there without changing the order of any key's entries, and otherwise the nearest one where it can.
func (m Manifest) ReplaceRuns(span keyspace.Span, inputs []Run, output Run, depth int) (Manifest, error) {
	projected, indexes := m.projectRuns(span)
	first, err := findAdjacentRuns(projected, inputs)
	if err != nil {
		return m, fmt.Errorf("in span %s: %w", span, err)
	}
	end := first + len(inputs)
	runs := slices.Clone(m.Runs)
	for _, index := range indexes[first:end] {
		runs[index] = runs[index].replaceSpan(span, nil)
	}
	nextOlderIndex := append(indexes, len(runs))[end]
	target := min(max(len(runs)-1-depth, indexes[end-1]), nextOlderIndex-1)
	runs[target] = runs[target].replaceSpan(span, output)
	m.Runs = packRuns(slices.DeleteFunc(runs, func(run Run) bool { return len(run) == 0 }))
	return m, nil
}

// GetOlderRuns returns the runs of m.Clip(span) that are older than inputs. It fails where ReplaceRuns would.
func (m Manifest) GetOlderRuns(span keyspace.Span, inputs []Run) (Manifest, error) {
	projected, _ := m.projectRuns(span)
	first, err := findAdjacentRuns(projected, inputs)
	if err != nil {
		return Manifest{}, fmt.Errorf("in span %s: %w", span, err)
	}
	return Manifest{Runs: projected[first+len(inputs):], Deletions: m.Deletions}, nil
}

// findAdjacentRuns returns the index at which inputs occur in runs.
func findAdjacentRuns(runs, inputs []Run) (int, error) {
	if len(inputs) == 0 {
		return 0, errors.New("the edit has no input run")
	}
	first := slices.IndexFunc(runs, inputs[0].hasSameContent)
	if first < 0 || first+len(inputs) > len(runs) || !slices.EqualFunc(runs[first:first+len(inputs)], inputs, Run.hasSameContent) {
		return 0, fmt.Errorf("the %d input runs are not adjacent runs of the manifest", len(inputs))
	}
	return first, nil
}

// FindReferences yields the references that can supply key, newest first.
func (m Manifest) FindReferences(key []byte) iter.Seq[*Reference] {
	return func(yield func(*Reference) bool) {
		lastDeletion := m.Deletions.Find(key)
		for _, run := range m.Runs {
			reference := run.Find(key)
			if reference != nil && reference.Table.LastDeletion >= lastDeletion && !yield(reference) {
				return
			}
		}
	}
}

// MayContain reports whether a run can hold key. A tombstone may be dropped only above runs that cannot (I3).
func (m Manifest) MayContain(key []byte) bool {
	return slices.ContainsFunc(m.Runs, func(run Run) bool { return run.Find(key) != nil })
}

// ListReferences yields every reference, run by run.
func (m Manifest) ListReferences() iter.Seq[*Reference] {
	return func(yield func(*Reference) bool) {
		for _, run := range m.Runs {
			for i := range run {
				if !yield(&run[i]) {
					return
				}
			}
		}
	}
}

// CollectTables returns the set of referenced tables.
func (m Manifest) CollectTables() map[Table]bool {
	isReferenced := map[Table]bool{}
	for reference := range m.ListReferences() {
		isReferenced[reference.Table] = true
	}
	return isReferenced
}

// CountReferences returns the number of references in all runs.
func (m Manifest) CountReferences() int {
	count := 0
	for _, run := range m.Runs {
		count += len(run)
	}
	return count
}

// GetBytes returns the estimated stored size of all runs.
func (m Manifest) GetBytes() int64 {
	var total int64
	for _, run := range m.Runs {
		total += run.GetBytes()
	}
	return total
}

// HasEstimatedBytes reports whether GetBytes includes the share of a table that was cut.
func (m Manifest) HasEstimatedBytes() bool {
	for reference := range m.ListReferences() {
		if reference.Bytes != reference.Table.Info.Size {
			return true
		}
	}
	return false
}

// Validate checks that every run is non-empty, sorted, disjoint and inside span.
func (m Manifest) Validate(span keyspace.Span) error {
	for index, run := range m.Runs {
		if len(run) == 0 {
			return fmt.Errorf("run %d is empty", index)
		}
		if err := run.Validate(span); err != nil {
			return fmt.Errorf("run %d: %w", index, err)
		}
	}
	return m.validateDeletions(span)
}

// Validate checks that the references are sorted, disjoint and inside span.
func (r Run) Validate(span keyspace.Span) error {
	for i, reference := range r {
		if reference.Span.IsEmpty() || !span.ContainsSpan(reference.Span) {
			return fmt.Errorf("reference span %s is empty or outside %s", reference.Span, span)
		}
		if i > 0 && (r[i-1].Span.End == "" || r[i-1].Span.End > reference.Span.Start) {
			return fmt.Errorf("reference span %s does not follow %s", reference.Span, r[i-1].Span)
		}
	}
	return nil
}
