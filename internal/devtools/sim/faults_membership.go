package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// initializeCluster runs init on up to three machines at about the same time. Exactly one must succeed (I13).
func (c *cluster) initializeCluster(clusterVersion int) error {
	targets := []*machine{c.machines[0]}
	// Only the first machine keeps its address, so a cluster that meets faults before the joins must begin there.
	for !c.scenario.HasBootstrapFaults && len(targets) < 3 && drawBool(c.random) {
		targets = append(targets, drawItem(c.random, c.machines...))
		c.logger.Info("fault: simultaneous init")
	}
	var clusterIDs []keyspace.ClusterID
	var refusals []error
	_ = sched.RunParallel(c.process, len(targets), len(targets), func(index int) error {
		c.process.Sleep(time.Duration(c.random.Int64N(int64(4 * c.scenario.NetworkLatency))))
		deadline := c.auditor.getDeadline(progressTimeout)
		clusterID, err := admin.InitializeAtVersion(c.auditor.router, targets[index].address, c.scenario.Settings, clusterVersion, deadline)
		if refusals = append(refusals, err); err == nil {
			clusterIDs = append(clusterIDs, clusterID)
		}
		return nil
	})
	if len(clusterIDs) != 1 {
		return fmt.Errorf("%d inits created %d clusters (I13); their errors are %v",
			len(targets), len(clusterIDs), refusals)
	}
	c.clusterID = clusterIDs[0]
	return nil
}

// repeatInit runs init on a wiped machine that may be cut off from all others.
// That must fail (I13), and the machine must not be ready while a range still counts on its old disk.
func (c *cluster) repeatInit() {
	m := c.drawMachine()
	if !c.claimDamage(m) {
		return
	}
	wipedID, release := m.getNodeID(), m.holdNode(true)
	m.attachDisk(vfs.NewMemory(c.process))
	unreachable := drawSubset(c.random, c.network.hosts[:len(c.machines)], drawItem(c.random, 0.5, 1))
	restoreLinks := c.network.blockLinks([]*host{m.host}, unreachable)
	release()
	c.logger.Info("fault: repeated init", "machine", m.address, "unreachable", unreachable)
	deadline := c.auditor.getDeadline(drawDuration(c.random, 2*time.Second, 6*time.Second))
	if _, err := admin.Initialize(c.auditor.router, m.address, c.scenario.Settings, deadline); err == nil {
		c.failRun("init created a second cluster on %s (I13)", m.address)
	}
	restoreLinks()
	for ; !c.isQuiescing; c.process.Sleep(pollInterval) {
		if m.node != nil && m.node.CheckServing() == nil {
			c.checkNoVoterOnNode(wipedID)
			return
		}
	}
}

func (c *cluster) checkNoVoterOnNode(wipedID keyspace.NodeID) {
	// Another fault may keep the routes from being read.
	routes, _ := c.auditor.listRoutes()
	for _, route := range routes {
		member, isMember := route.Descriptor.FindReplicaOnNode(wipedID)
		if isMember && member.Role != keyspace.RoleLearner {
			c.failRun("the successor of node %d passes its probe, and that is a voter of %v", wipedID, route.Descriptor)
		}
	}
}

// advertiseUsedAddress starts a new node with the address of a machine, whose node it must not replace.
func (c *cluster) advertiseUsedAddress() {
	h, address := c.network.addHost(fmt.Sprint("misconfigured", len(c.network.hosts))), c.drawMachine().address
	process := c.simulation.NewProcess(h.address)
	h.process = process
	process.Go(func() {
		network, config := socket{h, process}, node.Config{Address: address, Join: c.listAddresses(), WorkerCount: 1}
		started, err := node.Start(config, node.Environment{
			Scheduler: process, FS: vfs.NewMemory(process), Network: network, Dialer: network,
			ObjectStore: c.bucket.WithScheduler(process), Logger: c.logger.With("machine", h.address),
		})
		if err != nil {
			c.failRun("start %s: %w", h.address, err)
			return
		}
		for ; started.GetNodeID() == 0; process.Sleep(pollInterval) {
			h.server = started
		}
		c.failRun("%s joined with the address %s", h.address, address)
	})
	c.waitDuringFault("address of another machine", "address", address)
	h.stopProcess()
}

// rotateAddresses restarts machines at each other's addresses, under the conditions of changeAddress.
func (c *cluster) rotateAddresses() {
	isNotMember := func(m *machine) bool { return m.getNodeID() == 0 }
	machines := slices.DeleteFunc(drawSubset(c.random, c.machines[1:], 0.8), isNotMember)
	if len(machines) < 2 || c.damagedMachine != nil {
		return
	}
	c.hasChangedAddress = true
	defer c.holdMachines(machines)()
	for _, m := range machines[1:] {
		m.address, machines[0].address = machines[0].address, m.address
	}
	c.waitDuringFault("rotated addresses", "machines", machines)
}

// checkReadiness fails unless every node is ready, and none has ever taken equal replicas for diverged ones.
func (c *cluster) checkReadiness() error {
	for _, m := range c.machines {
		if m.node == nil {
			return fmt.Errorf("the node on %s is not running", m.address)
		} else if err := m.node.CheckReady(); err != nil {
			return fmt.Errorf("the node on %s is not ready: %w", m.address, err)
		}
	}
	if c.coverage["log: replicas have diverged"] > 0 {
		return errors.New("a node reported diverged replicas")
	}
	return nil
}
