// Package raftwire encodes the payloads that the workers of two nodes exchange. A payload is a series of envelopes,
// each with a Raft message of one range or with a message of a replication stream.
package raftwire

import (
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

// StreamRangeID marks an envelope that holds a stream.Message. No range has this ID.
const StreamRangeID keyspace.RangeID = 0

const groupIDSize = 4

// AppendEnvelope appends the range ID, the length of the rest, the message, the replicated index, any group ID and any configurations.
// The length lets a receiver find each message's worker without decoding the message.
func AppendEnvelope(payload []byte, envelope *replica.Envelope) []byte {
	payload, bodyOffset := beginEnvelope(payload, envelope.RangeID)
	payload = binary.AppendUvarint(consensus.AppendMessage(payload, envelope.Message), uint64(envelope.ReplicatedIndex))
	if envelope.GroupID != 0 {
		payload = binary.BigEndian.AppendUint32(payload, uint32(envelope.GroupID))
	}
	if len(envelope.Configurations) > 0 {
		payload = append(payload, codec.Marshal(envelope.Configurations)...)
	}
	return finishEnvelope(payload, bodyOffset)
}

// AppendStreamEnvelope appends an envelope with StreamRangeID.
func AppendStreamEnvelope(payload []byte, message *stream.Message) []byte {
	payload, bodyOffset := beginEnvelope(payload, StreamRangeID)
	return finishEnvelope(stream.AppendMessage(payload, message), bodyOffset)
}

func beginEnvelope(payload []byte, rangeID keyspace.RangeID) (_ []byte, bodyOffset int) {
	payload = append(binary.AppendUvarint(payload, uint64(rangeID)), 0, 0, 0, 0)
	return payload, len(payload)
}

func finishEnvelope(payload []byte, bodyOffset int) []byte {
	binary.LittleEndian.PutUint32(payload[bodyOffset-4:], uint32(len(payload)-bodyOffset))
	return payload
}

// ReadEnvelopeHeader reads one envelope without decoding its body.
func ReadEnvelopeHeader(reader *codec.Reader) (rangeID keyspace.RangeID, body []byte) {
	rangeID = keyspace.RangeID(reader.ReadUvarint())
	return rangeID, reader.ReadFixed(uint64(reader.ReadUint32()))
}

// DecodeEnvelope decodes into envelope and its Message.
func DecodeEnvelope(rangeID keyspace.RangeID, body []byte, envelope *replica.Envelope) error {
	reader := codec.NewReader(body)
	consensus.ReadMessage(&reader, envelope.Message)
	envelope.RangeID, envelope.ReplicatedIndex = rangeID, keyspace.LogIndex(reader.ReadUvarint())
	envelope.GroupID, envelope.Configurations = 0, nil
	suffix := reader.GetRemaining()
	// The CBOR array of the configurations starts with a set bit, which no group ID has.
	if len(suffix) >= groupIDSize && rangestate.GroupID(binary.BigEndian.Uint32(suffix)) <= rangestate.MaxGroupID {
		envelope.GroupID, suffix = rangestate.GroupID(binary.BigEndian.Uint32(suffix)), suffix[groupIDSize:]
	}
	if reader.GetError() == nil && len(suffix) > 0 {
		return codec.Unmarshal(suffix, &envelope.Configurations)
	}
	return reader.GetError()
}
