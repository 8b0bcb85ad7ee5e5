package sim

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// faults lists every fault. Each blocks until it has been undone, and any number may overlap.
var faults = []action[*cluster]{
	{"frame loss", (*cluster).loseFrames},
	{"frame duplication", (*cluster).duplicateFrames},
	{"frame delay", (*cluster).delayFrames},
	{"partition", (*cluster).partitionNetwork},
	{"one-way partition", (*cluster).partitionOneWay},
	{"link cut", (*cluster).cutLink},
	{"node isolation", (*cluster).isolateNode},
	{"connection reset", (*cluster).resetConnections},
	{"pause", (*cluster).pauseProcess},
	{"clock jump", (*cluster).jumpClock},
	{"kill", (*cluster).killNode},
	{"planned restart", (*cluster).restartNode},
	{"power loss", (*cluster).cutPower},
	{"power loss of several machines", (*cluster).cutSharedPower},
	{"power loss during a disk operation", (*cluster).cutPowerDuringDiskOperation},
	{"slow disk", (*cluster).slowDisk},
	{"stalled disk", (*cluster).stallDisk},
	{"disk errors", (*cluster).failDiskOperations},
	{"full disk", (*cluster).fillDisk},
	{"bit flips", (*cluster).flipBits},
	{"wiped disk", (*cluster).wipeDisk},
	{"rolled-back disk", (*cluster).rollBackDisk},
	{"bucket outage", (*cluster).stopBucket},
	{"bucket outage alone", (*cluster).probeBucketOutage},
	{"bucket errors", (*cluster).failBucketRequests},
	{"partial objects", (*cluster).damageTransfers},
	{"bucket throttling", (*cluster).throttleBucket},
	{"slow bucket", (*cluster).slowBucket},
}

// faultState coordinates the faults of a run.
type faultState struct {
	activeFaultCount int
	// isExclusive keeps further faults from starting.
	isExclusive bool
	// adminStarted lets a fault strike in the middle of an operator's command.
	adminStarted sched.Signal
	// damagedMachine is the one machine that may have lost durable state. damagedNodeID is the newest ID that it had then.
	damagedMachine *machine
	damagedNodeID  keyspace.NodeID
	hasFlippedBits bool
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

func (c *cluster) loseFrames() {
	c.network.faults.lossRate = drawItem(c.random, 0.01, 0.1, 0.4)
	c.waitDuringFault("frame loss", "rate", c.network.faults.lossRate)
	c.network.faults.lossRate = 0
}

func (c *cluster) duplicateFrames() {
	c.network.faults.duplicateRate = drawItem(c.random, 0.02, 0.15)
	c.waitDuringFault("frame duplication", "rate", c.network.faults.duplicateRate)
	c.network.faults.duplicateRate = 0
}

func (c *cluster) delayFrames() {
	c.network.faults.delayRate, c.network.faults.maxDelay = drawItem(c.random, 0.02, 0.3), drawDuration(c.random, 20*time.Millisecond, 10*time.Second)
	c.waitDuringFault("frame delay", "rate", c.network.faults.delayRate, "max_delay", c.network.faults.maxDelay)
	c.network.faults.delayRate = 0
}

// drawSides divides the machines and clients at random.
func (c *cluster) drawSides() (first, second []*host) {
	for _, h := range c.network.hosts {
		switch {
		case h == c.auditor.host:
		case drawBool(c.random):
			first = append(first, h)
		default:
			second = append(second, h)
		}
	}
	return first, second
}

func (c *cluster) blockTraffic(name string, from, to []*host, isTwoWay bool) {
	defer c.network.blockLinks(from, to)()
	if isTwoWay {
		defer c.network.blockLinks(to, from)()
	}
	c.waitDuringFault(name, "from", from, "to", to, "two_way", isTwoWay)
}

func (c *cluster) partitionNetwork() {
	first, second := c.drawSides()
	c.blockTraffic("partition", first, second, true)
}

func (c *cluster) partitionOneWay() {
	first, second := c.drawSides()
	c.blockTraffic("one-way partition", first, second, false)
}

func (c *cluster) cutLink() {
	c.blockTraffic("link cut", []*host{c.drawMachine().host}, []*host{c.drawMachine().host}, drawBool(c.random))
}

// isolateNode cuts a node off from the other nodes, but not from the clients.
func (c *cluster) isolateNode() {
	isolated, others := []*host{c.drawMachine().host}, c.network.hosts[:len(c.machines)]
	if drawBool(c.random) {
		isolated, others = others, isolated
	}
	c.blockTraffic("node isolation", isolated, others, drawBool(c.random))
}

func (c *cluster) resetConnections() {
	m := c.drawMachine()
	for range 1 + c.random.IntN(10) {
		for _, end := range slices.Clone(m.streams) {
			end.Close()
		}
		drawItem(c.random, c.machines...).reportDisconnect(m.host)
		c.waitDuringFaultFor(drawDuration(c.random, time.Millisecond, 300*time.Millisecond), "connection reset", "machine", m.address)
	}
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
			handedOver.Notify()
		})
		handedOver.Wait(c.process.Now().Add(2 * time.Second))
	}
	defer m.holdNode(false)()
	c.waitDuringFault("planned restart", "machine", m.address)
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
	}
}

// overrideBucket applies update until the fault ends. Overlapping faults of one kind end together.
func (c *cluster) overrideBucket(name string, update func(f *objstore.Faults, isActive bool)) {
	c.bucket.updateFaults(func(f *objstore.Faults) { update(f, true) })
	c.waitDuringFaultFor(drawDuration(c.random, 500*time.Millisecond, 20*time.Second), name, "faults", c.bucket.faults)
	c.bucket.updateFaults(func(f *objstore.Faults) { update(f, false) })
}

// selectIfActive returns one of the values while a fault is active, and zero otherwise.
func selectIfActive[T any](c *cluster, isActive bool, values ...T) (selected T) {
	if isActive {
		selected = drawItem(c.random, values...)
	}
	return selected
}

func (c *cluster) stopBucket() {
	c.overrideBucket("bucket outage", func(f *objstore.Faults, isActive bool) { f.IsDown = isActive })
}

func (c *cluster) failBucketRequests() {
	c.overrideBucket("bucket errors", func(f *objstore.Faults, isActive bool) { f.ErrorRate = selectIfActive(c, isActive, 0.1, 0.6) })
}

func (c *cluster) damageTransfers() {
	c.overrideBucket("partial objects", func(f *objstore.Faults, isActive bool) { f.PartialWriteRate = selectIfActive(c, isActive, 0.1, 0.5) })
}

func (c *cluster) throttleBucket() {
	c.overrideBucket("bucket throttling", func(f *objstore.Faults, isActive bool) { f.Throttle = selectIfActive(c, isActive, 2, 20) })
}

func (c *cluster) slowBucket() {
	c.overrideBucket("slow bucket", func(f *objstore.Faults, isActive bool) {
		f.LatencyP50 = c.scenario.BucketLatency + selectIfActive(c, isActive, 100*time.Millisecond, time.Second)
		f.LatencyP99 = 5 * f.LatencyP50
	})
}

// probeBucketOutage checks that a cluster without any other fault writes and splits while the bucket is down (I5, P5).
func (c *cluster) probeBucketOutage() {
	c.runExclusively(func() {
		if c.scenario.DiskLimit != 0 || c.auditor.checkRedundancy() != nil {
			return
		}
		c.logger.Info("fault: bucket outage alone")
		c.bucket.updateFaults(func(f *objstore.Faults) { f.IsDown = true })
		if err := c.auditor.probeWrites(); err != nil {
			c.failRun("while only the bucket is down: %w", err)
		}
		c.bucket.updateFaults(func(f *objstore.Faults) { f.IsDown = false })
	})
}

// overrideDisk applies update to one disk until the fault ends.
func (c *cluster) overrideDisk(name string, update func(m *machine, f *vfs.Faults, isActive bool)) {
	m := c.drawMachine()
	m.updateDiskFaults(func(f *vfs.Faults) { update(m, f, true) })
	c.waitDuringFault(name, "machine", m.address)
	m.updateDiskFaults(func(f *vfs.Faults) { update(m, f, false) })
}

func (c *cluster) slowDisk() {
	c.overrideDisk("slow disk", func(_ *machine, f *vfs.Faults, isActive bool) {
		f.SyncLatency = c.scenario.DiskLatency + selectIfActive(c, isActive, 50*time.Millisecond, 500*time.Millisecond)
	})
}

func (c *cluster) stallDisk() {
	c.overrideDisk("stalled disk", func(_ *machine, f *vfs.Faults, isActive bool) { f.IsStalled = isActive })
}

func (c *cluster) failDiskOperations() {
	c.overrideDisk("disk errors", func(_ *machine, f *vfs.Faults, isActive bool) { f.ErrorRate = selectIfActive(c, isActive, 0.002, 0.03) })
}

// fillDisk stands for another program that takes the disk's free space.
func (c *cluster) fillDisk() {
	c.overrideDisk("full disk", func(m *machine, f *vfs.Faults, isActive bool) {
		allocated := m.disk.GetAllocatedBytes()
		f.Capacity = selectIfActive(c, isActive, allocated+1, allocated+64<<10, 2*allocated)
	})
}

// cutPowerDuringDiskOperation aims at the short windows between the steps of a durable update.
func (c *cluster) cutPowerDuringDiskOperation() {
	m, reached := c.drawMachine(), c.process.NewSignal()
	directory, remainingCount := drawItem(c.random, "checkpoints", "tables", "wal", "cache"), 1+c.random.IntN(12)
	m.updateDiskFaults(func(f *vfs.Faults) {
		f.BeforeOperation = func(operation vfs.Operation, name string) error {
			if operation != vfs.OperationRead && getTopDirectory(name) == directory {
				if remainingCount--; remainingCount == 0 {
					reached.Notify()
				}
			}
			return nil
		}
	})
	reached.Wait(c.process.Now().Add(3 * time.Second))
	m.updateDiskFaults(func(f *vfs.Faults) { f.BeforeOperation = nil })
	defer m.holdNode(true)()
	c.waitDuringFault("power loss during a disk operation", "machine", m.address, "directory", directory)
}
