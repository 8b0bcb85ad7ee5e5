// Package rangestate is the replicated state machine of a range: its state, the entries of its log, and the rules that apply them.
// It is deterministic and does no I/O. A State is immutable; applying a command returns a new one.
package rangestate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// Pair names the writes of one sealed generation inside a span.
type Pair struct {
	Generation keyspace.Generation `cbor:"1,keyasint"`
	Span       keyspace.Span       `cbor:"2,keyasint"`
}

// Attempt identifies one attempt to merge two ranges, and the versions of the right range that it expects.
type Attempt struct {
	LeftID             keyspace.RangeID       `cbor:"1,keyasint,omitempty"`
	PrepareIndex       keyspace.LogIndex      `cbor:"2,keyasint,omitempty"`
	RightID            keyspace.RangeID       `cbor:"3,keyasint,omitempty"`
	RightEpoch         keyspace.Epoch         `cbor:"4,keyasint,omitempty"`
	RightConfigVersion keyspace.ConfigVersion `cbor:"5,keyasint,omitempty"`
}

// MergeState is the left range's record of a merge in progress.
type MergeState struct {
	Attempt   Attempt `cbor:"1,keyasint"`
	IsAborted bool    `cbor:"2,keyasint,omitempty"`
	// PrepareTerm is PrepareMerge.Term.
	PrepareTerm keyspace.Term `cbor:"3,keyasint,omitempty" since:"5"`
}

// UnsettledSplit is the log position of a split whose halves a majority is not yet known to hold durably (I6).
type UnsettledSplit struct {
	Index keyspace.LogIndex `cbor:"1,keyasint,omitempty"`
	Term  keyspace.Term     `cbor:"2,keyasint,omitempty"`
}

// State is what all replicas of a range agree on at one log index, apart from the user data and the Deduplicator.
type State struct {
	Descriptor keyspace.Descriptor `cbor:"1,keyasint"`
	// OpenGeneration receives new writes. It is above the generation of every pending pair.
	OpenGeneration keyspace.Generation `cbor:"2,keyasint"`
	// Pending lists the sealed data that is not uploaded yet, by generation and then by key.
	Pending  []Pair            `cbor:"3,keyasint,omitempty"`
	Manifest manifest.Manifest `cbor:"4,keyasint"`
	// GCEpoch is the newest collection cycle that has visited any key of the range. It never falls.
	GCEpoch keyspace.GCEpoch `cbor:"5,keyasint,omitempty"`
	// Merge is set from PrepareMerge until CommitMerge or FinishMerge.
	Merge MergeState `cbor:"6,keyasint,omitzero"`
	// FrozenBy is set from Freeze until Unfreeze.
	FrozenBy       Attempt        `cbor:"7,keyasint,omitzero"`
	UnsettledSplit UnsettledSplit `cbor:"8,keyasint,omitzero"`
	// System is set only in the system range.
	System *system.State `cbor:"9,keyasint,omitempty"`
	// Erasures matters only to uploads of the current epoch.
	Erasures ErasureLog `cbor:"10,keyasint,omitzero"`
	// Purges lists the erased spans until the collector has found their bytes gone from the bucket.
	Purges PurgeList `cbor:"20,keyasint,omitempty"`
	// GenerationFloors gives keys with expired data the first generation that reads may take from the hot tier.
	// All lower ones are uploaded.
	GenerationFloors deletion.Map `cbor:"90,keyasint,omitzero"`
	// RecoveryCount counts the accepted RecoverSpan and Fence commands.
	RecoveryCount uint64       `cbor:"80,keyasint,omitempty"`
	RestoreFence  RestoreFence `cbor:"81,keyasint,omitzero"`
	// RecoveredSpans gives each key the manifest's last deletion number after its newest RecoverSpan. It is never
	// pruned, so that a recovery point shows whether such an entry in a survivor's log was committed.
	RecoveredSpans deletion.Map `cbor:"82,keyasint,omitzero"`
	// Lineage never changes during the life of a range.
	Lineage Lineage `cbor:"30,keyasint,omitempty" since:"4"`
	// MaxDemotedID is the highest ID of a voter that became a learner. It is zero while the range has only voters.
	MaxDemotedID keyspace.ReplicaID `cbor:"31,keyasint,omitempty" since:"4"`
	// LeaderZone, if set, is the zone in which placement keeps the leader. A merge prefers that of the left range.
	LeaderZone string `cbor:"32,keyasint,omitempty" since:"4"`
	// LeaderZoneVersion rises with each SetLeaderZone, and never falls for a key, so that a delayed one is refused (I17).
	LeaderZoneVersion uint64 `cbor:"33,keyasint,omitempty" since:"5"`
	// Feeds is set while a change feed records some of the range's keys.
	Feeds *FeedState `cbor:"60,keyasint,omitempty" since:"4"`
	// Snapshot is set from SnapshotBarrier until ReleaseSnapshot. Such a range takes no part in a merge.
	Snapshot *SnapshotState `cbor:"40,keyasint,omitempty" since:"4"`
	// BarrierIDs lists, oldest first, the last snapshots whose barriers the logs of all its keys have. A range that continues
	// from an old copy of its disks reuses generations, so only this proves that its earlier ones are those of a snapshot.
	BarrierIDs []snapshotmeta.ID `cbor:"41,keyasint,omitempty" since:"5"`
	Import     ImportState       `cbor:"50,keyasint,omitzero" since:"4"`
}

// UnmarshalCBOR refuses unknown fields, in a checkpoint or a snapshot.
func (s *State) UnmarshalCBOR(data []byte) error {
	type replicatedState State
	return codec.UnmarshalStrict(data, (*replicatedState)(s))
}

// NewState returns the state of a range that has no data. Generations start at 1, so that zero can mean none.
func NewState(descriptor keyspace.Descriptor) *State {
	return &State{Descriptor: descriptor, OpenGeneration: 1}
}

// IsFrozen reports whether the range refuses everything but Unfreeze.
func (s *State) IsFrozen() bool { return s.FrozenBy.LeftID != 0 }

// HasMerge reports whether the range is the left side of a merge in progress.
func (s *State) HasMerge() bool { return s.Merge.Attempt.LeftID != 0 }

// HasUnsettledSplit reports whether the range's last split awaits SettleSplit.
func (s *State) HasUnsettledSplit() bool { return s.UnsettledSplit.Index != 0 }

// IsUploaded reports whether the manifest holds every write of generation inside span.
func (s *State) IsUploaded(generation keyspace.Generation, span keyspace.Span) bool {
	return generation < s.OpenGeneration &&
		!slices.ContainsFunc(s.Pending, func(pair Pair) bool { return pair.Generation == generation && pair.Span.Overlaps(span) })
}

// GetNextUploadGeneration returns the oldest generation of which the manifest may lack a write.
func (s *State) GetNextUploadGeneration() keyspace.Generation {
	if len(s.Pending) > 0 {
		return s.Pending[0].Generation
	}
	return s.OpenGeneration
}

// Validate checks the structural invariants of a state that came from a disk or a peer.
func (s *State) Validate() error {
	span := s.Descriptor.Span
	if span.IsEmpty() {
		return fmt.Errorf("range %d has the empty span %s", s.Descriptor.ID, span)
	}
	for _, pair := range s.Pending {
		if pair.Generation >= s.OpenGeneration || pair.Span.IsEmpty() || !span.ContainsSpan(pair.Span) {
			return fmt.Errorf("range %d with span %s and open generation %d has pending generation %d in %s",
				s.Descriptor.ID, span, s.OpenGeneration, pair.Generation, pair.Span)
		}
	}
	if err := s.Manifest.Validate(span); err != nil {
		return fmt.Errorf("manifest of range %d: %w", s.Descriptor.ID, err)
	}
	return nil
}

// clipToSpan returns a copy of the state that covers only span.
func (s *State) clipToSpan(span keyspace.Span) *State {
	clipped := *s
	clipped.GenerationFloors = s.GenerationFloors.Clip(span)
	clipped.Erasures, clipped.Purges = ErasureLog{}, s.Purges.clipToSpan(span)
	clipped.Feeds = s.Feeds.clipToSpan(span)
	clipped.RecoveredSpans = s.RecoveredSpans.Clip(span)
	clipped.Snapshot, clipped.Import = s.Snapshot.clipToSpan(span), s.Import.clipToSpan(span)
	clipped.Descriptor.Span, clipped.Manifest, clipped.Pending = span, s.Manifest.Clip(span), nil
	for _, pair := range s.Pending {
		if pair.Span.Overlaps(span) {
			clipped.Pending = append(clipped.Pending, Pair{pair.Generation, pair.Span.Intersect(span)})
		}
	}
	return &clipped
}

// Merge returns the state of the range that results from an accepted CommitMerge.
// It panics unless right is frozen by left's attempt, because any other right state may lack acknowledged writes.
func Merge(left, right *State) *State {
	if !left.HasMerge() || left.Merge.IsAborted || right.FrozenBy != left.Merge.Attempt || left.Descriptor.Span.End != right.Descriptor.Span.Start {
		panic(fmt.Sprintf("range %d %s with merge %+v cannot absorb range %d %s frozen by %+v",
			left.Descriptor.ID, left.Descriptor.Span, left.Merge, right.Descriptor.ID, right.Descriptor.Span, right.FrozenBy))
	}
	merged := *left
	merged.Descriptor.Span.End = right.Descriptor.Span.End
	merged.Descriptor.Epoch = max(left.Descriptor.Epoch, right.Descriptor.Epoch) + 1
	merged.OpenGeneration = max(left.OpenGeneration, right.OpenGeneration) + 1
	if left.Feeds != nil || right.Feeds != nil {
		// A sequence has only the low half of a generation, which starts again in a rebuilt range.
		low := max(uint32(left.OpenGeneration), uint32(right.OpenGeneration)) + 1
		merged.OpenGeneration = merged.OpenGeneration&^math.MaxUint32 | keyspace.Generation(low)
	}
	merged.GCEpoch = max(left.GCEpoch, right.GCEpoch)
	merged.Pending = coalescePairs(slices.Concat(left.Pending, right.Pending, []Pair{left.getOpenPair(), right.getOpenPair()}))
	merged.Manifest = manifest.Merge(left.Manifest, right.Manifest)
	merged.GenerationFloors = deletion.Concatenate(left.GenerationFloors, right.GenerationFloors)
	merged.Feeds = mergeFeedStates(left.Feeds, right.Feeds)
	merged.Purges = mergePurges(left.Purges, right.Purges)
	merged.RecoveredSpans = deletion.Concatenate(left.RecoveredSpans, right.RecoveredSpans)
	merged.RestoreFence = left.RestoreFence.SelectNewer(right.RestoreFence)
	merged.LeaderZone, merged.LeaderZoneVersion = cmp.Or(left.LeaderZone, right.LeaderZone), max(left.LeaderZoneVersion, right.LeaderZoneVersion)
	merged.Import, merged.BarrierIDs = mergeImports(left, right), mergeBarrierIDs(left.BarrierIDs, right.BarrierIDs)
	merged.Merge, merged.Erasures = MergeState{}, ErasureLog{}
	requireMergeInvariants(left, right, &merged)
	return &merged
}

func (s *State) getOpenPair() Pair { return Pair{s.OpenGeneration, s.Descriptor.Span} }

// coalescePairs sorts pairs in place and joins those of one generation that touch. Without the join, each split and merge during an
// object storage outage would double the list.
func coalescePairs(pairs []Pair) []Pair {
	slices.SortFunc(pairs, func(a, b Pair) int {
		return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Span.Start, b.Span.Start))
	})
	result := pairs[:1]
	for _, pair := range pairs[1:] {
		if last := &result[len(result)-1]; last.Generation == pair.Generation && last.Span.End == pair.Span.Start {
			last.Span.End = pair.Span.End
		} else {
			result = append(result, pair)
		}
	}
	return result
}
