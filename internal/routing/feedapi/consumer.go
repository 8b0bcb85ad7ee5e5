package feedapi

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// Shares that have caught up are polled every pollTimePerShare times their number, within these bounds.
	minPollInterval, maxPollInterval = 20 * time.Millisecond, 140 * time.Millisecond
	pollTimePerShare                 = 200 * time.Microsecond
	// ReportInterval separates a consumer's reports of its lag.
	ReportInterval     = 2 * time.Second
	finalReportTimeout = 100 * time.Millisecond
	routesTimeout      = 5 * time.Second

	nodeTimeout = time.Second
	// A node gets at most maxNodeCallCount calls at a time, and at least one. Otherwise all get maxTotalCallCount.
	maxNodeCallCount, maxTotalCallCount = 4, 32
	// MaxReadCount bounds ReadRequest.Reads.
	MaxReadCount = 1024

	rangeTimeout, rangeCallCount = 3 * time.Second, 64
	// A share whose range answers, but whose reads are slow, moves to a queue of its own, so that it does not delay others.
	stalledTimeout, stalledCallCount = 20 * time.Second, 16
	// A probe returns no change, so ranges without a quorum can have many in progress.
	probeCallCount = 1024
)

// callQueue holds shares that wait for the same kind of call.
type callQueue struct {
	// nodeID is zero in a queue for ReadRangeMethod.
	nodeID        keyspace.NodeID
	isProbe       bool
	shares        []*share
	inFlightCount int
	// readCount is the number of shares in the next call.
	readCount int
}

type call struct {
	operation *router.Operation
	queue     *callQueue
	shares    []*share
	startTime time.Time
	memory    reservation
	// The completer sets duration, and isDropped if the response had no memory.
	duration  time.Duration
	isDropped bool
	// isCancelled is set once the shares have returned to their queue.
	isCancelled bool
}

// Consumer reads a feed. It has no task of its own, and requests nothing further until its caller takes a batch.
// It is not thread-safe.
//
// Its keys are divided into shares, each of which is in exactly one list or call, so a key's changes arrive in order.
type Consumer struct {
	router    *router.Router
	scheduler sched.Scheduler
	feed      Reference
	span      keyspace.Span
	options   ReadOptions
	memory    memoryAccount

	// idleShares have caught up. They wait for pollTime or, without ShouldFollow, are finished.
	idleShares []*share
	// A share enters rangeQueue or stalledQueue only after its range has answered. One whose probe has failed waits in
	// failedQueue for the next.
	probeQueue, failedQueue  callQueue
	rangeQueue, stalledQueue callQueue
	nodeQueues               []*callQueue
	queueByNode              map[keyspace.NodeID]*callQueue
	calls                    []*call
	completions              *sched.Queue[*call]
	completedCalls           []*call
	// groupTargets has each key's first ReadResponse.GroupTargets, or 0. Joining and dividing shares does not move those.
	groupTargets         feedmeta.Positions
	pollTime, reportTime time.Time
	changes              []feedmeta.Change
	err                  error
	// stallDuration is the time spent waiting since the last success of a call, and stallErr the last failure since then.
	stallDuration time.Duration
	stallErr      error
}

func newConsumer(r *router.Router, feed Reference, cursor feedmeta.Cursor, options ReadOptions) *Consumer {
	scheduler := r.GetScheduler()
	c := &Consumer{
		router: r, scheduler: scheduler, feed: feed, span: cursor.Positions.GetSpan(), options: options,
		queueByNode: map[keyspace.NodeID]*callQueue{}, completions: sched.NewQueue[*call](scheduler),
		rangeQueue: callQueue{readCount: 1}, stalledQueue: callQueue{readCount: 1}, pollTime: scheduler.Now(),
		probeQueue: callQueue{readCount: 1, isProbe: true}, failedQueue: callQueue{readCount: 1, isProbe: true},
		memory: memoryAccount{budget: options.Memory, expectedSize: initialResponseSize},
	}
	// Without routes, the first reads are sequential but still correct.
	_ = r.LoadRoutes(c.span, scheduler.Now().Add(routesTimeout))
	shares := alignShares([]*share{{positions: cursor.Positions, completeUntil: cursor.CompleteUntil}}, r.GetDirectory(), c.span)
	if options.ShouldFollow {
		c.idleShares = shares
	} else {
		c.probeQueue.shares = shares
	}
	return c
}

// GetSpan returns the keys that the consumer reads.
func (c *Consumer) GetSpan() keyspace.Span { return c.span }

// ReadBatch returns the next changes, or none if deadline passes first. The list is valid until the next call, and its
// keys and values for ever. The error is io.EOF at the end, and otherwise wraps ErrGap or a *kv.Error. It is final,
// unless it wraps ErrStalled.
func (c *Consumer) ReadBatch(deadline time.Time) ([]feedmeta.Change, error) {
	for c.changes = c.changes[:0]; c.err == nil; {
		if len(c.completedCalls) > 0 {
			completed := c.completedCalls[0]
			c.completedCalls[0], c.completedCalls = nil, c.completedCalls[1:]
			if c.err = c.finishCall(completed); c.err != nil {
				break
			}
		}
		now := c.scheduler.Now()
		c.startCalls(now)
		switch {
		case len(c.changes) > 0:
			return c.changes, nil
		case len(c.completedCalls) > 0:
		case len(c.calls) == 0 && !c.options.ShouldFollow:
			// The caller may exit at once, which would leave the lag of its start in the list.
			c.sendReport(now).Wait(now.Add(finalReportTimeout))
			c.err = io.EOF
		case c.stallErr != nil && !c.options.ShouldFollow && c.options.StallTimeout > 0 && c.stallDuration >= c.options.StallTimeout:
			c.stallDuration = 0
			return nil, fmt.Errorf("%w for %s: %w", ErrStalled, c.options.StallTimeout, c.stallErr)
		case !deadline.IsZero() && !now.Before(deadline):
			return nil, nil
		default:
			wakeTime := now.Add(maxPollInterval)
			if c.options.ShouldFollow {
				wakeTime = c.pollTime
			}
			if !deadline.IsZero() && deadline.Before(wakeTime) {
				wakeTime = deadline
			}
			c.completedCalls = c.completions.TakeAll(nil, wakeTime)
			// A pause of the process is no evidence of a stall.
			c.stallDuration += min(c.scheduler.Now().Sub(now).Abs(), maxPollInterval)
		}
	}
	return nil, c.err
}

func (c *Consumer) startCalls(now time.Time) {
	// A clock that was set back must not postpone either.
	if c.options.ShouldFollow && (!now.Before(c.pollTime) || c.pollTime.Sub(now) > maxPollInterval) {
		c.pollIdleShares(now)
	}
	if now.Sub(c.reportTime).Abs() >= ReportInterval {
		c.reportTime = now
		c.sendReport(now)
	}
	nodeCallCount := min(max(maxTotalCallCount/max(len(c.nodeQueues), 1), 1), maxNodeCallCount)
	for _, queue := range c.nodeQueues {
		c.drainQueue(queue, nodeCallCount, now, nodeTimeout)
	}
	c.drainQueue(&c.rangeQueue, rangeCallCount, now, rangeTimeout)
	c.drainQueue(&c.stalledQueue, stalledCallCount, now, stalledTimeout)
	c.drainQueue(&c.probeQueue, probeCallCount, now, rangeTimeout)
	c.drainQueue(&c.failedQueue, probeCallCount, now, rangeTimeout)
}

func (c *Consumer) pollIdleShares(now time.Time) {
	shares := alignShares(c.idleShares, c.router.GetDirectory(), c.span)
	c.pollTime = now.Add(min(max(time.Duration(len(shares))*pollTimePerShare, minPollInterval), maxPollInterval))
	for _, s := range shares {
		queue := &c.probeQueue
		if s.leaderID != 0 {
			if queue = c.queueByNode[s.leaderID]; queue == nil {
				queue = &callQueue{nodeID: s.leaderID, readCount: MaxReadCount}
				c.queueByNode[s.leaderID], c.nodeQueues = queue, append(c.nodeQueues, queue)
			}
		}
		queue.shares = append(queue.shares, s)
	}
	c.idleShares = c.idleShares[:0]
}

func (c *Consumer) drainQueue(queue *callQueue, maxCallCount int, now time.Time, timeout time.Duration) {
	for len(queue.shares) > 0 && queue.inFlightCount < maxCallCount {
		count := min(len(queue.shares), queue.readCount)
		next := &call{queue: queue, shares: queue.shares[:count:count], startTime: now}
		if !queue.isProbe && !c.memory.tryReserve(&next.memory, queue.inFlightCount == 0) {
			return
		}
		request := ReadRequest{Span: c.span, Feed: c.feed, Part: c.options.Part, Reads: make([]RangeRead, count), CanJoinGroups: true, IsProbe: queue.isProbe}
		request.CompleteUntil, request.IsGroup = findCompleteUntil(next.shares), next.shares[0].isGroup
		for i, s := range next.shares {
			request.Reads[i] = RangeRead{RangeID: s.rangeID, Positions: s.positions}
		}
		if queue.nodeID != 0 {
			next.operation = router.NewMethodOperation(c.router, kv.KindNodeMethod, ReadNodeMethod, request)
			next.operation.Request.NodeID, next.operation.SkipsBackoff = queue.nodeID, true
		} else {
			next.operation = router.NewMethodOperation(c.router, kv.KindRangeMethod, ReadRangeMethod, request)
			next.operation.Request.Key = []byte(next.shares[0].positions[0].Span.Start)
		}
		next.operation.Deadline = now.Add(timeout)
		next.operation.Completer = router.CompleterFunc(func(*router.Operation) { c.completeCall(next) })
		queue.shares, queue.inFlightCount, c.calls = queue.shares[count:], queue.inFlightCount+1, append(c.calls, next)
		c.router.Submit(next.operation)
	}
}

// completeCall runs on a task of the router.
func (c *Consumer) completeCall(completed *call) {
	response := &completed.operation.Response
	if size := len(response.Value); (!completed.queue.isProbe || size > maxUndroppedSize) && !c.memory.admitResponse(&completed.memory, size) {
		response.Value, completed.isDropped = nil, true
	}
	completed.duration = c.scheduler.Now().Sub(completed.startTime)
	c.completions.Push(completed)
}

// finishCall leaves the call's shares as they are if it fails, so that the cursor stays valid.
func (c *Consumer) finishCall(completed *call) error {
	if c.memory.release(&completed.memory); completed.isCancelled {
		return nil
	}
	var response ReadResponse
	err := completed.operation.Response.GetError()
	if err == nil && !completed.isDropped {
		err = c.decodeResponse(completed, &response)
	}
	status, queue := kv.GetStatus(err), completed.queue
	switch {
	case response.Gap != "":
		return fmt.Errorf("%w: %s", ErrGap, response.Gap)
	case err == nil && response.DividedGroup != nil:
		c.router.GetDirectory().Update(*response.Route)
		c.joinGroup(*response.DividedGroup)
		return nil
	case err == nil && completed.isDropped:
		queue.shares = append(queue.shares, completed.shares...)
	case err == nil && response.GroupTargets != nil:
		c.applyGroupResult(completed, &response)
	case err == nil:
		c.applyResults(completed, &response)
	case c.router.IsClosed() || queue.nodeID == 0 && status != kv.StatusRetry:
		return err
	case queue.nodeID == 0:
		c.retryShare(completed.shares[0], queue, err)
	default:
		// The router finds the new leaders, or gets the final error.
		c.probeQueue.shares, queue.shares = append(append(c.probeQueue.shares, completed.shares...), queue.shares...), nil
	}
	queue.inFlightCount--
	c.calls = slices.DeleteFunc(c.calls, func(other *call) bool { return other == completed })
	return nil
}

// retryShare follows the failure of a range call in queue.
func (c *Consumer) retryShare(s *share, queue *callQueue, err error) {
	next := &c.probeQueue
	if c.stallErr, s.isSlow = err, !queue.isProbe; s.isGroup {
		// A probe would divide it.
		next = &c.stalledQueue
	} else if queue.isProbe {
		next = &c.failedQueue
	}
	next.shares = append(next.shares, s)
}

// decodeResponse also sets c.changes.
func (c *Consumer) decodeResponse(completed *call, response *ReadResponse) error {
	err := codec.Unmarshal(completed.operation.Response.Value, response)
	if group := response.DividedGroup; err == nil && group != nil {
		if response.Route == nil || !c.span.ContainsSpan(*group) || !group.Overlaps(completed.shares[0].positions.GetSpan()) {
			err = fmt.Errorf("it has no route, or its key group %.200s is outside the read", *group)
		}
	} else if err == nil && response.Gap == "" {
		err = validateResults(completed.shares, response.Results)
		if targets := response.GroupTargets; err == nil && targets != nil && (targets.Validate() != nil || len(response.Results[0].Positions) == 0 ||
			targets.GetSpan() != completed.shares[0].positions.GetSpan() || targets.GetSpan() != response.Results[0].Positions.GetSpan()) {
			err = fmt.Errorf("it does not cover the key group %.200s", completed.shares[0].positions.GetSpan())
		}
	}
	if err == nil {
		err = feedmeta.VisitChanges(response.Changes, func(change feedmeta.Change) { c.changes = append(c.changes, change) })
	}
	if err != nil {
		c.changes = c.changes[:0]
		return kv.NewError(kv.StatusFailed, "response of method %q: %v", completed.operation.Request.Method, err)
	}
	return nil
}

func validateResults(shares []*share, results []RangeResult) error {
	if len(results) == 0 || len(results) > len(shares) {
		return fmt.Errorf("it has %d results for %d reads", len(results), len(shares))
	}
	for i, result := range results {
		if len(result.Positions) == 0 {
			continue
		} else if err := result.Positions.Validate(); err != nil {
			return err
		} else if span, asked := result.Positions.GetSpan(), shares[i].positions.GetSpan(); span.Start != asked.Start || !asked.ContainsSpan(span) {
			return fmt.Errorf("result %d has span %s, expected the start of %s", i, span, asked)
		}
	}
	return nil
}

func (c *Consumer) applyResults(completed *call, response *ReadResponse) {
	queue := completed.queue
	if response.Route != nil {
		c.router.GetDirectory().Update(*response.Route)
	}
	if unread := completed.shares[len(response.Results):]; len(unread) > 0 {
		queue.shares, queue.readCount = append(queue.shares, unread...), len(response.Results)
	} else if queue.nodeID != 0 {
		queue.readCount = min(2*queue.readCount, MaxReadCount)
	} else if queue.isProbe && completed.shares[0].isSlow || queue == &c.stalledQueue && completed.duration > rangeTimeout/2 {
		queue = &c.stalledQueue
	} else {
		queue = &c.rangeQueue
	}
	if !completed.queue.isProbe || len(response.Changes) > 0 {
		c.stallDuration, c.stallErr = 0, nil
	}
	for i, result := range response.Results {
		s := completed.shares[i]
		if result.LastSequence == 0 {
			c.probeQueue.shares = append(c.probeQueue.shares, s)
			continue
		}
		s.isGroup, s.isSlow = false, false
		if rest := s.advanceTo(result); rest != nil {
			c.probeQueue.shares = append(c.probeQueue.shares, rest)
		}
		// The first result is linearizable, so it bounds the changes that were acknowledged before the consumer's start.
		if c.options.ShouldFollow || s.targetSequence == 0 {
			s.targetSequence, s.targetTime = result.LastSequence, completed.startTime.UnixNano()
		}
		if s.positions.FindMin(c.span) >= s.targetSequence {
			s.completeUntil, c.idleShares = s.targetTime, append(c.idleShares, s)
		} else if c.hasReachedGroupTargets(s) {
			c.idleShares = append(c.idleShares, s)
		} else {
			queue.shares = append(queue.shares, s)
		}
	}
}

func (c *Consumer) listQueues() []*callQueue {
	return append([]*callQueue{&c.probeQueue, &c.failedQueue, &c.rangeQueue, &c.stalledQueue}, c.nodeQueues...)
}

func (c *Consumer) listShares() []*share {
	shares := slices.Clone(c.idleShares)
	for _, queue := range c.listQueues() {
		shares = append(shares, queue.shares...)
	}
	for _, pending := range c.calls {
		shares = append(shares, pending.shares...)
	}
	return shares
}

// GetCursor returns the position after all batches so far. It takes about a millisecond for 3,000 ranges.
func (c *Consumer) GetCursor() []byte {
	shares := c.listShares()
	sortShares(shares)
	cursor := feedmeta.Cursor{FeedID: c.feed.ID, Part: c.options.Part, CompleteUntil: findCompleteUntil(shares)}
	for _, s := range shares {
		for _, position := range s.positions {
			cursor.Positions = feedmeta.AppendPosition(cursor.Positions, position)
		}
	}
	return cursor.Encode()
}

// GetLag returns the age of the newest instant before which all acknowledged changes have been returned.
func (c *Consumer) GetLag() time.Duration {
	return max(c.scheduler.Now().Sub(time.Unix(0, findCompleteUntil(c.listShares()))), 0)
}

// sendReport returns a signal of the call's end, whose outcome does not matter.
func (c *Consumer) sendReport(now time.Time) sched.Signal {
	completed := c.scheduler.NewSignal()
	report := Report{Span: c.span, FeedID: c.feed.ID, Consumer: c.options.Consumer, Part: c.options.Part, Lag: c.GetLag()}
	operation := router.NewMethodOperation(c.router, kv.KindRangeMethod, ReportMethod, report)
	operation.Deadline, operation.Completer = now.Add(ReportInterval), router.CompleterFunc(func(*router.Operation) { completed.Notify() })
	c.router.Submit(operation)
	return completed
}

// Close cancels the calls in progress. GetCursor stays valid.
func (c *Consumer) Close() {
	for _, pending := range c.calls {
		c.router.Cancel(pending.operation)
		c.memory.release(&pending.memory)
	}
	if c.err == nil {
		c.err = kv.NewError(kv.StatusInvalid, "the feed's reader is closed")
	}
}
