package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

const (
	// formatVersion covers the saved state and the records in the bucket. Frames have version.Peer.
	formatVersion = version.Witness
	// envelopeSize is the version and the checksum that start each of them.
	envelopeSize    = 1 + 4
	positionSize    = 4 + 8 + 8
	frameHeaderSize = envelopeSize + 1 + 1 + len(keyspace.ClusterID{}) + 4 + 4 + positionSize

	versionWarningInterval = time.Minute
)

type frameKind uint8

const (
	frameMessages frameKind = iota + 1
	frameHeartbeat
)

type frameHeader struct {
	kind      frameKind
	clusterID keyspace.ClusterID
	from, to  keyspace.NodeID
	position  position
	// clusterVersion is the sender's active version. The previous release refuses the frames of a finalized node.
	clusterVersion uint8
}

// heartbeat is the payload of a frameHeartbeat.
type heartbeat struct {
	Tick    int64  `cbor:"1,keyasint"`
	Address string `cbor:"2,keyasint"`
	Health  Health `cbor:"3,keyasint"`
	// NeedsHeartbeats is clear if the sender only answers the receiver's heartbeats, so that two former peers fall silent.
	NeedsHeartbeats bool `cbor:"4,keyasint,omitempty"`
	// EchoedTick is the last Tick received from the boot in Witnessed.
	EchoedTick int64 `cbor:"5,keyasint"`
	// Witnessed is the sender's record of the receiver. IsWitnessSaved is set once the record's boot is durable.
	Witnessed      position `cbor:"6,keyasint"`
	IsWitnessSaved bool     `cbor:"7,keyasint,omitempty"`
	// Verified is the receiver's record of the sender, which the sender has found in its own boot history.
	Verified   position   `cbor:"8,keyasint"`
	Timestamps timestamps `cbor:"20,keyasint,omitzero"`
	// SendDelay is how long the sender's oldest message for the receiver has waited for the link.
	SendDelay time.Duration `cbor:"21,keyasint,omitempty"`
	// LogicalTime is the sender's logical clock in Unix nanoseconds. A node that stayed behind would issue stamps that
	// expire as soon as another node takes over its ranges.
	LogicalTime int64 `cbor:"22,keyasint,omitempty"`
	// MayHaveStopObject is set while a stop object may confirm an earlier copy of the sender's disk. Release 0.3 ignores it.
	MayHaveStopObject bool `cbor:"23,keyasint,omitempty"`
	// IsProvisional is the result of Options.IsProvisional, and IsWitnessedProvisional describes Witnessed.
	IsProvisional          bool `cbor:"30,keyasint,omitempty"`
	IsWitnessedProvisional bool `cbor:"31,keyasint,omitempty"`
	// Abandoned is the only field of the answer to a provisional record that a confirmed disk with a lease lacks.
	Abandoned position `cbor:"32,keyasint,omitzero"`
	// HasLease is the result of Options.HasLease. Release 0.4 ignores it.
	HasLease bool `cbor:"33,keyasint,omitempty"`
	// MayHaveFormerMachine is set while a former machine may confirm a copy of the sender's disk, and the receiver is no witness
	// against that copy. Release 0.3 ignores it.
	MayHaveFormerMachine bool `cbor:"27,keyasint,omitempty"`
	// IsReceiverLost is the only field of the answer to a node for which Options.IsLost holds.
	IsReceiverLost bool `cbor:"80,keyasint,omitempty"`
}

// sealEnvelope fills the first envelopeSize bytes of data. The checksum covers the rest of data and then payload.
func sealEnvelope(data, payload []byte) []byte {
	return sealEnvelopeOfVersion(data, payload, formatVersion)
}

func sealEnvelopeOfVersion(data, payload []byte, number byte) []byte {
	data[0] = number
	binary.LittleEndian.PutUint32(data[1:], codec.ExtendChecksum(codec.ComputeChecksum(data[envelopeSize:]), payload))
	return data
}

func openEnvelope(data []byte) ([]byte, error) { return openEnvelopeOfVersion(data, formatVersion) }

func openEnvelopeOfVersion(data []byte, expected byte) ([]byte, error) {
	if len(data) < envelopeSize {
		return nil, fmt.Errorf("%w: %d bytes are too few for a version and a checksum", codec.ErrCorrupt, len(data))
	}
	if data[0] != expected {
		return nil, version.CheckFormat("the peer frame or record", int(data[0]), int(expected))
	}
	if binary.LittleEndian.Uint32(data[1:]) != codec.ComputeChecksum(data[envelopeSize:]) {
		return nil, fmt.Errorf("%w: checksum mismatch", codec.ErrCorrupt)
	}
	return data[envelopeSize:], nil
}

func appendPosition(buffer []byte, p position) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, p.Boot.Number)
	buffer = binary.LittleEndian.AppendUint64(buffer, p.Boot.ID)
	return binary.LittleEndian.AppendUint64(buffer, p.Sequence)
}

func readPosition(reader *codec.Reader) position {
	return position{Boot: boot{Number: reader.ReadUint32(), ID: reader.ReadUint64()}, Sequence: reader.ReadUint64()}
}

func encodeFrameHeader(header frameHeader, payload []byte) []byte {
	data := append(bytepool.Take(frameHeaderSize)[:envelopeSize], byte(header.kind), header.clusterVersion)
	data = append(data, header.clusterID[:]...)
	data = binary.LittleEndian.AppendUint32(data, uint32(header.from))
	data = binary.LittleEndian.AppendUint32(data, uint32(header.to))
	return sealEnvelopeOfVersion(appendPosition(data, header.position), payload, version.Peer)
}

func decodeFrame(frame []byte) (header frameHeader, payload []byte, err error) {
	body, err := openEnvelopeOfVersion(frame, version.Peer)
	if err != nil {
		return header, nil, err
	}
	reader := codec.NewReader(body)
	header.kind, header.clusterVersion = frameKind(reader.ReadUint8()), reader.ReadUint8()
	if err := version.CheckCluster("the sender", int(header.clusterVersion)); err != nil && reader.GetError() == nil {
		return header, nil, err
	}
	copy(header.clusterID[:], reader.ReadFixed(uint64(len(header.clusterID))))
	header.from, header.to = keyspace.NodeID(reader.ReadUint32()), keyspace.NodeID(reader.ReadUint32())
	header.position = readPosition(&reader)
	if header.kind != frameMessages && header.kind != frameHeartbeat || header.position.Boot.Number == 0 {
		reader.MarkCorrupt()
	}
	return header, reader.GetRemaining(), reader.GetError()
}

// IsMessageFrame reports whether a frame's header announces a payload of Manager.Send rather than a heartbeat.
func IsMessageFrame(header []byte) bool {
	return len(header) > envelopeSize && frameKind(header[envelopeSize]) == frameMessages
}

// ResealHeader lets a simulated network give a frame another payload.
func ResealHeader(header, payload []byte) []byte {
	return sealEnvelopeOfVersion(append([]byte(nil), header...), payload, header[0])
}

// classifyDecodeError returns the metric label of a frame that cannot be decoded. It logs an unsupported version once per versionWarningInterval.
func (m *Manager) classifyDecodeError(err error) string {
	if _, isUnsupported := errors.AsType[*version.UnsupportedError](err); !isUnsupported {
		return "corrupt"
	}
	now := m.options.Scheduler.Now()
	if next := m.nextVersionWarning.Load(); now.UnixNano() >= next && m.nextVersionWarning.CompareAndSwap(next, now.Add(versionWarningInterval).UnixNano()) {
		m.options.Logger.Error("refusing the frames of a node that runs an incompatible release; compare `tierkv version --nodes`", "error", err)
	}
	return "unsupported_version"
}
