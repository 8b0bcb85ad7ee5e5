package rangestate

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// The first byte of a log entry gives its kind and format version. The WAL and the peer frames checksum the entry.
const (
	entryKindCommand    byte = 1
	entryKindWriteBatch byte = 2
)

// Command is a log entry other than a write batch. Exactly one field is set. A new one needs a case in ListEffects.
type Command struct {
	Seal              *Seal              `cbor:"1,keyasint,omitempty"`
	CommitUpload      *CommitUpload      `cbor:"2,keyasint,omitempty"`
	CommitCompaction  *CommitCompaction  `cbor:"3,keyasint,omitempty"`
	AdvanceGCEpoch    *AdvanceGCEpoch    `cbor:"4,keyasint,omitempty"`
	Split             *Split             `cbor:"5,keyasint,omitempty"`
	SettleSplit       *SettleSplit       `cbor:"6,keyasint,omitempty"`
	SetManualBoundary *SetManualBoundary `cbor:"7,keyasint,omitempty"`
	PrepareMerge      *PrepareMerge      `cbor:"8,keyasint,omitempty"`
	Freeze            *Freeze            `cbor:"9,keyasint,omitempty"`
	CommitMerge       *CommitMerge       `cbor:"10,keyasint,omitempty"`
	AbortMerge        *AbortMerge        `cbor:"11,keyasint,omitempty"`
	Unfreeze          *Unfreeze          `cbor:"12,keyasint,omitempty"`
	FinishMerge       *FinishMerge       `cbor:"13,keyasint,omitempty"`
	ChangeReplicas    *ChangeReplicas    `cbor:"14,keyasint,omitempty"`
	ComputeDigest     *ComputeDigest     `cbor:"15,keyasint,omitempty"`
	System            *system.Command    `cbor:"16,keyasint,omitempty"`
	// DeleteRange needs the Deduplicator, so ApplyDeleteRange applies it and Apply does not.
	DeleteRange  *DeleteRange  `cbor:"17,keyasint,omitempty"`
	LoadManifest *LoadManifest `cbor:"18,keyasint,omitempty"`
	// IsUploadProgress changes nothing. It tells the replicas that an unfinished upload has stored another object.
	IsUploadProgress bool `cbor:"93,keyasint,omitempty"`

	ExpireData     *ExpireData     `cbor:"90,keyasint,omitempty"`
	FillWriteTimes *FillWriteTimes `cbor:"91,keyasint,omitempty"`
	AlignRuns      *AlignRuns      `cbor:"92,keyasint,omitempty"`
	RecoverSpan    *RecoverSpan    `cbor:"80,keyasint,omitempty"`
	Fence          *Fence          `cbor:"81,keyasint,omitempty"`
	RaiseEpoch     *RaiseEpoch     `cbor:"30,keyasint,omitempty" since:"4"`
	SetLeaderZone  *SetLeaderZone  `cbor:"32,keyasint,omitempty" since:"4"`

	StartFeed *StartFeed `cbor:"60,keyasint,omitempty" since:"4"`
	StopFeed  *StopFeed  `cbor:"61,keyasint,omitempty" since:"4"`

	SnapshotBarrier *SnapshotBarrier `cbor:"40,keyasint,omitempty" since:"4"`
	ReleaseSnapshot *ReleaseSnapshot `cbor:"41,keyasint,omitempty" since:"4"`

	BeginImport  *BeginImport  `cbor:"50,keyasint,omitempty" since:"4"`
	CommitImport *CommitImport `cbor:"51,keyasint,omitempty" since:"4"`
	EndImport    *EndImport    `cbor:"52,keyasint,omitempty" since:"4"`
}

// Seal closes Generation, which must be the open one, and makes it pending.
type Seal struct {
	Generation keyspace.Generation `cbor:"1,keyasint"`
}

// CommitUpload replaces pending Pairs by Run, which is empty if they held nothing to keep.
type CommitUpload struct {
	Epoch keyspace.Epoch `cbor:"1,keyasint"`
	Pairs []Pair         `cbor:"2,keyasint"`
	Run   manifest.Run   `cbor:"3,keyasint,omitempty"`
	// ErasureCount is State.Erasures.Count in the view that Run was read from.
	ErasureCount uint64        `cbor:"4,keyasint,omitempty"`
	Drop         TombstoneDrop `cbor:"50,keyasint,omitzero" since:"4"`
	// ChangeSegments, unless it is empty, replaces FeedState.Segments.
	ChangeSegments changeindex.List `cbor:"60,keyasint,omitempty" since:"4"`
}

// CommitCompaction replaces Inputs, which are adjacent runs of the manifest clipped to Span, by Output.
type CommitCompaction struct {
	Epoch  keyspace.Epoch `cbor:"1,keyasint"`
	Span   keyspace.Span  `cbor:"2,keyasint"`
	Inputs []manifest.Run `cbor:"3,keyasint"`
	Output manifest.Run   `cbor:"4,keyasint,omitempty"`
	// Depth selects the run that Output joins: see manifest.Manifest.ReplaceRuns.
	Depth int `cbor:"5,keyasint,omitempty"`
	// Older replaces older runs, atomically with this edit and under its Epoch. Its elements have no Older.
	Older []CommitCompaction `cbor:"7,keyasint,omitempty"`
	// IsRebuild means that Output holds the hot copies of Inputs. It is refused if an expiry has hidden any of those.
	IsRebuild bool `cbor:"8,keyasint,omitempty"`
	// IsJoin makes Inputs, which must not overlap, one run of their own references. Output and Older are then ignored.
	IsJoin bool `cbor:"9,keyasint,omitempty" since:"4"`
	// Demoted holds the entries of Inputs that Output lacks, whose keys are in no older run. It becomes the oldest run.
	Demoted manifest.Run `cbor:"51,keyasint,omitempty" since:"5"`
	// Drop includes the edits of Older.
	Drop TombstoneDrop `cbor:"50,keyasint,omitzero" since:"4"`
}

// AdvanceGCEpoch raises the range's GCEpoch. Afterwards the range refuses new objects with an epoch below Epoch-1.
type AdvanceGCEpoch struct {
	Epoch keyspace.GCEpoch `cbor:"1,keyasint"`
	// PurgedEpoch is the epoch up to which all purges are complete.
	PurgedEpoch keyspace.GCEpoch `cbor:"2,keyasint,omitempty"`
}

// Split gives the keys from Key onwards to the new range ChildID.
type Split struct {
	Epoch    keyspace.Epoch   `cbor:"1,keyasint"`
	Key      keyspace.Key     `cbor:"2,keyasint"`
	ChildID  keyspace.RangeID `cbor:"3,keyasint"`
	IsManual bool             `cbor:"4,keyasint,omitempty"`
	// ChildGroupID is at most MaxGroupID. It requires cluster version 4.
	ChildGroupID GroupID `cbor:"5,keyasint,omitempty" since:"4"`
}

// SettleSplit records that a majority durably holds both halves of the split at Index.
type SettleSplit struct {
	Index keyspace.LogIndex `cbor:"1,keyasint"`
}

// SetLeaderZone sets State.LeaderZone.
type SetLeaderZone struct {
	Zone string `cbor:"1,keyasint,omitempty"`
	// NextVersion, unless zero, becomes State.LeaderZoneVersion, which it must exceed by one.
	NextVersion uint64 `cbor:"2,keyasint,omitempty" since:"5"`
}

// SetManualBoundary sets Descriptor.IsManualBoundary.
type SetManualBoundary struct {
	IsManual bool `cbor:"1,keyasint,omitempty"`
	// FencesMerges raises ConfigVersion, so that the range refuses the Freeze of any merge that was planned earlier.
	FencesMerges bool `cbor:"2,keyasint,omitempty"`
}

// PrepareMerge starts an attempt to absorb Right. Epoch and ConfigVersion are the expected versions of the left range.
type PrepareMerge struct {
	Epoch         keyspace.Epoch         `cbor:"1,keyasint"`
	ConfigVersion keyspace.ConfigVersion `cbor:"2,keyasint"`
	Right         keyspace.Descriptor    `cbor:"3,keyasint"`
	// Term, unless zero, is at most that of the entry. It shows whether a term gap lies between the entry and the merge.
	Term keyspace.Term `cbor:"4,keyasint,omitempty" since:"5"`
}

// Freeze stops the right range, if it still has the versions that Attempt expects.
type Freeze struct {
	Attempt Attempt `cbor:"1,keyasint"`
}

// CommitMerge decides, in the left range, that Attempt succeeds. Every right replica must have checkpointed its Freeze.
type CommitMerge struct {
	Attempt Attempt `cbor:"1,keyasint"`
}

// AbortMerge decides, in the left range, that Attempt fails.
type AbortMerge struct {
	Attempt Attempt `cbor:"1,keyasint"`
}

// Unfreeze undoes or forestalls the Freeze of Attempt. It may be proposed only after the left range has applied AbortMerge (I7).
type Unfreeze struct {
	Attempt Attempt `cbor:"1,keyasint"`
}

// FinishMerge clears an aborted Attempt from the left range, after the right range has accepted Unfreeze or has ceased to exist.
type FinishMerge struct {
	Attempt Attempt `cbor:"1,keyasint"`
}

// ChangeReplicas replaces the members of a range at ConfigVersion. It takes one step: it adds or removes learners,
// enters a joint configuration, or leaves one.
type ChangeReplicas struct {
	ConfigVersion keyspace.ConfigVersion `cbor:"1,keyasint"`
	Replicas      []keyspace.Replica     `cbor:"2,keyasint"`
	// RecordsDemotion makes the step that leaves a joint configuration set State.MaxDemotedID. It requires cluster version 4.
	RecordsDemotion bool `cbor:"3,keyasint,omitempty" since:"4"`
}

// DigestID is a random number that names one comparison of replicas.
type DigestID uint64

// ComputeDigest changes nothing. It marks the log index at which replicas are compared.
type ComputeDigest struct {
	ID DigestID `cbor:"1,keyasint"`
}

// CheckClusterVersion fails if a node that supports only activeVersion could not apply the command.
// FinalizeVersion is exempt, since it is proposed only once no such node is a member.
func (c *Command) CheckClusterVersion(activeVersion int) error {
	if c.System != nil && c.System.FinalizeVersion != nil {
		return nil
	}
	return version.CheckFields(c, activeVersion)
}

// EncodeCommand returns the data of the command's log entry.
func EncodeCommand(command *Command) []byte {
	return append([]byte{entryKindCommand}, codec.Marshal(command)...)
}

// DecodeCommand is the inverse of EncodeCommand. Its errors wrap codec.ErrCorrupt.
func DecodeCommand(data []byte) (*Command, error) {
	if len(data) == 0 || data[0] != entryKindCommand {
		return nil, fmt.Errorf("%w: a log entry of %d bytes does not start with the command kind", codec.ErrCorrupt, len(data))
	}
	command := new(Command)
	if err := codec.UnmarshalStrict(data[1:], command); err != nil {
		return nil, fmt.Errorf("%w in a log entry: %w", codec.ErrCorrupt, err)
	}
	if *command == (Command{}) {
		return nil, fmt.Errorf("%w: a log entry holds no command", codec.ErrCorrupt)
	}
	return command, nil
}
