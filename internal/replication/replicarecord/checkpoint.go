// Package replicarecord encodes what a node stores of a replica: its checkpoint records and its part of a WAL record.
package replicarecord

import (
	"bytes"
	"math"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

// A replica's checkpoint is three records, so that a flush or an eviction rewrites only what changed. A record's key is its prefix and the range ID.
// The node's identity record carries the format version of all of them, and of the WAL's records.
const (
	RaftPrefix      = "raft/"
	StatePrefix     = "state/"
	HotPrefix       = "hot/"
	TombstonePrefix = "tombstone/"
)

// MergedTombstone forbids every replica ID of a range that no longer exists.
const MergedTombstone keyspace.ReplicaID = math.MaxUint32

// Raft is the record of a replica's vote and applied position.
type Raft struct {
	ReplicaID keyspace.ReplicaID `cbor:"1,keyasint"`
	// Sequence is the last WAL record that the checkpoint includes.
	Sequence  wal.Sequence        `cbor:"2,keyasint"`
	HardState consensus.HardState `cbor:"3,keyasint"`
	Applied   consensus.Position  `cbor:"4,keyasint"`
	// Entries is the log's tail in version 1 of the data directory.
	Entries       []byte `cbor:"5,keyasint,omitempty"`
	Deduplication []byte `cbor:"6,keyasint,omitempty"`
	// The WAL records from TailSequence to Sequence hold the TailLength entries after Applied.
	TailSequence wal.Sequence `cbor:"7,keyasint,omitempty"`
	TailLength   uint32       `cbor:"8,keyasint,omitempty"`
	// TermStarts is as in replica.Checkpoint.
	TermStarts []consensus.Position `cbor:"9,keyasint,omitempty"`
}

// NewChange stores record under prefix and rangeID, or deletes it if record is nil.
func NewChange(prefix string, rangeID keyspace.RangeID, record any) checkpoint.Change {
	return EncodeChange(new(bytes.Buffer), prefix, rangeID, record)
}

// EncodeChange is NewChange for a value that is part of buffer.
func EncodeChange(buffer *bytes.Buffer, prefix string, rangeID keyspace.RangeID, record any) checkpoint.Change {
	change := checkpoint.Change{Key: prefix + strconv.FormatUint(uint64(rangeID), 10)}
	if hot, isHot := record.(*Hot); isHot {
		change.Value = hot.marshalInto(buffer)
	} else if record != nil {
		change.Value = codec.MarshalInto(buffer, record)
	}
	return change
}

// NewRaft returns the record of saved, which includes the WAL up to sequence.
func NewRaft(saved *replica.Checkpoint, sequence wal.Sequence) *Raft {
	return &Raft{
		ReplicaID: saved.ReplicaID, Sequence: sequence, HardState: saved.HardState, Applied: saved.Applied,
		Deduplication: saved.Deduplication, TermStarts: saved.TermStarts,
	}
}

// ListRemovalChanges deletes a replica's checkpoint and forbids replica IDs below nextID.
func ListRemovalChanges(rangeID keyspace.RangeID, nextID keyspace.ReplicaID) []checkpoint.Change {
	return []checkpoint.Change{
		NewChange(RaftPrefix, rangeID, nil), NewChange(StatePrefix, rangeID, nil), NewChange(HotPrefix, rangeID, nil),
		NewChange(TombstonePrefix, rangeID, nextID),
	}
}

// ListInitialChanges returns the checkpoint records of a new range that has no data.
func ListInitialChanges(saved *replica.Checkpoint) []checkpoint.Change {
	return []checkpoint.Change{NewChange(RaftPrefix, saved.RangeID, NewRaft(saved, 0)), NewChange(StatePrefix, saved.RangeID, saved.State)}
}
