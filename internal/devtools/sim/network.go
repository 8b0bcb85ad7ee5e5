package sim

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
)

// server is what a node offers to the network.
type server interface {
	kv.Handler
	transport.Receiver
}

// host is one address of the network: a node's machine or a client.
type host struct {
	network *network
	address string
	// process is nil while nothing runs, and server is nil while nothing listens.
	process *sched.Process
	server  server
	// isPoweredOff makes the host silent, whereas a host without a server refuses connections.
	isPoweredOff bool
	streams      []*streamEnd
	links        map[*host]*link
	// extraDelay and lossRate apply to what the host sends and receives.
	extraDelay time.Duration
	lossRate   float64
}

// link is one direction between two hosts.
type link struct {
	from, to   *host
	blockCount int
	// lastArrival keeps frames in order, unless a fault delays one.
	lastArrival time.Duration
}

// frameFaults are probabilities per peer frame. Streams are reliable, so only delays apply to them.
type frameFaults struct {
	lossRate, duplicateRate, delayRate float64
	maxDelay                           time.Duration
}

// network carries peer frames and client streams.
type network struct {
	process    *sched.Process
	maxLatency time.Duration
	faults     frameFaults
	hosts      []*host
	// inspectFrame sees each frame that is sent, and reports whether it is lost.
	inspectFrame func(from, to *host, header, payload []byte) bool
}

func (n *network) addHost(address string) *host {
	h := &host{network: n, address: address, links: map[*host]*link{}}
	n.hosts = append(n.hosts, h)
	return h
}

func (n *network) findHost(address string) *host {
	for _, h := range n.hosts {
		if h.address == address {
			return h
		}
	}
	return nil
}

func (h *host) String() string { return h.address }

func (h *host) getLink(to *host) *link {
	if h.links[to] == nil {
		h.links[to] = &link{from: h, to: to}
	}
	return h.links[to]
}

func (h *host) canReach(to *host) bool { return h.getLink(to).blockCount == 0 && !to.isPoweredOff }

// blockLinks cuts the traffic from each source to each destination, and returns the function that restores it.
func (n *network) blockLinks(sources, destinations []*host) (restore func()) {
	addToBlockCounts := func(delta int) {
		for _, from := range sources {
			for _, to := range destinations {
				if from != to {
					from.getLink(to).blockCount += delta
				}
			}
		}
	}
	addToBlockCounts(1)
	return func() { addToBlockCounts(-1) }
}

func (n *network) drawChance(probability float64) bool {
	return probability > 0 && n.process.Random().Float64() < probability
}

// drawDelay returns the transit time of the next frame on l.
func (n *network) drawDelay(l *link) time.Duration {
	if n.drawChance(n.faults.delayRate) {
		return drawDuration(n.process.Random(), time.Millisecond, n.faults.maxDelay)
	}
	now := n.process.GetSimulation().GetElapsedTime()
	delay := l.from.extraDelay + l.to.extraDelay + drawDuration(n.process.Random(), n.maxLatency/4, n.maxLatency)
	l.lastArrival = max(l.lastArrival+1, now+delay)
	return l.lastArrival - now
}

// stopProcess kills the host's process. Unless the power is off, the operating system closes its connections.
func (h *host) stopProcess() {
	wasListening := h.server != nil
	process := h.process
	h.process, h.server = nil, nil
	process.Kill()
	for _, end := range slices.Clone(h.streams) {
		end.Close()
	}
	for _, other := range h.network.hosts {
		if wasListening && !h.isPoweredOff {
			other.reportDisconnect(h)
		}
	}
}

func (h *host) reportDisconnect(from *host) {
	if receiver := h.server; receiver != nil && from.canReach(h) {
		address := from.address
		h.process.GoAfter(h.network.drawDelay(from.getLink(h)), func() { receiver.HandleDisconnect(address) })
	}
}

// socket is one process's access to the network. It implements transport.Network and router.Dialer.
type socket struct {
	host    *host
	process *sched.Process
}

// Send implements transport.Network.
func (s socket) Send(address string, header, payload []byte) {
	n := s.host.network
	to := n.findHost(address)
	if s.process.IsKilled() || to == nil || n.inspectFrame(s.host, to, header, payload) || !s.host.canReach(to) ||
		n.drawChance(n.faults.lossRate+s.host.lossRate+to.lossRate) {
		return
	}
	if to.server == nil {
		s.host.reportDisconnect(to)
		return
	}
	receiver := to.server
	for isCopyDue := true; isCopyDue; isCopyDue = n.drawChance(n.faults.duplicateRate) {
		frame := slices.Concat(header, payload)
		to.process.GoAfter(n.drawDelay(s.host.getLink(to)), func() {
			if s.host.canReach(to) {
				receiver.HandleFrame(frame)
			}
		})
	}
}

// SendUrgent implements transport.Network.
func (s socket) SendUrgent(address string, header, payload []byte) { s.Send(address, header, payload) }

// GetQueueDelay implements transport.Network. Simulated links have no bandwidth limit.
func (socket) GetQueueDelay(string) time.Duration { return 0 }

// RedialAddress has nothing to replace, since each frame is routed by itself.
func (socket) RedialAddress(string) {}
