package rangestate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// ErrRefused is wrapped by every error of Apply. A refused command has no effect, on any replica.
var ErrRefused = errors.New("command refused")

// The refusals that callers tell apart. Each wraps ErrRefused.
var (
	// ErrFrozen means that the range is the right side of a merge in progress.
	ErrFrozen = fmt.Errorf("%w: the range is frozen for a merge", ErrRefused)
	// ErrStaleEpoch means that the range's bounds changed after the command was built.
	ErrStaleEpoch = fmt.Errorf("%w: the range's bounds have changed", ErrRefused)
)

// Result is the outcome of a command.
type Result struct {
	// State is the state after the command. It is the same pointer as before if nothing changed.
	State *State
	// Child is the state of the range that a Split created.
	Child *State
	// NeedsRight is set by an accepted CommitMerge. State is unchanged, and the caller completes the entry by calling Merge.
	NeedsRight bool
	// System is the outcome of a system command.
	System system.Result
}

// Apply applies the command of the log entry at index and term. A consumer of the log calls ApplyEntry or ReplayLog.
func Apply(state *State, command *Command, index keyspace.LogIndex, term keyspace.Term) (Result, error) {
	if state.IsFrozen() && command.Unfreeze == nil {
		return Result{State: state}, ErrFrozen
	}
	// The rules modify this copy, and never the slices that it shares with state.
	next := *state
	result := Result{State: &next}
	var err error
	switch {
	case command.Seal != nil:
		err = next.applySeal(command.Seal)
	case command.CommitUpload != nil:
		err = next.applyCommitUpload(command.CommitUpload)
	case command.CommitCompaction != nil:
		err = next.applyCommitCompaction(command.CommitCompaction)
	case command.LoadManifest != nil:
		err = next.applyLoadManifest(command.LoadManifest, index)
	case command.RecoverSpan != nil:
		err = next.applyRecoverSpan(command.RecoverSpan)
	case command.Fence != nil:
		next.applyFence(command.Fence)
	case command.ExpireData != nil:
		err = next.applyExpireData(command.ExpireData)
	case command.AlignRuns != nil:
		next.Manifest = command.AlignRuns.Segments.AlignRuns(state.Manifest)
	case command.FillWriteTimes != nil:
		err = next.applyFillWriteTimes(command.FillWriteTimes)
	case command.AdvanceGCEpoch != nil:
		next.GCEpoch = max(next.GCEpoch, command.AdvanceGCEpoch.Epoch)
		next.Purges = state.advancePurges(command.AdvanceGCEpoch)
		next.pruneDeletions()
	case command.Split != nil:
		result.State, result.Child, err = state.applySplit(command.Split, UnsettledSplit{index, term})
	case command.RaiseEpoch != nil:
		next.applyRaiseEpoch(command.RaiseEpoch)
	case command.SetLeaderZone != nil:
		err = next.applySetLeaderZone(command.SetLeaderZone)
	case command.SettleSplit != nil:
		err = next.applySettleSplit(command.SettleSplit)
	case command.SetManualBoundary != nil:
		next.applySetManualBoundary(command.SetManualBoundary)
	case command.PrepareMerge != nil:
		err = next.applyPrepareMerge(command.PrepareMerge, index)
	case command.Freeze != nil:
		err = next.applyFreeze(command.Freeze.Attempt)
	case command.CommitMerge != nil:
		result, err = Result{State: state, NeedsRight: true}, state.checkMerge(MergeState{Attempt: command.CommitMerge.Attempt})
	case command.AbortMerge != nil:
		err = next.applyAbortMerge(command.AbortMerge.Attempt)
	case command.Unfreeze != nil:
		err = next.applyUnfreeze(command.Unfreeze.Attempt)
	case command.FinishMerge != nil:
		next.Merge, err = MergeState{}, state.checkMerge(MergeState{Attempt: command.FinishMerge.Attempt, IsAborted: true})
	case command.ChangeReplicas != nil:
		err = next.applyChangeReplicas(command.ChangeReplicas)
	case command.StartFeed != nil:
		err = next.applyStartFeed(command.StartFeed, term)
	case command.StopFeed != nil:
		next.applyStopFeed(command.StopFeed)
	case command.SnapshotBarrier != nil:
		err = next.applySnapshotBarrier(command.SnapshotBarrier)
	case command.ReleaseSnapshot != nil:
		next.applyReleaseSnapshot(command.ReleaseSnapshot)
	case command.BeginImport != nil:
		err = next.applyBeginImport(command.BeginImport)
	case command.CommitImport != nil:
		err = next.applyCommitImport(command.CommitImport)
	case command.EndImport != nil:
		err = next.applyEndImport(command.EndImport)
	case command.ComputeDigest != nil || command.IsUploadProgress:
		result.State = state
	case command.System != nil && state.System != nil:
		next.System, result.System, err = system.Apply(state.System, command.System)
	default:
		err = errors.New("the command is empty, or is a system command outside the system range")
	}
	if err == nil && state.Snapshot != nil {
		err = next.updateSnapshot(command)
	}
	if err == nil {
		return result, nil
	}
	if !errors.Is(err, ErrRefused) {
		err = fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return Result{State: state}, err
}

func (s *State) applySeal(seal *Seal) error {
	if seal.Generation != s.OpenGeneration {
		return fmt.Errorf("cannot seal generation %d: the open generation is %d", seal.Generation, s.OpenGeneration)
	}
	s.Pending = append(slices.Clip(s.Pending), s.getOpenPair())
	s.OpenGeneration++
	return nil
}

func (s *State) applyCommitUpload(upload *CommitUpload) error {
	if err := s.checkEdit(upload.Epoch, s.Descriptor.Span, upload.Run); err != nil {
		return err
	}
	// Runs are ordered by commit, so an upload may not overtake an older pending pair.
	count := len(upload.Pairs)
	if count == 0 || count > len(s.Pending) || !slices.Equal(upload.Pairs, s.Pending[:count]) {
		return fmt.Errorf("the %d uploaded pairs are not the oldest of the %d pending pairs", count, len(s.Pending))
	}
	run, err := s.Erasures.clipRun(upload.Run, upload.ErasureCount)
	if err != nil {
		return err
	}
	s.Feeds = s.Feeds.replaceSegments(upload.ChangeSegments)
	// Every other upload in progress includes these pairs and will be refused, so none needs the spans.
	s.Pending, s.Erasures.Recent = append([]Pair(nil), s.Pending[count:]...), nil
	s.Manifest = s.Import.pruneDeletions(s.Manifest.AddRun(run))
	return s.Import.applyTombstoneDrop(upload.Drop)
}

func (s *State) applyCommitCompaction(compaction *CommitCompaction) (err error) {
	if compaction.IsJoin {
		if err = s.checkEdit(compaction.Epoch, compaction.Span, nil); err == nil {
			s.Manifest, err = s.Manifest.JoinRuns(compaction.Span, compaction.Inputs, compaction.Depth)
		}
		return err
	}
	for input := range (manifest.Manifest{Runs: compaction.Inputs}).ListReferences() {
		if compaction.IsRebuild && !input.CanBeRebuilt(deletion.Map{}, s.GenerationFloors) {
			return fmt.Errorf("the table that was rebuilt for %s may hold keys that have expired since", input.Span)
		}
	}
	for _, edit := range append([]CommitCompaction{*compaction}, compaction.Older...) {
		if err := s.checkEdit(compaction.Epoch, edit.Span, edit.Output); err != nil {
			return err
		}
		if s.Manifest, err = s.Manifest.ReplaceRuns(edit.Span, edit.Inputs, edit.Output, edit.Depth); err != nil {
			return err
		}
	}
	if err := s.checkEdit(compaction.Epoch, compaction.Span, compaction.Demoted); err != nil {
		return err
	}
	s.Manifest = s.Manifest.AddOldestRun(compaction.Demoted)
	s.pruneDeletions()
	return s.Import.applyTombstoneDrop(compaction.Drop)
}

// checkEdit holds the checks that all manifest edits share (I4).
func (s *State) checkEdit(epoch keyspace.Epoch, span keyspace.Span, output manifest.Run) error {
	if err := s.checkEpoch(epoch); err != nil {
		return err
	}
	if !s.Descriptor.Span.ContainsSpan(span) {
		return fmt.Errorf("edit span %s is outside the range's span %s", span, s.Descriptor.Span)
	}
	for _, reference := range output {
		// The cycle that raised GCEpoch saw no reference to this object and may already have deleted it.
		if object := reference.Table.Object; object.GCEpoch+1 < s.GCEpoch {
			return fmt.Errorf("object %s is too old for GC epoch %d", object, s.GCEpoch)
		}
	}
	return output.Validate(span)
}

func (s *State) checkEpoch(epoch keyspace.Epoch) error {
	if epoch != s.Descriptor.Epoch {
		return fmt.Errorf("%w: the command expects epoch %d, not %d", ErrStaleEpoch, epoch, s.Descriptor.Epoch)
	}
	return nil
}
