package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// getStamp returns the logical time at which the current batch of events began.
func (w *worker) getStamp() kv.DeduplicationTime {
	if w.stamp == 0 {
		w.readStamp()
	}
	return w.stamp
}

func (w *worker) readStamp() {
	w.stamp = kv.NewDeduplicationTime(w.manager.Scheduler.GetLogicalClock().GetTime(w.now))
}

// getPastStamp returns the logical time less age.
func getPastStamp(scheduler sched.Scheduler, age time.Duration) kv.DeduplicationTime {
	return kv.NewDeduplicationTime(scheduler.GetLogicalClock().GetTime(scheduler.Now()).Add(-age))
}

func (s *hostedReplica) AdvanceStamp(minimum kv.DeduplicationTime) kv.DeduplicationTime {
	stamp := s.worker.getStamp()
	if stamp < minimum {
		scheduler := s.worker.manager.Scheduler
		scheduler.GetLogicalClock().AdvanceTime(scheduler.Now(), time.UnixMilli(int64(minimum)))
		s.worker.readStamp()
	}
	return max(stamp, minimum)
}
