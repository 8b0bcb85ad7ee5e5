package rangestate

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/manifest"
)

// MaxRecentErasureCount is how many erasures may overlap one upload before that upload must start again.
const MaxRecentErasureCount = 256

// DeleteRange erases Span from both tiers. Like a write, it is deduplicated by ID and Stamp, and it raises the horizon.
//
// Its condition is that the range owns all of Span and, unless Epoch is zero, has that epoch. A range never erases only the part
// that it owns: a retry that meets the record after a split or merge could not tell which part that was.
type DeleteRange struct {
	Span    keyspace.Span  `cbor:"1,keyasint"`
	Epoch   keyspace.Epoch `cbor:"2,keyasint,omitempty"`
	ID      kv.OperationID `cbor:"3,keyasint"`
	Stamp   kv.Stamp       `cbor:"4,keyasint"`
	Horizon kv.Stamp       `cbor:"5,keyasint"`
	// ShouldPurge adds Span to State.Purges. Only entries of release 1 lack it.
	ShouldPurge bool `cbor:"20,keyasint,omitempty"`
}

// ErasureLog holds the spans that were erased while sealed data awaited upload. An upload that had read that data is clipped at its commit.
type ErasureLog struct {
	// Count numbers the erasures. Recent holds the spans of the last ones, oldest first.
	Count  uint64          `cbor:"1,keyasint,omitempty"`
	Recent []keyspace.Span `cbor:"2,keyasint,omitempty"`
}

// ApplyDeleteRange returns the command's status, and the next state if keys must be erased.
//
// In that case it leaves deduplicator as it is, and the caller calls RecordErasure for the checkpoint that also erases the hot tier.
// A checkpoint with the record but without the erasure would make the replay skip the command.
func ApplyDeleteRange(state *State, deduplicator *Deduplicator, command *DeleteRange) (kv.Status, *State) {
	descriptor := &state.Descriptor
	switch recorded, isRetry := deduplicator.FindOutcome(command.ID, command.Stamp); {
	case !descriptor.Span.ContainsKey(command.Span.Start):
		// The owner of the first key keeps the record.
		return kv.StatusWrongRange, nil
	case state.IsFrozen():
		return kv.StatusRetry, nil
	case command.Stamp < deduplicator.horizon:
		return kv.StatusStampExpired, nil
	case isRetry:
		return recorded, nil
	case !descriptor.Span.ContainsSpan(command.Span) || command.Epoch != 0 && command.Epoch != descriptor.Epoch:
		// The record stops a delayed attempt from succeeding after a merge.
		deduplicator.recordWrite(command.Stamp, command.ID, true)
		deduplicator.raiseHorizon(command.Horizon)
		return kv.StatusConditionFailed, nil
	}
	next := *state
	next.Manifest = state.Manifest.Erase(command.Span)
	if command.ShouldPurge {
		next.Purges = state.Purges.AddSpan(command.Span)
	}
	if slices.ContainsFunc(state.Pending, func(pair Pair) bool { return pair.Span.Overlaps(command.Span) }) {
		kept := state.Erasures.Recent[max(0, len(state.Erasures.Recent)+1-MaxRecentErasureCount):]
		next.Erasures = ErasureLog{Count: state.Erasures.Count + 1, Recent: append(slices.Clip(kept), command.Span)}
	}
	return kv.StatusOK, &next
}

// RecordErasure stores the outcome of a command for which ApplyDeleteRange returned a state.
func (d *Deduplicator) RecordErasure(command *DeleteRange) {
	d.recordWrite(command.Stamp, command.ID, false)
	d.raiseHorizon(command.Horizon)
}

// clipRun erases from run the spans that were erased after the first seenCount.
// The run's generations were sealed before those erasures, so it holds no write that follows one.
func (l ErasureLog) clipRun(run manifest.Run, seenCount uint64) (manifest.Run, error) {
	missedCount := l.Count - seenCount
	if missedCount > uint64(len(l.Recent)) {
		return nil, fmt.Errorf("the upload precedes %d erasures, of which %d are known", missedCount, len(l.Recent))
	}
	for _, span := range l.Recent[len(l.Recent)-int(missedCount):] {
		run = run.Erase(span)
	}
	return run, nil
}
