package objstore

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// breakerFailureCount consecutive failures mean an outage rather than a high error rate.
	breakerFailureCount = 32
	probeInterval       = 200 * time.Millisecond
)

// breaker is a circuit breaker. In an outage it admits one request per probeInterval, since every read that waits for the store
// would otherwise retry on a new connection, and keep a store that has returned overloaded (journal/scale-out.md).
type breaker struct {
	mutex        sync.Mutex
	failureCount int
	lastFailure  error
	probeTime    time.Time
}

// admitRequest returns an error that wraps the last failure if no request may be sent now.
func (b *breaker) admitRequest(now time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.failureCount < breakerFailureCount {
		return nil
	}
	if now.Sub(b.probeTime).Abs() < probeInterval {
		return fmt.Errorf("not sent after %d consecutive failures: %w", b.failureCount, b.lastFailure)
	}
	b.probeTime = now
	return nil
}

// recordResult closes the breaker after any response that shows a working store.
func (b *breaker) recordResult(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil || IsDamage(err) || errors.Is(err, ErrConflict) || errors.Is(err, ErrThrottled) || errors.Is(err, ErrMisconfigured) {
		b.failureCount, b.lastFailure = 0, nil
	} else {
		b.failureCount, b.lastFailure = b.failureCount+1, err
	}
}
