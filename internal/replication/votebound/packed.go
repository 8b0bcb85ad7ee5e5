package votebound

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// An answer lists every replica of its sender, since one that does not name the caller may only lag behind its range.
// So each node decodes the replicas of the whole cluster after a power loss, which takes several times as long in CBOR.
//
// PeerEvidence.Packed consists of unsigned varints: the count of replicas, the replicas, the count of tombstones, and the tombstones.
// Both lists ascend by range ID, and each element begins with its difference from the previous ID.

const (
	flagComplete = 1 << iota
	flagLastVote
)

// The least sizes of packed elements, by which a decoder bounds its allocations.
const minReplicaBytes, minMemberBytes, minTombstoneBytes = 9, 3, 2

// Request is the request for a PeerEvidence.
type Request struct {
	// AcceptsPacked is always set. Without it, a node of release 0.5 answers with the unpacked fields.
	AcceptsPacked bool `cbor:"1,keyasint,omitempty"`
}

// PackEvidence returns an answer with the same contents, in Packed.
func PackEvidence(answer PeerEvidence) PeerEvidence {
	const typicalReplicaBytes = 32
	data := make([]byte, 0, typicalReplicaBytes*len(answer.Replicas))
	data = appendElements(data, answer.Replicas, appendReplica)
	data = appendElements(data, answer.Tombstones, func(data []byte, id keyspace.ReplicaID) []byte { return appendUvarints(data, uint64(id)) })
	return PeerEvidence{NodeID: answer.NodeID, Packed: data}
}

func appendUvarints(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

func appendElements[T any](data []byte, elements map[keyspace.RangeID]T, appendElement func([]byte, T) []byte) []byte {
	data = appendUvarints(data, uint64(len(elements)))
	var previousID keyspace.RangeID
	for _, rangeID := range slices.Sorted(maps.Keys(elements)) {
		data = appendElement(appendUvarints(data, uint64(rangeID-previousID)), elements[rangeID])
		previousID = rangeID
	}
	return data
}

func appendReplica(data []byte, e ReplicaEvidence) []byte {
	var flags uint64
	if e.IsComplete {
		flags |= flagComplete
	}
	if e.LastVote != nil {
		flags |= flagLastVote
	}
	data = appendUvarints(data, flags, uint64(e.Floor.Term), uint64(e.Floor.Last.Term), uint64(e.Floor.Last.Index),
		uint64(e.ConfigVersion), uint64(e.PendingJointVersion), uint64(e.MaxDemotedID), uint64(len(e.Members)))
	for _, member := range e.Members {
		data = appendUvarints(data, uint64(member.ID), uint64(member.NodeID), uint64(member.Role))
	}
	if e.LastVote != nil {
		data = appendUvarints(data, uint64(e.LastVote.Term), uint64(e.LastVote.Candidate))
	}
	return data
}

// UnpackEvidence reverses PackEvidence. It returns an answer without Packed unchanged.
func UnpackEvidence(answer PeerEvidence) (PeerEvidence, error) {
	if answer.Packed == nil {
		return answer, nil
	}
	reader := codec.NewReader(answer.Packed)
	unpacked := PeerEvidence{NodeID: answer.NodeID, Replicas: readElements(&reader, minReplicaBytes, readReplica)}
	unpacked.Tombstones = readElements(&reader, minTombstoneBytes, readInteger[keyspace.ReplicaID])
	if reader.HasMore() {
		reader.MarkCorrupt()
	}
	return unpacked, reader.GetError()
}

func readInteger[T ~uint8 | ~uint16 | ~uint32 | ~uint64](reader *codec.Reader) T {
	value := reader.ReadUvarint()
	if uint64(T(value)) != value {
		reader.MarkCorrupt()
	}
	return T(value)
}

func readCount(reader *codec.Reader, minElementBytes int) int {
	count := reader.ReadUvarint()
	if count > uint64(len(reader.GetRemaining())/minElementBytes) {
		reader.MarkCorrupt()
		return 0
	}
	return int(count)
}

func readElements[T any](reader *codec.Reader, minElementBytes int, readElement func(*codec.Reader) T) map[keyspace.RangeID]T {
	count := readCount(reader, minElementBytes)
	elements := make(map[keyspace.RangeID]T, count)
	var rangeID keyspace.RangeID
	for range count {
		rangeID += readInteger[keyspace.RangeID](reader)
		elements[rangeID] = readElement(reader)
	}
	if len(elements) != count {
		reader.MarkCorrupt()
	}
	return elements
}

func readReplica(reader *codec.Reader) (e ReplicaEvidence) {
	flags := reader.ReadUvarint()
	if flags&^(flagComplete|flagLastVote) != 0 {
		reader.MarkCorrupt()
	}
	e.IsComplete = flags&flagComplete != 0
	e.Floor.Term = readInteger[keyspace.Term](reader)
	e.Floor.Last = consensus.Position{Term: readInteger[keyspace.Term](reader), Index: readInteger[keyspace.LogIndex](reader)}
	e.ConfigVersion = readInteger[keyspace.ConfigVersion](reader)
	e.PendingJointVersion = readInteger[keyspace.ConfigVersion](reader)
	e.MaxDemotedID = readInteger[keyspace.ReplicaID](reader)
	// A replica without data has nil Members.
	if count := readCount(reader, minMemberBytes); count > 0 {
		e.Members = make([]keyspace.Replica, count)
	}
	for index := range e.Members {
		e.Members[index] = keyspace.Replica{
			ID: readInteger[keyspace.ReplicaID](reader), NodeID: readInteger[keyspace.NodeID](reader), Role: readInteger[keyspace.Role](reader),
		}
	}
	if flags&flagLastVote != 0 {
		e.LastVote = &consensus.Vote{Term: readInteger[keyspace.Term](reader), Candidate: readInteger[keyspace.ReplicaID](reader)}
	}
	return e
}
