package sim

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// faults lists every fault. Each blocks until it has been undone, and any number may overlap.
var faults = slices.Concat([]action[*cluster]{
	{"frame loss", (*cluster).loseFrames},
	{"frame duplication", (*cluster).duplicateFrames},
	{"frame delay", (*cluster).delayFrames},
	{"partition", (*cluster).partitionNetwork},
	{"one-way partition", (*cluster).partitionOneWay},
	{"link cut", (*cluster).cutLink},
	{"node isolation", (*cluster).isolateNode},
	{"rotating isolation", (*cluster).rotateIsolation},
	{"connection reset", (*cluster).resetConnections},
	{"pause", (*cluster).pauseProcess},
	{"clock jump", (*cluster).jumpClock},
	{"wrong clocks", (*cluster).setWrongClocks},
	{"kill", (*cluster).killNode},
	{"planned restart", (*cluster).restartNode},
	{"drain", (*cluster).drainNode},
	{"address change", (*cluster).changeAddress},
	{"rotated addresses", (*cluster).rotateAddresses},
	{"address of another machine", (*cluster).advertiseUsedAddress},
	{"repeated init", (*cluster).repeatInit},
	{"power loss", (*cluster).cutPower},
	{"power loss of several machines", (*cluster).cutSharedPower},
	{"power loss during a disk operation", (*cluster).cutPowerDuringDiskOperation},
	{"slow disk", (*cluster).slowDisk},
	{"degraded node", (*cluster).degradeNode},
	{"degraded node alone", (*cluster).probeDegradedNode},
	{"stalled disk", (*cluster).stallDisk},
	{"disk errors", (*cluster).failDiskOperations},
	{"failed syncs", (*cluster).failSyncs},
	{"full thin volume", (*cluster).fillThinVolume},
	{"full disk", (*cluster).fillDisk},
	{"full voter", (*cluster).requireFullVoter},
	{"bit flips", (*cluster).flipBits},
	{"wiped disk", (*cluster).wipeDisk},
	{"rolled-back disk", (*cluster).rollBackDisk},
	{"rolled-back disk without witnesses", (*cluster).rollBackDiskWithoutWitnesses},
	{"unmounted disk", (*cluster).unmountDisk},
	{"damaged disk without a majority", (*cluster).damageDiskWithoutMajority},
	{"bucket outage", (*cluster).stopBucket},
	{"bucket outage alone", (*cluster).probeBucketOutage},
	{"bucket errors", (*cluster).failBucketRequests},
	{"partial objects", (*cluster).damageTransfers},
	{"lost object", (*cluster).loseObject},
	{"bucket throttling", (*cluster).throttleBucket},
	{"slow bucket", (*cluster).slowBucket},
}, directedFaults, streamFaults, copyFaults)

// faultState coordinates the faults of a run.
type faultState struct {
	activeFaultCount, outageCount int
	// isExclusive keeps further faults from starting.
	isExclusive bool
	// adminStarted lets a fault strike in the middle of an operator's command.
	adminStarted sched.Signal
	// idleClient sends requests only for a fault, so its routes stay stale.
	idleClient *client
	// damagedMachine is the one machine that may have lost durable state. damagedNodeID is the newest ID that it had then.
	damagedMachine *machine
	damagedNodeID  keyspace.NodeID
	// unmountedNodeID is the last node whose disk was only absent, which it still is while isDiskUnmounted.
	unmountedNodeID keyspace.NodeID
	isDiskUnmounted bool

	// damagedObjects has the names of all objects that were lost or corrupt for a while.
	damagedObjects     map[string]bool
	isShufflingCatchUp bool

	hasSetWrongClocks, hasFlippedBits, hasFlippedLogBits, hasChangedAddress bool
}

// injectFaults returns once the fault phase has ended and every fault is undone.
func (c *cluster) injectFaults() {
	for len(c.scenario.Faults) > 0 && !c.isQuiescing {
		c.process.Sleep(drawDuration(c.random, c.scenario.MaxFaultPause/20, c.scenario.MaxFaultPause))
		if drawBool(c.random) {
			c.adminStarted = c.process.NewSignal()
			c.adminStarted.Wait(c.process.Now().Add(time.Second))
			c.process.Sleep(time.Duration(c.random.Int64N(int64(10 * (c.scenario.NetworkLatency + c.scenario.DiskLatency)))))
		}
		if c.isExclusive || c.isQuiescing {
			continue
		}
		fault := findAction(faults, drawItem(c.random, c.scenario.Faults...))
		c.activeFaultCount++
		c.process.Go(func() {
			fault.run(c)
			c.activeFaultCount--
		})
	}
	for c.activeFaultCount > 0 {
		c.process.Sleep(pollInterval)
	}
}

// waitDuringFault logs a fault that has begun, waits for its duration and logs its end.
func (c *cluster) waitDuringFault(name string, attributes ...any) {
	c.waitDuringFaultFor(drawDuration(c.random, 50*time.Millisecond, 10*time.Second), name, attributes...)
}

func (c *cluster) waitDuringFaultFor(duration time.Duration, name string, attributes ...any) {
	c.logger.Info("fault: "+name, append(attributes, "until", (c.simulation.GetElapsedTime()+duration).Seconds())...)
	c.process.Sleep(duration)
}

// runExclusively calls run once every other fault has been over for settleTime, unless another fault is waiting to do the same.
func (c *cluster) runExclusively(run func()) {
	const settleTime = 2 * time.Second
	if c.isExclusive {
		return
	}
	c.isExclusive = true
	for c.activeFaultCount > 1 {
		c.process.Sleep(pollInterval)
	}
	c.process.Sleep(settleTime)
	run()
	c.isExclusive = false
}

// drawMachine prefers, half of the time, the leader of a range that is changing its bounds or members.
func (c *cluster) drawMachine() *machine {
	var busy []*machine
	for _, m := range c.machines {
		for _, status := range m.listReplicas() {
			if status.IsLeader && isChanging(status.State) {
				busy = append(busy, m)
			}
		}
	}
	if len(busy) > 0 && drawBool(c.random) {
		return drawItem(c.random, busy...)
	}
	return drawItem(c.random, c.machines...)
}

func (c *cluster) pauseProcess() {
	h := c.drawMachine().host
	if c.random.IntN(4) == 0 {
		h = drawItem(c.random, c.clients...).host
	}
	if process := h.process; process != nil {
		process.Pause()
		c.waitDuringFault("pause", "host", h)
		process.Resume()
	}
}

func (c *cluster) jumpClock() {
	m, worker := c.drawMachine(), drawItem(c.random, c.clients...)
	setOffset := func(offset time.Duration) {
		m.clockOffset = offset
		c.countUndetectableClocks()
		worker.process.SetClockOffset(-offset)
		if m.process != nil {
			m.process.SetClockOffset(offset)
		}
	}
	distance := drawDuration(c.random, 100*time.Millisecond, 30*time.Second)
	setOffset(drawItem(c.random, -distance, distance))
	c.waitDuringFault("clock jump", "machine", m.address, "offset", m.clockOffset)
	setOffset(0)
}

func (c *cluster) killNode() {
	m := c.drawMachine()
	defer m.holdNode(false)()
	c.waitDuringFault("kill", "machine", m.address)
}

func (c *cluster) restartNode() {
	m := c.drawMachine()
	if running, process := m.node, m.process; running != nil {
		handedOver := c.process.NewSignal()
		process.Go(func() {
			running.HandOverLeadership(process.Now().Add(time.Second))
			running.RecordShutdown(process.Now().Add(time.Second))
			handedOver.Notify()
		})
		handedOver.Wait(c.process.Now().Add(2 * time.Second))
	}
	isReboot := drawBool(c.random)
	defer m.holdNode(isReboot)()
	c.waitDuringFault("planned restart", "machine", m.address)
}

func (c *cluster) drainNode() {
	nodeIDs := []keyspace.NodeID{c.drawMachine().getNodeID()}
	// Either call may fail, or take effect late; endDrains finishes the job.
	_ = admin.SetNodeState(c.auditor.router, nodeIDs, system.NodeDraining, c.auditor.getDeadline(2*time.Second))
	c.waitDuringFault("drain", "node", nodeIDs[0])
	_ = admin.UndrainNodes(c.auditor.router, nodeIDs, c.auditor.getDeadline(2*time.Second))
}

// changeAddress restarts a node at a new address. The first machine keeps its address, so that every list of endpoints stays usable.
// It does not combine with the loss of a disk, since a cluster recognizes a replacement by its address.
func (c *cluster) changeAddress() {
	m := c.drawMachine()
	if m == c.machines[0] || m.getNodeID() == 0 || c.damagedMachine != nil {
		return
	}
	c.hasChangedAddress = true
	defer m.holdNode(false)()
	m.address += "x"
	c.waitDuringFault("address change", "machine", m.address)
}

func (c *cluster) cutPower() {
	m := c.drawMachine()
	defer m.holdNode(true)()
	c.waitDuringFault("power loss", "machine", m.address)
}

// cutSharedPower restarts the machines one by one, so that a majority may form without those that knew most.
func (c *cluster) cutSharedPower() {
	machines := drawSubset(c.random, c.machines, drawItem(c.random, 0.7, 1))
	var releases []func()
	for _, m := range machines {
		releases = append(releases, m.holdNode(true))
	}
	for _, index := range c.random.Perm(len(machines)) {
		c.waitDuringFaultFor(drawDuration(c.random, 10*time.Millisecond, 2*time.Second), "power loss of several machines", "machine", machines[index].address)
		releases[index]()
		if drawBool(c.random) {
			c.process.GoAfter(restartDelay, machines[index].confirmIntactDisk)
		}
	}
}
