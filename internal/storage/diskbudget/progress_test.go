package diskbudget

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestWritesFailOnlyOnceProbeIsOverdue(t *testing.T) {
	testcheck.RequireNoError(t, sched.NewSimulation(1).Run(func(process *sched.Process) {
		var files Files
		budget, bucket := newTestBudget(&files), objstore.NewMemory(process)
		bucket.SetFaults(objstore.Faults{IsDown: true})
		process.Go(func() { budget.MonitorBucket(process, bucket, "probe") })
		advanceTime := func(duration time.Duration) {
			for range duration / probeInterval {
				process.Sleep(probeInterval)
				budget.AdvanceTime(probeInterval)
			}
		}
		advanceTime(time.Minute)
		files.TableBytes = 80 * percentBytes
		if budget.MeasureUsage(); budget.GetState() != AtLimit || !budget.IsFreeingSpace() {
			t.Errorf("writes fail in state %d before the first probe can have returned", budget.GetState())
		}
		if advanceTime(bucketTimeout + probeInterval); budget.IsFreeingSpace() {
			t.Errorf("writes still wait after %s without a response", bucketTimeout)
		}
	}))
}

func TestWritesWaitOnNodeThatStartsAtItsLimit(t *testing.T) {
	testcheck.RequireNoError(t, sched.NewSimulation(1).Run(func(process *sched.Process) {
		files := Files{TableBytes: 80 * percentBytes}
		budget := newTestBudget(&files)
		budget.MeasureUsage()
		process.Go(func() { budget.MonitorBucket(process, objstore.NewMemory(process), "probe") })
		if process.Sleep(probeInterval); budget.GetState() != AtLimit || !budget.IsFreeingSpace() {
			t.Errorf("writes fail in state %d before the first upload is overdue", budget.GetState())
		}
		if budget.AdvanceTime(uploadTimeout); budget.upload.isRunning() {
			t.Errorf("an upload is still expected after %s", uploadTimeout)
		}
	}))
}
