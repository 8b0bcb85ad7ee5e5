package peer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// settleTime exceeds every timeout and retry delay that a confirmation depends on.
const settleTime = 10 * time.Second

// testDisk is all that a node keeps across boots. Assigning it restores a copy.
type testDisk struct {
	saved    []byte
	sequence uint64
}

type testEvent struct {
	id    keyspace.NodeID
	event Event
}

type testNode struct {
	*Manager
	cluster *testCluster
	id      keyspace.NodeID
	address string
	disk    testDisk
	// volatile is the memory of the machine. It is nil after a reboot.
	volatile *vfs.Memory
	isOwner  func() bool
	health   Health
	// hasJoined makes the first boot that of a directory whose earlier process received the node ID and saved no boot.
	hasJoined bool
	// saveDelay slows every Save.
	saveDelay time.Duration
	// peerIDs replaces the list of all nodes in SetPeers if it is not nil.
	peerIDs []keyspace.NodeID
	// staleConnections maps an address to the one that gets its frames until RedialAddress.
	staleConnections  map[string]string
	redialedAddresses []string

	process       *sched.Process
	events        []testEvent
	payloads      []string
	retiredReason error
}

type link struct{ from, to keyspace.NodeID }

// testCluster runs Managers on a simulated clock, network, disk and bucket.
type testCluster struct {
	t       *testing.T
	process *sched.Process
	bucket  *objstore.Memory
	nodes   []*testNode

	maxDelay     time.Duration
	lossRate     float64
	blockedLinks map[link]bool
	// heldFrames collects the frames of blocked links.
	heldFrames [][]byte
	frameCount int
}

func runCluster(t *testing.T, seed uint64, nodeCount int, test func(c *testCluster)) {
	t.Helper()
	err := sched.NewSimulation(seed).Run(func(process *sched.Process) {
		c := &testCluster{t: t, process: process, bucket: objstore.NewMemory(process), maxDelay: time.Millisecond, blockedLinks: map[link]bool{}}
		c.setBucketDown(false)
		for id := range keyspace.NodeID(nodeCount) {
			c.nodes = append(c.nodes, &testNode{cluster: c, id: id + 1, address: fmt.Sprint("node", id+1)})
		}
		test(c)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// runThreeNodes passes a running cluster to test.
func runThreeNodes(t *testing.T, test func(cluster *testCluster, a, b, c *testNode)) {
	t.Helper()
	runCluster(t, 1, 3, func(cluster *testCluster) {
		cluster.startNodes(cluster.nodes...)
		test(cluster, cluster.nodes[0], cluster.nodes[1], cluster.nodes[2])
	})
}

func (c *testCluster) setBucketDown(isDown bool) {
	c.bucket.SetFaults(objstore.Faults{IsDown: isDown, LatencyP50: 30 * time.Millisecond})
}

func (c *testCluster) listNodeIDs() (ids []keyspace.NodeID) {
	for _, node := range c.nodes {
		ids = append(ids, node.id)
	}
	return ids
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.startProcess()
	}
	c.process.Sleep(settleTime)
}

// killNodes cuts the nodes' power.
func (c *testCluster) killNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.process.Kill()
		node.volatile = nil
	}
}

func (c *testCluster) requireTrue(condition bool, format string, arguments ...any) {
	c.t.Helper()
	if !condition {
		c.t.Fatalf(format, arguments...)
	}
}

func (c *testCluster) requireConfirmed(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		c.requireTrue(node.IsConfirmed(c.listNodeIDs()), "node %d is not confirmed; retirement reason: %v", node.id, node.retiredReason)
	}
}

func (c *testCluster) requireUnconfirmed(node *testNode) {
	c.t.Helper()
	c.requireTrue(!node.IsConfirmed(c.listNodeIDs()) && !node.IsConfirmed(nil), "node %d is confirmed", node.id)
	c.requireTrue(node.retiredReason == nil, "node %d is retired without proof: %v", node.id, node.retiredReason)
}

func (c *testCluster) requireRetired(node *testNode) {
	c.t.Helper()
	c.requireTrue(errors.Is(node.retiredReason, ErrRolledBack), "node %d has retirement reason %v", node.id, node.retiredReason)
	c.requireTrue(!node.IsConfirmed(c.listNodeIDs()) && !node.hasEvent(node.id, Confirmed), "retired node %d was confirmed", node.id)
}

func (n *testNode) isRunning() bool { return n.process != nil && !n.process.IsKilled() }

func (n *testNode) hasEvent(id keyspace.NodeID, event Event) bool {
	return slices.Contains(n.events, testEvent{id, event})
}

func (n *testNode) startProcess() {
	c := n.cluster
	n.process, n.Manager = c.process.GetSimulation().NewProcess(n.address), nil
	n.events, n.payloads, n.retiredReason = nil, nil, nil
	n.process.Go(func() {
		manager, err := Start(n.buildOptions())
		c.requireTrue(err == nil, "start node %d: %v", n.id, err)
		addresses := map[keyspace.NodeID]string{}
		for _, id := range c.listNodeIDs() {
			addresses[id] = fmt.Sprint("node", id)
		}
		manager.SetAddresses(addresses)
		if n.peerIDs != nil {
			manager.SetPeers(n.peerIDs)
		} else {
			manager.SetPeers(c.listNodeIDs())
		}
		n.Manager = manager
	})
}

func (n *testNode) buildOptions() Options {
	if n.volatile == nil {
		n.volatile = vfs.NewMemory(n.cluster.process)
	}
	return Options{
		VolatileFS: n.volatile, IsOwner: n.isOwner,
		Scheduler: n.process, Network: (*testNetwork)(n), ObjectStore: n.cluster.bucket.WithScheduler(n.process),
		ClusterID: keyspace.ClusterID{1}, NodeID: n.id, Address: n.address,
		IsNew: n.disk.saved == nil && !n.hasJoined, Saved: n.disk.saved, RecoveredSequence: n.disk.sequence,
		Save: func(data []byte) error {
			// A crash may come before the write, or between the write and the return.
			n.process.Sleep(2*time.Millisecond + n.saveDelay)
			n.disk.saved = data
			n.process.Sleep(2 * time.Millisecond)
			return nil
		},
		GetSyncedSequence: func() uint64 { return n.disk.sequence },
		GetHealth:         func() Health { return n.health },
		OnMessages:        func(_ keyspace.NodeID, payload []byte) { n.payloads = append(n.payloads, string(payload)) },
		OnChange:          func(id keyspace.NodeID, event Event) { n.events = append(n.events, testEvent{id, event}) },
		OnRetired:         func(reason error) { n.retiredReason = reason },
	}
}

// acknowledgeWrite syncs a WAL batch and tells leader.
func (n *testNode) acknowledgeWrite(leader *testNode) {
	n.disk.sequence++
	n.cluster.requireTrue(n.RecordSync(n.disk.sequence) == nil, "RecordSync failed on node %d", n.id)
	n.Send(leader.id, []byte("acknowledgement"))
	n.cluster.process.Sleep(2 * n.cluster.maxDelay)
}

type testNetwork testNode

func (n *testNetwork) SendUrgent(address string, header, payload []byte) {
	n.Send(address, header, payload)
}

func (n *testNetwork) GetQueueDelay(string) time.Duration { return 0 }

func (n *testNetwork) RedialAddress(address string) {
	delete(n.staleConnections, address)
	n.redialedAddresses = append(n.redialedAddresses, address)
}

func (n *testNetwork) Send(address string, header, payload []byte) {
	if actualAddress, isStale := n.staleConnections[address]; isStale {
		address = actualAddress
	}
	c, frame, sender := n.cluster, slices.Concat(header, payload), n.Manager
	c.frameCount++
	index := slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.address == address })
	if index < 0 {
		return
	}
	receiver, random := c.nodes[index], c.process.Random()
	if c.blockedLinks[link{n.id, receiver.id}] {
		c.heldFrames = append(c.heldFrames, frame)
		return
	}
	copyCount := 1
	if random.Float64() < c.lossRate {
		copyCount = 2 * random.IntN(2)
	}
	for range copyCount {
		c.process.GoAfter(time.Duration(random.Int64N(int64(c.maxDelay))), func() {
			if manager := receiver.Manager; receiver.isRunning() && manager != nil {
				receiver.process.Go(func() { manager.HandleFrame(frame) })
			} else if sender != nil && sender == n.Manager {
				n.process.Go(func() { sender.HandleDisconnect(address) })
			}
		})
	}
}
