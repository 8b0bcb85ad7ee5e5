package peer

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// Manager is a node's end of all its peer connections. Its methods are thread-safe and never block.
type Manager struct {
	bootTime time.Time
	options  Options
	history  bootHistory
	boot     boot
	machine  machineWitness
	// machineState is what the machine's record proved at this boot.
	machineState recordState
	// timeoutTicks is SuspicionTimeout in heartbeat intervals. Timeouts count ticks and not time, so a pause of this process suspects nobody.
	timeoutTicks int64

	// peers and addresses are replaced under mutex and never modified.
	peers         atomic.Pointer[peerTable]
	addresses     atomic.Pointer[map[keyspace.NodeID]string]
	isConfirmed   atomic.Bool
	isRetired     atomic.Bool
	contradiction atomic.Pointer[contradiction]
	// hasConfirmedRange is set once voters may have confirmed a single replica, which they cannot after isStopping.
	hasConfirmedRange, isStopping atomic.Bool
	// minWitnessedNumber is the greater number in staleRecords.
	minWitnessedNumber atomic.Uint32
	// isConfirmedByMachine and isConfirmedByShutdown are set if only that record has confirmed the disk.
	isConfirmedByMachine, isConfirmedByShutdown atomic.Bool
	// afterStopNumber is staleRecords.AfterStop.
	afterStopNumber atomic.Uint32
	// hasSavedLoss follows hasAcceptedLoss, once bootOutcome.AcceptedLossTime is durable.
	hasAcceptedLoss, hasSavedLoss atomic.Bool
	earlierLossTime               time.Time
	// nextVersionWarning is in Unix nanoseconds.
	nextVersionWarning atomic.Int64
	// minRoundTrip is in nanoseconds.
	minRoundTrip atomic.Int64

	notifications *sched.Queue[func()]
	saveSignal    sched.Signal
	publishSignal sched.Signal
	// unusedSignal reports that IsUnused is saved.
	unusedSignal sched.Signal

	raftPeerCount  prometheus.Gauge
	suspectedCount prometheus.Gauge
	droppedFrames  *prometheus.CounterVec

	// mutex guards the rest, and the fields of each peerState that are not atomic. No callback runs under it.
	mutex    sync.Mutex
	tick     int64
	overload overloadTimer
	// evidenceSource names the evidence for this disk that neither peers nor the machine gave, if there is any.
	evidenceSource string
	hasPeerList    bool
	hasLoaded      bool
	loadedTick     int64
	outcome        bootOutcome
	staleRecords   staleRecords
}

type peerTable struct {
	byID   map[keyspace.NodeID]*peerState
	sorted []*peerState
}

// peerState is what this node knows about another.
type peerState struct {
	id keyspace.NodeID
	// savedAddress and sharedRangeBeforeBoot come from the saved state.
	savedAddress          string
	sharedRangeBeforeBoot bool

	isSuspected       atomic.Bool
	health            atomic.Pointer[Health]
	advertisedAddress atomic.Pointer[string]
	hasTraffic        atomic.Bool
	// hasConfirmed follows hasSavedBoot, once this node has the floors that it needs from the peer.
	hasConfirmed atomic.Bool
	// knownBootNumber is this node's last boot that the peer has durably recorded.
	knownBootNumber atomic.Uint32
	// permanentBootNumber is this node's last boot that the peer has recorded, as has each copy of its disk that a stop object confirms.
	permanentBootNumber atomic.Uint32
	// hasMovedConcurrently is set once the peer has recorded this boot, if recordWitness did not raise knownBootNumber.
	hasMovedConcurrently atomic.Bool

	// hasSavedBoot is set once the peer has durably recorded this node's current boot.
	hasSavedBoot bool
	sharesRange  bool
	liveness
	witness
}

// Start records a new boot with Options.Save and starts the Manager's tasks. A damaged Options.Saved is an error that wraps codec.ErrCorrupt.
func Start(options Options) (*Manager, error) {
	var saved savedState
	if options.Saved != nil {
		var err error
		if saved, err = decodeSavedState(options.Saved); err != nil {
			return nil, fmt.Errorf("read the boot history: %w", err)
		}
	}
	saved.migrateStaleRecords()
	m := newManager(options, &saved)
	if options.RecoveredSequence < saved.SyncedSequence {
		m.retireNode(fmt.Errorf("%w: WAL sequence %d was synced, but only %d was recovered", ErrRolledBack, saved.SyncedSequence, options.RecoveredSequence))
	} else {
		if err := m.saveBoot(saved.StaleRecords); err != nil {
			return nil, fmt.Errorf("record boot %d: %w", m.boot.Number, err)
		}
		m.isConfirmed.Store(options.IsNew)
		options.Scheduler.Go(m.runHeartbeats)
		options.Scheduler.Go(m.runSaves)
		if options.ObjectStore != nil {
			options.Scheduler.Go(m.runBucketRecords)
		}
	}
	options.Scheduler.Go(m.runNotifications)
	return m, nil
}

func newManager(options Options, saved *savedState) *Manager {
	options.HeartbeatInterval = cmp.Or(options.HeartbeatInterval, DefaultHeartbeatInterval)
	options.SuspicionTimeout = cmp.Or(options.SuspicionTimeout, DefaultSuspicionTimeout)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	scheduler, metrics := options.Scheduler, promauto.With(options.Metrics)
	m := &Manager{
		options:       options,
		bootTime:      scheduler.Now(),
		history:       append(saved.History, historyEntry{BootID: scheduler.Random().Uint64(), RecoveredSequence: options.RecoveredSequence}),
		timeoutTicks:  max(minTimeoutTicks, int64(options.SuspicionTimeout/options.HeartbeatInterval)),
		machine:       machineWitness{mutex: sched.NewMutex(scheduler)},
		notifications: sched.NewQueue[func()](scheduler),
		saveSignal:    scheduler.NewSignal(),
		publishSignal: scheduler.NewSignal(),
		unusedSignal:  scheduler.NewSignal(),
		raftPeerCount: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "tierkv_raft_peers", Help: "Nodes that share a range with this one.",
		}),
		suspectedCount: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "tierkv_peers_suspected", Help: "Peers that this node considers down.",
		}),
		droppedFrames: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "tierkv_peer_frames_rejected_total", Help: "Received peer frames that were discarded.",
		}, []string{"reason"}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierkv_peer_min_round_trip_seconds", Help: "Median round trip to the nearest peer, which paces batches.",
	}, func() float64 { return time.Duration(m.minRoundTrip.Load()).Seconds() })
	m.boot, m.earlierLossTime = m.history.getCurrentBoot(), m.history.findAcceptedLossTime()
	m.addresses.Store(new(map[keyspace.NodeID]string))
	table := &peerTable{byID: map[keyspace.NodeID]*peerState{}}
	for _, record := range saved.Peers {
		peer := &peerState{id: record.ID, sharedRangeBeforeBoot: record.SharesRange, sharesRange: record.SharesRange}
		if !options.IgnoresSavedAddresses {
			peer.savedAddress = record.Address
		}
		peer.witnessed, peer.savedBoot, peer.isProvisional = record.Witnessed, record.Witnessed.Boot, record.IsProvisional
		peer.isSettled = record.IsSettled
		peer.knownBootNumber.Store(record.KnownBootNumber)
		peer.permanentBootNumber.Store(record.PermanentBootNumber)
		table.byID[peer.id], table.sorted = peer, append(table.sorted, peer)
	}
	m.peers.Store(table)
	return m
}

func (m *Manager) runNotifications() {
	var notifications []func()
	for {
		notifications = m.notifications.TakeAll(notifications, time.Time{})
		for _, notify := range notifications {
			notify()
		}
	}
}

func (m *Manager) queueEvent(id keyspace.NodeID, event Event) {
	m.notifications.Push(func() { m.options.OnChange(id, event) })
}

func (m *Manager) findPeer(id keyspace.NodeID) *peerState { return m.peers.Load().byID[id] }

func (m *Manager) listPeers() []*peerState { return m.peers.Load().sorted }

// ensurePeer requires mutex.
func (m *Manager) ensurePeer(id keyspace.NodeID) *peerState {
	table := m.peers.Load()
	index, isKnown := slices.BinarySearchFunc(table.sorted, id, func(p *peerState, id keyspace.NodeID) int { return cmp.Compare(p.id, id) })
	if isKnown {
		return table.sorted[index]
	}
	peer := &peerState{id: id}
	table = &peerTable{byID: maps.Clone(table.byID), sorted: slices.Insert(slices.Clone(table.sorted), index, peer)}
	table.byID[id] = peer
	m.peers.Store(table)
	return peer
}

// SetPeers names all nodes that share a range with this one. They are sent heartbeats, as is any node that asks for them or was recently sent a frame.
func (m *Manager) SetPeers(ids []keyspace.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listPeers() {
		peer.sharesRange = false
	}
	peerCount := 0
	for _, id := range ids {
		if id != m.options.NodeID {
			m.ensurePeer(id).sharesRange = true
			peerCount++
		}
	}
	m.raftPeerCount.Set(float64(peerCount))
	m.hasPeerList = true
	m.updateConfirmation()
}

// SetAddresses replaces the addresses that the system range knows. The address in a node's own heartbeats takes precedence.
func (m *Manager) SetAddresses(addresses map[keyspace.NodeID]string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := *m.addresses.Swap(new(maps.Clone(addresses)))
	for _, peer := range m.listPeers() {
		// A node that has moved and no longer sends heartbeats here would keep its old address for ever.
		if previous[peer.id] != "" && previous[peer.id] != addresses[peer.id] && (!peer.isMonitored || peer.isSuspected.Load()) {
			peer.advertisedAddress.Store(nil)
		}
	}
}

// GetAddress returns the best known address of a node, or the empty string.
func (m *Manager) GetAddress(id keyspace.NodeID) string {
	if id == m.options.NodeID {
		return m.options.Address
	}
	if m.isLost(id) {
		return ""
	}
	peer := m.findPeer(id)
	if peer == nil {
		return (*m.addresses.Load())[id]
	}
	if address := peer.advertisedAddress.Load(); address != nil {
		return *address
	}
	return cmp.Or((*m.addresses.Load())[id], peer.savedAddress)
}

// IsAlive reports whether a node is not suspected. This node, and any node that is not sent heartbeats, counts as alive.
func (m *Manager) IsAlive(id keyspace.NodeID) bool {
	peer := m.findPeer(id)
	return peer == nil || !peer.isSuspected.Load()
}

// GetHealth returns what a node last reported, or the zero Health.
func (m *Manager) GetHealth(id keyspace.NodeID) Health {
	if id == m.options.NodeID {
		return m.options.GetHealth()
	}
	if peer := m.findPeer(id); peer != nil {
		if health := peer.health.Load(); health != nil {
			return *health
		}
	}
	return Health{}
}

// Send copies payload into a frame for another node. The frame may be lost, duplicated or reordered.
func (m *Manager) Send(to keyspace.NodeID, payload []byte) {
	peer := m.findPeer(to)
	if peer == nil {
		m.mutex.Lock()
		peer = m.ensurePeer(to)
		m.mutex.Unlock()
	}
	if !peer.hasTraffic.Load() {
		peer.hasTraffic.Store(true)
	}
	m.sendFrame(frameMessages, to, m.GetAddress(to), payload)
}

func (m *Manager) getPosition() position {
	return position{Boot: m.boot, Sequence: m.options.GetSyncedSequence()}
}

func (m *Manager) sendFrame(kind frameKind, to keyspace.NodeID, address string, payload []byte) {
	if address == "" || m.isRetired.Load() {
		return
	}
	header := frameHeader{kind: kind, clusterID: m.options.ClusterID, from: m.options.NodeID, to: to, position: m.getPosition()}
	header.clusterVersion = uint8(m.options.ActiveVersion.GetVersion())
	encoded := encodeFrameHeader(header, payload)
	defer bytepool.Recycle(encoded)
	if kind == frameMessages {
		m.options.Network.Send(address, encoded, payload)
	} else {
		// Behind a backlog of messages, heartbeats would time out, and the elections would add to that backlog.
		m.options.Network.SendUrgent(address, encoded, payload)
	}
}

// GetSendDelay returns how long the oldest message for another node has waited for the link.
func (m *Manager) GetSendDelay(to keyspace.NodeID) time.Duration {
	return m.options.Network.GetQueueDelay(m.GetAddress(to))
}

// HandleFrame implements transport.Receiver.
func (m *Manager) HandleFrame(frame []byte) (isMisdirected bool) {
	reason := m.dispatchFrame(frame)
	if reason != "" {
		m.droppedFrames.WithLabelValues(reason).Inc()
	}
	return reason == reasonWrongCluster || reason == reasonWrongNode
}

const reasonWrongCluster, reasonWrongNode = "wrong_cluster", "wrong_node"

// dispatchFrame returns the reason for which it rejected frame, if any.
func (m *Manager) dispatchFrame(frame []byte) string {
	header, payload, err := decodeFrame(frame)
	switch {
	case err != nil:
		return m.classifyDecodeError(err)
	case header.clusterID != m.options.ClusterID:
		return reasonWrongCluster
	case header.to != m.options.NodeID || header.from == m.options.NodeID:
		return reasonWrongNode
	case m.isRetired.Load():
		return "retired"
	case m.isLost(header.from):
		m.rejectLostNode(header, payload)
		return "lost"
	case header.kind == frameHeartbeat:
		var message heartbeat
		if codec.Unmarshal(payload, &message) != nil {
			return "corrupt"
		}
		if message.IsReceiverLost {
			m.retireLostNode(header.from)
			return ""
		}
		if message.Abandoned != (position{}) {
			m.stopAbandonedCopy(header.from, message.Abandoned)
			return ""
		}
		if m.isFromCopy(header, &message) {
			return "copy"
		}
		m.handleHeartbeat(header, &message)
		return ""
	}
	m.mutex.Lock()
	isAdopted := m.recordPosition(m.ensurePeer(header.from), header.position, position{})
	m.mutex.Unlock()
	if !isAdopted {
		return "unverified_boot"
	}
	m.options.OnMessages(header.from, payload)
	return ""
}
