package placement

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/settings"
)

const (
	// A node whose ShedShare is 1 for deratingDelayFactor times split_delay is a slow machine, and not one with a
	// passing hot spot. Its work as a follower must fall too.
	deratingDelayFactor = 6
	// Each step multiplies the load that the node may hold by deratingStep.
	deratingStep = 0.85
	maxDerating  = 0.75
	// deratingRecoveryTime is long because each replica that returns too early is copied twice.
	deratingRecoveryTime = 2 * time.Hour
)

// CapacityEstimator derives Node.Derating from a node's reports. Its zero value is ready for use.
type CapacityEstimator struct {
	derating float64
	// sheddingSince is zero unless the last share was 1.
	sheddingSince, sampledAt time.Time
}

// AddSample records Node.ShedShare at now.
func (e *CapacityEstimator) AddSample(now time.Time, shedShare float64, values *settings.Settings) {
	switch {
	case shedShare < 1:
		e.sheddingSince = time.Time{}
	case e.sheddingSince.IsZero():
		e.sheddingSince = now
	case now.Sub(e.sheddingSince) >= deratingDelayFactor*values.SplitDelay:
		// The first step also takes away the tolerance of overloadFactor.
		e.derating, e.sheddingSince = min(1-min(1-e.derating, 1/overloadFactor)*deratingStep, maxDerating), now
	}
	if shedShare == 0 {
		e.derating = max(e.derating-float64(now.Sub(e.sampledAt).Abs())/float64(deratingRecoveryTime), 0)
	}
	e.sampledAt = now
}

// GetDerating returns the estimate.
func (e *CapacityEstimator) GetDerating() float64 { return e.derating }
