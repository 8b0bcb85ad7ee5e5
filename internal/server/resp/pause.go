package resp

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	pauseCheckInterval = 50 * time.Millisecond
	// minPauseDuration is the shortest interval between two checks that counts as a pause.
	minPauseDuration = minClientTimeout / 2
)

// pauseMonitor detects pauses of the process, because the kernel reports only the arrival time of a socket's last input.
// It is thread-safe.
type pauseMonitor struct{ state atomic.Pointer[pauseState] }

// pauseState holds the last check, and the last pause.
type pauseState struct{ checkedAt, pausedAt, resumedAt time.Time }

// advanceTo returns the state after a check at now.
func (s pauseState) advanceTo(now time.Time) pauseState {
	if now.Sub(s.checkedAt) >= minPauseDuration {
		s.pausedAt, s.resumedAt = s.checkedAt, now
	}
	s.checkedAt = now
	return s
}

func (m *pauseMonitor) runChecks(ctx context.Context) {
	ticker := time.NewTicker(pauseCheckInterval)
	defer ticker.Stop()
	defer m.state.Store(nil)
	for state := (pauseState{checkedAt: time.Now()}); ; state = state.advanceTo(time.Now()) {
		m.state.Store(new(state))
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// getEarliestArrival returns since when input may have waited if a read returns it at now. m may be nil.
func (m *pauseMonitor) getEarliestArrival(now time.Time) time.Time {
	if m == nil {
		return now
	}
	// After a pause, the read can precede the next check.
	if previous := m.state.Load(); previous != nil {
		if state := previous.advanceTo(now); now.Sub(state.resumedAt) < minClientTimeout {
			return state.pausedAt
		}
	}
	return now
}
