package objstore

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// defaultCallTimeout replaces a zero deadline.
	defaultCallTimeout = 2 * time.Minute
	// An attempt gets ClientOptions.AttemptTimeout plus the time to move its bytes at minBytesPerSecond.
	// Each timeout doubles that, up to maxTimeoutDoublingCount times, so that a slow store still makes progress.
	minBytesPerSecond       = 2 << 20
	maxTimeoutDoublingCount = 4
	minBackoff              = 25 * time.Millisecond
	minThrottledBackoff     = 200 * time.Millisecond
)

var (
	// errUnverified marks bytes that were damaged on their way to or from the store, which a retry can cure.
	errUnverified     = errors.New("content failed verification")
	errLimiterTimeout = fmt.Errorf("wait for the request limiter: %w", sched.ErrTimeout)
)

// ClientOptions tunes a Client. Zero values select the defaults.
type ClientOptions struct {
	// AttemptTimeout bounds the first attempt of a small request, unless the store is slow. The default is 2 s.
	AttemptTimeout time.Duration
	// MaxBackoff bounds the wait between attempts. The default is 2 s.
	MaxBackoff time.Duration
	// MaxRequestCount, unless it is zero, lowers the bound of 512 requests in flight. Each needs a file descriptor.
	MaxRequestCount int
	// GetLabelName, if set, returns the name of an object that the store must have before it receives data, or "" if there is none yet.
	GetLabelName func() string
	// IsForeign, if set, reports whether an object belongs to another user of the bucket. Its expiration is then ignored.
	IsForeign func(name string) bool
	// AuthorizeDelete must succeed before each request that deletes names. A Client without it deletes nothing.
	AuthorizeDelete func(names []string, deadline time.Time) error
	// Pacing spreads the transfers of the listed priorities over time.
	Pacing map[Priority]PaceFunc
}

// Client is a node's only path for data requests. Each method retries with jittered backoff until its deadline, which if zero is two minutes away.
// ErrNotFound, ErrTruncated, ErrMisconfigured and codec.ErrCorrupt are returned at once; after any other error the store was unavailable.
type Client struct {
	store     Store
	scheduler sched.Scheduler
	options   ClientOptions
	limiter   *prefixLimiter
	hedging   hedgePolicy
	timeouts  timeoutEstimator
	activity  activity
	label     labelState
	deletes   deletePacer
	// expiration is the result of GetAnnouncedExpiration.
	expiration atomic.Pointer[ExpirationError]
	// putDoublingCount is how often the transfer time of puts has been doubled for a slow link.
	putDoublingCount atomic.Int32
	// pacedStores is store with the pacing of each priority.
	pacedStores [priorityCount]Store
	// Each priority has its own breaker, so that a store that refuses only uploads delays no read.
	breakers       [priorityCount]breaker
	throttledReads throttledReads

	requestCounts, byteCounts requestCounters
	failureCounts             *prometheus.CounterVec
	hedgeCount                prometheus.Counter
}

// requestCounters keeps the counters of a vector by operation and priority, since a lookup by labels costs 6% of a small GET.
type requestCounters struct {
	vector   *prometheus.CounterVec
	counters [operationCount][priorityCount]atomic.Pointer[prometheus.Counter]
}

func (c *requestCounters) getCounter(operation Operation, priority Priority) prometheus.Counter {
	cached := &c.counters[operation][priority]
	if cached.Load() == nil {
		cached.Store(new(c.vector.WithLabelValues(operation.String(), priority.String())))
	}
	return *cached.Load()
}

// NewClient returns a Client for store. metrics may be nil.
func NewClient(store Store, scheduler sched.Scheduler, metrics prometheus.Registerer, options ClientOptions) *Client {
	options.AttemptTimeout = cmp.Or(options.AttemptTimeout, 2*time.Second)
	options.MaxBackoff = cmp.Or(options.MaxBackoff, 2*time.Second)
	factory := promauto.With(metrics)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	client := &Client{
		store: store, scheduler: scheduler, options: options, limiter: newPrefixLimiter(scheduler, options.MaxRequestCount),
		deletes:       deletePacer{mutex: sched.NewMutex(scheduler)},
		timeouts:      timeoutEstimator{minimum: options.AttemptTimeout, timeout: options.AttemptTimeout},
		requestCounts: requestCounters{vector: newCounters("tierkv_object_requests_total", "Object requests sent, retries and hedges included.", "operation", "priority")},
		byteCounts:    requestCounters{vector: newCounters("tierkv_object_bytes_total", "Bytes moved by successful object requests.", "operation", "priority")},
		failureCounts: newCounters("tierkv_object_failures_total", "Object requests that failed or moved damaged bytes.", "cause"),
		hedgeCount:    factory.NewCounter(prometheus.CounterOpts{Name: "tierkv_object_hedges_total", Help: "Second GETs sent for slow reads."}),
	}
	for priority := range client.pacedStores {
		client.pacedStores[priority] = addPacing(store, options.Pacing[Priority(priority)])
	}
	// A counter that first appears with the value 1 shows no increase.
	for _, cause := range []string{"throttled", "timeout", "verification", "error"} {
		client.failureCounts.WithLabelValues(cause)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tierkv_object_window", Help: "Object requests allowed in flight; throttling lowers it."}, client.limiter.getWindow)
	return client
}

// IsDamage reports whether err proves that an object is missing, truncated or corrupt.
func IsDamage(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrTruncated) || errors.Is(err, codec.ErrCorrupt)
}

// call is one Client method call, across its attempts.
type call struct {
	client   *Client
	priority Priority
	// objectName is set only for reads.
	objectName          string
	startTime, deadline time.Time
	timeout             time.Duration // of an attempt that moves no bytes
	// wasThrottled is set once an attempt of a read has been throttled.
	wasThrottled bool
}

func (c *Client) beginCall(priority Priority, deadline time.Time) call {
	now := c.scheduler.Now()
	if deadline.IsZero() {
		deadline = now.Add(defaultCallTimeout)
	}
	return call{client: c, priority: priority, startTime: now, deadline: deadline, timeout: c.timeouts.getTimeout()}
}

// retryAttempt calls attempt until it succeeds, fails permanently or the deadline leaves no time for another.
func (c *call) retryAttempt(attempt func() error) error {
	client, backoff := c.client, minBackoff
	var throttledRead *list.Element
	defer func() {
		if throttledRead != nil {
			client.throttledReads.removeRead(throttledRead)
		}
	}()
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		switch {
		case err == nil || IsDamage(err) || errors.Is(err, ErrMisconfigured) || errors.Is(err, errSuperseded),
			errors.Is(err, errPendingPut):
			return err
		case errors.Is(err, errUnverified):
			client.failureCounts.WithLabelValues("verification").Inc()
		case errors.Is(err, ErrThrottled):
			if backoff = max(backoff, minThrottledBackoff); c.priority == PriorityRead && !c.wasThrottled {
				c.wasThrottled, throttledRead = true, client.throttledReads.addRead(client.scheduler)
			}
		case errors.Is(err, sched.ErrTimeout):
			c.timeout = min(2*c.timeout, client.options.AttemptTimeout<<maxTimeoutDoublingCount)
		}
		backoff = min(backoff, client.options.MaxBackoff)
		delay := backoff/2 + time.Duration(client.scheduler.Random().Int64N(int64(backoff/2)+1))
		mayRetry := client.scheduler.Now().Add(delay).Before(c.deadline)
		if c.wasThrottled && errors.Is(err, ErrThrottled) {
			mayRetry = client.throttledReads.waitForRetry(client.scheduler, throttledRead, delay, c.deadline)
		} else if mayRetry {
			client.scheduler.Sleep(delay)
		}
		if !mayRetry {
			return fmt.Errorf("object store unavailable after %d attempts: %w", attemptCount, err)
		}
		backoff *= 2
	}
}

// sendRequest waits for the limiter and makes one request that moves about size bytes.
func (c call) sendRequest(operation Operation, size int64, send func(deadline time.Time) error) error {
	slot, isAdmitted := c.acquireSlot()
	if !isAdmitted {
		return errLimiterTimeout
	}
	return c.sendAdmitted(slot, operation, size, send)
}

// acquireSlot stops waiting while a response can still arrive in time. A long queue would otherwise admit only
// requests that are about to be abandoned.
func (c call) acquireSlot() (requestSlot, bool) {
	margin := min(c.client.timeouts.getTimeout()/timeoutMargin, c.deadline.Sub(c.client.scheduler.Now())/2)
	return c.client.limiter.acquireSlot(c.priority, c.objectName, c.deadline.Add(-margin), c.wasThrottled)
}

// sendAdmitted is sendRequest for a caller that holds a limiter slot, which it releases.
func (c call) sendAdmitted(slot requestSlot, operation Operation, size int64, send func(deadline time.Time) error) error {
	client, breaker := c.client, &c.client.breakers[c.priority]
	sendTime := client.scheduler.Now()
	if err := breaker.admitRequest(&c, sendTime); errors.Is(err, ErrThrottled) {
		client.limiter.returnSlot(slot)
		return err
	} else if err != nil {
		client.limiter.releaseSlot(slot, nil)
		return err
	}
	transferEnd := sendTime.Add(getTransferTime(size))
	if operation == OperationPut {
		transferEnd = transferEnd.Add(client.GetExtraPutTime(size))
	}
	deadline := transferEnd.Add(max(c.timeout, client.timeouts.getTimeout()))
	if deadline.After(c.deadline) {
		deadline = c.deadline
	}
	client.requestCounts.getCounter(operation, c.priority).Inc()
	client.activity.startedCount.Add(1)
	err := send(deadline)
	breaker.recordResult(&c, sendTime, err)
	client.activity.recordRequest(operation, c.priority, client.scheduler.Now(), err)
	var overloadErr error
	switch {
	case err == nil:
		client.byteCounts.getCounter(operation, c.priority).Add(float64(size))
		client.timeouts.recordLatency(client.scheduler.Now().Sub(transferEnd))
	case errors.Is(err, ErrThrottled):
		client.failureCounts.WithLabelValues("throttled").Inc()
		overloadErr = err
	case errors.Is(err, sched.ErrTimeout):
		client.failureCounts.WithLabelValues("timeout").Inc()
		// An overloaded store may time out instead of throttling, and each timeout then costs it a new connection.
		if deadline.Before(c.deadline) {
			overloadErr = err
		}
	case !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrConflict):
		client.failureCounts.WithLabelValues("error").Inc()
	}
	client.limiter.releaseSlot(slot, overloadErr)
	return err
}

func (c *call) getAttributes(name string) (attributes Attributes, err error) {
	err = c.sendRequest(OperationHead, 0, func(deadline time.Time) error {
		attributes, err = c.client.store.GetAttributes(name, deadline)
		return err
	})
	c.client.recordExpiration(name, attributes, err)
	return attributes, err
}

// ProbeObject is GetAttributes for a caller that has other evidence of an absence: it returns the first ErrNotFound.
func (c *Client) ProbeObject(priority Priority, name string, deadline time.Time) (attributes Attributes, err error) {
	call := c.beginCall(priority, deadline)
	err = call.retryAttempt(func() error {
		attributes, err = call.getAttributes(name)
		return err
	})
	if err != nil {
		return attributes, fmt.Errorf("get attributes of object %q: %w", name, err)
	}
	return attributes, nil
}

// List returns one page, as Store.List does.
func (c *Client) List(priority Priority, prefix, token string, deadline time.Time) (objects []ObjectInfo, nextToken string, err error) {
	call := c.beginCall(priority, deadline)
	err = call.retryAttempt(func() error {
		return call.sendRequest(OperationList, 0, func(deadline time.Time) error {
			objects, nextToken, err = c.store.List(prefix, token, deadline)
			return err
		})
	})
	if err != nil {
		return nil, "", fmt.Errorf("list objects with prefix %q: %w", prefix, err)
	}
	return objects, nextToken, nil
}
