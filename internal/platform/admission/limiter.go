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
	// debt is how long after chargedAt the work so far would have ended at the permitted rate.
	debt      time.Duration
	chargedAt time.Time
}

func (l *RateLimiter) getDebt(now time.Time) time.Duration {
	// Abs keeps a clock that was set back from adding debt.
	return max(l.debt-now.Sub(l.chargedAt).Abs(), 0)
}

// AddCost records work.
func (l *RateLimiter) AddCost(now time.Time, cost time.Duration) {
	l.debt, l.chargedAt = min(l.getDebt(now)+cost, maxDebt), now
}

// GetWait returns how long further work must wait.
func (l *RateLimiter) GetWait(now time.Time) time.Duration { return max(l.getDebt(now)-Burst, 0) }
