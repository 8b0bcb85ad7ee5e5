package tiering

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// An import adds its rows as the oldest run, whatever their write time. Expired data above them then stays, since they
// might have the same keys (I16). A demotion moves the keys that they lack to a new oldest run, which can expire.
// It changes no value, so it may use the node's own clock.

// planDemotion returns the deepest adjacent references of one run that have expired at now, and wait only for imported rows.
func planDemotion(state *rangestate.State, segments expiry.Segments, now time.Time) compactionPlan {
	m := state.Manifest
	if len(m.Runs) < 2 || len(segments) == 0 {
		return compactionPlan{}
	}
	for _, part := range state.Import.ListSpansWithoutHolds(state.Descriptor.Span) {
		for _, cutoff := range segments.ListCutoffs(part, now) {
			// Rows that expire about as soon are not worth a rewrite.
			slack := manifest.UnixTime(time.Duration(segments.SelectOverlapping(cutoff.Span)[0].Duration) / expiry.CheckCount / time.Second)
			for index := len(m.Runs) - 2; index >= 0; index-- {
				isBlocked := func(reference manifest.Reference) bool {
					return isBlockedByImport(reference, m.Runs[index+1:], cutoff, slack)
				}
				references := m.Runs[index].SelectOverlapping(cutoff.Span)
				if first := slices.IndexFunc(references, isBlocked); first >= 0 {
					last := first
					for last+1 < len(references) && isBlocked(references[last+1]) {
						last++
					}
					plan := newPlan(m, index, index+1, references[first].Span.Enclose(references[last].Span).Intersect(cutoff.Span))
					plan.isDemotion = true
					return plan
				}
			}
		}
	}
	return compactionPlan{}
}

func isBlockedByImport(reference manifest.Reference, deeperRuns []manifest.Run, cutoff manifest.Cutoff, slack manifest.UnixTime) (isBlocked bool) {
	if newest := reference.WriteTimes.Newest; newest == 0 || newest > cutoff.Newest {
		return false
	}
	for _, run := range deeperRuns {
		for _, deeper := range run.SelectOverlapping(reference.Span.Intersect(cutoff.Span)) {
			if !hasImportedRows(&deeper) || deeper.WriteTimes.Newest <= cutoff.Newest {
				return false
			}
			isBlocked = isBlocked || deeper.WriteTimes.Newest > cutoff.Newest+slack
		}
	}
	return isBlocked
}

// hasImportedRows also holds for restored ones. Any other table may be rebuilt from hot copies, which can add an
// overwritten value of a demoted key.
func hasImportedRows(reference *manifest.Reference) bool {
	return reference.Table.OldestGeneration == 0
}

// checkDemotion fails if the runs below span may gain a key. The edit's BeginCount covers the imports that begin later.
func checkDemotion(state *rangestate.State, span keyspace.Span, input manifest.Run, older manifest.Manifest) error {
	isSafe := !state.Import.HoldsAnyKey(span)
	for reference := range older.ListReferences() {
		isSafe = isSafe && (hasImportedRows(reference) || len(input.SelectOverlapping(reference.Span)) == 0)
	}
	if !isSafe {
		return fmt.Errorf("%w: the runs below the demotion of %s have changed, or an import has begun", rangestate.ErrRefused, span)
	}
	return nil
}

// writeDemotion completes edit. The keys that an older run has too stay where they are, and wait for the first of those to expire.
func (p *packer) writeDemotion(state *rangestate.State, source runSource, inputs *inputReader, edit *rangestate.CommitCompaction) error {
	input, older := source.replaced[0], source.older.Runs
	if err := checkDemotion(state, edit.Span, input, source.older); err != nil {
		return err
	}
	selectEntries := func(isShared bool) table.Iterator {
		entries := inputs.newMergedIterator(source.replaced, state.Manifest.Deletions, new(int64))
		return newMembershipIterator(entries, inputs.newMergedIterator(older, state.Manifest.Deletions, new(int64)), isShared)
	}
	source.isAgeGroup, source.entries = true, selectEntries(true)
	if err := p.writeRun(state, source, &edit.Output); err != nil {
		return err
	}
	for index := range edit.Output {
		postponeExpiry(&edit.Output[index], older)
	}
	source.older, source.entries = manifest.Manifest{}, selectEntries(false)
	err := p.writeRun(state, source, &edit.Demoted)
	setOutputLevel(edit.Output, source.replaced)
	setOutputLevel(edit.Demoted, source.replaced)
	return err
}

// postponeExpiry gives reference the earliest later write times below it, before which it could not expire anyway.
// The reference then counts as imported rows, since the runs above it must be demoted below it in turn.
func postponeExpiry(reference *manifest.Reference, olderRuns []manifest.Run) {
	reference.Table.OldestGeneration, reference.RaisedGenerations = 0, deletion.Map{}
	own := reference.WriteTimes
	for _, run := range olderRuns {
		for _, older := range run.SelectOverlapping(reference.Span) {
			if times := older.WriteTimes; times.Newest > own.Newest && (reference.WriteTimes == own || times.Newest < reference.WriteTimes.Newest) {
				reference.WriteTimes = times
			}
		}
	}
}
