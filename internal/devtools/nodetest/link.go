package nodetest

import "time"

// LinkFaults impairs the peer frames between two nodes, in each direction. IsCut also silences their streams.
type LinkFaults struct {
	Delay time.Duration
	// LossRate is the share of frames that TCP must retransmit, which delays those behind them too.
	LossRate       float64
	BytesPerSecond int
	IsCut          bool
	// DropsHeartbeats cuts only the heartbeats of nodes, which have their own connection.
	DropsHeartbeats bool
	// RequestDelay precedes each frame of requests on streams.
	RequestDelay time.Duration
	// ResponseBytesPerSecond limits the responses on streams.
	ResponseBytesPerSecond int
	// LargeResponseDelay precedes each frame of responses above 1 KiB, whatever its size.
	LargeResponseDelay time.Duration
}

// link is one direction between two nodes.
type link struct {
	LinkFaults
	// idleAt is when the last queued frame will have left.
	idleAt          time.Time
	retransmittedAt time.Time
}

// SetLinkFaults replaces the faults between member and each of others.
func (c *Cluster) SetLinkFaults(faults LinkFaults, member *Member, others ...*Member) {
	for _, other := range others {
		*member.getLink(other), *other.getLink(member) = link{LinkFaults: faults}, link{LinkFaults: faults}
	}
}

func (m *Member) getLink(to *Member) *link {
	if m.links == nil {
		m.links = map[*Member]*link{}
	}
	if m.links[to] == nil {
		m.links[to] = new(link)
	}
	return m.links[to]
}

func (l *link) getQueueDelay(now time.Time) time.Duration { return max(l.idleAt.Sub(now), 0) }

// drawRetransmissionDelay returns how long a frame waits for its own retransmission or an earlier one.
func (l *link) drawRetransmissionDelay(c *Cluster) time.Duration {
	if l.LossRate > 0 && c.Random().Float64() < l.LossRate {
		l.retransmittedAt = c.Now().Add(200 * time.Millisecond)
	}
	return max(l.retransmittedAt.Sub(c.Now()), 0)
}

// queueFrame returns how long a frame waits for the link.
func (l *link) queueFrame(now time.Time, size int) time.Duration {
	if l.BytesPerSecond != 0 {
		l.idleAt = now.Add(l.getQueueDelay(now) + time.Duration(size)*time.Second/time.Duration(l.BytesPerSecond))
	}
	return l.getQueueDelay(now)
}
