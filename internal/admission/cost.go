package admission

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/sched"
)

const (
	// A transfer from the bucket or a peer costs about transferRunTime, and runTimePerByte for its copies and checksums.
	transferRunTime = 150 * time.Microsecond
	runTimePerByte  = 2 * time.Nanosecond
	// maxYieldWait ends YieldIfCongested on a saturated node, which rarely polls the network.
	maxYieldWait = 500 * time.Millisecond
)

// EstimateTransfers returns the CPU time of transferCount transfers that together carry byteCount bytes.
func EstimateTransfers(transferCount int, byteCount int64) time.Duration {
	return time.Duration(transferCount)*transferRunTime + time.Duration(byteCount)*runTimePerByte
}

// AwaitAllowance waits until class may do work that no Pacer measures, and that takes about runTime.
func (c *Controller) AwaitAllowance(class Class, runTime time.Duration) {
	c.AwaitAllowanceUntil(class, runTime, time.Time{})
}

// AwaitAllowanceUntil is AwaitAllowance, but reports false and charges nothing if earlier tasks still wait at deadline.
func (c *Controller) AwaitAllowanceUntil(class Class, runTime time.Duration, deadline time.Time) bool {
	state, startTime := &c.classes[class], c.scheduler.Now()
	defer func() { state.waitSeconds.Add(max(c.scheduler.Now().Sub(startTime), 0).Seconds()) }()
	if !state.turn.Acquire(1, deadline) {
		return false
	}
	defer state.turn.Release(1)
	// The spare capacity changes faster than a large cost is paid.
	for remaining := runTime; remaining > 0; remaining -= minTimeSlice {
		c.chargeAndWait(state, min(remaining, minTimeSlice))
	}
	state.runSeconds.Add(runTime.Seconds())
	return true
}

// ChargeRunTime makes the later tasks of class wait for work that is already done, and lets requests go first.
func (c *Controller) ChargeRunTime(class Class, runTime time.Duration) {
	c.chargeClass(&c.classes[class], runTime)
	c.classes[class].runSeconds.Add(runTime.Seconds())
	c.scheduler.YieldToNetwork()
}

// YieldIfCongested precedes a step that may turn out to belong to class. While that class waits for its allowance, such
// steps start a few at a time, behind all requests. A thousand at once would delay those by the sum of their run times.
func (c *Controller) YieldIfCongested(class Class) {
	state, now := &c.classes[class], c.scheduler.Now()
	c.mutex.Lock()
	isCongested := now.Sub(state.lastWaitTime).Abs() < demandTimeout
	if state.yieldSlots == nil {
		state.yieldSlots = sched.NewSemaphore(c.scheduler, int64(c.workerCount))
	}
	c.mutex.Unlock()
	if isCongested && state.yieldSlots.Acquire(1, now.Add(maxYieldWait)) {
		c.scheduler.YieldToNetwork()
		state.yieldSlots.Release(1)
	}
}

// NewTransferPacer returns a function that waits until class may transfer byteCount more bytes.
func (c *Controller) NewTransferPacer(class Class) func(byteCount int64) {
	return func(byteCount int64) {
		c.AwaitAllowance(class, EstimateTransfers(0, byteCount))
		c.scheduler.Yield()
	}
}
