package tiering

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/admission"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/sched"
)

// emptyHost is a host without replicas.
type emptyHost struct{ nodeapi.Host }

func (emptyHost) CountSkippableScans() int                  { return 0 }
func (emptyHost) ListNonFollowers() []nodeapi.ReplicaStatus { return nil }

func TestBacklogOfJobsWithoutEditsIsNotBusyLoop(t *testing.T) {
	const concurrency, duration = 2, time.Second
	jobCount := 0
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		s := &service{options: Options{ObjectSize: 1 << 20, DisablePacking: true}}
		s.Services = &nodeapi.Services{Scheduler: process, Host: emptyHost{}, Admission: admission.NewController(process, 1, nil)}
		s.metrics.edits = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "edits"}, []string{"kind", "outcome"})
		d := &dispatcher{service: s, pollInterval: duration / 10, runJob: func([]*task) { jobCount++ }}
		d.findDueTasks = func([]nodeapi.ReplicaStatus) (tasks []*task) {
			for id := range keyspace.RangeID(2 * concurrency) {
				tasks = append(tasks, &task{state: &rangestate.State{Descriptor: keyspace.Descriptor{ID: id}}})
			}
			return tasks
		}
		d.measureBacklog = func([]*task) float64 { return 0 }
		d.startDispatching(concurrency)
		process.Sleep(duration)
	})
	if maxJobCount := concurrency * int(duration/gatherDelay); err != nil || jobCount == 0 || jobCount > maxJobCount {
		t.Errorf("%d jobs ran with error %v, expected 1 to %d", jobCount, err, maxJobCount)
	}
}
