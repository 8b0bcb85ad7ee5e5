package admission

import "time"

const (
	// A task computes for minTimeSlice between yields. After a long wait for a processor it computes for as long as
	// its guaranteed share requires.
	minTimeSlice = 250 * time.Microsecond
	maxTimeSlice = 50 * time.Millisecond
	// maxTaskShare is the most of a core that one task is guaranteed.
	maxTaskShare = 0.8
	// A class takes part in the spare capacity for activityTimeout after each time slice.
	activityTimeout = 10 * time.Millisecond
)

// Pacer keeps one task at a time within the allowance of its class.
type Pacer struct {
	controller *Controller
	class      *classState
	sliceStart time.Time
	timeSlice  time.Duration
}

// NewPacer returns a Pacer whose first time slice starts now.
func (c *Controller) NewPacer(class Class) *Pacer {
	return &Pacer{controller: c, class: &c.classes[class], sliceStart: c.scheduler.Now(), timeSlice: minTimeSlice}
}

// RunUnpaced lifts the limit of class while it calls wait, during which requests depend on a job of that class.
func (c *Controller) RunUnpaced(class Class, wait func()) {
	c.classes[class].unpacedCount.Add(1)
	defer c.classes[class].unpacedCount.Add(-1)
	wait()
}

// YieldIfDue lets requests go first and waits for the class's allowance, if the task has used its time slice.
// The caller holds no mutex.
func (p *Pacer) YieldIfDue() {
	scheduler := p.controller.scheduler
	sliceEnd := scheduler.Now()
	elapsed := sliceEnd.Sub(p.sliceStart).Abs()
	if elapsed < p.timeSlice {
		return
	}
	// Much more than the slice means that the task was blocked.
	runTime := min(elapsed, p.timeSlice+minTimeSlice)
	p.class.turn.Acquire(1, time.Time{})
	taskShare := min(p.controller.chargeAndWait(p.class, runTime), maxTaskShare)
	p.class.turn.Release(1)
	yieldTime := scheduler.Now()
	scheduler.YieldToNetwork()
	p.sliceStart = scheduler.Now()
	owedTime := time.Duration(float64(p.sliceStart.Sub(yieldTime)) * taskShare / (1 - taskShare))
	p.timeSlice = min(max(owedTime, minTimeSlice), maxTimeSlice)
	p.class.runSeconds.Add(runTime.Seconds())
	p.class.waitSeconds.Add(max(p.sliceStart.Sub(sliceEnd), 0).Seconds())
}

// chargeAndWait requires the turn of class.
func (c *Controller) chargeAndWait(class *classState, runTime time.Duration) (guaranteedCores float64) {
	wait, guaranteedCores := c.chargeClass(class, runTime)
	if wait > 0 {
		c.scheduler.Sleep(wait)
	}
	return guaranteedCores
}

func (c *Controller) chargeClass(class *classState, runTime time.Duration) (wait time.Duration, guaranteedCores float64) {
	now := c.scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if class.lastSliceEnd = now; class.unpacedCount.Load() > 0 {
		return 0, c.coreCount
	}
	if class.isBatchJob && c.isIdle(now) {
		return 0, class.guaranteedCores
	}
	activeCount := 0
	for index := range c.classes {
		if now.Sub(c.classes[index].lastSliceEnd).Abs() < activityTimeout {
			activeCount++
		}
	}
	spareShare := c.computeSpareShare(now)
	if class.isBatchJob {
		spareShare *= class.batchShare.advanceShare(now)
	}
	cores := class.guaranteedCores + c.coreCount*spareShare/float64(activeCount)
	class.limiter.AddCost(now, time.Duration(float64(runTime)/cores))
	if wait = class.limiter.GetWait(now); wait > 0 && class.isBatchJob {
		class.lastWaitTime, class.batchShare.lastWaitTime = now, now
	} else if !class.isBatchJob && spareShare == 0 && c.collectionBacklog.isActive(now) {
		wait = max(wait, backlogPause)
	}
	return wait, class.guaranteedCores
}
