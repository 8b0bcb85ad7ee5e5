package objstore

import (
	"errors"
	"fmt"
	"slices"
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
	// failedSendTime is when the request of lastFailure was sent.
	failedSendTime time.Time
	// refusedNames holds up to breakerFailureCount objects for which the consecutive failures were ErrMisconfigured.
	refusedNames []string
}

// admitRequest returns an error if no request of c may be sent now.
func (b *breaker) admitRequest(c *call, now time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.failureCount < breakerFailureCount {
		return nil
	}
	// The refusal of a few objects, such as archived ones, says nothing about the others.
	isRefusal := errors.Is(b.lastFailure, ErrMisconfigured)
	if isRefusal && b.canAddRefusedName(c.objectName) {
		return nil
	}
	if now.Sub(b.probeTime).Abs() >= probeInterval {
		b.probeTime = now
		return nil
	}
	if isRefusal && b.failedSendTime.Before(c.startTime) {
		// ErrMisconfigured would end the call, although access may have been restored before it began.
		return fmt.Errorf("not sent after %d consecutive failures: %s", b.failureCount, b.lastFailure.Error())
	}
	return fmt.Errorf("not sent after %d consecutive failures: %w", b.failureCount, b.lastFailure)
}

func (b *breaker) canAddRefusedName(name string) bool {
	return len(b.refusedNames) < breakerFailureCount && !slices.Contains(b.refusedNames, name)
}

// recordResult closes the breaker after any response that shows a working store.
func (b *breaker) recordResult(c *call, sendTime time.Time, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil || IsDamage(err) || errors.Is(err, ErrConflict) || errors.Is(err, ErrThrottled) {
		b.failureCount, b.lastFailure, b.refusedNames = 0, nil, nil
		return
	}
	b.failureCount, b.lastFailure, b.failedSendTime = b.failureCount+1, err, sendTime
	if errors.Is(err, ErrMisconfigured) && b.canAddRefusedName(c.objectName) {
		b.refusedNames = append(b.refusedNames, c.objectName)
	}
}
