package raftwire

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	// MaxHeartbeatDelay bounds the wait of a heartbeat, or of its response, for another payload to the same node.
	MaxHeartbeatDelay = 2 * time.Millisecond
	// minBusyEntryCount is the size of a frame that proves concurrent writes. A lone caller's frames have one entry.
	minBusyEntryCount = 8
	// busyDuration is how long after such a frame another payload is expected.
	busyDuration = 2 * MaxHeartbeatDelay
)

// HeartbeatOutbox holds the heartbeats of read rounds and their responses while the worker is busy with writes.
// By themselves they would double its network writes and its batches. To Raft the wait is a delay in the network.
type HeartbeatOutbox struct {
	Outbox
	// dueTime is zero unless a payload has waited since an earlier batch.
	dueTime  time.Time
	busyTime time.Time
}

// ObserveFrame takes each frame that the worker sends or receives.
func (h *HeartbeatOutbox) ObserveFrame(now time.Time, entryCount int) {
	if entryCount >= minBusyEntryCount {
		h.busyTime = now
	}
}

// MoveTo adds the waiting heartbeats to those payloads of target that go to the same nodes.
func (h *HeartbeatOutbox) MoveTo(target *Outbox) {
	keptCount := 0
	for i := range h.payloads {
		payload := &h.payloads[i]
		if target.hasPayload(payload.to) {
			joined := target.ensurePayload(payload.to)
			joined.data = append(joined.data, payload.data...)
			payload.data = bytepool.Reset(payload.data)
			continue
		}
		// Swapping keeps the buffers of the moved payloads for reuse.
		h.payloads[keptCount], *payload = *payload, h.payloads[keptCount]
		keptCount++
	}
	h.payloads = h.payloads[:keptCount]
	if keptCount == 0 {
		h.dueTime = time.Time{}
	}
}

// ReleaseTo precedes the addition to target of a heartbeat that does not wait, so that a node gets its heartbeats in
// order.
func (h *HeartbeatOutbox) ReleaseTo(target *Outbox, to keyspace.NodeID) {
	if h.hasPayload(to) {
		target.ensurePayload(to)
		h.MoveTo(target)
	}
}

func (o *Outbox) hasPayload(to keyspace.NodeID) bool {
	return slices.ContainsFunc(o.payloads, func(payload outgoingPayload) bool { return payload.to == to })
}

// SendDue ends each batch. It sends the heartbeats unless they may wait.
func (h *HeartbeatOutbox) SendDue(now time.Time, send func(to keyspace.NodeID, payload []byte)) {
	if h.IsEmpty() {
		return
	}
	if h.dueTime.IsZero() {
		h.dueTime = now.Add(MaxHeartbeatDelay)
	}
	remaining := h.dueTime.Sub(now)
	isBusy := now.Sub(h.busyTime).Abs() <= busyDuration
	// A longer wait remains only if the clock has jumped back.
	if !isBusy || remaining <= 0 || remaining > MaxHeartbeatDelay {
		h.SendAll(send)
		h.dueTime = time.Time{}
	}
}

// GetDueTime returns when the worker must call SendDue again, or zero.
func (h *HeartbeatOutbox) GetDueTime() time.Time { return h.dueTime }
