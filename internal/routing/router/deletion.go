package router

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// deleteConcurrency bounds the ranges that one DeleteRange has in progress.
	deleteConcurrency = 64
	routesTimeout     = 500 * time.Millisecond
	// unknownEpoch is that of no range. A request with it deletes nothing, and its response names the range.
	unknownEpoch = keyspace.Epoch(math.MaxUint64)
)

// NewDeleteSpan returns the keys that start with prefix, or else those in [start, end). Its errors have kv.StatusInvalid.
// Unlike a scan's span it needs a prefix or an end, so that an argument that was left empty cannot delete everything.
func NewDeleteSpan(prefix, start, end []byte) (keyspace.Span, error) {
	switch {
	case len(prefix) > 0 && len(start)+len(end) > 0:
		return keyspace.Span{}, kv.NewError(kv.StatusInvalid, "a range deletion takes a prefix or bounds, not both")
	case len(prefix) == 0 && len(end) == 0:
		return keyspace.Span{}, kv.NewError(kv.StatusInvalid, "a range deletion needs a prefix or an end that is not empty")
	}
	span, err := NewScanSpan(prefix, start, end)
	return span.Intersect(keyspace.UserSpan), err
}

// DeleteRange deletes the user keys of span, with one atomic write for each range, in no particular order. execute normally calls
// Router.Execute with a deadline, and is called concurrently. The error has StatusUnknown if any range was or may have been deleted.
func (r *Router) DeleteRange(span keyspace.Span, execute func(kv.Request) kv.Response) error {
	if span = span.Intersect(keyspace.UserSpan); span.IsEmpty() {
		return nil
	}
	// The whole span goes first. It usually lies in one range, and a user who lacks the right to part of it is refused before any effect.
	whole := execute(newDeleteRequest(span, 0))
	if whole.Status != kv.StatusConditionFailed {
		return whole.GetError()
	}
	var mayHaveEffect, hasFailed atomic.Bool
	for remaining := []keyspace.Span{span}; len(remaining) > 0; {
		// Routes are only hints. Without these, each round learns just the one that each response names.
		_ = r.LoadRoutes(remaining[0].Enclose(remaining[len(remaining)-1]), r.scheduler.Now().Add(routesTimeout))
		var requests []kv.Request
		for _, part := range remaining {
			requests = r.appendDeleteRequests(requests, part)
		}
		isStale := make([]bool, len(requests))
		err := sched.RunParallel(r.scheduler, len(requests), deleteConcurrency, func(index int) error {
			if hasFailed.Load() {
				return nil
			}
			response := execute(requests[index])
			if response.Status == kv.StatusOK || response.Status == kv.StatusUnknown {
				mayHaveEffect.Store(true)
			}
			if isStale[index] = response.Status == kv.StatusConditionFailed; isStale[index] || response.Status == kv.StatusOK {
				return nil
			}
			hasFailed.Store(true)
			return response.GetError()
		})
		if err != nil && mayHaveEffect.Load() && kv.GetStatus(err) != kv.StatusUnknown {
			return kv.NewError(kv.StatusUnknown, "only part of %s may be erased: %v", span, err)
		} else if err != nil {
			return err
		}
		remaining = listStaleSpans(requests, isStale)
	}
	return nil
}

func newDeleteRequest(span keyspace.Span, epoch keyspace.Epoch) kv.Request {
	return kv.Request{Kind: kv.KindDeleteRange, Key: []byte(span.Start), End: []byte(span.End), Epoch: epoch}
}

// appendDeleteRequests cuts span at the cached boundaries. Each request names the epoch of the route that cut it,
// since a stale boundary would divide the deletion of one range.
func (r *Router) appendDeleteRequests(requests []kv.Request, span keyspace.Span) []kv.Request {
	rest := span
	for _, route := range r.directory.List(span) {
		part := route.Descriptor.Span.Intersect(span)
		if part.Start != rest.Start {
			requests = append(requests, newDeleteRequest(keyspace.Span{Start: rest.Start, End: part.Start}, unknownEpoch))
		}
		if requests = append(requests, newDeleteRequest(part, route.Descriptor.Epoch)); part.End == span.End {
			return requests
		}
		rest.Start = part.End
	}
	return append(requests, newDeleteRequest(rest, unknownEpoch))
}

// listStaleSpans joins the spans of adjacent requests that met other bounds than they expected.
func listStaleSpans(requests []kv.Request, isStale []bool) (spans []keyspace.Span) {
	for i := range requests {
		switch span := requests[i].GetSpan(); {
		case !isStale[i]:
		case len(spans) > 0 && spans[len(spans)-1].End == span.Start:
			spans[len(spans)-1].End = span.End
		default:
			spans = append(spans, span)
		}
	}
	return spans
}
