package rangestate

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// MaxRecentErasureCount bounds ErasureLog.Recent.
const MaxRecentErasureCount = 256

// DeleteRange deletes Span from both tiers. Like a write, it is deduplicated by ID and DeduplicationTime, and it raises the horizon.
//
// Its condition is that the range owns all of Span and, unless Epoch is zero, has that epoch. A range never deletes only the part
// that it owns: a retry that meets the record after a split or merge could not tell which part that was.
type DeleteRange struct {
	Span              keyspace.Span        `cbor:"1,keyasint"`
	Epoch             keyspace.Epoch       `cbor:"2,keyasint,omitempty"`
	ID                kv.OperationID       `cbor:"3,keyasint"`
	DeduplicationTime kv.DeduplicationTime `cbor:"4,keyasint"`
	Horizon           kv.DeduplicationTime `cbor:"5,keyasint"`
	// IsNumbered adds Span to the manifest's Deletions. Entries of format version 1 lack it, and cut the references.
	IsNumbered bool `cbor:"15,keyasint,omitempty"`
	// ShouldPurge adds Span to State.Purges. Only entries of release 1 lack it.
	ShouldPurge bool `cbor:"20,keyasint,omitempty"`
	// ShouldShortenPurge limits the bounds of that purge to maxPurgeBoundSize. Entries before cluster version 3 lack it.
	ShouldShortenPurge bool `cbor:"21,keyasint,omitempty"`
}

// ErasureLog holds the spans that entries of format version 1 deleted while sealed data awaited upload. An upload that
// had read that data is cut at its commit.
type ErasureLog struct {
	// Count numbers the range deletions. Recent holds the spans of the last ones, oldest first.
	Count  uint64          `cbor:"1,keyasint,omitempty"`
	Recent []keyspace.Span `cbor:"2,keyasint,omitempty"`
}

// ApplyDeleteRange returns the command's status, and the next state if the caller must delete
// the span from the memtables and hot tables too.
func ApplyDeleteRange(state *State, deduplicator *Deduplicator, command *DeleteRange) (kv.Status, *State) {
	descriptor := &state.Descriptor
	switch recorded, isRetry := deduplicator.FindOutcome(command.ID, command.DeduplicationTime); {
	case !descriptor.Span.ContainsKey(command.Span.Start):
		// The owner of the first key keeps the record.
		return kv.StatusWrongRange, nil
	case state.IsFrozen() || state.RestoreFence.IsActive:
		return kv.StatusRetry, nil
	case command.DeduplicationTime < deduplicator.horizon:
		return kv.StatusStampExpired, nil
	case isRetry:
		return recorded, nil
	case state.IsAwaitingCapture():
		return kv.StatusRetry, nil
	case !descriptor.Span.ContainsSpan(command.Span) || command.Epoch != 0 && command.Epoch != descriptor.Epoch:
		// The record stops a delayed attempt from succeeding after a merge.
		deduplicator.recordWrite(command.DeduplicationTime, command.ID, true)
		deduplicator.raiseHorizon(command.Horizon)
		return kv.StatusConditionFailed, nil
	}
	deduplicator.recordWrite(command.DeduplicationTime, command.ID, false)
	deduplicator.raiseHorizon(command.Horizon)
	next := *state
	if command.ShouldShortenPurge {
		next.Purges = state.Purges.AddSpan(shortenBounds(command.Span))
	} else if command.ShouldPurge {
		next.Purges = state.Purges.AddSpan(command.Span)
	}
	hasPendingData := slices.ContainsFunc(state.Pending, func(pair Pair) bool { return pair.Span.Overlaps(command.Span) })
	if next.Import.forgetSpan(command.Span); command.IsNumbered {
		next.Manifest = state.Manifest.DeleteSpan(command.Span, hasPendingData || state.Import.HoldsAnyKey(command.Span))
	} else if next.Manifest = state.Manifest.CutSpan(command.Span); hasPendingData {
		kept := state.Erasures.Recent[max(0, len(state.Erasures.Recent)+1-MaxRecentErasureCount):]
		next.Erasures = ErasureLog{Count: state.Erasures.Count + 1, Recent: append(slices.Clip(kept), command.Span)}
	}
	return kv.StatusOK, &next
}

// pruneDeletions leaves the range deletions to the next CommitUpload if an upload may be in progress.
func (s *State) pruneDeletions() {
	if len(s.Pending) == 0 {
		s.Manifest = s.Import.pruneDeletions(s.Manifest)
	}
}

// MeasureHeldDeletions returns the size of the range deletions inside holds, which no compaction prunes.
func (s *State) MeasureHeldDeletions() (size deletion.Size) {
	for _, hold := range s.Import.Holds {
		size = size.Add(s.Manifest.Deletions.Clip(hold.Span).GetSize())
	}
	return size
}

// clipRun cuts from run the spans that were deleted after the first seenCount.
// The run's generations were sealed before those range deletions, so it holds no write that follows one.
func (l ErasureLog) clipRun(run manifest.Run, seenCount uint64) (manifest.Run, error) {
	missedCount := l.Count - seenCount
	if missedCount > uint64(len(l.Recent)) {
		return nil, fmt.Errorf("the upload precedes %d range deletions, of which %d are known", missedCount, len(l.Recent))
	}
	for _, span := range l.Recent[len(l.Recent)-int(missedCount):] {
		run = run.CutSpan(span)
	}
	return run, nil
}
