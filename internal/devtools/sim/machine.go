package sim

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// restartDelay is how long a supervisor takes to restart a node that exited.
const restartDelay = 200 * time.Millisecond

// machine is a host with a disk, on which a supervisor keeps a node running.
type machine struct {
	*host
	cluster *cluster
	disk    *vfs.Memory
	// volatile is the kernel's memory, which a reboot clears.
	volatile     *vfs.Memory
	hasLostPower bool
	// stoppedNodeID is the ID of the last member that stopped on this disk, unless it has retired.
	stoppedNodeID keyspace.NodeID
	// node is nil unless a node has started.
	node                        *node.Node
	clockOffset, wallClockError time.Duration
	hasStartedWithWrongClock    bool
	// diskLimit, if set, replaces the scenario's from the next start.
	diskLimit                   int64
	hasSlowCPU, isCutFromBucket bool
	// holdCount is the number of faults that keep the node stopped.
	holdCount int
	// activeReplicas have sent a Raft message since the node started.
	activeReplicas map[replicaKey]bool
}

func (c *cluster) newMachine(address string) *machine {
	m := &machine{host: c.network.addHost(address), cluster: c, volatile: vfs.NewMemory(c.process)}
	m.attachDisk(vfs.NewMemory(c.process))
	return m
}

func (m *machine) attachDisk(disk *vfs.Memory) {
	m.disk, m.stoppedNodeID = disk, 0
	disk.SetFaults(vfs.Faults{Latency: m.cluster.scenario.DiskLatency / 10, SyncLatency: m.cluster.scenario.DiskLatency})
}

func (m *machine) updateDiskFaults(update func(*vfs.Faults)) {
	diskFaults := m.disk.GetFaults()
	update(&diskFaults)
	m.disk.SetFaults(diskFaults)
}

// startNode does nothing if the node is running or a fault holds it.
func (m *machine) startNode() {
	if m.process != nil || m.holdCount > 0 {
		return
	}
	c := m.cluster
	process := c.simulation.NewProcess(m.address)
	process.SetClockOffset(m.clockOffset)
	process.SetWallClockError(m.wallClockError)
	m.hasStartedWithWrongClock = m.wallClockError != 0
	c.countUndetectableClocks()
	m.process, m.isPoweredOff, m.activeReplicas = process, false, map[replicaKey]bool{}
	process.Go(func() {
		err := m.runNode(process)
		c.process.Go(func() { m.handleExit(process, err) })
	})
}

func (m *machine) runNode(process *sched.Process) error {
	c, network := m.cluster, socket{m.host, process}
	tuning := c.scenario.Tuning
	tuning.Raft.InspectView = (&hotListChecker{machine: m, hotTables: map[hotTableID][]tableEntry{}}).inspectView
	process.SetMarkingHeap(c.scenario.HasCollections)
	started, err := node.Start(
		node.Config{
			Address: m.address, Join: c.listAddresses(), MemoryLimit: c.scenario.MemoryLimit, DiskLimit: cmp.Or(m.diskLimit, c.scenario.DiskLimit),
			WorkerCount: c.scenario.WorkerCount, Tuning: tuning,
		},
		node.Environment{
			Scheduler: process, FS: auditedDisk{m.disk, m}, VolatileFS: m.volatile, Network: network, Dialer: network,
			ObjectStore: bucketPath{bucketHandle{c.bucket.WithScheduler(process), c.bucket}, m, process},
			Logger:      c.logger.With("machine", m.address),
		})
	if err != nil {
		return err
	}
	m.node, m.server = started, started
	m.checkAcknowledgements()
	return started.Wait()
}

// handleExit restarts a node that stopped by itself, and fails the run unless a fault explains the error.
func (m *machine) handleExit(process *sched.Process, err error) {
	if m.process != process {
		return
	}
	c := m.cluster
	c.logger.Info("node exited", "machine", m.address, "error", err)
	// A full disk may keep a node from starting or retiring, but never stops one that runs.
	isInjected := errors.Is(err, vfs.ErrInjected) || errors.Is(err, vfs.ErrNoSpace) && (m.getNodeID() == 0 || c.damagedMachine == m)
	isDamageFound := errors.Is(err, node.ErrRetired) || errors.Is(err, codec.ErrCorrupt)
	isRemoved := slices.Contains(c.lostMachines, m) && errors.Is(err, node.ErrRetired)
	if !isInjected && !isRemoved && (!isDamageFound || c.damagedMachine != m) {
		c.failRun("the node on %s exited without cause: %w", m.address, err)
	}
	m.stopNode()
	if isDamageFound {
		m.stoppedNodeID = 0
	}
	c.process.GoAfter(restartDelay, m.startNode)
}

// stopNode kills the process. The operating system keeps its unsynced writes.
func (m *machine) stopNode() {
	if m.process == nil {
		return
	}
	m.collectCounters()
	m.recordRoutes()
	m.node, m.stoppedNodeID = nil, cmp.Or(m.getNodeID(), m.stoppedNodeID)
	m.stopProcess()
}

// holdNode stops the node and keeps it stopped until the result is called.
func (m *machine) holdNode(isPowerLoss bool) (release func()) {
	m.holdCount++
	m.isPoweredOff = m.isPoweredOff || isPowerLoss
	m.stopNode()
	if isPowerLoss {
		m.disk.Crash()
		m.volatile, m.hasLostPower = vfs.NewMemory(m.cluster.process), true
	}
	return func() {
		m.holdCount--
		m.startNode()
	}
}

// getHost returns nil unless the node is a running member of the cluster.
func (m *machine) getHost() nodeapi.Host {
	if m.node == nil {
		return nil
	}
	return m.node.GetHost()
}

// getNodeID returns zero unless the node is a running member of the cluster.
func (m *machine) getNodeID() keyspace.NodeID {
	if m.node == nil {
		return 0
	}
	return m.node.GetNodeID()
}

// collectCounters adds the node's event counters to the coverage.
func (m *machine) collectCounters() {
	if m.node == nil {
		return
	}
	families, err := m.node.GetMetrics().Gather()
	if err != nil {
		m.cluster.failRun("gather the metrics of %s: %w", m.address, err)
	}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			name := "counter: " + strings.TrimPrefix(family.GetName(), "tierkv_")
			for _, label := range metric.GetLabel() {
				name += " " + label.GetValue()
			}
			if metric.GetCounter() != nil {
				m.cluster.coverage[name] += int64(metric.GetCounter().GetValue())
			}
		}
	}
}
