package sim

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	maxStaleFrameCount = 64
	// maxReplayCount keeps the responses to stale frames far below maxFramesPerPoll.
	maxReplayCount = 3000
)

// streamFaults aim at the entries and acknowledgements that replication streams have in flight.
var streamFaults = []action[*cluster]{
	{"stale frames", (*cluster).replayStaleFrames},
	{"power loss before the leader's sync", (*cluster).cutPowerBeforeLeaderSync},
	{"read without confirmations", (*cluster).readWithoutConfirmations},
}

type staleFrame struct {
	to   *host
	data []byte
}

// frameReplay keeps some frames that a leader exchanges, and later delivers them behind each new frame.
// A frame that is only delayed would rarely arrive while its index or its ID is the expected one.
type frameReplay struct {
	leader *host
	// keepsEntries adds the leader's appends to the acknowledgements that it gets. isLossy drops the frames that are kept.
	keepsEntries, isLossy, isReplaying bool
	frames                             []staleFrame
	replayCount                        int
}

// observeFrame reports whether the frame is lost.
func (r *frameReplay) observeFrame(c *cluster, from, to *host, data []byte, envelopes []replica.Envelope) (isLost bool) {
	hasEntries := from == r.leader && slices.ContainsFunc(envelopes, func(e replica.Envelope) bool { return len(e.Message.Entries) > 0 })
	if !r.isReplaying {
		isAcknowledgement := to == r.leader && slices.ContainsFunc(envelopes, func(e replica.Envelope) bool { return e.Message.Kind == consensus.MessageAppendResponse })
		isKept := (isAcknowledgement || hasEntries && r.keepsEntries) && len(r.frames) < maxStaleFrameCount
		if isKept {
			r.frames = append(r.frames, staleFrame{to, data})
		}
		return isKept && r.isLossy
	}
	for _, frame := range r.frames {
		// The acknowledgements for the leader arrive while its new entries are on the way.
		isDue := frame.to == to && to != r.leader || frame.to == from && hasEntries
		if receiver := frame.to.server; receiver != nil && isDue && r.replayCount < maxReplayCount && c.random.IntN(4) == 0 {
			r.replayCount++
			frame.to.process.GoAfter(drawDuration(c.random, c.scenario.NetworkLatency/8, 2*c.scenario.NetworkLatency), func() {
				receiver.HandleFrame(frame.data)
				c.process.GoAfter(c.scenario.NetworkLatency/8, c.machines[slices.Index(c.network.hosts, frame.to)].checkAcknowledgements)
			})
		}
	}
	// A real acknowledgement would hide that a stale one was counted.
	return hasEntries && c.random.IntN(4) == 0
}

// findLeader returns nil if the range of key has no leader.
func (c *cluster) findLeader(key string) (*machine, kv.Route) {
	route, err := router.CallRange(c.auditor.router, nodeapi.DescribeRange, keyspace.Key(key), kv.Empty{}, c.auditor.getDeadline(time.Second))
	if err != nil {
		return nil, route
	}
	return c.findMachine(route.Leader), route
}

// replayStaleFrames delivers a leader's frames again in another term, with other members, after a split or after its restart.
func (c *cluster) replayStaleFrames() {
	key := c.workload.drawKey(c.random)
	m, _ := c.findLeader(key)
	if m == nil || c.replay != nil {
		return
	}
	change := drawItem(c.random, "restart", "restart", "isolation", "isolation", "transfer", "move", "split")
	replay := &frameReplay{leader: m.host, keepsEntries: change != "restart", isLossy: change != "restart" && drawBool(c.random)}
	c.replay = replay
	defer func() { c.replay = nil }()
	if change == "restart" {
		// Both processes then send their first frames.
		m.holdNode(false)()
		c.restoreLeadership(m, key)
	}
	for deadline := c.process.Now().Add(triggerTimeout); len(replay.frames) < maxStaleFrameCount && c.process.Now().Before(deadline); {
		c.process.Sleep(10 * time.Millisecond)
	}
	replay.isReplaying = true
	switch call := c.newAdminCall(); change {
	case "restart":
		m.holdNode(false)()
		c.restoreLeadership(m, key)
	case "isolation":
		defer c.network.blockLinks([]*host{m.host}, c.network.hosts[:len(c.machines)])()
	case "transfer":
		c.process.Go(call.transferLeadership)
	case "move":
		c.process.Go(call.moveReplica)
	default:
		c.process.Go(call.splitRange)
	}
	c.waitDuringFaultFor(triggerTimeout, "stale frames", "machine", m.address, "change", change)
}

// restoreLeadership tries for triggerTimeout to make m lead the range of key.
func (c *cluster) restoreLeadership(m *machine, key string) {
	for deadline := c.process.Now().Add(triggerTimeout); c.process.Now().Before(deadline); c.process.Sleep(100 * time.Millisecond) {
		request := nodeapi.TransferRequest{NodeID: m.getNodeID()}
		if request.NodeID == 0 {
			continue
		}
		if _, err := router.CallRange(c.auditor.router, nodeapi.TransferLeadership, keyspace.Key(key), request, c.auditor.getDeadline(time.Second)); err == nil {
			return
		}
	}
}

// cutPowerBeforeLeaderSync lets a write reach one follower fewer than a majority, while the leader's disk stalls.
// The leader then loses power and forms a majority with the other followers, so the write must not have been acknowledged (I9).
func (c *cluster) cutPowerBeforeLeaderSync() {
	key := c.workload.drawKey(c.random)
	leader, route := c.findLeader(key)
	if leader == nil || key == counterKey {
		return
	}
	var holders []*machine
	for _, nodeID := range route.Descriptor.ListNodes() {
		if m := c.findMachine(nodeID); m != nil && m != leader && len(holders) < len(route.Descriptor.Replicas)/2 {
			holders = append(holders, m)
		}
	}
	removeFilter := c.addFilter(func(message raftMessage) bool {
		return message.RangeID == route.Descriptor.ID && !slices.ContainsFunc(holders, func(m *machine) bool { return m.host == message.to || m.host == message.from })
	})
	leader.updateDiskFaults(func(f *vfs.Faults) { f.IsStalled = true })
	c.writeNewValue(key, 50*time.Millisecond+4*(c.scenario.NetworkLatency+c.scenario.DiskLatency))
	startLeader := leader.holdNode(true)
	leader.updateDiskFaults(func(f *vfs.Faults) { f.IsStalled = false })
	removeFilter()
	for _, m := range holders {
		defer m.holdNode(false)()
	}
	startLeader()
	c.process.GoAfter(restartDelay, leader.confirmIntactDisk)
	c.waitDuringFaultFor(2*triggerTimeout, "power loss before the leader's sync", "machine", leader.address, "key", key)
}

// readWithoutConfirmations loses every response to the heartbeats of user ranges, so no get may succeed (I9).
// The preceding puts open the leader's steady log, which is closed while the get waits.
func (c *cluster) readWithoutConfirmations() {
	const openingPutCount = 4
	key := c.workload.drawKey(c.random)
	// A range with one voter needs no confirmation.
	if c.scenario.HasRecoveries || c.scenario.HasBootstrapFaults || key == counterKey {
		return
	}
	for range openingPutCount {
		c.writeNewValue(key, time.Second)
	}
	defer c.addFilter(func(message raftMessage) bool {
		return message.RangeID != keyspace.SystemRangeID && message.Message.Kind == consensus.MessageHeartbeatResponse
	})()
	c.logger.Info("fault: read without confirmations", "key", key)
	_, err := c.auditor.readKey(key, time.Second)
	if err == nil {
		c.failRun("a get of key %q succeeded, although no follower has confirmed its leader", key)
	}
}
