package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
)

// simulatedFixture is a router and a model of three nodes under the simulated scheduler. It is the router's Dialer.
type simulatedFixture struct {
	*kvtest.Cluster
	*sched.Process
	t         *testing.T
	addresses []string
	router    *Router
}

func runSimulated(t *testing.T, run func(*simulatedFixture)) {
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		f := &simulatedFixture{Process: process, t: t, addresses: []string{"n1", "n2", "n3"}}
		f.Cluster = kvtest.NewCluster(keyspace.ClusterID{1}, f.addresses...)
		f.router = New(Options{Scheduler: process, Dialer: f, Endpoints: f.addresses[:1]})
		run(f)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (f *simulatedFixture) Dial(address string) (Stream, error) {
	return DialLocal(f.Process, f.GetHandler(keyspace.NodeID(slices.Index(f.addresses, address)+1))), nil
}

// requireStatus runs request with a timeout of one minute, and returns its duration.
func (f *simulatedFixture) requireStatus(request kv.Request, expected kv.Status) time.Duration {
	f.t.Helper()
	startTime := f.Now()
	if response := f.router.Execute(request, startTime.Add(time.Minute)); response.Status != expected {
		f.t.Fatalf("status is %q (%s), expected %q", response.Status, response.Message, expected)
	}
	return f.Now().Sub(startTime)
}

func (f *simulatedFixture) runAfter(delay time.Duration, run func()) {
	f.Go(func() {
		f.Sleep(delay)
		run()
	})
}

// delayAttempts makes the nodes serve each attempt after the delay that getDelay returns. It returns a counter of the attempts.
func (f *simulatedFixture) delayAttempts(getDelay func(keyspace.NodeID) time.Duration) (attemptCount *int) {
	attemptCount = new(int)
	f.SetInterceptor(func(nodeID keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		*attemptCount++
		f.runAfter(getDelay(nodeID), func() { call.Complete(serve()) })
	})
	return attemptCount
}

// submitPuts starts one put per interval, each with a timeout of one minute, and waits for all of them.
func (f *simulatedFixture) submitPuts(putCount int, getInterval func(index int) time.Duration) (failureCount int) {
	pendingCount := putCount
	completer := CompleterFunc(func(operation *Operation) {
		if pendingCount--; operation.Response.Status != kv.StatusOK {
			failureCount++
		}
	})
	for index := range putCount {
		f.router.Submit(&Operation{Request: newPut(fmt.Sprint(index), "v"), Deadline: f.Now().Add(time.Minute), Completer: completer})
		f.Sleep(getInterval(index))
	}
	for pendingCount > 0 {
		f.Sleep(time.Second)
	}
	return failureCount
}

func TestBackloggedNodeGetsEachRequestOnce(t *testing.T) {
	const serviceTime, putCount = 10 * time.Millisecond, 8000
	for _, backlog := range []time.Duration{3 * time.Second, 6 * time.Second, 20 * time.Second} {
		runSimulated(t, func(f *simulatedFixture) {
			f.requireStatus(newGet("k"), kv.StatusNotFound)
			idleTime := f.Now()
			attemptCount := f.delayAttempts(func(nodeID keyspace.NodeID) time.Duration {
				if nodeID != 1 {
					return 0
				}
				delay := max(0, idleTime.Sub(f.Now())) + serviceTime
				idleTime = f.Now().Add(delay)
				return delay
			})
			// The rate is twice the node's capacity until it has the backlog, and then 80% of it.
			failureCount := f.submitPuts(putCount, func(index int) time.Duration {
				if index < int(2*backlog/serviceTime) {
					return serviceTime / 2
				}
				return serviceTime * 5 / 4
			})
			if failureCount != 0 || *attemptCount != putCount {
				f.t.Errorf("backlog of %s: %d attempts and %d failures, expected %d and 0", backlog, *attemptCount, failureCount, putCount)
			}
		})
	}
}

// Other clients cause the delay, so only the answer to an attempt that has timed out reveals it.
func TestSequentialRequestsCompleteOnBackloggedNodes(t *testing.T) {
	for _, delay := range []time.Duration{4500 * time.Millisecond, 6 * time.Second, 9 * time.Second, 15 * time.Second} {
		runSimulated(t, func(f *simulatedFixture) {
			f.requireStatus(newGet("k"), kv.StatusNotFound)
			attemptCount := f.delayAttempts(func(keyspace.NodeID) time.Duration { return delay })
			f.requireStatus(newGet("k"), kv.StatusNotFound)
			*attemptCount = 0
			if f.requireStatus(newPut("k", "v"), kv.StatusOK); *attemptCount != 1 {
				f.t.Errorf("delay of %s: the second request took %d attempts, expected 1", delay, *attemptCount)
			}
		})
	}
}

func TestUnansweredAttemptTimesOutAmongAnsweredOnes(t *testing.T) {
	for name, test := range map[string]struct {
		// The other requests are answered with status after delay if they arrive within delayPeriod, and otherwise served at once.
		status                              kv.Status
		delay, delayPeriod, expectedTimeout time.Duration
	}{
		"fast answers":        {kv.StatusOK, time.Second, time.Minute, 4 * time.Second},
		"the node's timeouts": {kv.StatusRetry, 3500 * time.Millisecond, 25 * time.Second, 4 * time.Second},
		"past backlog":        {kv.StatusOK, 3500 * time.Millisecond, 5 * time.Second, 4 * time.Second},
		"current backlog":     {kv.StatusOK, 5 * time.Second, time.Minute, 7 * time.Second},
	} {
		runSimulated(t, func(f *simulatedFixture) {
			f.SplitRange("k", 1)
			f.requireStatus(newGet("k"), kv.StatusNotFound)
			startTime, isAnswerLost := f.Now(), false
			f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				switch {
				case string(call.Key) == "k" && !isAnswerLost:
					serve()
					isAnswerLost = true
				case string(call.Key) == "k" || f.Now().Sub(startTime) > test.delayPeriod:
					call.Complete(serve())
				case test.status == kv.StatusOK:
					f.runAfter(test.delay, func() { call.Complete(serve()) })
				default:
					f.runAfter(test.delay, func() { call.Complete(kv.Response{Status: test.status}) })
				}
			})
			f.Go(func() { f.submitPuts(300, func(int) time.Duration { return 100 * time.Millisecond }) })
			f.Sleep(15 * time.Second)
			request := newPut("k", "v")
			request.Condition = kv.ConditionAbsent
			if duration := f.requireStatus(request, kv.StatusOK); (duration - test.expectedTimeout).Abs() > 2*tickInterval {
				f.t.Errorf("%s: the put took %s of simulated time, expected %s", name, duration, test.expectedTimeout)
			}
		})
	}
}

func TestRetryOfUnansweredWriteOvertakesTheQueue(t *testing.T) {
	const putCount, valueSize = 400, 1 << 20
	runSimulated(t, func(f *simulatedFixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		f.SetInterceptor(func(nodeID keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			switch {
			case nodeID != 1:
				call.Complete(serve())
			case string(call.Key) == "first" && !call.IsAmbiguous:
				f.runAfter(time.Second, func() { call.Complete(kv.Response{Status: kv.StatusUnknown}) })
			default:
				f.runAfter(time.Second, func() { call.Complete(kv.Response{}) })
			}
		})
		// About eight of these fit in flight, so the last waits for 50 s.
		request := kv.Request{Kind: kv.KindPut, Key: []byte("queued"), Value: make([]byte, valueSize)}
		f.runAfter(time.Second/2, func() {
			for range putCount {
				f.router.Submit(&Operation{Request: request, Completer: CompleterFunc(func(*Operation) {})})
			}
		})
		if duration := f.requireStatus(newPut("first", "v"), kv.StatusOK); duration > 4*time.Second {
			f.t.Errorf("the write took %s, expected at most 4 s", duration)
		}
	})
}
