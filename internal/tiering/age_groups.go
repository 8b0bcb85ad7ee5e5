package tiering

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// applyRetention returns the options for planning one range's compactions under segments.
func (o Options) applyRetention(state *rangestate.State, segments expiry.Segments) Options {
	o.segments = segments.SelectOverlapping(state.Descriptor.Span)
	groupCount := 0
	for runs := state.Manifest.Runs; len(runs) > 0; runs = runs[o.segments.CountJoinable(runs):] {
		groupCount++
	}
	// Runs that cannot be joined take at most half of the limit. Otherwise each upload would force a compaction.
	o.MaxRunCount = max(o.MaxRunCount, groupCount+o.MaxRunCount/2)
	return o
}

// planClosedWindow joins the runs of a retention window that gains no more. Their sizes differ too much for
// findBestWindow, so they would count against the run limit until they expire, and leave the open window so few runs
// that its data is rewritten again and again.
func planClosedWindow(state *rangestate.State, usableCount int, options Options) compactionPlan {
	runs := state.Manifest.Runs[:usableCount]
	availableBytes, maxBytes := getRewriteBudget(state, options)
	var groupEnd int
	for first := 0; first < len(runs); first = groupEnd {
		groupEnd = first + options.segments.CountJoinable(runs[first:])
		end, inputBytes := first, int64(0)
		for ; end < min(groupEnd, first+maxInputRunCount) && inputBytes+runs[end].GetBytes() <= maxBytes; end++ {
			inputBytes += runs[end].GetBytes()
		}
		inputs := runs[first:end]
		if len(inputs) >= 2 && inputBytes <= availableBytes &&
			options.segments.IsWindowClosed(inputs, runs[0][0].WriteTimes.Oldest) {
			// Small tables do not widen the span, or an interrupted plan would repeat its finished steps.
			return newPlan(state.Manifest, first, end, findRewriteSpan(inputs, 0))
		}
	}
	return compactionPlan{}
}

// writeCompaction completes edit. It joins the inputs into one run, unless a retention rule needs their ages kept apart.
func (p *packer) writeCompaction(
	state *rangestate.State, source runSource, inputs *inputReader, edit *rangestate.CommitCompaction,
) error {
	runs, segments := source.replaced, p.segments.SelectOverlapping(edit.Span)
	if source.isDemotion {
		return p.writeDemotion(state, source, inputs, edit)
	} else if segments.CountJoinable(runs) < len(runs) {
		return p.writeAgeGroups(state, source, inputs, edit)
	}
	var inputEntryCount int64
	source.entries = inputs.newMergedIterator(runs, state.Manifest.Deletions, &inputEntryCount)
	err := p.writeRun(state, source, &edit.Output)
	markOverwrites(edit.Output, inputEntryCount)
	setOutputLevel(edit.Output, runs)
	return err
}

// writeAgeGroups writes one run for each group of joinable inputs. Each key stays only in the newest group that has it,
// so together the runs hold exactly the entries that one run would.
func (p *packer) writeAgeGroups(
	state *rangestate.State, source runSource, inputs *inputReader, edit *rangestate.CommitCompaction,
) error {
	runs, segments := source.replaced, p.segments.SelectOverlapping(edit.Span)
	openRuns := func(runs []manifest.Run) table.Iterator {
		return inputs.newMergedIterator(runs, state.Manifest.Deletions, new(int64))
	}
	// The packer keeps a pointer to each output, so the list must never be reallocated.
	command, deeperRuns, shallowerRuns := edit, source.deeperRuns, source.shallowerRuns
	command.Older = make([]rangestate.CommitCompaction, 0, len(runs))
	for first := 0; first < len(runs); {
		if first > 0 {
			command.Older = append(command.Older, rangestate.CommitCompaction{Span: edit.Span})
			edit = &command.Older[len(command.Older)-1]
		}
		end := first + segments.CountJoinable(runs[first:])
		// The greatest depth puts each output where its oldest input was.
		edit.Inputs, edit.Depth = runs[first:end], math.MaxInt32
		source.replaced, source.isAgeGroup = edit.Inputs, true
		source.deeperRuns, source.shallowerRuns = slices.Concat(runs[end:], deeperRuns), slices.Concat(shallowerRuns, runs[:first])
		if source.entries = openRuns(edit.Inputs); first > 0 {
			source.entries = newMembershipIterator(source.entries, openRuns(runs[:first]), false)
		}
		if err := p.writeRun(state, source, &edit.Output); err != nil {
			return err
		}
		setOutputLevel(edit.Output, edit.Inputs)
		first = end
	}
	return nil
}

// membershipIterator yields the entries whose keys are in others if isMember is set, and otherwise the remaining ones.
type membershipIterator struct {
	table.Iterator
	others             table.Iterator
	hasOther, isMember bool
}

func newMembershipIterator(entries, others table.Iterator, isMember bool) table.Iterator {
	return &membershipIterator{Iterator: entries, others: others, hasOther: others.Next(), isMember: isMember}
}

func (it *membershipIterator) Next() bool {
	for it.Iterator.Next() {
		if key, _, _ := it.GetEntry(); it.isInOthers(key) == it.isMember {
			return it.others.GetError() == nil
		}
	}
	return false
}

func (it *membershipIterator) isInOthers(key []byte) bool {
	for ; it.hasOther; it.hasOther = it.others.Next() {
		otherKey, _, _ := it.others.GetEntry()
		if order := bytes.Compare(otherKey, key); order >= 0 {
			return order == 0
		}
	}
	return false
}

func (it *membershipIterator) GetError() error {
	return cmp.Or(it.Iterator.GetError(), it.others.GetError())
}
