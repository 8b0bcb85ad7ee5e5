package admission

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestStepsRunOneAtATimeOnlyWhileTheirClassWaits(t *testing.T) {
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		const stepCount = 10
		controller := NewController(process, 3, nil)
		requireDuration := func(expected time.Duration) {
			startTime := process.Now()
			_ = sched.RunParallel(process, stepCount, stepCount, func(int) error {
				if controller.BeginStep(Scan) {
					defer controller.EndStep(Scan)
				}
				process.Sleep(time.Millisecond)
				return nil
			})
			if duration := process.Now().Sub(startTime).Round(time.Millisecond); duration != expected {
				t.Errorf("%d steps took %s, expected %s", stepCount, duration, expected)
			}
		}
		requireDuration(time.Millisecond)
		controller.ObserveRequests()
		controller.AwaitAllowance(Scan, 20*time.Millisecond)
		requireDuration(stepCount * time.Millisecond)
	})
	if err != nil {
		t.Fatal(err)
	}
}
