package kafkaclient

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	minBackoff, maxBackoff = 50 * time.Millisecond, 2 * time.Second
	// warningInterval keeps an outage with many partitions from filling the log.
	warningInterval = 10 * time.Second
)

// Health retries the steps of a sink or source, and reports those that are failing. It is thread-safe.
type Health struct {
	logger  *slog.Logger
	retries prometheus.Counter

	mutex  sync.Mutex
	member *Member
	// failingCount is the number of calls of RetryStep whose last attempt has failed.
	failingCount int
	lastErr      error
	warningTime  time.Time
}

// NewHealth registers its metrics.
func NewHealth(logger *slog.Logger, metrics prometheus.Registerer) *Health {
	factory := promauto.With(metrics)
	h := &Health{logger: logger, retries: factory.NewCounter(prometheus.CounterOpts{
		Name: "tierkv_kafka_retries_total", Help: "Steps that failed at Kafka or at the store, and were repeated.",
	})}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierkv_kafka_paused", Help: "1 while the process waits for Kafka or for the store, and fails /readyz.",
	}, func() float64 {
		if h.CheckReady() != nil {
			return 1
		}
		return 0
	})
	return h
}

// SetMember makes readiness depend on the lease of member.
func (h *Health) SetMember(member *Member) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.member = member
}

// CheckReady returns the cause of a pause. That can hold a key, so it is only for the log.
func (h *Health) CheckReady() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.failingCount > 0:
		return h.lastErr
	case h.member == nil:
		return errors.New("the process is starting")
	}
	_, err := h.member.GetLeaseEnd()
	return err
}

// RunConnector retries prepare, and then calls run with a context that ends with ctx or at the first call of stop.
// It returns the error that ended the connector, or nil if ctx did.
func (h *Health) RunConnector(
	ctx context.Context, prepare func(context.Context) error, run func(context.Context, context.CancelCauseFunc) error,
) error {
	err := h.RetryStep(ctx, IsFatal, func() error { return prepare(ctx) })
	if ctx.Err() != nil {
		return nil
	}
	if err != nil {
		return err
	}
	runContext, stop := context.WithCancelCause(ctx)
	stop(run(runContext, stop))
	if cause := context.Cause(runContext); !errors.Is(cause, context.Cause(ctx)) {
		return cause
	}
	return nil
}

// RetryStep calls step until that succeeds, its error is fatal or ctx ends. It returns the last error of step.
func (h *Health) RetryStep(ctx context.Context, isFatal func(error) bool, step func() error) error {
	for backoff, isFailing := minBackoff, false; ; backoff = min(2*backoff, maxBackoff) {
		err := step()
		if err == nil || isFatal(err) || ctx.Err() != nil {
			return err
		}
		h.recordFailure(err, !isFailing)
		if !isFailing {
			isFailing = true
			defer h.endFailure()
		}
		Sleep(ctx, backoff)
		if ctx.Err() != nil {
			return err
		}
	}
}

func (h *Health) recordFailure(err error, isFirst bool) {
	h.retries.Inc()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isFirst {
		h.failingCount++
	}
	h.lastErr = err
	if time.Since(h.warningTime) >= warningInterval {
		h.warningTime = time.Now()
		h.logger.Warn("paused, and retrying", "error", err)
	}
}

func (h *Health) endFailure() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failingCount--
}

// Sleep returns after duration, or once ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
