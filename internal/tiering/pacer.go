package tiering

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/sched"
)

// A job that takes a whole core for a second raises request latency on a busy node, so automatic jobs compute for a third of the time.
// After maxPacedDuration without a gap between jobs they are behind, and run at full speed.
const (
	pacedSlice       = 500 * time.Microsecond
	pacedPause       = 2 * pacedSlice
	maxPacedDuration = 8 * time.Second
	// From urgentBacklogPercent of the backlog at which writes are refused, an upload no longer lets requests go first.
	urgentBacklogPercent = 80
)

// jobPacer slows the computation of one job until pacedUntil.
type jobPacer struct {
	scheduler            sched.Scheduler
	yielder              sched.Yielder
	sliceEnd, pacedUntil time.Time
}

// newYieldFunc returns what a job calls between blocks, or nil.
func (s *service) newYieldFunc(priority objstore.Priority, tasks []*task) func() {
	if load := s.Host.GetNodeLoad(); priority == objstore.PriorityUpload && 100*load.BacklogBytes > urgentBacklogPercent*load.BacklogLimit {
		return nil
	}
	pacer := &jobPacer{scheduler: s.Scheduler, yielder: s.Scheduler.NewYielder()}
	if len(tasks) > 0 && !slices.ContainsFunc(tasks, func(t *task) bool { return t.done != nil }) {
		pacer.pacedUntil = tasks[0].busySince.Add(maxPacedDuration)
	}
	return pacer.pauseIfDue
}

func (p *jobPacer) pauseIfDue() {
	if now := p.scheduler.Now(); now.After(p.sliceEnd) && now.Before(p.pacedUntil) {
		if !p.sliceEnd.IsZero() {
			p.scheduler.Sleep(pacedPause)
		}
		p.sliceEnd = p.scheduler.Now().Add(pacedSlice)
	}
	p.yielder.YieldIfDue()
}
