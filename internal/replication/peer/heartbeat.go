package peer

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
)

const (
	// minTimeoutTicks allows for an echo that travels in the peer's next periodic heartbeat.
	minTimeoutTicks = 3
	// maxEchoAgeTimeouts bounds the round trip of a peer that counts as alive, in suspicion timeouts.
	maxEchoAgeTimeouts = 10
	// trafficTimeouts is how long heartbeats continue after a frame to a node that shares no range, in suspicion timeouts.
	trafficTimeouts = 4
	// A peer that answers again within maxExtendedTimeouts suspicion timeouts was slow, not down. For extensionTimeouts it is allowed twice that
	// silence, because the elections that follow wrong suspicions add to an overload (journal/scale-out.md).
	maxExtendedTimeouts = 6
	extensionTimeouts   = 60
	// maxJoinProbeNodeCount is the largest cluster that sends heartbeats to Options.JoinAddresses. A larger one relies
	// on package discovery, since each of them would get the heartbeats of all nodes after a restart.
	maxJoinProbeNodeCount = 16
)

// liveness is the failure detector's state for one peer. Ticks are this node's unless stated otherwise.
type liveness struct {
	isMonitored bool
	// trafficUntilTick and answerUntilTick keep a node monitored that was sent a frame, or asked for heartbeats.
	trafficUntilTick, answerUntilTick int64
	// progressTick is when echoedTick last advanced, or monitoring began.
	progressTick int64
	echoedTick   int64
	// lastEchoTick is when echoedTick last advanced.
	lastEchoTick int64
	// arrivalTick is when the last heartbeat arrived, and redialTick when the peer's connections were last replaced.
	arrivalTick, redialTick int64
	// isDisconnected holds until the peer echoes a tick after disconnectTick.
	isDisconnected bool
	disconnectTick int64
	// isRestarting is set while heartbeats arrive from a boot that is not adopted yet.
	isRestarting bool
	// receivedTick is the peer's own last tick.
	receivedTick int64
	// extendedTimeoutTicks replaces the suspicion timeout until extendedUntilTick.
	extendedTimeoutTicks, extendedUntilTick int64
	overload                                overloadTimer

	link linkTimer
	// sendDelay is the SendDelay of the peer's last heartbeat.
	sendDelay time.Duration
}

type outgoingHeartbeat struct {
	to        keyspace.NodeID
	addresses []string
	message   heartbeat
}

func (m *Manager) runHeartbeats() {
	for !m.isRetired.Load() {
		m.sendHeartbeats(m.advanceTick()...)
		for _, address := range m.listUnansweredAddresses() {
			m.options.Network.RedialAddress(address)
		}
		sched.SleepUntilTick(m.options.Scheduler, m.options.HeartbeatInterval)
	}
}

func (m *Manager) advanceTick() []outgoingHeartbeat {
	queueDelay := m.options.GetHealth().QueueDelay
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tick++
	m.recordQueueDelay(&m.overload, queueDelay)
	var heartbeats []outgoingHeartbeat
	for _, peer := range m.listPeers() {
		if peer.hasTraffic.Swap(false) {
			peer.trafficUntilTick = m.tick + trafficTimeouts*m.timeoutTicks
		}
		isMonitored := m.needsHeartbeats(peer) || m.tick <= peer.answerUntilTick
		if isMonitored && !peer.isMonitored {
			peer.progressTick, peer.isDisconnected = m.tick, false
		}
		peer.isMonitored = isMonitored
		m.updateSuspicion(peer)
		if isMonitored {
			heartbeats = append(heartbeats, m.buildHeartbeat(peer, m.listAddresses(peer)...))
		}
	}
	m.expireContradiction()
	m.updateConfirmation()
	m.updateMinRoundTrip()
	return heartbeats
}

// needsHeartbeats includes former peers until this node is confirmed, since any of them may hold proof of a rollback.
func (m *Manager) needsHeartbeats(peer *peerState) bool {
	return peer.sharesRange || m.tick <= peer.trafficUntilTick || !m.isConfirmed.Load()
}

// listAddresses returns every known address of a peer that does not answer, because any of them may be the current one.
func (m *Manager) listAddresses(peer *peerState) []string {
	addresses := []string{m.GetAddress(peer.id)}
	if peer.isSuspected.Load() || peer.advertisedAddress.Load() == nil {
		recorded := *m.addresses.Load()
		candidates := []string{recorded[peer.id], peer.savedAddress}
		if peer.advertisedAddress.Load() == nil && len(recorded) <= maxJoinProbeNodeCount {
			candidates = append(candidates, m.options.JoinAddresses...)
		}
		for _, address := range candidates {
			if address != m.options.Address && !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// buildHeartbeat requires mutex.
func (m *Manager) buildHeartbeat(peer *peerState, addresses ...string) outgoingHeartbeat {
	return outgoingHeartbeat{to: peer.id, addresses: addresses, message: heartbeat{
		Tick: m.tick, Address: m.options.Address, NeedsHeartbeats: m.needsHeartbeats(peer), EchoedTick: peer.receivedTick,
		Witnessed: peer.witnessed, IsWitnessSaved: peer.savedBoot == peer.witnessed.Boot, Verified: peer.verified,
		IsWitnessedProvisional: peer.isProvisional,
		Timestamps:             peer.link.buildTimestamps(m.options.Scheduler.Now(), m.getMaxHoldTime()), MayHaveStopObject: m.afterStopNumber.Load() != 0,
		MayHaveFormerMachine: !m.isWitnessOfMove(peer),
	}}
}

func (m *Manager) sendHeartbeats(heartbeats ...outgoingHeartbeat) {
	for _, outgoing := range heartbeats {
		outgoing.message.Health, outgoing.message.SendDelay = m.options.GetHealth(), m.GetSendDelay(outgoing.to)
		outgoing.message.LogicalTime = m.options.Scheduler.GetLogicalClock().GetTime(m.options.Scheduler.Now()).UnixNano()
		outgoing.message.IsProvisional, outgoing.message.HasLease = m.isProvisional(), m.hasLease()
		payload := codec.Marshal(&outgoing.message)
		for _, address := range outgoing.addresses {
			m.sendFrame(frameHeartbeat, outgoing.to, address, payload)
		}
	}
}

func (m *Manager) handleHeartbeat(header frameHeader, message *heartbeat) {
	if err := m.verifyWitnessed(message.Witnessed, header.from); err != nil && message.IsWitnessedProvisional {
		m.handleProvisionalConflict(header, message, err)
		return
	} else if err != nil {
		m.retireNode(err)
		return
	}
	isWitnessProvisional := m.isProvisional()
	isProvisional := message.IsProvisional && isWitnessProvisional
	m.mutex.Lock()
	peer := m.ensurePeer(header.from)
	peer.verified = message.Witnessed
	peer.arrivalTick = m.tick
	isProvisional = isProvisional && (peer.isProvisional || header.position.Boot != peer.witnessed.Boot)
	isAdopted := m.recordPosition(peer, header.position, message.Verified)
	if isAdopted {
		peer.isProvisional, peer.isSettled = isProvisional, peer.isSettled || !isWitnessProvisional || message.HasLease
		m.recordHeartbeat(peer, message)
	} else if header.position.Boot.Number > peer.witnessed.Boot.Number {
		peer.isRestarting = true
		m.updateSuspicion(peer)
	}
	reply := m.buildHeartbeat(peer, message.Address)
	m.mutex.Unlock()
	// Until both sides have adopted each other's boot, the exchange does not wait for ticks.
	if !isAdopted || message.Witnessed.Boot != m.boot {
		m.sendHeartbeats(reply)
	}
}

// recordHeartbeat takes a heartbeat of the peer's adopted boot. It requires mutex.
func (m *Manager) recordHeartbeat(peer *peerState, message *heartbeat) {
	if message.Tick < peer.receivedTick {
		return
	}
	peer.receivedTick = message.Tick
	m.options.Scheduler.GetLogicalClock().AdvanceTime(m.options.Scheduler.Now(), time.Unix(0, message.LogicalTime))
	peer.health.Store(new(message.Health))
	m.recordQueueDelay(&peer.overload, message.Health.QueueDelay)
	peer.advertisedAddress.Store(new(message.Address))
	if message.NeedsHeartbeats {
		peer.answerUntilTick = m.tick + m.timeoutTicks
	}
	if message.Witnessed.Boot == m.boot {
		peer.sendDelay = message.SendDelay
		peer.link.recordTimestamps(m.options.Scheduler.Now(), message.Timestamps)
		if message.EchoedTick > peer.echoedTick && m.tick-message.EchoedTick <= maxEchoAgeTimeouts*m.timeoutTicks {
			m.extendTimeout(peer)
			peer.echoedTick, peer.progressTick, peer.isRestarting = message.EchoedTick, m.tick, false
			peer.lastEchoTick = m.tick
			peer.isDisconnected = peer.isDisconnected && message.EchoedTick <= peer.disconnectTick
		}
		if message.IsWitnessSaved {
			m.recordWitness(peer, message)
		}
		if message.IsWitnessSaved && !peer.hasSavedBoot {
			peer.hasSavedBoot = true
			m.acceptWitness(peer)
		}
	}
	m.updateSuspicion(peer)
}

// extendTimeout learns from the silence that an echo has just ended. It requires mutex.
func (m *Manager) extendTimeout(peer *peerState) {
	silentTicks, maxTicks := m.tick-peer.progressTick, maxExtendedTimeouts*m.timeoutTicks
	if peer.isMonitored && peer.echoedTick > 0 && !peer.isDisconnected && !peer.isRestarting && silentTicks >= m.timeoutTicks && silentTicks <= maxTicks {
		peer.extendedTimeoutTicks = max(m.getTimeoutTicks(peer), min(2*silentTicks, maxTicks))
		peer.extendedUntilTick = m.tick + extensionTimeouts*m.timeoutTicks
	}
}

func (m *Manager) getTimeoutTicks(peer *peerState) int64 {
	if m.tick < peer.extendedUntilTick {
		return peer.extendedTimeoutTicks
	}
	return m.timeoutTicks
}

// HandleDisconnect implements transport.Receiver.
func (m *Manager) HandleDisconnect(address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listPeers() {
		if m.GetAddress(peer.id) == address {
			peer.isDisconnected, peer.disconnectTick = true, m.tick
			m.updateSuspicion(peer)
		}
	}
}

// getSuspicionReason returns the empty string for a peer that is alive.
func (m *Manager) getSuspicionReason(peer *peerState) string {
	health := peer.health.Load()
	switch {
	case !peer.isMonitored:
		return ""
	case peer.isDisconnected:
		return "the connection failed"
	case peer.isRestarting:
		return "it restarted"
	case m.tick-peer.progressTick >= m.getTimeoutTicks(peer) && !m.isSilenceExplained(peer):
		return "heartbeats are not echoed"
	case health != nil && health.IsDiskStalled:
		return "its disk is stalled"
	case health != nil && health.Report.Verdict.State == degradation.StateDegraded && peer.sendDelay > m.options.SuspicionTimeout:
		// Its leadership transfers would wait in the same queue.
		return "its link is congested"
	}
	return ""
}

// updateSuspicion requires mutex.
func (m *Manager) updateSuspicion(peer *peerState) {
	reason := m.getSuspicionReason(peer)
	if isSuspected := reason != ""; peer.isSuspected.Swap(isSuspected) == isSuspected {
		return
	}
	if reason == "" {
		m.suspectedCount.Dec()
		m.notifications.Push(func() { m.options.Logger.Info("peer is no longer suspected", "peer", peer.id) })
		m.queueEvent(peer.id, Alive)
		return
	}
	m.suspectedCount.Inc()
	m.queueEvent(peer.id, Suspected)
	m.notifications.Push(func() { m.options.Logger.Warn("peer is suspected", "peer", peer.id, "reason", reason) })
	m.saveSignal.Notify()
	m.publishSignal.Notify()
}
