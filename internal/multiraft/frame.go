package multiraft

import (
	"encoding/binary"
	"slices"

	"github.com/curlew-grid/tierkv/internal/bytepool"
	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/peer"
	"github.com/curlew-grid/tierkv/internal/prefetch"
	"github.com/curlew-grid/tierkv/internal/replica"
)

// maxPayloadBytes ends a frame early, so that a burst of catch-up traffic does not become one huge frame.
const maxPayloadBytes = 1 << 20

// messageRun is consecutive envelopes of one frame that belong to one worker.
type messageRun struct {
	from keyspace.NodeID
	size int
}

// appendEnvelope appends the range ID, the length of the rest, the message, the replicated index and any configurations.
// The length lets a receiver find each message's worker without decoding the message.
func appendEnvelope(payload []byte, envelope *replica.Envelope) []byte {
	payload = append(binary.AppendUvarint(payload, uint64(envelope.RangeID)), 0, 0, 0, 0)
	bodyOffset := len(payload)
	payload = binary.AppendUvarint(consensus.AppendMessage(payload, envelope.Message), uint64(envelope.ReplicatedIndex))
	if len(envelope.Configurations) > 0 {
		payload = append(payload, codec.Marshal(envelope.Configurations)...)
	}
	binary.LittleEndian.PutUint32(payload[bodyOffset-4:], uint32(len(payload)-bodyOffset))
	return payload
}

func readEnvelopeHeader(reader *codec.Reader) (rangeID keyspace.RangeID, body []byte) {
	rangeID = keyspace.RangeID(reader.ReadUvarint())
	return rangeID, reader.ReadFixed(uint64(reader.ReadUint32()))
}

// readEnvelope decodes into envelope and its Message.
func readEnvelope(reader *codec.Reader, envelope *replica.Envelope) error {
	rangeID, body := readEnvelopeHeader(reader)
	return decodeEnvelope(rangeID, body, envelope)
}

func decodeEnvelope(rangeID keyspace.RangeID, body []byte, envelope *replica.Envelope) error {
	reader := codec.NewReader(body)
	consensus.ReadMessage(&reader, envelope.Message)
	envelope.RangeID, envelope.ReplicatedIndex = rangeID, keyspace.LogIndex(reader.ReadUvarint())
	if envelope.Configurations = nil; reader.GetError() == nil && reader.HasMore() {
		return codec.Unmarshal(reader.GetRemaining(), &envelope.Configurations)
	}
	return reader.GetError()
}

// dispatchMessages hands each part of a frame to its worker. Between nodes with equal worker counts, a frame is a single run.
func (m *Manager) dispatchMessages(from keyspace.NodeID, payload []byte) {
	reader := codec.NewReader(payload)
	var runWorker *worker
	for reader.HasMore() {
		remaining := reader.GetRemaining()
		rangeID, _ := readEnvelopeHeader(&reader)
		if w := m.getWorker(rangeID); w != runWorker {
			if runWorker != nil {
				runWorker.enqueueMessages(from, payload[:len(payload)-len(remaining)])
			}
			runWorker, payload = w, remaining
		}
	}
	if runWorker != nil {
		runWorker.enqueueMessages(from, payload)
	}
}

func (w *worker) deliverMessages(from keyspace.NodeID, envelopes []byte) {
	targets, lookahead := w.targets, prefetch.NewLookahead(envelopes)
	for reader := codec.NewReader(envelopes); reader.HasMore(); {
		// Another core wrote the envelopes, and each header depends on the one before.
		lookahead.Advance(reader.GetRemaining())
		rangeID, body := readEnvelopeHeader(&reader)
		size := leaderSize
		if consensus.IsCompactAppend(body) {
			size = followerSize
		}
		targets = append(targets, eventTarget{rangeID: rangeID, size: size, body: body})
	}
	w.guessSlots(targets)
	w.deliverEvents(targets, func(index int) { w.deliverMessage(from, &targets[index]) })
}

func (w *worker) deliverMessage(from keyspace.NodeID, target *eventTarget) {
	envelope, message := &w.envelope, &w.message
	envelope.Message = message
	if err := decodeEnvelope(target.rangeID, target.body, envelope); err != nil {
		w.manager.Logger.Error("dropped a malformed message", "from", from, "error", err)
	} else if s := w.findAddressee(envelope.RangeID, message); s != nil {
		if !s.isVoteWithheld(from, message) && !s.isLeaderIgnored(from, message) {
			s.replica.HandleMessage(from, envelope)
		}
	} else if message.Kind == consensus.MessageQueryLeader {
		w.outbox.addEnvelope(from, &replica.Envelope{RangeID: envelope.RangeID, Message: replica.NewNotLeaderMessage(message)})
	}
}

// findAddressee returns the replica that a message is for. A request from a leader or candidate creates it, without data.
func (w *worker) findAddressee(rangeID keyspace.RangeID, message *consensus.Message) *slot {
	if s := w.slots.findSlot(rangeID); s != nil && s.replica.GetID() == message.To {
		return s
	}
	switch message.Kind {
	case consensus.MessageAppend, consensus.MessageHeartbeat, consensus.MessagePreVote, consensus.MessageVote:
		return w.ensureSlot(rangeID, message.To)
	default:
		return nil
	}
}

// outbox collects envelopes into payloads for each peer.
type outbox struct{ payloads []outgoingPayload }

type outgoingPayload struct {
	to   keyspace.NodeID
	data []byte
}

func (o *outbox) addEnvelope(to keyspace.NodeID, envelope *replica.Envelope) {
	index := len(o.payloads) - 1
	for index >= 0 && o.payloads[index].to != to {
		index--
	}
	if index < 0 || len(o.payloads[index].data) >= maxPayloadBytes {
		// Growing within the capacity reuses the buffer of an earlier payload.
		index = len(o.payloads)
		o.payloads = slices.Grow(o.payloads, 1)[:index+1]
		o.payloads[index].to = to
	}
	o.payloads[index].data = appendEnvelope(growForEntries(o.payloads[index].data, envelope.Message.Entries), envelope)
}

// growForEntries makes room for the encoding of entries, and of the fields around them unless those are unusually long.
func growForEntries(buffer []byte, entries []consensus.Entry) []byte {
	return bytepool.Grow(buffer, int(consensus.GetWireBytes(entries)))
}

func (o *outbox) isEmpty() bool { return len(o.payloads) == 0 }

func (o *outbox) sendAll(peers *peer.Manager) {
	for i := range o.payloads {
		payload := &o.payloads[i]
		peers.Send(payload.to, payload.data)
		payload.data = bytepool.Reset(payload.data)
	}
	o.payloads = o.payloads[:0]
}
