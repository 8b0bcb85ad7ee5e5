package peer

import (
	"cmp"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/batching"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
)

const (
	// maxFreshTicks is the longest that a healthy peer's echo stays unchanged.
	maxFreshTicks = 2
	// unreachableTimeouts is the silence, in suspicion timeouts, that a restart of a peer does not explain.
	unreachableTimeouts = 2
	// transferGapTimeout is the longest interval between two calls of GetBaseRoundTrip during one transfer.
	transferGapTimeout = 10 * time.Second
)

// timestamps measure a round trip without synchronized clocks, and without a reply outside the periodic heartbeats.
type timestamps struct {
	// SentAt is on the sender's clock.
	SentAt time.Duration `cbor:"1,keyasint,omitempty"`
	// Echo is the last SentAt that the sender received, plus the time for which it has held that.
	Echo time.Duration `cbor:"2,keyasint,omitempty"`
}

// linkTimer measures the link to one peer.
type linkTimer struct {
	// origin is the zero of this node's timestamps.
	origin, receivedAt time.Time
	peerSentAt         time.Duration
	// maxRoundTrip is the longest since the last takeDelay.
	maxRoundTrip, lastRoundTrip time.Duration
	roundTrips                  batching.RoundTripFilter
	// baseRoundTrip rises only after transferDeadline.
	baseRoundTrip    time.Duration
	transferDeadline time.Time
}

// buildTimestamps counts a hold of more than maxHoldTime as part of the round trip, since a later heartbeat was lost.
func (t *linkTimer) buildTimestamps(now time.Time, maxHoldTime time.Duration) timestamps {
	if t.origin.IsZero() {
		t.origin = now
	}
	stamps := timestamps{SentAt: now.Sub(t.origin)}
	if t.peerSentAt != 0 {
		stamps.Echo = t.peerSentAt + min(now.Sub(t.receivedAt), maxHoldTime)
	}
	return stamps
}

func (t *linkTimer) recordTimestamps(now time.Time, stamps timestamps) {
	t.peerSentAt, t.receivedAt = stamps.SentAt, now
	if stamps.Echo != 0 && !t.origin.IsZero() {
		t.lastRoundTrip = now.Sub(t.origin) - stamps.Echo
		t.maxRoundTrip = max(t.maxRoundTrip, t.lastRoundTrip)
		t.roundTrips.AddSample(t.lastRoundTrip)
		if t.baseRoundTrip == 0 || now.After(t.transferDeadline) {
			t.baseRoundTrip = cmp.Or(t.roundTrips.GetMedian(), t.lastRoundTrip)
		}
		t.baseRoundTrip = min(t.baseRoundTrip, t.lastRoundTrip)
	}
}

func (t *linkTimer) takeDelay(now time.Time, maxHoldTime time.Duration) time.Duration {
	delay := max(t.maxRoundTrip, t.lastRoundTrip, now.Sub(t.receivedAt)-maxHoldTime)
	t.maxRoundTrip = 0
	return delay
}

// getMaxHoldTime returns the longest interval between two heartbeats on a healthy link.
func (m *Manager) getMaxHoldTime() time.Duration { return m.options.HeartbeatInterval * 6 / 5 }

// MeasureLinks describes the links to the nodes that exchange heartbeats with this one, since the previous call.
func (m *Manager) MeasureLinks(links []degradation.Link) []degradation.Link {
	now := m.options.Scheduler.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listPeers() {
		if peer.isMonitored && !peer.link.receivedAt.IsZero() {
			links = append(links, degradation.Link{
				NodeID: peer.id, Report: m.GetHealth(peer.id).Report, IsSuspected: peer.isSuspected.Load(),
				Delay:   max(peer.link.takeDelay(now, m.getMaxHoldTime()), m.GetSendDelay(peer.id), peer.sendDelay),
				Silence: now.Sub(peer.link.receivedAt),
			})
		}
	}
	return links
}

// updateMinRoundTrip requires mutex.
func (m *Manager) updateMinRoundTrip() {
	var minimum time.Duration
	for _, peer := range m.listPeers() {
		if peer.sharesRange && !peer.isSuspected.Load() {
			if roundTrip := peer.link.roundTrips.GetMedian(); roundTrip > 0 && (minimum == 0 || roundTrip < minimum) {
				minimum = roundTrip
			}
		}
	}
	m.minRoundTrip.Store(int64(minimum))
}

// GetBatchInterval returns the interval for the nearest peer's round trip, which no replicated write can beat.
func (m *Manager) GetBatchInterval() time.Duration {
	return batching.ComputeInterval(time.Duration(m.minRoundTrip.Load()))
}

// GetBaseRoundTrip returns the round trip to a node without the queueing delay of the caller's transfer, or zero if it is unknown.
// While the calls continue, the result does not rise for any node, because all links may share one queue.
func (m *Manager) GetBaseRoundTrip(id keyspace.NodeID) (roundTrip time.Duration) {
	deadline := m.options.Scheduler.Now().Add(transferGapTimeout)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listPeers() {
		if peer.link.transferDeadline = deadline; peer.id == id {
			roundTrip = max(peer.link.baseRoundTrip, 0)
		}
	}
	return roundTrip
}

// HasFreshEcho reports whether a node's latest heartbeats are on time. It turns false well before a suspicion.
func (m *Manager) HasFreshEcho(id keyspace.NodeID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := m.findPeer(id)
	return peer != nil && !peer.isSuspected.Load() && m.tick-peer.lastEchoTick <= maxFreshTicks
}

// ListUnreachablePeers returns the nodes that share a range with this one, and have echoed nothing for a while.
func (m *Manager) ListUnreachablePeers() (ids []keyspace.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listPeers() {
		if peer.sharesRange && peer.isMonitored && m.tick-peer.progressTick >= unreachableTimeouts*m.timeoutTicks && !m.isSilenceExplained(peer) {
			ids = append(ids, peer.id)
		}
	}
	return ids
}

// ListLivePeers returns the nodes that share a range with this one and are not suspected.
func (m *Manager) ListLivePeers() (ids []keyspace.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listPeers() {
		if peer.sharesRange && !peer.isSuspected.Load() && m.isEchoing(peer) {
			ids = append(ids, peer.id)
		}
	}
	return ids
}
