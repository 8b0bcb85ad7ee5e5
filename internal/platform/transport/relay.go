package transport

import "sync/atomic"

// Relay is a Receiver that discards everything until SetReceiver. A node needs its Network before it exists, and the Network needs a Receiver.
// The zero value is ready to use.
type Relay struct{ receiver atomic.Pointer[Receiver] }

// SetReceiver directs all later calls to receiver.
func (r *Relay) SetReceiver(receiver Receiver) { r.receiver.Store(&receiver) }

// HandleFrame implements Receiver.
func (r *Relay) HandleFrame(frame []byte) (isMisdirected bool) {
	receiver := r.receiver.Load()
	return receiver != nil && (*receiver).HandleFrame(frame)
}

// HandleDisconnect implements Receiver.
func (r *Relay) HandleDisconnect(address string) {
	if receiver := r.receiver.Load(); receiver != nil {
		(*receiver).HandleDisconnect(address)
	}
}
