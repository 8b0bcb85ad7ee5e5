package tiering

import (
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// collectionCycleCount bounds the cycles, beyond recovery_points, until an object that no manifest names is deleted.
const collectionCycleCount = 5

// PurgeSchedule divides purge_age among the steps that remove a deleted or overwritten value from the bucket.
// Ages count collection cycles, so that no clock error starts or delays a rewrite.
type PurgeSchedule struct {
	// A write is compacted with all older runs from startAge on if the rewrite budget allows it, and at forceAge anyway.
	startAge, forceAge keyspace.GCEpoch
	// ObjectAge is the age from which an object with any unreferenced part is rewritten.
	ObjectAge keyspace.GCEpoch
}

// NewPurgeSchedule leaves a sixteenth of purge_age for the rewrites themselves.
func NewPurgeSchedule(state *system.State) PurgeSchedule {
	values := &state.Settings
	// A removal is uploaded before the rewrite, and recovery points keep the old objects after it. If that takes most
	// of purge_age, a schedule that met it would rewrite all data continuously.
	delay := values.UploadAge + time.Duration(collectionCycleCount+values.GetRecoveryPoints())*values.GCInterval + values.GCGrace
	cycleCount := keyspace.GCEpoch(max(values.GetPurgeAge()-delay, values.GetPurgeAge()/2) / values.GCInterval)
	convertAge := func(sixteenths keyspace.GCEpoch) keyspace.GCEpoch {
		return state.CountRecentCycles(time.Duration(cycleCount*sixteenths/16) * values.GCInterval)
	}
	return PurgeSchedule{startAge: convertAge(13), forceAge: convertAge(14), ObjectAge: convertAge(1)}
}

// planPurge compacts the newest usableCount runs where a write that is due under schedule may hide an older value.
func planPurge(state *rangestate.State, usableCount int, schedule PurgeSchedule, options Options) compactionPlan {
	runs := state.Manifest.Runs[:usableCount]
	span, oldestEpoch := findHiddenSpan(runs, state.GCEpoch-min(state.GCEpoch, schedule.startAge))
	if oldestEpoch == math.MaxUint64 {
		return compactionPlan{}
	}
	// Few large steps cut few tables, each of which would be rewritten twice.
	availableBytes, maxBytes := getRewriteBudget(state, options)
	if availableBytes < maxBytes/4*3 && oldestEpoch+schedule.forceAge > state.GCEpoch {
		return compactionPlan{}
	}
	step, _ := newPlan(state.Manifest, 0, usableCount, span).takeStep(maxBytes / 2)
	return step
}

// findHiddenSpan encloses the references that hold a write from before cutoff and overlap an older run, and those that
// they overlap. It also returns the epoch of the oldest such write, or math.MaxUint64 if there is none.
func findHiddenSpan(runs []manifest.Run, cutoff keyspace.GCEpoch) (span keyspace.Span, oldestEpoch keyspace.GCEpoch) {
	oldestEpoch = math.MaxUint64
	for index := 0; index+1 < len(runs) && cutoff > 0; index++ {
		for i := range runs[index] {
			newer := &runs[index][i]
			if newer.GetOldestEpoch() >= cutoff {
				continue
			}
			for _, run := range runs[index+1:] {
				hidden := run.SelectOverlapping(newer.Span)
				if len(hidden) == 0 {
					continue
				}
				if oldestEpoch == math.MaxUint64 {
					span = newer.Span
				}
				span = span.Enclose(newer.Span).Enclose(hidden[0].Span).Enclose(hidden[len(hidden)-1].Span)
				oldestEpoch = min(oldestEpoch, newer.GetOldestEpoch())
			}
		}
	}
	return span, oldestEpoch
}

// findOldestEpoch returns Reference.OldestEpoch for a table that replaces runs in span. Only references that can
// hide a value of the older runs count, or the age of a few writes would start an early purge of all outputs.
func findOldestEpoch(runs, older []manifest.Run, span keyspace.Span) (oldestEpoch keyspace.GCEpoch) {
	for _, run := range runs {
		for _, reference := range run.SelectOverlapping(span) {
			isHidden := func(run manifest.Run) bool { return len(run.SelectOverlapping(reference.Span.Intersect(span))) > 0 }
			epoch := reference.GetOldestEpoch()
			if (oldestEpoch == 0 || epoch < oldestEpoch) && slices.ContainsFunc(older, isHidden) {
				oldestEpoch = epoch
			}
		}
	}
	return oldestEpoch
}
