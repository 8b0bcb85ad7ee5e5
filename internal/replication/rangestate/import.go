package rangestate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// maxForgottenSpanCount keeps DeletionHistory small, since every checkpoint holds it.
const maxForgottenSpanCount = 4

// MaxImportHoldBytes bounds ImportState.MeasureHolds, since a snapshot offer carries the holds. The limits of importmeta.Catalog are lower.
const MaxImportHoldBytes = 2 << 20

// ImportState lets an import add the oldest run of a span without reviving a key (I21).
type ImportState struct {
	// Holds are sorted and disjoint.
	Holds []ImportHold `cbor:"1,keyasint,omitempty"`
	// BeginCount rises with each BeginImport. An upload or compaction that saw another count may have dropped a tombstone that a hold needs.
	BeginCount uint64 `cbor:"2,keyasint,omitempty"`
	// EndedID is that of the last EndImport, whose delayed BeginImport is refused.
	EndedID uint64 `cbor:"3,keyasint,omitempty"`
	// HasHistory is set if Forgotten is complete, which needs a cluster that began at version 4.
	HasHistory bool `cbor:"4,keyasint,omitempty"`
	// Forgotten encloses the deleted or expired keys that no tombstone records. Its epochs are zero.
	Forgotten PurgeList `cbor:"5,keyasint,omitempty"`
	// EndCount counts the EndImport commands with IsCounted.
	EndCount uint64 `cbor:"6,keyasint,omitempty" since:"5"`
	// PrunesOutsideHolds is set from the first BeginImport with a Fence on. Until then, a hold keeps all range deletions of the range.
	PrunesOutsideHolds bool `cbor:"7,keyasint,omitempty" since:"5"`
	// CommitGeneration was open at the last CommitImport with RecordsGeneration.
	CommitGeneration keyspace.Generation `cbor:"8,keyasint,omitempty" since:"5"`
}

// IsZero reports whether the state is that of cluster version 3.
func (i ImportState) IsZero() bool { return i.BeginCount == 0 && i.EndedID == 0 && !i.HasHistory }

// ImportHold is a part of an open import. Inside Span, the range keeps all tombstones and range deletions, and expires nothing.
type ImportHold struct {
	ID     uint64        `cbor:"1,keyasint"`
	Prefix keyspace.Key  `cbor:"2,keyasint"`
	Span   keyspace.Span `cbor:"3,keyasint"`
	// LastDeletion is the last range deletion before the hold. Later ones hide imported keys.
	LastDeletion deletion.Number `cbor:"4,keyasint,omitempty"`
	// InputID names the input whose rows in Span were committed last, if any.
	InputID uint64 `cbor:"5,keyasint,omitempty"`
}

// BeginImport holds the range's keys under Prefix. It may be repeated.
type BeginImport struct {
	ID                uint64       `cbor:"1,keyasint"`
	Prefix            keyspace.Key `cbor:"2,keyasint"`
	AllowsDeletedKeys bool         `cbor:"3,keyasint,omitempty"`
	// Fence is from before the leader read the import's record, so the command cannot follow the import's end or a recovery (I17).
	Fence *ImportFence `cbor:"4,keyasint,omitempty" since:"5"`
}

// ImportFence holds the counters that rise when a range loses a hold.
type ImportFence struct {
	Epoch         keyspace.Epoch `cbor:"1,keyasint"`
	RecoveryCount uint64         `cbor:"2,keyasint,omitempty"`
	EndCount      uint64         `cbor:"3,keyasint,omitempty"`
}

// GetImportFence returns the fence of a BeginImport that is planned in this state.
func (s *State) GetImportFence() ImportFence {
	return ImportFence{Epoch: s.Descriptor.Epoch, RecoveryCount: s.RecoveryCount, EndCount: s.Import.EndCount}
}

// CommitImport adds Run below all others. The holds of ID must cover Span.
type CommitImport struct {
	ID      uint64         `cbor:"1,keyasint"`
	InputID uint64         `cbor:"2,keyasint"`
	Epoch   keyspace.Epoch `cbor:"3,keyasint"`
	Span    keyspace.Span  `cbor:"4,keyasint"`
	Run     manifest.Run   `cbor:"5,keyasint,omitempty"`
	// BeginCount is from the state that Run was built for. A recovery since then would hide its rows.
	BeginCount uint64 `cbor:"6,keyasint,omitempty"`
	// RecordsGeneration sets ImportState.CommitGeneration.
	RecordsGeneration bool `cbor:"7,keyasint,omitempty" since:"5"`
}

// EndImport removes the holds of ID. What was committed stays.
type EndImport struct {
	ID uint64 `cbor:"1,keyasint"`
	// IsCounted raises ImportState.EndCount.
	IsCounted bool `cbor:"2,keyasint,omitempty" since:"5"`
}

// TombstoneDrop tells an upload or compaction's effect on imports.
type TombstoneDrop struct {
	// BeginCount is ImportState.BeginCount in the state that the job read.
	BeginCount uint64 `cbor:"1,keyasint,omitempty"`
	// Span encloses the dropped tombstones. It is set only for a range with ImportState.HasHistory.
	Span *keyspace.Span `cbor:"2,keyasint,omitempty"`
}

// HoldsKey reports whether a tombstone of key must be kept.
func (i *ImportState) HoldsKey(key []byte) bool {
	return slices.ContainsFunc(i.Holds, func(hold ImportHold) bool { return hold.Span.Contains(key) })
}

// HoldsAnyKey reports whether a hold overlaps span.
func (i *ImportState) HoldsAnyKey(span keyspace.Span) bool {
	return slices.ContainsFunc(i.Holds, func(hold ImportHold) bool { return hold.Span.Overlaps(span) })
}

// MeasureHolds returns about the encoded size of the holds.
func (i *ImportState) MeasureHolds() (byteCount int) {
	const overheadBytes = 48
	for _, hold := range i.Holds {
		byteCount += overheadBytes + len(hold.Prefix) + len(hold.Span.Start) + len(hold.Span.End)
	}
	return byteCount
}

// MayPruneDeletions reports whether the range prunes the range deletions that no hold needs.
func (i *ImportState) MayPruneDeletions() bool { return len(i.Holds) == 0 || i.PrunesOutsideHolds }

// pruneDeletions is m.PruneDeletions, except for the range deletions that hide rows which an import may still commit.
func (i *ImportState) pruneDeletions(m manifest.Manifest) manifest.Manifest {
	if !i.MayPruneDeletions() {
		return m
	}
	pruned := m.PruneDeletions()
	if len(i.Holds) > 0 && pruned.Deletions.CountSpans() < m.Deletions.CountSpans() {
		pruned.Deletions = pruned.Deletions.KeepSpans(m.Deletions, func(yield func(keyspace.Span, deletion.Number) bool) {
			for _, hold := range i.Holds {
				if !yield(hold.Span, hold.LastDeletion) {
					return
				}
			}
		})
	}
	return pruned
}

// HasExposedImport reports whether the manifest may have imported rows without the earlier writes that hide them.
// No recovery point may hold such a manifest. An upload of the open generation ends that.
func (s *State) HasExposedImport() bool {
	return s.Import.CommitGeneration >= s.GetNextUploadGeneration()
}

// ClipHolds returns the parts of the holds inside span.
func (i *ImportState) ClipHolds(span keyspace.Span) (clipped []ImportHold) {
	for _, hold := range i.Holds {
		if hold.Span = hold.Span.Intersect(span); !hold.Span.IsEmpty() {
			clipped = append(clipped, hold)
		}
	}
	return clipped
}

// ListSpansWithoutHolds returns the parts of span, which is not empty, that no import holds.
func (i *ImportState) ListSpansWithoutHolds(span keyspace.Span) []keyspace.Span {
	var held []keyspace.Span
	for _, hold := range i.Holds {
		held = append(held, hold.Span)
	}
	return span.ListGaps(held)
}

// ListUnheldSpans returns the parts of span that no hold of id covers.
func (i *ImportState) ListUnheldSpans(id uint64, span keyspace.Span) []keyspace.Span {
	if span.IsEmpty() {
		return nil
	}
	var held []keyspace.Span
	for _, hold := range i.Holds {
		if hold.ID == id {
			held = append(held, hold.Span)
		}
	}
	return span.ListGaps(held)
}

// replaceHolds replaces the holds inside span, and joins equal neighbours.
func (i *ImportState) replaceHolds(span keyspace.Span, holds ...ImportHold) {
	for _, outside := range span.ListComplement() {
		holds = append(holds, i.ClipHolds(outside)...)
	}
	slices.SortFunc(holds, func(a, b ImportHold) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	i.Holds = nil
	for _, hold := range holds {
		if last := len(i.Holds) - 1; last >= 0 && i.Holds[last].Span.End == hold.Span.Start {
			joined := i.Holds[last]
			if joined.Span = hold.Span; joined == hold {
				i.Holds[last].Span.End = hold.Span.End
				continue
			}
		}
		i.Holds = append(i.Holds, hold)
	}
}

func (i *ImportState) forgetSpan(span keyspace.Span) {
	span = shortenBounds(span)
	if i.HasHistory && !slices.ContainsFunc(i.Forgotten, func(known Purge) bool { return known.Span.ContainsSpan(span) }) {
		i.Forgotten = joinPurges(append(slices.Clone(i.Forgotten), Purge{Span: span}), maxForgottenSpanCount)
	}
}

// cancelSpan follows a restore or recovery, whose data comes with no history.
func (i *ImportState) cancelSpan(span keyspace.Span) {
	i.forgetSpan(span)
	i.replaceHolds(span)
}

func (i *ImportState) applyTombstoneDrop(drop TombstoneDrop) error {
	if drop.BeginCount != i.BeginCount {
		return fmt.Errorf("the edit expects import count %d, not %d", drop.BeginCount, i.BeginCount)
	}
	if drop.Span != nil {
		i.forgetSpan(*drop.Span)
	}
	return nil
}

func (i ImportState) clipToSpan(span keyspace.Span) ImportState {
	i.Holds, i.Forgotten = i.ClipHolds(span), i.Forgotten.clipToSpan(span)
	return i
}

func mergeImports(left, right *State) ImportState {
	merged := left.Import
	merged.BeginCount, merged.EndedID = max(merged.BeginCount, right.Import.BeginCount), cmp.Or(merged.EndedID, right.Import.EndedID)
	merged.PrunesOutsideHolds = merged.PrunesOutsideHolds || right.Import.PrunesOutsideHolds
	merged.CommitGeneration = max(merged.CommitGeneration, right.Import.CommitGeneration)
	merged.HasHistory = merged.HasHistory || right.Import.HasHistory
	merged.replaceHolds(right.Descriptor.Span, slices.Clone(right.Import.Holds)...)
	for _, forgotten := range right.Import.Forgotten {
		merged.forgetSpan(forgotten.Span)
	}
	for _, side := range []*State{left, right} {
		if !side.Import.HasHistory {
			merged.forgetSpan(side.Descriptor.Span)
		}
	}
	return merged
}

// MayHaveForgotten reports whether key may have had a deletion that no tombstone records, inside a hold or not.
func (i *ImportState) MayHaveForgotten(key keyspace.Key) bool {
	return !i.HasHistory || slices.ContainsFunc(i.Forgotten, func(known Purge) bool { return known.Span.ContainsKey(key) })
}

// ListForgottenSpans returns the parts of span, outside the holds, that may have had a deletion that no tombstone records.
func (s *State) ListForgottenSpans(span keyspace.Span) (forgotten []keyspace.Span) {
	if span = span.Intersect(s.Descriptor.Span); span.IsEmpty() {
		return nil
	}
	for _, gap := range s.Import.ListSpansWithoutHolds(span) {
		if !s.Import.HasHistory {
			forgotten = append(forgotten, gap)
		}
		for _, purge := range s.Import.Forgotten.clipToSpan(gap) {
			forgotten = append(forgotten, purge.Span)
		}
	}
	return forgotten
}

// PlanImport returns the spans that command would add to the holds.
func (s *State) PlanImport(command *BeginImport) (unheld []keyspace.Span, _ error) {
	unheld = s.Import.ListUnheldSpans(command.ID, keyspace.NewPrefixSpan(command.Prefix).Intersect(s.Descriptor.Span))
	if command.ID == 0 || command.ID == s.Import.EndedID || slices.ContainsFunc(unheld, s.Import.HoldsAnyKey) {
		return nil, errors.New("another import holds some of the keys, or this one is ending; abort it and begin again")
	}
	return unheld, nil
}

func (s *State) applyBeginImport(command *BeginImport) error {
	unheld, err := s.PlanImport(command)
	if err != nil || len(unheld) == 0 {
		return err
	}
	if command.Fence != nil {
		if fence, byteCount := s.GetImportFence(), s.Import.MeasureHolds(); *command.Fence != fence || byteCount > MaxImportHoldBytes {
			return fmt.Errorf("the import expects fence %+v, not %+v, and holds of at most %d bytes, not %d", *command.Fence, fence, MaxImportHoldBytes, byteCount)
		}
		s.Import.PrunesOutsideHolds = true
	}
	forgotten := s.ListForgottenSpans(keyspace.NewPrefixSpan(command.Prefix))
	if len(forgotten) > 0 && !command.AllowsDeletedKeys {
		return fmt.Errorf("keys in %s may have been deleted", forgotten[0])
	}
	if s.RestoreFence.IsActive || s.System != nil {
		return errors.New("the system range, or a range with a restore in progress, cannot be part of an import")
	}
	for _, span := range forgotten {
		// The hot copy of a dropped tombstone would hide an imported key on some replicas, until they evict it.
		s.hideUploadedGenerations(span, s.OpenGeneration-1)
	}
	for _, span := range unheld {
		s.Import.replaceHolds(span, ImportHold{ID: command.ID, Prefix: command.Prefix, Span: span, LastDeletion: s.Manifest.Deletions.GetLast()})
	}
	s.Import.BeginCount++
	return nil
}

func (s *State) applyCommitImport(command *CommitImport) error {
	if err := s.checkEdit(command.Epoch, command.Span, command.Run); err != nil {
		return err
	}
	if unheld := s.Import.ListUnheldSpans(command.ID, command.Span); len(unheld) > 0 || command.BeginCount != s.Import.BeginCount || s.RestoreFence.IsActive {
		return fmt.Errorf("the holds of import %d in %s have changed, or a restore is in progress", command.ID, command.Span)
	}
	holds := s.Import.ClipHolds(command.Span)
	if !slices.ContainsFunc(holds, func(hold ImportHold) bool { return hold.InputID != command.InputID }) {
		return nil
	}
	for index := range holds {
		holds[index].InputID = command.InputID
	}
	s.Import.replaceHolds(command.Span, holds...)
	for _, reference := range command.Run {
		// The purge of a range deletion during the upload may have ended before this table was referenced.
		for span, number := range s.Manifest.Deletions.Clip(reference.Span).ListSpans() {
			if number > reference.Table.LastDeletion {
				s.Purges = s.Purges.AddSpan(shortenBounds(span))
			}
		}
	}
	if s.Manifest = s.Manifest.AddOldestRun(command.Run); command.RecordsGeneration && len(command.Run) > 0 {
		s.Import.CommitGeneration = s.OpenGeneration
	}
	return s.Manifest.Validate(s.Descriptor.Span)
}

func (s *State) applyEndImport(command *EndImport) error {
	holdCount := len(s.Import.Holds)
	s.Import.Holds = slices.DeleteFunc(slices.Clone(s.Import.Holds), func(hold ImportHold) bool { return hold.ID == command.ID })
	if s.Import.EndedID = command.ID; len(s.Import.Holds) == 0 {
		s.Import.Holds = nil
	}
	if command.IsCounted {
		s.Import.EndCount++
	}
	if s.pruneDeletions(); len(s.Import.Holds) == holdCount {
		return nil
	}
	// The new generation shows a recovery that a replica without this entry precedes a recovery point with the imported rows.
	return s.applySeal(&Seal{Generation: s.OpenGeneration})
}
