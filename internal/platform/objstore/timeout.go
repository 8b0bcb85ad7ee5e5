package objstore

import (
	"sync"
	"time"
)

const (
	// timeoutMargin is the ratio of the attempt timeout to the latency that a tenth of the responses exceed.
	timeoutMargin = 4
	// These steps, in percent, balance at that tenth.
	timeoutIncrease, timeoutDecrease = 9, 1
)

// timeoutEstimator adapts the timeout of first attempts to a store that is slow but works, which would otherwise get
// every request several times. Unanswered requests do not count, so an outage leaves the timeout short.
type timeoutEstimator struct {
	mutex            sync.Mutex
	minimum, timeout time.Duration
}

func (e *timeoutEstimator) getTimeout() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.timeout
}

func (e *timeoutEstimator) recordLatency(latency time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if latency > e.timeout/timeoutMargin {
		e.timeout = min(e.timeout*(100+timeoutIncrease)/100, e.minimum<<maxTimeoutDoublingCount)
	} else {
		e.timeout = max(e.timeout*(100-timeoutDecrease)/100, e.minimum)
	}
}
