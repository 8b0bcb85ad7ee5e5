package admission

import "time"

const (
	// A transfer from the bucket or a peer costs about transferRunTime, and runTimePerByte for its copies and checksums.
	transferRunTime = 150 * time.Microsecond
	runTimePerByte  = 2 * time.Nanosecond
	// maxStepWait ends BeginStep on a saturated node, which rarely polls the network.
	maxStepWait = 500 * time.Millisecond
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

// BeginStep precedes a step that may turn out to belong to class. While that class waits for its allowance, such steps
// run one at a time, behind all requests. A thousand at once would delay those by the sum of their run times.
// If it returns true, the caller calls EndStep before it next waits.
func (c *Controller) BeginStep(class Class) (needsEnd bool) {
	state, now := &c.classes[class], c.scheduler.Now()
	c.mutex.Lock()
	isCongested := now.Sub(state.lastWaitTime).Abs() < demandTimeout
	c.mutex.Unlock()
	if needsEnd = isCongested && state.stepTurn.Acquire(1, now.Add(maxStepWait)); needsEnd {
		c.scheduler.YieldToNetwork()
	}
	return needsEnd
}

// EndStep lets the next caller of BeginStep continue.
func (c *Controller) EndStep(class Class) { c.classes[class].stepTurn.Release(1) }

// NewTransferPacer returns a function that waits until class may transfer byteCount more bytes.
func (c *Controller) NewTransferPacer(class Class) func(byteCount int64) {
	return func(byteCount int64) {
		c.AwaitAllowance(class, EstimateTransfers(0, byteCount))
		c.scheduler.Yield()
	}
}
