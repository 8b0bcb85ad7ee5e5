package control

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/cluster/placement"
)

const (
	// inflowTimeConstant smooths a range's inflow over bursts of writes and over flushes, which compress its backlog.
	inflowTimeConstant = 2 * time.Minute
	// minInflowDuration is the shortest measurement that gives a rate.
	minInflowDuration = 3 * time.Second
)

// rangeInflow measures the growth of one range's backlog at its leader, where no move or catch-up adds to it.
// It starts again with each upload, because a mean that spans uploads is near zero when an outage begins.
type rangeInflow struct {
	estimator               placement.RateEstimator
	startTime               time.Time
	pendingBytes, coldBytes int64
}

func (f *rangeInflow) addSample(now time.Time, stats *placement.RangeStats) {
	if f.startTime.IsZero() || stats.PendingBytes == 0 || stats.ColdBytes != f.coldBytes {
		*f = rangeInflow{startTime: now, coldBytes: stats.ColdBytes}
	}
	f.pendingBytes = stats.PendingBytes
	f.estimator.AddSample(now, float64(stats.PendingBytes), inflowTimeConstant)
}

// getRate returns bytes per second, and false if the measurement is too short.
func (f *rangeInflow) getRate(now time.Time) (float64, bool) {
	rate, _ := f.estimator.GetRate()
	return max(rate, 0), f.pendingBytes == 0 || now.Sub(f.startTime) >= minInflowDuration
}
