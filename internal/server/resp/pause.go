package resp

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// pauseCheckInterval doubles while there is no session, so that the check wakes no idle node.
	pauseCheckInterval = 50 * time.Millisecond
	// minPauseDuration is the shortest interval between two checks that counts as a pause.
	minPauseDuration = minClientTimeout / 2
)

// pauseMonitor detects pauses of the process, because the kernel reports only the arrival time of a socket's last input.
// It is thread-safe.
type pauseMonitor struct{ state atomic.Pointer[pauseState] }

// pause is an interval without checks. pausedAt identifies it, since resumedAt is final only at the next check.
type pause struct{ pausedAt, resumedAt time.Time }

// pauseState holds the last check, the last pause, and the last one of at least minClientTimeout.
type pauseState struct {
	checkedAt time.Time
	pause
	longPause pause
}

// advanceTo returns the state after a check at now.
func (s pauseState) advanceTo(now time.Time) pauseState {
	if now.Sub(s.checkedAt) >= minPauseDuration {
		s.pausedAt, s.resumedAt = s.checkedAt, now
	}
	if now.Sub(s.checkedAt) >= minClientTimeout {
		s.longPause = s.pause
	}
	s.checkedAt = now
	return s
}

func (m *pauseMonitor) runChecks(ctx context.Context, sessionCount *atomic.Int64) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	defer m.state.Store(nil)
	for state := (pauseState{checkedAt: time.Now()}); ; state = state.advanceTo(time.Now()) {
		m.state.Store(new(state))
		interval := pauseCheckInterval
		if sessionCount.Load() == 0 {
			interval *= 2
		}
		timer.Reset(time.Until(sched.AlignTick(time.Now(), interval)))
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}

// getState includes a pause that ends at now, since a caller can precede the next check. m may be nil.
func (m *pauseMonitor) getState(now time.Time) pauseState {
	if m == nil {
		return pauseState{}
	} else if previous := m.state.Load(); previous != nil {
		return previous.advanceTo(now)
	}
	return pauseState{}
}

// getEarliestArrival returns since when input may have waited if a read returns it at now.
func (s pauseState) getEarliestArrival(now time.Time) time.Time {
	if now.Sub(s.resumedAt) < minClientTimeout {
		return s.pausedAt
	}
	return now
}
