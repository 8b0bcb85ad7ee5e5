package tiering

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// minSweptRangeCount is the number of led ranges from which a node compacts its small ones in sweeps.
const minSweptRangeCount = 8

// sweepFanIns holds, by level, the number of runs that a range gains between two visits of the sweep.
// journal/cold-compaction.md compares other values.
var sweepFanIns = [...]int64{10, 6}

// compactionSweep compacts the runs of one level range by range in key order, at the rate at which such runs appear.
// Ranges that are written alike would reach any threshold together; a sweep spreads their work evenly instead. It also
// compacts the tables of one object together, with few requests, so that the object dies whole and needs no reclaim.
type compactionSweep struct {
	// credit counts the runs that were added and have not moved the sweep yet.
	credit atomic.Int64
	cursor keyspace.Key
	// isDue holds the ranges that the sweep has passed and that no job has compacted yet.
	isDue map[keyspace.RangeID]bool
}

// compactionSweeps has a sweep for each level. Only recordRun is thread-safe.
type compactionSweeps [len(sweepFanIns)]compactionSweep

// recordRun counts a run that was added to a range.
func (s *compactionSweeps) recordRun(level manifest.Level) {
	if int(level) < len(s) {
		s[level].credit.Add(1)
	}
}

// advanceCursors spends the credit on the next of states, which are all the ranges to sweep.
func (s *compactionSweeps) advanceCursors(states []*rangestate.State) {
	for level := range s {
		s[level].advanceCursor(states, manifest.Level(level))
	}
}

func (s *compactionSweep) advanceCursor(states []*rangestate.State, level manifest.Level) {
	stepCount := s.credit.Load() / sweepFanIns[level]
	if stepCount == 0 {
		return
	}
	s.credit.Add(-stepCount * sweepFanIns[level])
	wasDue := s.isDue
	s.isDue = map[keyspace.RangeID]bool{}
	var candidates []*keyspace.Descriptor
	for _, state := range states {
		if id := state.Descriptor.ID; wasDue[id] {
			s.isDue[id] = true
		} else if first, end := findLevelWindow(state.Manifest.Runs, level); end-first >= 2 {
			candidates = append(candidates, &state.Descriptor)
		}
	}
	slices.SortFunc(candidates, func(a, b *keyspace.Descriptor) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	next := max(slices.IndexFunc(candidates, func(d *keyspace.Descriptor) bool { return d.Span.Start >= s.cursor }), 0)
	for offset := range min(int(stepCount), len(candidates)) {
		descriptor := candidates[(next+offset)%len(candidates)]
		s.isDue[descriptor.ID], s.cursor = true, descriptor.Span.End
	}
}

// planCompaction returns the compaction for which a sweep has made the range due, if any.
func (s *compactionSweeps) planCompaction(state *rangestate.State, options Options) compactionPlan {
	m := state.Manifest
	for level := range s {
		if !s[level].isDue[state.Descriptor.ID] {
			continue
		}
		first, end := findLevelWindow(m.Runs, manifest.Level(level))
		if end = first + options.segments.CountJoinable(m.Runs[first:end]); end-first >= 2 {
			return newPlan(m, first, end, findRewriteSpan(m.Runs[first:end], options.ObjectSize/8))
		}
		delete(s[level].isDue, state.Descriptor.ID)
	}
	return compactionPlan{}
}

// isSweepable leaves out the ranges that need a rewrite budget, and those that are cheap to compact all at once.
func isSweepable(m manifest.Manifest, options Options) bool {
	byteCount := m.GetBytes()
	return byteCount >= options.ObjectSize/1024 && byteCount <= options.getStepBytes()
}

// findLevelWindow returns the longest sequence of adjacent runs of level.
func findLevelWindow(runs []manifest.Run, level manifest.Level) (first, end int) {
	start := 0
	for index, run := range runs {
		if run.GetLevel() != level {
			start = index + 1
		} else if index+1-start > end-first {
			first, end = start, index+1
		}
	}
	return first, end
}

// setOutputLevel puts the output of a compaction one level above its inputs, unless it only rewrites one run.
func setOutputLevel(output manifest.Run, inputs []manifest.Run) {
	var level manifest.Level
	for _, run := range inputs {
		level = max(level, run.GetLevel())
	}
	if len(inputs) > 1 && int(level) < len(sweepFanIns) {
		level++
	}
	for i := range output {
		output[i].Level = level
	}
}
