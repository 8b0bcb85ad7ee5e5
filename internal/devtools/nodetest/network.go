package nodetest

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const networkDelay = 200 * time.Microsecond

// Traffic is a node's use of the network, for peer frames and streams together.
type Traffic struct {
	SentBytes, ReceivedBytes int64
	// ReceivedFrameCount counts peer frames, which are heartbeats and Raft messages.
	ReceivedFrameCount int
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

func (n network) SendUrgent(address string, header, payload []byte) {
	n.sendFrame(address, header, payload, true)
}

func (n network) Send(address string, header, payload []byte) {
	n.sendFrame(address, header, payload, false)
}

func (n network) GetQueueDelay(address string) time.Duration {
	return n.sender.getLink(n.findRunning(address)).getQueueDelay(n.cluster.Now())
}

// RedialAddress has nothing to replace, since each frame is routed by itself.
func (network) RedialAddress(string) {}

func (n network) sendFrame(address string, header, payload []byte, isUrgent bool) {
	member := n.findRunning(address)
	if member == nil || n.cluster.isFrameLost(n.sender, member, header, payload) {
		return
	}
	header, payload = n.cluster.omitStoppedRanges(header, payload)
	l := n.sender.getLink(member)
	if l.IsCut || l.DropsHeartbeats && !peer.IsMessageFrame(header) {
		return
	}
	receiver, frame, delay := member.Node, slices.Concat(header, payload), networkDelay+l.Delay+l.drawRetransmissionDelay(n.cluster)
	if !isUrgent {
		delay += l.queueFrame(n.cluster.Now(), len(frame))
	}
	recordFrame(&n.sender.Traffic, &member.Traffic, frame)
	member.Traffic.ReceivedFrameCount++
	member.process.GoAfter(delay, func() { receiver.HandleFrame(frame) })
}

func (n network) Dial(address string) (router.Stream, error) {
	member := n.findRunning(address)
	if member == nil {
		return nil, fmt.Errorf("connection to %s refused", address)
	}
	stream := &countedStream{Stream: router.DialLocal(n.cluster.Process, member.Node), dialer: new(Traffic), acceptor: &member.Traffic}
	if n.sender != nil {
		stream.dialer, stream.link = &n.sender.Traffic, n.sender.getLink(member)
		stream.sleep = n.sender.process.Sleep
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
	// link is nil for a client. A stream that has lost a frame to a cut stays silent.
	link     *link
	isSilent bool
	// isFrozen is set by Cluster.FreezeNode.
	isFrozen bool
	sleep    func(time.Duration)
}

func (s *countedStream) Send(frame []byte) error {
	if s.isSilent = s.isSilent || s.link != nil && s.link.IsCut; s.isSilent {
		return nil
	}
	if s.link != nil && s.link.RequestDelay != 0 {
		s.sleep(s.link.RequestDelay)
	}
	recordFrame(s.dialer, s.acceptor, frame)
	return s.Stream.Send(frame)
}

func (s *countedStream) Receive() ([]byte, error) {
	frame, err := s.Stream.Receive()
	for s.isFrozen && err == nil {
		frame, err = s.Stream.Receive()
	}
	if s.link != nil && s.link.ResponseBytesPerSecond != 0 {
		s.sleep(time.Duration(len(frame)) * time.Second / time.Duration(s.link.ResponseBytesPerSecond))
	}
	if s.link != nil && s.link.LargeResponseDelay != 0 && len(frame) > 1<<10 {
		s.sleep(s.link.LargeResponseDelay)
	}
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
