package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// smallDiskBytes is below the backlog that writeBacklog leaves.
	smallDiskBytes    = 768 << 10
	backlogWriteCount = 400
)

// requireFullVoter fills one small disk during a bucket outage, and then stops a minority of the other machines, so that ranges need the full one.
// Half of the time it runs alone, and then writes must succeed once the bucket is back (P5).
func (c *cluster) requireFullVoter() {
	if c.scenario.DiskLimit == 0 {
		return
	}
	if drawBool(c.random) {
		c.runWithFullVoter(func() { c.waitDuringFault("full voter") })
		return
	}
	c.runExclusively(func() {
		if c.hasFlippedBits || c.auditor.checkRedundancy() != nil {
			return
		}
		// A restart before its survey makes a rebooted one of five voters wait by design: see TestKnownIssueRestartBeforeSurveyBlocksChild.
		// A survey that never ends excuses nothing, so the fault follows either way.
		if c.scenario.Settings.Replicas == 5 && c.checkRebootsAreSurveyed() != nil {
			if _ = c.auditor.waitUntil(c.checkRebootsAreSurveyed); c.auditor.checkRedundancy() != nil {
				return
			}
		}
		c.runWithFullVoter(func() {
			c.logger.Info("fault: full voter alone")
			if err := c.auditor.waitUntilDeadline(c.auditor.getDeadline(progressTimeout/2), c.auditor.probeWrites); err != nil {
				c.failRun("with a full voter, a minority down and the bucket back: %w", err)
			}
		})
	})
}

func (c *cluster) checkRebootsAreSurveyed() error {
	for _, m := range c.machines {
		if host, isMember := m.getHost().(interface{ MayHaveErasedReplicas() bool }); isMember && host.MayHaveErasedReplicas() {
			return fmt.Errorf("node %d has not ruled out erased replicas", m.getNodeID())
		}
	}
	return nil
}

// runWithFullVoter calls wait when the bucket is back, and undoes the rest afterwards.
func (c *cluster) runWithFullVoter(wait func()) {
	small := c.drawMachine()
	if small.diskLimit != 0 {
		return
	}
	setLimit := func(byteCount int64) {
		small.diskLimit = byteCount
		small.holdNode(false)()
	}
	c.changeOutageCount(1)
	defer setLimit(0)
	if drawBool(c.random) {
		setLimit(smallDiskBytes)
		c.writeBacklog()
	} else {
		// The machine is full although it has the committed entries, so only the entries in flight do not fit.
		c.writeBacklog()
		setLimit(smallDiskBytes)
		c.process.Sleep(drawDuration(c.random, 100*time.Millisecond, 2*time.Second))
	}
	others := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m == small })
	for _, index := range c.random.Perm(len(others))[:c.scenario.Settings.Replicas/2] {
		defer others[index].holdNode(drawBool(c.random))()
	}
	c.process.Sleep(drawDuration(c.random, 10*time.Millisecond, 3*time.Second))
	c.changeOutageCount(-1)
	wait()
}

func (c *cluster) changeOutageCount(delta int) {
	c.outageCount += delta
	c.bucket.updateFaults(func(f *objstore.Faults) { f.IsDown = c.outageCount > 0 })
}

// writeBacklog puts large values under random keys for at most five seconds.
func (c *cluster) writeBacklog() {
	deadline := c.auditor.getDeadline(5 * time.Second)
	// The tasks return no error: any outcome of a put is legal here.
	_ = sched.RunParallel(c.process, backlogWriteCount, 8, func(int) error {
		if timeout := deadline.Sub(c.process.Now()); timeout > 0 {
			c.auditor.writeKey(drawItem(c.random, c.workload.keysByPopularity...), history.Operation{Value: c.workload.addValue(c.random, c.scenario.MaxValueSize)}, timeout)
		}
		return nil
	})
}
