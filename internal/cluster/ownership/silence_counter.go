package ownership

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	silenceStep = 100 * time.Millisecond
	// A read that fails in a process without pauses has more steps, since it is retried for nearly recordTimeout.
	minSilenceStepCount = 15
)

// silenceCounter measures the failure of consecutive reads in steps, of which a pause of this process takes only one.
type silenceCounter struct {
	stepCount int
	lastStep  checkTime
}

// awaitRead returns when read ends, or as soon as the bucket has failed for minSilenceStepCount steps, which it reports.
func (c *silenceCounter) awaitRead(scheduler sched.Scheduler, read *sched.Future[struct{}]) bool {
	for isResolved := false; ; isResolved = read.IsResolved() {
		// A recovery fits into a longer gap.
		now := scheduler.Now()
		if c.lastStep.getAge(now) >= leaseDuration {
			c.stepCount = 0
		}
		if c.lastStep.Store(&now); isResolved || c.stepCount >= minSilenceStepCount {
			return c.stepCount >= minSilenceStepCount
		}
		_, _ = read.Wait(now.Add(silenceStep))
		c.stepCount++
	}
}
