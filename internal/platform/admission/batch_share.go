package admission

import "time"

const (
	// batchTargetDelay is the mean queue delay at which the share of batch jobs stops growing.
	batchTargetDelay = 125 * time.Microsecond
	// scanTargetDelay replaces it for scans, whose GETs and responses also delay requests outside the workers (journal/batch-jobs.md).
	scanTargetDelay = 50 * time.Microsecond
	// rampDuration is the time in which the share grows from nothing to the whole node, without any delay.
	rampDuration = 4 * time.Second
	// initialShare is the share with which a batch job starts.
	initialShare = 0.1
	// The share grows only for demandTimeout after a batch job had to wait.
	demandTimeout = 100 * time.Millisecond
)

// batchShare is the most spare capacity that batch jobs get. Their work arrives a GET's latency after it was admitted,
// so with the current delay as their only limit they would alternate between flooding the node and leaving it idle.
// It integrates the difference between targetDelay and the delay, and is not thread-safe.
type batchShare struct {
	targetDelay              time.Duration
	share                    float64
	updateTime, lastWaitTime time.Time
}

// addDelay records that the workers' mean delay was delay for duration.
func (b *batchShare) addDelay(delay, duration time.Duration) {
	b.share = max(b.share-float64(delay)/float64(b.targetDelay)*float64(duration)/float64(rampDuration), 0)
}

// advanceShare returns the share at now.
func (b *batchShare) advanceShare(now time.Time) float64 {
	step := float64(now.Sub(b.updateTime).Abs()) / float64(rampDuration)
	goal := initialShare
	if now.Sub(b.lastWaitTime).Abs() < demandTimeout {
		goal = 1
	}
	b.share, b.updateTime = min(max(goal, b.share-step), b.share+step), now
	return b.share
}
