package multiraft

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"sync"

	"github.com/curlew-grid/tierkv/internal/checkpoint"
	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/deletion"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/wal"
)

// A replica's checkpoint is three records, so that a flush or an eviction rewrites only what changed. A record's key is its prefix and the range ID.
// The node's identity record carries the format version of all of them, and of the WAL's records.
const (
	raftPrefix      = "raft/"
	statePrefix     = "state/"
	hotPrefix       = "hot/"
	tombstonePrefix = "tombstone/"
)

// mergedTombstone forbids every replica ID of a range that no longer exists.
const mergedTombstone keyspace.ReplicaID = math.MaxUint32

type raftRecord struct {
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

type hotRecord struct {
	References []engine.Reference `cbor:"1,keyasint,omitempty"`
	// EvictedGeneration applies to all keys. Only data directories before version 3 have it.
	EvictedGeneration keyspace.Generation `cbor:"2,keyasint,omitempty"`
	// EvictedGenerations is as in replica.HotTier.
	EvictedGenerations deletion.Map `cbor:"3,keyasint,omitzero"`
	// Deletions is numbered by this replica, independently of the manifest's.
	Deletions deletion.Map `cbor:"15,keyasint,omitzero"`
}

func newChange(prefix string, rangeID keyspace.RangeID, record any) checkpoint.Change {
	return encodeChange(new(bytes.Buffer), prefix, rangeID, record)
}

// changeBuffers hold the values of one commit.
var changeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func recycleChangeBuffer(buffer *bytes.Buffer) {
	if buffer.Reset(); buffer.Cap() <= maxKeptBufferBytes {
		changeBuffers.Put(buffer)
	}
}

// encodeChange is newChange for a value that is part of buffer.
func encodeChange(buffer *bytes.Buffer, prefix string, rangeID keyspace.RangeID, record any) checkpoint.Change {
	change := checkpoint.Change{Key: prefix + strconv.FormatUint(uint64(rangeID), 10)}
	if record != nil {
		change.Value = codec.MarshalInto(buffer, record)
	}
	return change
}

func newRaftRecord(saved *replica.Checkpoint, sequence wal.Sequence) *raftRecord {
	return &raftRecord{
		ReplicaID: saved.ReplicaID, Sequence: sequence, HardState: saved.HardState, Applied: saved.Applied,
		Deduplication: saved.Deduplication, TermStarts: saved.TermStarts,
	}
}

// listRemovalChanges deletes a replica's checkpoint and forbids replica IDs below nextID.
func listRemovalChanges(rangeID keyspace.RangeID, nextID keyspace.ReplicaID) []checkpoint.Change {
	return []checkpoint.Change{
		newChange(raftPrefix, rangeID, nil), newChange(statePrefix, rangeID, nil), newChange(hotPrefix, rangeID, nil),
		newChange(tombstonePrefix, rangeID, nextID),
	}
}

// ListInitialChanges returns the checkpoint records of a new range that has no data.
func ListInitialChanges(saved *replica.Checkpoint) []checkpoint.Change {
	return []checkpoint.Change{newChange(raftPrefix, saved.RangeID, newRaftRecord(saved, 0)), newChange(statePrefix, saved.RangeID, saved.State)}
}

// logUpdate is one replica's part of a WAL record. Its entries replace the log from their first index on.
type logUpdate struct {
	rangeID   keyspace.RangeID
	replicaID keyspace.ReplicaID
	hardState consensus.HardState
	entries   []consensus.Entry
}

func appendLogUpdate(record []byte, update logUpdate) []byte {
	state := update.hardState
	for _, field := range [...]uint64{uint64(update.rangeID), uint64(update.replicaID), uint64(state.Term), uint64(state.Vote), uint64(state.Commit)} {
		record = binary.AppendUvarint(record, field)
	}
	return consensus.AppendEntries(record, update.entries)
}

func readLogUpdate(reader *codec.Reader, entryBuffer []consensus.Entry) (logUpdate, error) {
	update := logUpdate{
		rangeID: keyspace.RangeID(reader.ReadUvarint()), replicaID: keyspace.ReplicaID(reader.ReadUvarint()),
		hardState: consensus.HardState{
			Term: keyspace.Term(reader.ReadUvarint()), Vote: keyspace.ReplicaID(reader.ReadUvarint()), Commit: keyspace.LogIndex(reader.ReadUvarint()),
		},
		entries: consensus.ReadEntries(reader, entryBuffer),
	}
	if err := reader.GetError(); err != nil {
		return logUpdate{}, fmt.Errorf("log update of range %d: %w", update.rangeID, err)
	}
	return update, nil
}
