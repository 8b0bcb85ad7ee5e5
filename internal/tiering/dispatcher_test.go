package tiering

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// emptyHost is a host without replicas.
type emptyHost struct{ nodeapi.Host }

func (emptyHost) CountSkippableScans() int                  { return 0 }
func (emptyHost) ListNonFollowers() []nodeapi.ReplicaStatus { return nil }

func (emptyHost) GetSystemState() *system.State { return &system.State{} }

func (emptyHost) GetReplica(keyspace.RangeID) (_ nodeapi.ReplicaStatus, isFound bool) { return }

const dueRangeCount = 4

// runDispatcher runs jobs of one range each for duration. All ranges stay due.
func runDispatcher(
	t *testing.T, concurrency int64, duration time.Duration, isUrgent func(keyspace.RangeID) bool, runJob func([]*task),
) {
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		s := &service{options: Options{ObjectSize: 1 << 20, DisablePacking: true}}
		s.Services = &nodeapi.Services{Scheduler: process, Host: emptyHost{}, Admission: admission.NewController(process, 1, nil)}
		s.metrics.edits = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "edits"}, []string{"kind", "outcome"})
		s.begins = newBeginGuard(s.Services)
		d := &dispatcher{service: s, pollInterval: duration / 10, runJob: runJob}
		d.findDueTasks = func([]nodeapi.ReplicaStatus) (tasks []*task) {
			for id := range keyspace.RangeID(dueRangeCount) {
				descriptor := keyspace.Descriptor{ID: id, Span: keyspace.NewPrefixSpan(keyspace.Key(fmt.Sprint(id)))}
				tasks = append(tasks, &task{state: &rangestate.State{Descriptor: descriptor}, isUrgent: isUrgent(id)})
			}
			return tasks
		}
		d.measureBacklog = func([]*task) float64 { return 0 }
		d.startDispatching(concurrency)
		process.Sleep(duration)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestBacklogOfJobsWithoutEditsIsNotBusyLoop(t *testing.T) {
	const concurrency, duration = 2, time.Second
	jobCount := 0
	runDispatcher(t, concurrency, duration, func(keyspace.RangeID) bool { return false }, func([]*task) { jobCount++ })
	if maxJobCount := concurrency * int(duration/gatherDelay); jobCount == 0 || jobCount > maxJobCount {
		t.Errorf("%d jobs ran, expected 1 to %d", jobCount, maxJobCount)
	}
}

func TestRefusedUrgentRangeDoesNotStarveOthers(t *testing.T) {
	jobCounts := map[keyspace.RangeID]int{}
	runDispatcher(t, 1, time.Second, func(id keyspace.RangeID) bool { return id == 0 }, func(tasks []*task) {
		if jobCounts[tasks[0].getRangeID()]++; tasks[0].isUrgent {
			tasks[0].err = rangestate.ErrRefused
		}
	})
	if len(jobCounts) != dueRangeCount || jobCounts[0] <= jobCounts[1] {
		t.Errorf("the job counts by range are %v, expected jobs for all ranges and most for range 0", jobCounts)
	}
}

// proposalCounter counts the proposals of each instant, and commits them at once.
type proposalCounter struct {
	emptyHost
	scheduler sched.Scheduler
	counts    map[time.Time]int
}

func (h proposalCounter) Propose(keyspace.RangeID, *rangestate.Command) *sched.Future[rangestate.Result] {
	h.counts[h.scheduler.Now()]++
	future := sched.NewFuture[rangestate.Result](h.scheduler)
	future.Resolve(rangestate.Result{}, nil)
	return future
}

func TestJobSpreadsItsSealsAndEdits(t *testing.T) {
	const taskCount = 500
	counts := map[time.Time]int{}
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		s := &service{Services: &nodeapi.Services{Scheduler: process, Host: proposalCounter{scheduler: process, counts: counts}}}
		tasks := make([]*task, taskCount)
		for index := range tasks {
			tasks[index] = &task{state: &rangestate.State{}, needsSeal: true, command: &rangestate.Command{}}
		}
		(&uploader{dispatcher: dispatcher{service: s}}).sealGenerations(tasks)
		process.Sleep(time.Second)
		s.commitEdits(&packer{}, tasks)
	})
	totalCount, maxCount := 0, 0
	for _, count := range counts {
		totalCount, maxCount = totalCount+count, max(maxCount, count)
	}
	if err != nil || totalCount != 2*taskCount || maxCount > chunkLength {
		t.Errorf("%d proposals, %d at once, error %v; expected %d and %d", totalCount, maxCount, err, 2*taskCount, chunkLength)
	}
}
