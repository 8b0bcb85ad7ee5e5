package objstore

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minFailureCount is the number of consecutive failures of one operation that tells an outage from the errors that any store has.
	minFailureCount = 5
	// failureExpiry ends an outage that no later request has confirmed.
	failureExpiry = 30 * time.Second
)

// RequestCounts is indexed by Operation.
type RequestCounts [operationCount]uint64

// activity records a Client's requests for operators. Failures are kept by operation, because a store may refuse PUTs and still serve GETs.
type activity struct {
	startedCount, answeredCount atomic.Uint64

	mutex         sync.Mutex
	requestCounts RequestCounts
	failures      [operationCount]failureRun
	probeFailure  error
}

type failureRun struct {
	count     int
	lastError error
	lastTime  time.Time
}

func (a *activity) recordRequest(operation Operation, priority Priority, now time.Time, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requestCounts[operation]++
	isAnswered := err == nil || IsDamage(err) || errors.Is(err, ErrConflict)
	if isAnswered {
		a.answeredCount.Add(1)
	}
	// A small probe that succeeds must not hide uploads that fail.
	if priority == PriorityProbe {
		return
	}
	if run := &a.failures[operation]; isAnswered {
		*run = failureRun{}
	} else {
		*run = failureRun{count: run.count + 1, lastError: err, lastTime: now}
	}
}

// CountExchanges returns the number of requests that were sent, and of those that a working store answered.
func (c *Client) CountExchanges() (requestCount, responseCount uint64) {
	return c.activity.startedCount.Load(), c.activity.answeredCount.Load()
}

// GetRequestCounts returns the number of finished requests, retries and hedges included.
func (c *Client) GetRequestCounts() RequestCounts {
	c.activity.mutex.Lock()
	defer c.activity.mutex.Unlock()
	return c.activity.requestCounts
}

// GetRecentFailure returns why the node cannot use the store, or nil.
func (c *Client) GetRecentFailure() error { return cmp.Or(c.getStoreFailure(), c.CheckNotSuspended()) }

// GetReadFailure returns the error of the last GET, HEAD or listing if that has failed recently, and whether they keep failing.
func (c *Client) GetReadFailure() (isOutage bool, err error) {
	now := c.scheduler.Now()
	c.activity.mutex.Lock()
	defer c.activity.mutex.Unlock()
	for _, operation := range []Operation{OperationGet, OperationHead, OperationList} {
		if run := c.activity.failures[operation]; run.count > 0 && now.Sub(run.lastTime) < failureExpiry && !isOutage {
			isOutage, err = run.count >= minFailureCount, fmt.Errorf("%s: %w", operation, run.lastError)
		}
	}
	return isOutage, err
}

// getStoreFailure returns the latest error of an operation whose requests keep failing, of CheckLabel or of the probe, or nil.
func (c *Client) getStoreFailure() error {
	if err := c.label.getMismatch(); err != nil {
		return err
	}
	now := c.scheduler.Now()
	c.activity.mutex.Lock()
	defer c.activity.mutex.Unlock()
	for operation, run := range c.activity.failures {
		if run.count >= minFailureCount && now.Sub(run.lastTime) < failureExpiry {
			return fmt.Errorf("%s: %w", Operation(operation), run.lastError)
		}
	}
	return c.activity.probeFailure
}
