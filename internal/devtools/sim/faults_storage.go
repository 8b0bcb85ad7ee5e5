package sim

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// overrideBucket applies update until the fault ends.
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
	c.changeOutageCount(1)
	c.waitDuringFaultFor(drawDuration(c.random, 500*time.Millisecond, 20*time.Second), "bucket outage")
	c.changeOutageCount(-1)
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
