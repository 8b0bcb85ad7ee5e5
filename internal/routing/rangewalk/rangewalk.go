// Package rangewalk visits the ranges that own a span of keys while they split, merge and move.
// It walks the key space, not a list of ranges: a key is done only when a range has answered that it owns the key.
package rangewalk

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// routesTimeout bounds the request for cached routes, without which a walk is still correct but sequential.
const routesTimeout = 5 * time.Second

// Response is the response of a method that a walk calls.
type Response interface {
	// GetSpan returns the keys that the response covers.
	GetSpan() keyspace.Span
}

// Options configures a walk.
type Options struct {
	// Span is clipped to the user keys.
	Span        keyspace.Span
	Concurrency int
	// Deadline ends the walk, and CallTimeout each call with its retries. Zero means no limit.
	Deadline    time.Time
	CallTimeout time.Duration
	// OnFailure, if set, receives the error of a call, and the walk continues at the next known boundary.
	OnFailure func(error)
}

// CallAll calls a range method until the responses cover options.Span, and passes them to collect one at a time, in no particular order.
// Responses overlap if ranges merge meanwhile. After an error some keys are not covered.
func CallAll[Request any, R Response](r *router.Router, method kv.Method[Request, R], request Request, options Options, collect func(R)) error {
	scheduler := r.GetScheduler()
	span := options.Span.Intersect(keyspace.UserSpan)
	if span.IsEmpty() {
		return nil
	}
	var boundaries []keyspace.Key
	if r.LoadRoutes(span, LimitDeadline(options.Deadline, scheduler.Now().Add(routesTimeout))) == nil {
		for _, route := range r.GetDirectory().List(span) {
			boundaries = append(boundaries, route.Descriptor.Span.Start)
		}
	}
	// The callbacks may block.
	mutex := sched.NewMutex(scheduler)
	return coverSpan(scheduler, span, boundaries, options.Concurrency, func(key keyspace.Key) (keyspace.Span, error) {
		deadline := options.Deadline
		if options.CallTimeout > 0 {
			deadline = LimitDeadline(deadline, scheduler.Now().Add(options.CallTimeout))
		}
		response, err := router.CallRange(r, method, key, request, deadline)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			if err = fmt.Errorf("range of key %q: %w", key, err); options.OnFailure == nil {
				return keyspace.Span{}, err
			}
			options.OnFailure(err)
			return span, nil
		}
		collect(response)
		return response.GetSpan(), nil
	})
}

// coverSpan cuts span at the sorted boundaries, which are only hints, and covers the parts in parallel.
func coverSpan(scheduler sched.Scheduler, span keyspace.Span, boundaries []keyspace.Key, concurrency int, visit func(keyspace.Key) (keyspace.Span, error)) error {
	boundaries = slices.DeleteFunc(boundaries, func(key keyspace.Key) bool { return key == span.Start || !span.ContainsKey(key) })
	bounds := slices.Concat([]keyspace.Key{span.Start}, boundaries, []keyspace.Key{span.End})
	var hasFailed atomic.Bool
	return sched.RunParallel(scheduler, len(bounds)-1, concurrency, func(index int) error {
		for rest := (keyspace.Span{Start: bounds[index], End: bounds[index+1]}); !hasFailed.Load(); {
			covered, err := visit(rest.Start)
			if err != nil {
				hasFailed.Store(true)
				return err
			}
			if covered.ContainsSpan(rest) {
				break
			}
			// After a split the response may not cover the key that it was routed by; that key is then visited again.
			if covered.ContainsKey(rest.Start) {
				rest.Start = covered.End
			}
		}
		return nil
	})
}

// LimitDeadline returns the earlier of deadline, where zero means none, and limit.
func LimitDeadline(deadline, limit time.Time) time.Time {
	if deadline.IsZero() || limit.Before(deadline) {
		return limit
	}
	return deadline
}
