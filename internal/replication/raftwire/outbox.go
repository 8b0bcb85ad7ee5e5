package raftwire

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

// maxPayloadBytes ends a frame early, so that a burst of catch-up traffic does not become one huge frame.
const maxPayloadBytes = 1 << 20

// Outbox collects envelopes into payloads for each peer.
type Outbox struct{ payloads []outgoingPayload }

type outgoingPayload struct {
	to   keyspace.NodeID
	data []byte
}

// AddEnvelope copies envelope.
func (o *Outbox) AddEnvelope(to keyspace.NodeID, envelope *replica.Envelope) {
	payload := o.ensurePayload(to)
	payload.data = AppendEnvelope(GrowForEntries(payload.data, envelope.Message.Entries), envelope)
}

// AddStreamMessage copies message.
func (o *Outbox) AddStreamMessage(to keyspace.NodeID, message *stream.Message) {
	payload := o.ensurePayload(to)
	payload.data = AppendStreamEnvelope(bytepool.Grow(payload.data, len(message.Body)), message)
}

func (o *Outbox) ensurePayload(to keyspace.NodeID) *outgoingPayload {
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
	return &o.payloads[index]
}

// GrowForEntries makes room for the encoding of entries, and of the fields around them unless those are unusually long.
func GrowForEntries(buffer []byte, entries []consensus.Entry) []byte {
	return bytepool.Grow(buffer, int(consensus.GetWireBytes(entries)))
}

// IsEmpty reports whether the outbox has no payload.
func (o *Outbox) IsEmpty() bool { return len(o.payloads) == 0 }

// SendAll empties the outbox. send must not keep a payload.
func (o *Outbox) SendAll(send func(to keyspace.NodeID, payload []byte)) {
	for i := range o.payloads {
		payload := &o.payloads[i]
		send(payload.to, payload.data)
		payload.data = bytepool.Reset(payload.data)
	}
	o.payloads = o.payloads[:0]
}
