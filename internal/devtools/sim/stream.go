package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// retransmitInterval is how often a stream retries a blocked link.
	retransmitInterval = 200 * time.Millisecond
	dialTimeout        = 2 * time.Second
)

var (
	errConnectionRefused = errors.New("connection refused")
	errConnectionClosed  = errors.New("connection closed")
)

// streamEnd is one end of a simulated TCP connection. What it sent before Close is still delivered, however late.
type streamEnd struct {
	host     *host
	remote   *streamEnd
	readable sched.Signal
	// A nil frame ends the stream.
	inTransit, received [][]byte
	isClosed            bool
	isRetransmitting    bool
	// stalledUntil is the elapsed time before which nothing that this end sends arrives.
	stalledUntil time.Duration
}

// Dial implements router.Dialer.
func (s socket) Dial(address string) (router.Stream, error) {
	to := s.host.network.findHost(address)
	if to == nil {
		return nil, errConnectionRefused
	}
	s.process.Sleep(s.host.network.drawDelay(s.host.getLink(to)))
	for waited := time.Duration(0); !s.host.canReach(to) || !to.canReach(s.host); waited += retransmitInterval {
		if waited >= dialTimeout {
			return nil, sched.ErrTimeout
		}
		s.process.Sleep(retransmitInterval)
	}
	if to.server == nil {
		return nil, errConnectionRefused
	}
	local, remote := s.host.addStreamEnd(), to.addStreamEnd()
	local.remote, remote.remote = remote, local
	process, handler := to.process, to.server
	process.Go(func() {
		// The dialer's end reports the failure.
		_ = router.ServeStream(process, remote, handler)
	})
	return local, nil
}

func (h *host) addStreamEnd() *streamEnd {
	end := &streamEnd{host: h, readable: h.process.NewSignal()}
	h.streams = append(h.streams, end)
	return end
}

// Send implements router.Stream.
func (e *streamEnd) Send(frame []byte) error {
	if e.isClosed {
		return errConnectionClosed
	}
	e.transmitFrame(bytes.Clone(frame))
	return nil
}

func (e *streamEnd) transmitFrame(frame []byte) {
	e.inTransit = append(e.inTransit, frame)
	n := e.host.network
	n.process.GoAfter(n.drawDelay(e.host.getLink(e.remote.host)), e.deliverFrame)
}

// deliverFrame delivers the oldest frame in transit. After a blocked link it delivers all of them.
func (e *streamEnd) deliverFrame() {
	if e.isRetransmitting || len(e.inTransit) == 0 {
		return
	}
	count := 1
	simulation := e.host.network.process.GetSimulation()
	for e.host.isPoweredOff || !e.host.canReach(e.remote.host) || simulation.GetElapsedTime() < e.stalledUntil {
		e.isRetransmitting = true
		e.host.network.process.Sleep(retransmitInterval)
		count = len(e.inTransit)
	}
	e.isRetransmitting = false
	e.remote.received, e.inTransit = append(e.remote.received, e.inTransit[:count]...), e.inTransit[count:]
	e.remote.readable.Notify()
}

// Receive implements router.Stream.
func (e *streamEnd) Receive() ([]byte, error) {
	for !e.isClosed && len(e.received) == 0 {
		e.readable.Wait(time.Time{})
	}
	if e.isClosed || e.received[0] == nil {
		return nil, errConnectionClosed
	}
	frame := e.received[0]
	e.received = e.received[1:]
	return frame, nil
}

// Close implements router.Stream.
func (e *streamEnd) Close() {
	if e.isClosed {
		return
	}
	e.isClosed = true
	e.host.streams = slices.DeleteFunc(e.host.streams, func(other *streamEnd) bool { return other == e })
	e.readable.Notify()
	e.transmitFrame(nil)
}
