package rangestate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// ErrSnapshotInProgress refuses a command that would change or lose the range's part of a named snapshot.
var ErrSnapshotInProgress = fmt.Errorf("%w: a snapshot of the range is being created", ErrRefused)

// SnapshotBarrier seals the open generation. A named snapshot holds exactly the effects of the entries before it (I19).
// It replaces the barrier of another attempt, which then fails.
type SnapshotBarrier struct {
	ID snapshotmeta.ID `cbor:"1,keyasint"`
	// SystemVersion is that of the system state in which the attempt began.
	SystemVersion system.Version `cbor:"2,keyasint"`
	// IsRecorded adds ID to State.BarrierIDs.
	IsRecorded bool `cbor:"3,keyasint,omitempty" since:"5"`
}

// maxBarrierIDCount bounds State.BarrierIDs. The objects of an older snapshot are not rebuilt from hot copies.
const maxBarrierIDCount = 32

// ReleaseSnapshot clears State.Snapshot if that belongs to ID.
type ReleaseSnapshot struct {
	ID snapshotmeta.ID `cbor:"1,keyasint"`
}

// SnapshotState is a range's part of a named snapshot. It is immutable.
type SnapshotState struct {
	Barrier SnapshotBarrier `cbor:"1,keyasint"`
	// PendingGeneration is the generation that the barrier sealed, until it is uploaded. Then it is zero.
	PendingGeneration keyspace.Generation `cbor:"2,keyasint,omitempty"`
	// Manifest and Purges are captured at the commit of that upload.
	Manifest manifest.Manifest `cbor:"3,keyasint"`
	Purges   PurgeList         `cbor:"4,keyasint,omitempty"`
	// NextGeneration is the generation that the barrier opened, with which a feed continues the snapshot.
	NextGeneration keyspace.Generation `cbor:"60,keyasint,omitempty"`
	// FeedEpoch is FeedState.Epoch at the barrier.
	FeedEpoch feedmeta.Epoch `cbor:"61,keyasint,omitempty"`
}

// IsAwaitingCapture reports whether some writes before a barrier are not uploaded. Meanwhile the range refuses range
// deletions and expiry, which would remove them, and rebuilt tables, in which release 0.4 included later writes.
func (s *State) IsAwaitingCapture() bool {
	return s.Snapshot != nil && s.Snapshot.PendingGeneration != 0
}

// ListUploadPairs returns the pending pairs that the next upload may hold. An upload never crosses a barrier.
func (s *State) ListUploadPairs() []Pair {
	if s.IsAwaitingCapture() {
		if index := slices.IndexFunc(s.Pending, func(pair Pair) bool { return pair.Generation > s.Snapshot.PendingGeneration }); index >= 0 {
			return s.Pending[:index:index]
		}
	}
	return s.Pending
}

func (s *State) applySnapshotBarrier(barrier *SnapshotBarrier) error {
	if s.HasMerge() && !s.Merge.IsAborted || s.RestoreFence.IsActive || s.System != nil {
		return errors.New("the system range, or a range with a merge or restore in progress, cannot be part of a snapshot")
	}
	s.Snapshot = &SnapshotState{Barrier: *barrier, PendingGeneration: s.OpenGeneration, NextGeneration: s.OpenGeneration + 1, FeedEpoch: s.Feeds.GetEpoch()}
	if barrier.IsRecorded {
		s.BarrierIDs = append(slices.Clone(s.BarrierIDs[max(len(s.BarrierIDs)+1-maxBarrierIDCount, 0):]), barrier.ID)
	}
	return s.applySeal(&Seal{Generation: s.OpenGeneration})
}

// mergeBarrierIDs keeps the barriers of both ranges, since a range that lacks one may have lost it in a rollback.
func mergeBarrierIDs(left, right []snapshotmeta.ID) (merged []snapshotmeta.ID) {
	for _, id := range left {
		if slices.Contains(right, id) {
			merged = append(merged, id)
		}
	}
	return merged
}

func (s *State) applyReleaseSnapshot(release *ReleaseSnapshot) {
	if s.Snapshot != nil && s.Snapshot.Barrier.ID == release.ID {
		s.Snapshot = nil
	}
}

// updateSnapshot follows the rule of an accepted command, in a range that is part of a snapshot. It may still refuse the command.
func (s *State) updateSnapshot(command *Command) error {
	switch {
	case command.PrepareMerge != nil || command.Freeze != nil:
		return ErrSnapshotInProgress
	case !s.IsAwaitingCapture():
	case command.ExpireData != nil || command.CommitImport != nil || command.CommitCompaction != nil && command.CommitCompaction.IsRebuild:
		return ErrSnapshotInProgress
	case command.RecoverSpan != nil || command.LoadManifest != nil:
		// The attempt fails, so that a recovery never waits for a snapshot.
		s.Snapshot = nil
	case command.CommitUpload != nil:
		pairs, generation := command.CommitUpload.Pairs, s.Snapshot.PendingGeneration
		if pairs[len(pairs)-1].Generation > generation {
			return ErrSnapshotInProgress
		}
		if s.GetNextUploadGeneration() > generation {
			captured := *s.Snapshot
			captured.PendingGeneration, captured.Manifest, captured.Purges = 0, s.Manifest, s.Purges
			s.Snapshot = &captured
		}
	}
	return nil
}

func (s *SnapshotState) clipToSpan(span keyspace.Span) *SnapshotState {
	if s == nil {
		return nil
	}
	clipped := *s
	clipped.Manifest, clipped.Purges = s.Manifest.Clip(span), s.Purges.clipToSpan(span)
	return &clipped
}
