package sim

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func (c *cluster) failSyncs() { c.failSyncsOn("failed syncs", c.drawMachine()) }

// fillThinVolume stands for a storage pool that all machines share.
func (c *cluster) fillThinVolume() { c.failSyncsOn("full thin volume", c.machines...) }

// failSyncsOn lets the nodes restart on pages that never reached the medium and acknowledge more writes. Half of the
// time a power loss then drops those pages. No disk counts as damaged, so no node may retire.
func (c *cluster) failSyncsOn(name string, machines ...*machine) {
	setErrorRate := func(rate float64) {
		for _, m := range machines {
			m.updateDiskFaults(func(f *vfs.Faults) { f.WriteBackErrorRate = rate })
		}
	}
	rate := drawItem(c.random, 0.01, 0.1, 1)
	setErrorRate(rate)
	duration := drawDuration(c.random, 100*time.Millisecond, 3*time.Second)
	c.waitDuringFaultFor(duration, name, "first_machine", machines[0].address, "rate", rate)
	setErrorRate(0)
	if drawBool(c.random) {
		return
	}
	c.process.Sleep(drawDuration(c.random, restartDelay, 5*time.Second))
	for _, m := range machines {
		defer m.holdNode(true)()
	}
	c.waitDuringFaultFor(restartDelay, "power loss after "+name)
}
