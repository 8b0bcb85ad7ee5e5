package nodetest

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/router"
)

const networkDelay = 200 * time.Microsecond

// Traffic is a node's use of the network, for peer frames and streams together.
type Traffic struct {
	SentBytes, ReceivedBytes int64
	// StreamCount is the number of open streams that the node dialed or accepted.
	StreamCount int
}

// network delivers every stream, and every frame that no filter drops, between running nodes.
type network struct {
	cluster *Cluster
	// sender is nil for the test's own routers.
	sender *Member
}

// NewRouter returns a client's router that has no routes yet.
func (c *Cluster) NewRouter() *router.Router {
	return router.New(router.Options{Scheduler: c.Process, Dialer: network{cluster: c}, Endpoints: c.listAddresses()})
}

func (n network) findRunning(address string) *Member {
	if member := n.cluster.membersByAddress[address]; member != nil && member.Node != nil && member.Address == address {
		return member
	}
	return nil
}

func (n network) SendUrgent(address string, header, payload []byte) { n.Send(address, header, payload) }

func (n network) GetQueueDelay(string) time.Duration { return 0 }

func (n network) Send(address string, header, payload []byte) {
	if member := n.findRunning(address); member != nil && !n.cluster.isFrameLost(n.sender, member, header, payload) {
		receiver, frame := member.Node, slices.Concat(header, payload)
		recordFrame(&n.sender.Traffic, &member.Traffic, frame)
		member.process.GoAfter(networkDelay, func() { receiver.HandleFrame(frame) })
	}
}

func (n network) Dial(address string) (router.Stream, error) {
	member := n.findRunning(address)
	if member == nil {
		return nil, fmt.Errorf("connection to %s refused", address)
	}
	stream := &countedStream{Stream: router.DialLocal(n.cluster.Process, member.Node), dialer: new(Traffic), acceptor: &member.Traffic}
	if n.sender != nil {
		stream.dialer = &n.sender.Traffic
	}
	stream.dialer.StreamCount++
	stream.acceptor.StreamCount++
	member.streams = append(member.streams, stream)
	return stream, nil
}

func recordFrame(sender, receiver *Traffic, frame []byte) {
	sender.SentBytes += int64(len(frame))
	receiver.ReceivedBytes += int64(len(frame))
}

// countedStream is the dialer's end of a stream.
type countedStream struct {
	router.Stream
	dialer, acceptor *Traffic
	isClosed         bool
}

func (s *countedStream) Send(frame []byte) error {
	recordFrame(s.dialer, s.acceptor, frame)
	return s.Stream.Send(frame)
}

func (s *countedStream) Receive() ([]byte, error) {
	frame, err := s.Stream.Receive()
	recordFrame(s.acceptor, s.dialer, frame)
	return frame, err
}

func (s *countedStream) Close() {
	if s.Stream.Close(); !s.isClosed {
		s.isClosed = true
		s.dialer.StreamCount--
		s.acceptor.StreamCount--
	}
}
