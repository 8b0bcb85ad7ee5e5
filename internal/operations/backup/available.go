package backup

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// A backup leaves out a range that answers neither a call within quorumTimeout nor then a probe.
	quorumTimeout = 20 * time.Second
	probeTimeout  = 10 * time.Second
)

// spanWalker walks options.Span, and passes the span of each response to onCovered.
type spanWalker func(options rangewalk.Options, onCovered func(keyspace.Span)) error

// isUnavailable reports whether err is the timeout of one call, and not that of the whole backup.
func (c *creator) isUnavailable(err error) bool {
	status, hasTimeLeft := kv.GetStatus(err), c.Deadline.IsZero() || c.scheduler.Now().Before(c.Deadline)
	return hasTimeLeft && (status == kv.StatusRetry || status == kv.StatusUnknown)
}

// walkAvailable covers spans, except for the keys of ranges without a quorum.
func (c *creator) walkAvailable(spans []keyspace.Span, walk spanWalker) error {
	probe := func(options rangewalk.Options, onCovered func(keyspace.Span)) error {
		return rangewalk.CallAll(c.router, measureRange, nodeapi.GetCallerVersion(), options, func(size rangeSize) { onCovered(size.Span) })
	}
	// A range that answers the probe is only slow, and gets more time.
	for timeout := quorumTimeout; len(spans) > 0; timeout *= 2 {
		gaps, err := c.findGaps(spans, timeout, walk)
		if err != nil {
			return err
		}
		unavailable, err := c.findGaps(gaps, probeTimeout, probe)
		if err != nil {
			return err
		}
		spans = nil
		for _, gap := range gaps {
			spans = append(spans, gap.ListGaps(unavailable)...)
		}
	}
	return nil
}

// findGaps returns the parts of spans in which a call timed out.
func (c *creator) findGaps(spans []keyspace.Span, timeout time.Duration, walk spanWalker) ([]keyspace.Span, error) {
	gaps := make([][]keyspace.Span, len(spans))
	err := runUntilError(c.scheduler, len(spans), rangeConcurrency, func(index int) (failure error) {
		var covered []keyspace.Span
		options := rangewalk.Options{Span: spans[index], Concurrency: rangeConcurrency, Deadline: c.Deadline}
		options.CallTimeout, options.OnFailure = timeout, func(err error) {
			if !c.isUnavailable(err) {
				failure = cmp.Or(failure, err)
			}
		}
		err := walk(options, func(span keyspace.Span) {
			covered = append(covered, span)
			c.recordStep(0)
		})
		gaps[index] = spans[index].ListGaps(covered)
		return cmp.Or(err, failure)
	})
	return slices.Concat(gaps...), err
}

// readSystemState falls back to a node's copy, whose settings and users may be out of date.
func (c *creator) readSystemState() (_ *system.State, isCopy bool, _ error) {
	deadline := rangewalk.LimitDeadline(c.Deadline, c.scheduler.Now().Add(quorumTimeout+probeTimeout))
	state, err := router.CallRange(c.router, control.GetSystemState, keyspace.SystemKey, kv.Empty{}, deadline)
	if !c.isUnavailable(err) {
		return state, false, err
	}
	node, err := router.CallNode(c.router, control.DescribeNode, 0, control.DescribeNodeRequest{}, c.Deadline)
	return node.State, true, err
}

// requestChunk turns to any node once the range of a key has lost its quorum.
func (c *creator) requestChunk(key keyspace.Key, request readRequest) (readResponse, error) {
	if !c.hasUnavailableRoute.Load() {
		deadline := rangewalk.LimitDeadline(c.Deadline, c.scheduler.Now().Add(requestTimeout))
		if response, err := router.CallRange(c.router, readObject, key, request, deadline); !c.isUnavailable(err) {
			return response, err
		}
		c.hasUnavailableRoute.Store(true)
	}
	return router.CallNode(c.router, readObject, 0, request, c.Deadline)
}
