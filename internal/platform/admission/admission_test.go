package admission

import (
	"math"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const testWorkerCount = 3 // four cores

// measureCores returns the cores that taskCount tasks of a class get while each worker's events wait for queueDelay.
func measureCores(t *testing.T, class Class, taskCount int, backlog float64, queueDelay time.Duration) float64 {
	t.Helper()
	const duration = 2 * time.Second
	var runTime time.Duration
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		controller := NewController(process, testWorkerCount, nil)
		controller.SetBacklog(class, backlog)
		for range testWorkerCount {
			process.Go(func() {
				for queueDelay > 0 {
					process.Sleep(queueDelay)
					controller.ObserveRequests()
					controller.ObserveQueueDelay(process.Now(), queueDelay)
				}
			})
		}
		for range taskCount {
			process.Go(func() {
				for pacer := controller.NewPacer(class); ; pacer.YieldIfDue() {
					process.Sleep(minTimeSlice)
					runTime += minTimeSlice
				}
			})
		}
		process.Sleep(duration / 4)
		runTime = 0
		process.Sleep(duration)
	})
	if err != nil {
		t.Fatal(err)
	}
	return runTime.Seconds() / duration.Seconds()
}

func TestClassGetsItsShareAndTheSpareCapacity(t *testing.T) {
	for _, test := range []struct {
		name          string
		class         Class
		taskCount     int
		backlog       float64
		queueDelay    time.Duration
		expectedCores float64
	}{
		{"idle node", Compaction, 1, 0, 0, 1},
		{"saturated node", Compaction, 1, 0, 5 * targetDelay, 0.08},
		{"half a backlog", Compaction, 1, 0.5, 5 * targetDelay, 0.31},
		{"excessive backlog", Upload, 8, 3, 5 * targetDelay, 2},
		{"many tasks share one allowance", Scan, 1000, 0, 5 * targetDelay, 0.2},
		{"half the target delay", Flush, 1000, 0, targetDelay / 2, 1.2},
		{"batch job above its target delay", Scan, 1000, 0, 2 * batchTargetDelay, 0.2},
		{"scans between the target delays", Scan, 1000, 0, 100 * time.Microsecond, 0.2},
		{"deletions between the target delays", RangeDeletion, 1000, 0, 100 * time.Microsecond, 0.57},
	} {
		cores := measureCores(t, test.class, test.taskCount, test.backlog, test.queueDelay)
		if math.Abs(cores/test.expectedCores-1) > 0.1 {
			t.Errorf("%s: the class got %.2f cores, expected %.2f", test.name, cores, test.expectedCores)
		}
	}
}

func TestOnlyUnusualSyncLatencyRemovesSpareCapacity(t *testing.T) {
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		controller := NewController(process, 1, nil)
		for _, step := range []struct {
			syncCount                        int
			latency, pause, expectedDuration time.Duration
		}{
			{100, 10 * time.Millisecond, 0, time.Second},
			{1, 50 * time.Millisecond, 0, 4 * time.Second},
			{0, 0, time.Second, time.Second},
		} {
			for range step.syncCount {
				process.Sleep(step.latency)
				controller.ObserveSyncLatency(process.Now(), step.latency)
			}
			process.Sleep(step.pause)
			if duration := controller.GetTransferDuration(1<<20, 1<<20); duration != step.expectedDuration {
				t.Errorf("after %+v, a second's bytes take %v", step, duration)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestBatchJobIsLimitedOnlyBesideRequests(t *testing.T) {
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		controller := NewController(process, testWorkerCount, nil)
		for _, hasRequests := range []bool{false, true, false} {
			if process.Sleep(idleTimeout); hasRequests {
				controller.ObserveRequests()
			}
			startTime := process.Now()
			controller.ObserveQueueDelay(startTime, time.Second)
			controller.AwaitAllowance(Maintenance, 10*time.Millisecond)
			if wait := process.Now().Sub(startTime); wait > 0 != hasRequests {
				t.Errorf("the job waited for %v with hasRequests %t", wait, hasRequests)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestBatchJobRampsUpToTheWholeNode(t *testing.T) {
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		controller := NewController(process, testWorkerCount, nil)
		runJob := func(duration time.Duration) (cores float64) {
			for end := process.Now().Add(duration); process.Now().Before(end); {
				controller.ObserveRequests()
				controller.AwaitAllowance(Scan, time.Millisecond)
				cores += float64(time.Millisecond) / float64(duration)
			}
			return cores
		}
		firstCores := runJob(rampDuration / 40)
		runJob(rampDuration)
		if lastCores := runJob(rampDuration / 40); firstCores > 1.2 || lastCores < 4 {
			t.Errorf("the job got %.2f cores and later %.2f, expected about 1 and 4", firstCores, lastCores)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestClockSetBackAddsNoWait(t *testing.T) {
	var limiter RateLimiter
	now := time.Unix(1000, 0)
	limiter.AddCost(now, Burst+time.Millisecond)
	if wait := limiter.GetWait(now.Add(-9 * time.Second)); wait > time.Millisecond {
		t.Errorf("the wait is %v, expected at most 1ms", wait)
	}
}
