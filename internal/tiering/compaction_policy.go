package tiering

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	// maxInputRunCount bounds the tables that an automatic compaction reads at once.
	maxInputRunCount = 16
	// maxFragmentCount is how many more references than its size needs a manifest may have. It lets two ranges merge without a rewrite.
	maxFragmentCount = 32
	// maxRewriteShare is the share of a range's bytes that an automatic compaction may rewrite. Its inputs stay in the bucket
	// until they are collected, so this keeps the bucket within 1.5 times the live data (G9), with room for smaller compactions.
	maxRewriteShare = 0.4
	// minOverwriteShare is the share of its entries that a compaction must drop for its output to be exempt from maxRewriteShare.
	minOverwriteShare = 0.1
)

// compactionPlan is a rewrite of adjacent runs inside a span. Its zero value is no work.
type compactionPlan struct {
	span keyspace.Span
	// inputs is clipped to span.
	inputs manifest.Manifest
	// depth is the number of runs below the oldest input when the plan was made. All steps put their output there.
	depth int
	// isJoin replaces the rewrite by an edit of the manifest: see planJoin.
	isJoin bool
	// isDemotion divides the one input run: see planDemotion.
	isDemotion bool
}

func (p compactionPlan) isEmpty() bool { return len(p.inputs.Runs) == 0 }

// newPlan returns the plan that rewrites m.Runs[first:end] inside span.
func newPlan(m manifest.Manifest, first, end int, span keyspace.Span) compactionPlan {
	return compactionPlan{span: span, inputs: manifest.Manifest{Runs: m.Runs[first:end]}.Clip(span), depth: len(m.Runs) - end}
}

// planFullCompaction rewrites all runs, which drops every tombstone.
func planFullCompaction(m manifest.Manifest, span keyspace.Span) compactionPlan {
	return newPlan(m, 0, len(m.Runs), span)
}

// planCompaction returns the automatic compaction that a range needs, if any. Only the newest usableCount runs can be read.
func planCompaction(state *rangestate.State, usableCount int, options Options) compactionPlan {
	m, span := state.Manifest, state.Descriptor.Span
	if usableCount == len(m.Runs) && usableCount <= options.getMaxFullRunCount() {
		if plan := planDeletionRemoval(state); !plan.isEmpty() {
			return plan
		}
	}
	smallBytes, isOverLimit := options.ObjectSize/8, len(m.Runs) > options.MaxRunCount
	if isOverLimit && len(options.segments) > 0 {
		if plan := planClosedWindow(state, usableCount, options); !plan.isEmpty() {
			return plan
		}
	}
	if usableCount >= options.FanIn || usableCount >= 2 && isOverLimit {
		availableBytes, maxBytes := getRewriteBudget(state, options)
		first, end, growth := findBestWindow(m.Runs[:usableCount], availableBytes, options.segments)
		// The run limit takes precedence over the budget. Only damage leaves so few usable runs that no pair is within maxBytes.
		for _, limitBytes := range []int64{maxBytes, math.MaxInt64} {
			if growth == 0 && isOverLimit {
				first, end, growth = findBestWindow(m.Runs[:usableCount], limitBytes, options.segments)
			}
		}
		if growth >= float64(options.FanIn) || isOverLimit && growth > 0 {
			return newPlan(m, first, end, findRewriteSpan(m.Runs[first:end], smallBytes))
		}
	}
	if index, isFound := findFragmentedRun(m.Runs[:usableCount], smallBytes, options.segments); isFound {
		// A run above maxBytes would wait for ever.
		availableBytes, maxBytes := getRewriteBudget(state, options)
		if runBytes := m.Runs[index].GetBytes(); runBytes <= availableBytes || runBytes > maxBytes {
			return newPlan(m, index, index+1, span)
		}
	}
	return compactionPlan{}
}

// getMaxFullRunCount returns the most runs of which an automatic compaction reads all. It includes those that retention
// rules keep apart, so a range with more is about to merge some.
func (o Options) getMaxFullRunCount() int { return max(maxInputRunCount, o.MaxRunCount) }

// planDeletionRemoval rewrites all runs of a range with many range deletions, or of a mostly deleted part whose tombstones no import keeps.
func planDeletionRemoval(state *rangestate.State) compactionPlan {
	m, span := state.Manifest, state.Descriptor.Span
	if hasManyRangeDeletions(m) || len(state.Import.Holds) == 0 && isMostlyDeleted(m) {
		return planFullCompaction(m, span)
	} else if len(state.Import.Holds) > 0 {
		for _, part := range state.Import.ListSpansWithoutHolds(span) {
			if plan := planFullCompaction(m, part); isMostlyDeleted(plan.inputs) {
				return plan
			}
		}
	}
	return compactionPlan{}
}

// getRewriteBudget returns how many bytes a compaction may rewrite now, and once the inputs of earlier ones have been collected.
// The tables of the last two GC epochs stand for those inputs, so the budget survives splits, merges and leader changes.
func getRewriteBudget(state *rangestate.State, options Options) (availableBytes, maxBytes int64) {
	var totalBytes, recentBytes int64
	for reference := range state.Manifest.ListReferences() {
		if totalBytes += reference.Bytes; reference.Table.Object.GCEpoch+1 >= state.GCEpoch {
			recentBytes += reference.Bytes
		}
	}
	// A larger exemption would let half of a split range be rewritten whole, which makes the other half reclaim the objects that they share.
	if totalBytes <= options.ObjectSize {
		return math.MaxInt64, math.MaxInt64
	}
	maxBytes = int64(maxRewriteShare * float64(totalBytes))
	// The range is being loaded, or collection is paused. Waiting would only force repeated rewrites of the newest runs.
	if 2*recentBytes > totalBytes {
		return maxBytes, maxBytes
	}
	return max(options.ObjectSize, maxBytes-recentBytes), maxBytes
}

// findFragmentedRun returns the run with the most references beyond one per smallBytes, if all runs together have too many.
// Each split at a new key can leave a fragment in an old run, which no merge of runs may reach for months.
func findFragmentedRun(runs []manifest.Run, smallBytes int64, segments expiry.Segments) (index int, isFound bool) {
	var totalCount, worstCount int64
	for i, run := range runs {
		boundaryCount := len(segments.ListTableBoundaries(run)) + len(segments.ListNewerGaps(runs[i:i+1], runs[i+1:])) +
			len(segments.ListOlderGaps(runs[i:i+1], runs[:i]))
		fragmentCount := max(0, int64(len(run)-boundaryCount)-run.GetBytes()/smallBytes)
		if totalCount += fragmentCount; fragmentCount > worstCount {
			index, worstCount = i, fragmentCount
		}
	}
	// A rewrite can itself leave two small tables, at the end of one object and the start of the next.
	return index, totalCount > maxFragmentCount && worstCount > 2
}

// findBestWindow returns the adjacent runs whose total size is the greatest multiple, growth, of the largest of them.
// A byte is rewritten once each time its run grows by that factor, so the greatest factor means the fewest rewrites.
//
// A window may exceed maxBytes only if half of its bytes had overwrites: postponing it would keep dead entries for far longer than
// its inputs await collection. The growth is 0 if no window qualifies.
func findBestWindow(runs []manifest.Run, maxBytes int64, segments expiry.Segments) (first, end int, growth float64) {
	sizes, exemptSizes := make([]int64, len(runs)), make([]int64, len(runs))
	for i, run := range runs {
		sizes[i] = max(1, run.GetBytes())
		for j := range run {
			if run[j].HadOverwrites {
				exemptSizes[i] += run[j].Bytes
			}
		}
	}
	for i := range sizes {
		total, largest, exempt := sizes[i], sizes[i], exemptSizes[i]
		limit := i + segments.CountJoinable(runs[i:min(len(runs), i+maxInputRunCount)])
		for j := i + 1; j < limit; j++ {
			total, largest, exempt = total+sizes[j], max(largest, sizes[j]), exempt+exemptSizes[j]
			if ratio := float64(total) / float64(largest); ratio > growth && (total <= maxBytes || 2*exempt >= total) {
				first, end, growth = i, j+1, ratio
			}
		}
	}
	return first, end, growth
}

// markOverwrites sets HadOverwrites in the output of a compaction that read inputEntryCount entries.
func markOverwrites(output manifest.Run, inputEntryCount int64) {
	droppedCount := inputEntryCount
	for i := range output {
		droppedCount -= output[i].Table.Info.EntryCount
	}
	for i := range output {
		output[i].HadOverwrites = float64(droppedCount) >= minOverwriteShare*float64(inputEntryCount)
	}
}

// isMostlyDeleted reports whether tombstones are a third of the entries, which means that about half of the values are deleted.
func isMostlyDeleted(m manifest.Manifest) bool {
	var tombstoneCount, entryCount float64
	for reference := range m.ListReferences() {
		share := float64(reference.Bytes) / float64(reference.Table.Info.Size)
		tombstoneCount += share * float64(reference.Table.TombstoneCount)
		entryCount += share * float64(reference.Table.Info.EntryCount)
	}
	return tombstoneCount > 0 && 3*tombstoneCount >= entryCount
}

// planTombstoneRemoval rewrites all runs where scans found only tombstones, once those are uploaded. It reads about
// as much as one of those scans did.
func planTombstoneRemoval(leader *nodeapi.ReplicaStatus, now time.Time, options Options) compactionPlan {
	if leader.HasDenseTombstones && leader.OpenBytes+leader.SealedBytes > 0 || !leader.TombstoneSpan.IsCurrent(now) {
		return compactionPlan{}
	}
	span := leader.TombstoneSpan.Span.Intersect(leader.State.Descriptor.Span)
	if span.IsEmpty() {
		return compactionPlan{}
	}
	for _, part := range leader.State.Import.ListSpansWithoutHolds(span) {
		plan := planFullCompaction(leader.State.Manifest, part)
		for reference := range plan.inputs.ListReferences() {
			if reference.Table.TombstoneCount > 0 && len(plan.inputs.Runs) <= options.getMaxFullRunCount() {
				return plan
			}
		}
	}
	return compactionPlan{}
}

// hasManyRangeDeletions counts only those that a rewrite would make needless. The others wait for an upload.
func hasManyRangeDeletions(m manifest.Manifest) bool {
	return m.Deletions.IsRewriteDue(0) && m.PruneDeletions().Deletions.IsRewriteDue(m.GetBytes())
}

// canShrinkDeletions reports whether a rewrite of all runs would prune much of the map. With pending pairs, only their upload does.
func canShrinkDeletions(state *rangestate.State) bool {
	deletions := state.Manifest.Deletions
	return len(state.Pending) == 0 && state.Import.MayPruneDeletions() && 8*state.MeasureHeldDeletions().MemoryBytes <= 7*deletions.GetSize().MemoryBytes
}

// findRewriteSpan returns the span in which runs must be rewritten to become one. At both ends it leaves out
// the tables of the oldest run that no newer run overlaps, unless they are smaller than smallBytes.
func findRewriteSpan(runs []manifest.Run, smallBytes int64) keyspace.Span {
	newer := runs[0][0].Span
	for _, run := range runs[:len(runs)-1] {
		newer = newer.Enclose(run[0].Span).Enclose(run[len(run)-1].Span)
	}
	span := newer
	for _, reference := range runs[len(runs)-1] {
		if reference.Bytes < smallBytes || reference.Span.Overlaps(newer) {
			span = span.Enclose(reference.Span)
		}
	}
	return span
}

// planRewrite rewrites the first of the tables that isSelected accepts.
func planRewrite(m manifest.Manifest, isSelected func(*manifest.Table) bool) compactionPlan {
	for index, run := range m.Runs {
		for i := range run {
			if isSelected(&run[i].Table) {
				// The parts that cuts left of a table become one table again.
				span := run[i].Span
				for j := i + 1; j < len(run) && run[j].Table == run[i].Table; j++ {
					span.End = run[j].Span.End
				}
				return newPlan(m, index, index+1, span)
			}
		}
	}
	return compactionPlan{}
}

// planUpgrade rewrites a table of format version 1, unless over a quarter of the rewrite budget is spent.
func planUpgrade(state *rangestate.State, options Options) compactionPlan {
	plan := planRewrite(state.Manifest, func(t *manifest.Table) bool { return t.Info.IsVersion1() })
	if plan.isEmpty() {
		return plan
	}
	if availableBytes, maxBytes := getRewriteBudget(state, options); availableBytes < maxBytes/4*3 {
		return compactionPlan{}
	}
	return plan
}

// takeStep divides the plan at the end of the table with which the input reaches stepBytes. Tables of other runs
// may straddle that key, so a step reads at most stepBytes and one more table of each run.
func (p compactionPlan) takeStep(stepBytes int64) (step, rest compactionPlan) {
	references := slices.Collect(p.inputs.ListReferences())
	slices.SortFunc(references, func(a, b *manifest.Reference) int { return cmp.Compare(a.Span.End, b.Span.End) })
	remainingBytes, takenBytes := p.inputs.GetBytes(), int64(0)
	for _, reference := range references {
		takenBytes, remainingBytes = takenBytes+reference.Bytes, remainingBytes-reference.Bytes
		if key := reference.Span.End; takenBytes >= stepBytes && remainingBytes >= stepBytes/4 && p.span.ContainsKey(key) {
			return p.clipPlan(keyspace.Span{Start: p.span.Start, End: key}), p.clipPlan(keyspace.Span{Start: key, End: p.span.End})
		}
	}
	return p, compactionPlan{}
}

// shortenStepToSegment ends a step of p with the retention segment of its first input, so that the expiry of other
// keys cannot refuse it.
func (p compactionPlan) shortenStepToSegment(step, rest compactionPlan, segments expiry.Segments) (_, _ compactionPlan) {
	for _, segment := range segments.SelectOverlapping(step.span) {
		if key := segment.Span.End; key != "" && step.span.ContainsKey(key) {
			first, second := p.clipPlan(keyspace.Span{Start: p.span.Start, End: key}), p.clipPlan(keyspace.Span{Start: key, End: p.span.End})
			if !first.isEmpty() && !second.isEmpty() {
				return first, second
			}
		}
	}
	return step, rest
}

func (p compactionPlan) clipPlan(span keyspace.Span) compactionPlan {
	return compactionPlan{span: span, inputs: p.inputs.Clip(span), depth: p.depth, isDemotion: p.isDemotion}
}
