package objstore

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// An object is isolated once minIsolationThrottleCount consecutive reads of it, over isolationDelay or more, were throttled.
	// A store that limits the total rate serves some of them sooner.
	minIsolationThrottleCount = 3
	isolationDelay            = time.Second
	maxThrottledObjectCount   = 4096
)

var errObjectIsolated = fmt.Errorf("not sent after consecutive refusals for this object: %w", ErrThrottled)

// throttledObjects is a circuit breaker for each object. S3 throttles by prefix, so the reads of a few objects
// would otherwise close the limiter's window for all others.
type throttledObjects struct {
	mutex     sync.Mutex
	states    map[string]throttleState
	probeTime time.Time
}

type throttleState struct {
	count int
	// probeTime is zero until the object is isolated, and then the time of its last refusal or probe.
	firstTime, probeTime time.Time
}

// admitRead returns errObjectIsolated for an isolated object, except for one probe per probeInterval, and per isolationDelay for each object.
func (o *throttledObjects) admitRead(name string, now time.Time) (isProbe bool, _ error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	state := o.states[name]
	if state.probeTime.IsZero() {
		return false, nil
	} else if now.Sub(o.probeTime).Abs() < probeInterval || now.Sub(state.probeTime).Abs() < isolationDelay {
		return false, errObjectIsolated
	}
	state.probeTime, o.probeTime = now, now
	o.states[name] = state
	return true, nil
}

// recordRead ends all isolations once an isolated object is served, since a probe for each would take too long.
func (o *throttledObjects) recordRead(name string, now time.Time, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	state, isKnown := o.states[name]
	if !errors.Is(err, ErrThrottled) {
		if delete(o.states, name); !state.probeTime.IsZero() {
			o.states = nil
		}
		return
	}
	if !isKnown {
		if state.firstTime = now; o.states == nil || len(o.states) >= maxThrottledObjectCount {
			o.states = map[string]throttleState{}
		}
	}
	if state.count++; state.count >= minIsolationThrottleCount && now.Sub(state.firstTime) >= isolationDelay {
		state.probeTime = now
	}
	o.states[name] = state
}
