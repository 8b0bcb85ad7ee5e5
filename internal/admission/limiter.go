package admission

import "time"

const (
	// Burst is the cost that a RateLimiter admits at once. It covers the resolution of timers.
	Burst = 2 * time.Millisecond
	// maxDebt keeps a wait within the timeouts of transfers.
	maxDebt = 10 * time.Second
)

// RateLimiter spreads work over time. The cost of work is the time that it takes at the permitted rate.
// The zero value is ready for use. It is not thread-safe.
type RateLimiter struct {
	// freeAt is when the work so far would have ended at the permitted rate.
	freeAt time.Time
}

func (l *RateLimiter) getDebt(now time.Time) time.Duration {
	if debt := l.freeAt.Sub(now); debt > 0 && debt <= maxDebt {
		return debt
	}
	return 0
}

// AddCost records work.
func (l *RateLimiter) AddCost(now time.Time, cost time.Duration) {
	l.freeAt = now.Add(min(l.getDebt(now)+cost, maxDebt))
}

// GetWait returns how long further work must wait.
func (l *RateLimiter) GetWait(now time.Time) time.Duration { return max(l.getDebt(now)-Burst, 0) }
