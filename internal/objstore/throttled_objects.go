package objstore

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// Throttling is specific to objects once minIsolationThrottleCount reads of them, over isolationDelay or more, were throttled
	// and none served. A store that limits the total rate serves a retry sooner.
	minIsolationThrottleCount = 3
	isolationDelay            = time.Second
	// maxThrottleGap separates two series of throttled reads. It exceeds the time between two probes of one object.
	maxThrottleGap          = 3 * isolationDelay
	maxThrottledObjectCount = 4096
)

var errObjectIsolated = fmt.Errorf("not sent after consecutive refusals for this object: %w", ErrThrottled)

// throttledObjects is a circuit breaker for each object. S3 throttles by prefix, so the reads of some objects
// would otherwise close the limiter's window for all others.
type throttledObjects struct {
	mutex  sync.Mutex
	states map[string]throttleState
	// series covers all objects of states, since each of many would hold slots for isolationDelay.
	series throttleSeries
	// successTime is that of the last read that was served, and probeTime of the last probe.
	successTime, probeTime time.Time
}

type throttleState struct {
	series throttleSeries
	// probeTime is zero until the object is isolated, and then the time of its last refusal or probe.
	probeTime time.Time
}

// throttleSeries is consecutive throttled reads.
type throttleSeries struct {
	count               int
	firstTime, lastTime time.Time
}

// addThrottle reports whether the series is long enough for an isolation.
func (s *throttleSeries) addThrottle(now time.Time) bool {
	if now.Sub(s.lastTime).Abs() > maxThrottleGap {
		*s = throttleSeries{firstTime: now}
	}
	s.count, s.lastTime = s.count+1, now
	return s.count >= minIsolationThrottleCount && now.Sub(s.firstTime) >= isolationDelay
}

// admitRead returns errObjectIsolated for an isolated object, except for one probe per probeInterval, and per isolationDelay for each object.
func (o *throttledObjects) admitRead(name string, now time.Time) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	state := o.states[name]
	if state.probeTime.IsZero() {
		return nil
	} else if now.Sub(o.probeTime).Abs() < probeInterval || now.Sub(state.probeTime).Abs() < isolationDelay {
		return errObjectIsolated
	}
	state.probeTime, o.probeTime = now, now
	o.states[name] = state
	return nil
}

// recordRead reports whether err is a throttle that is specific to objects. All isolations end once one such object is served, since a probe for each would take too long.
func (o *throttledObjects) recordRead(name string, now time.Time, err error) (isSpecific bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	state, isKnown := o.states[name]
	if !errors.Is(err, ErrThrottled) {
		if err == nil {
			o.successTime = now
		}
		if isKnown {
			o.series = throttleSeries{}
		}
		if delete(o.states, name); !state.probeTime.IsZero() {
			o.states = nil
		}
		return false
	}
	if o.states == nil || !isKnown && len(o.states) >= maxThrottledObjectCount {
		o.states = map[string]throttleState{}
	}
	areOthersServed := o.series.addThrottle(now) && !o.successTime.Before(o.series.firstTime)
	// A sporadic throttle of a healthy object must not isolate it.
	if state.series.addThrottle(now) || areOthersServed && state.series.count >= minIsolationThrottleCount {
		state.probeTime = now
	}
	o.states[name] = state
	return areOthersServed || !state.probeTime.IsZero()
}
