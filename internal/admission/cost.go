package admission

import "time"

// AwaitAllowance charges class for work that other tasks will do, and waits until the class may do more.
func (c *Controller) AwaitAllowance(class Class, runTime time.Duration) {
	pacer := c.NewPacer(class)
	pacer.waitForAllowance(runTime)
	pacer.class.runSeconds.Add(runTime.Seconds())
	pacer.class.waitSeconds.Add(max(c.scheduler.Now().Sub(pacer.sliceStart), 0).Seconds())
}
