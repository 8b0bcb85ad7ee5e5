package objstore

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// breakerFailureCount consecutive failures mean an outage rather than a high error rate.
	breakerFailureCount = 32
	probeInterval       = 200 * time.Millisecond
	labelProbeInterval  = time.Second
)

// breaker is a circuit breaker. In an outage it admits one request per probeInterval on average, since every read that waits for the store
// would otherwise retry on a new connection, and keep a store that has returned overloaded (journal/scale-out.md).
type breaker struct {
	mutex        sync.Mutex
	failureCount int
	lastFailure  error
	probeTime    time.Time
	probeDelay   time.Duration
	// failedSendTime is when the request of lastFailure was sent, and servedSendTime the last one that succeeded.
	failedSendTime, servedSendTime time.Time
	// refusedNames holds up to breakerFailureCount objects for which the consecutive failures were refusals.
	refusedNames []string
	// isLabelRefused tells a refusal of the whole bucket from that of many objects. Only the first is an outage.
	isLabelRefused bool
	labelProbeTime time.Time
}

// admitRequest returns an error if no request of c may be sent now.
func (b *breaker) admitRequest(c *call, now time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.failureCount < breakerFailureCount {
		return nil
	}
	// The refusal of some objects, such as archived ones or those of a throttled prefix, says nothing about the others.
	if isRefusal(b.lastFailure) && (!b.isLabelRefused || b.canAddRefusedName(c.objectName)) {
		return nil
	}
	if now.Sub(b.probeTime).Abs() >= b.probeDelay {
		// With a fixed delay, every probe could arrive in the same phase of a rate limit's refill, after others have taken the token.
		b.probeTime, b.probeDelay = now, probeInterval/2+time.Duration(c.client.scheduler.Random().Int64N(int64(probeInterval)))
		return nil
	}
	if errors.Is(b.lastFailure, ErrMisconfigured) && b.failedSendTime.Before(c.startTime) {
		// ErrMisconfigured would end the call, although access may have been restored before it began.
		return fmt.Errorf("not sent after %d consecutive failures: %s", b.failureCount, b.lastFailure.Error())
	}
	return fmt.Errorf("not sent after %d consecutive failures: %w", b.failureCount, b.lastFailure)
}

func isRefusal(err error) bool {
	return errors.Is(err, ErrMisconfigured) || errors.Is(err, ErrThrottled)
}

func (b *breaker) canAddRefusedName(name string) bool {
	return len(b.refusedNames) < breakerFailureCount && !slices.Contains(b.refusedNames, name)
}

// recordResult closes the breaker after any response that shows a working store.
func (b *breaker) recordResult(c *call, sendTime time.Time, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil {
		b.servedSendTime = sendTime
	}
	// Throttling is an outage only for reads, whose number is unbounded, and only while none is served.
	isRateLimit := errors.Is(err, ErrThrottled) && (c.priority != PriorityRead || sendTime.Sub(b.servedSendTime) < labelProbeInterval)
	if err == nil || IsDamage(err) || errors.Is(err, ErrConflict) || isRateLimit {
		b.resetFailures()
		return
	}
	// The store has served a later request, so only some objects or connections hang.
	if errors.Is(err, sched.ErrTimeout) && sendTime.Before(b.servedSendTime) {
		return
	}
	b.failureCount, b.lastFailure, b.failedSendTime = b.failureCount+1, err, sendTime
	if !isRefusal(err) {
		return
	}
	if b.canAddRefusedName(c.objectName) {
		b.refusedNames = append(b.refusedNames, c.objectName)
	}
	if b.failureCount >= breakerFailureCount && sendTime.Sub(b.labelProbeTime).Abs() >= labelProbeInterval {
		b.labelProbeTime = sendTime
		client, priority := c.client, c.priority
		client.scheduler.Go(func() { b.recordLabelResult(client.probeLabel(priority)) })
	}
}

func (b *breaker) recordLabelResult(isServed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isServed {
		b.resetFailures()
	} else {
		b.isLabelRefused = b.failureCount >= breakerFailureCount
	}
}

// resetFailures requires the mutex.
func (b *breaker) resetFailures() {
	b.failureCount, b.lastFailure, b.refusedNames, b.isLabelRefused = 0, nil, nil, false
}

// probeLabel bypasses the breaker, and reports whether the store serves the label. A HEAD succeeds even if that is archived.
func (c *Client) probeLabel(priority Priority) bool {
	if c.options.GetLabelName == nil {
		return false
	}
	name := c.options.GetLabelName()
	if name == "" {
		return false
	}
	c.requestCounts.getCounter(OperationHead, priority).Inc()
	_, err := c.store.GetAttributes(name, c.scheduler.Now().Add(c.timeouts.getTimeout()))
	return err == nil
}
