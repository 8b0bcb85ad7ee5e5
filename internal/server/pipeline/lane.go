package pipeline

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// laneKind says what an attempt of a read may wait for. Each lane has its own window, so a read never waits for one
// that waits for something else. A read starts in laneFirst, and is deferred to a later lane instead of waiting.
type laneKind uint8

const (
	laneFirst  laneKind = iota // waits for nothing
	laneRetry                  // waits for its range
	laneBucket                 // waits for its range and the bucket
	laneCount
)

type lane struct {
	// deferred is empty in laneFirst, whose steps wait in Pipeline.ready.
	deferred stepHeap
	// overdueCount of the reads in flight are overdue, which only those of laneBucket can be.
	inFlightCount, overdueCount int
	// stallTime is the start of the first read since the lane's last success, or zero.
	stallTime time.Time
	// isEnded is set once the lane refuses the steps that have had no result.
	isEnded bool
	// successTime is that of the last success in a later lane, or zero.
	successTime time.Time
}

// isDirect reports whether all reads fit in the smallest window of every lane, and so need not be told apart.
func (p *Pipeline) isDirect() bool {
	return p.addedReadCount <= router.MinBucketReadCount && p.earlierStalls.IsEmpty()
}

func (p *Pipeline) hasDeferredSteps() bool {
	return len(p.lanes[laneRetry].deferred)+len(p.lanes[laneBucket].deferred) > 0
}

func (p *Pipeline) endLaterLanes() {
	p.lanes[laneRetry].isEnded, p.lanes[laneBucket].isEnded = true, true
}

func (p *Pipeline) getWindow(kind laneKind) *window {
	if kind == laneBucket {
		return &p.options.Windows.bucket
	}
	return &p.options.Windows.hot
}

func (p *Pipeline) isLaneFull(kind laneKind) bool {
	return p.lanes[kind].inFlightCount-p.lanes[kind].overdueCount >= p.getWindow(kind).getSize()
}

func (p *Pipeline) enterLane(s *Step, kind laneKind) {
	isDirect := p.isDirect()
	s.lane, s.SkipsBackoff = kind, kind == laneFirst && !isDirect
	s.Request.AvoidsBucket = s.Request.Kind == kv.KindGet && kind != laneBucket && !isDirect
	p.lanes[kind].inFlightCount++
}

func (p *Pipeline) leaveLane(s *Step) {
	l, isSuccess := &p.lanes[s.lane], s.Response.Status != kv.StatusRetry
	if l.inFlightCount--; isSuccess || s.Response.NeedsBucket() {
		if l.stallTime = (time.Time{}); s.lane != laneFirst {
			l.successTime = time.Now()
		}
	}
	p.getWindow(s.lane).recordRead(s.ValueSize)
	if s.lane == laneBucket {
		p.finishObjectRead(s, isSuccess)
		p.options.BucketWindow.FinishRead(l.inFlightCount, s.startTime, time.Since(s.startTime), isSuccess)
	}
}

// deferRead moves a read that was refused to the lane in which it can wait, and reports whether there is one.
func (p *Pipeline) deferRead(s *Step) bool {
	kind := laneRetry
	if s.Response.NeedsBucket() {
		kind = laneBucket
		p.assignObject(s)
	} else if s.lane == laneBucket && s.Response.Status == kv.StatusRetry && p.isBucketServing(s.startTime) {
		kind = laneBucket
		s.object.resetStall()
	} else if !s.SkipsBackoff || s.isLastAttempt || s.Response.Status != kv.StatusRetry || p.isRangeStalled(s.Request.RangeID) {
		return false
	}
	if s.state = stateDeferred; kind == laneRetry {
		s.object = nil
	}
	heap.Push(&p.lanes[kind].deferred, s)
	return true
}

// isBucketServing reports whether laneBucket has had a success after startTime and within stallTimeout. A read that timed out
// meanwhile has queued behind those of other nodes, so it gets another Timeout.
func (p *Pipeline) isBucketServing(startTime time.Time) bool {
	successTime := p.lanes[laneBucket].successTime
	return p.options.Timeout != 0 && successTime.After(startTime) && time.Since(successTime) < stallTimeout || p.updateBacklogTime()
}

// updateBacklogTime reports whether the node's reads succeed only after half of Timeout, so that all those of one pipeline may still be queued.
func (p *Pipeline) updateBacklogTime() bool {
	now := time.Now()
	isBehind := p.options.Timeout != 0 && p.options.BucketWindow.IsServingBacklog(now, stallTimeout, p.options.Timeout/2)
	if isBehind {
		p.backlogTime = now
	}
	return isBehind
}

// isBehindDroppedValue reports whether a further value of the command would be dropped, as an earlier one was.
func (p *Pipeline) isBehindDroppedValue(c *command) bool {
	if len(p.ready) == 0 || !p.ready[0].hasResult {
		return false
	}
	first := p.ready[0].command
	return first.index < c.index || first == c && c.isBackpressured
}

// startDeferredSteps is startSteps for a later lane. A step's timeout runs only while its lane has no success,
// so an outage takes one timeout however many steps wait, and a throttled bucket fails none.
func (p *Pipeline) startDeferredSteps(kind laneKind, deadline time.Time, isExpired bool) {
	l := &p.lanes[kind]
	if len(l.deferred) == 0 {
		return
	}
	for now := time.Now(); len(l.deferred) > 0; {
		s := l.deferred[0]
		c, stepDeadline := s.command, p.getLaneDeadline(s, kind, now, deadline)
		refusal := p.findDenial(s)
		switch {
		case refusal != nil:
		case s.index >= c.limitIndex:
			refusal = &p.options.OversizeResponse
		case c.readFailure != nil:
			refusal = c.readFailure
		case kind == laneRetry && !isExpired && !l.isEnded && !now.Before(stepDeadline):
			// The reads that filled the window may belong to another range.
			heap.Pop(&l.deferred)
			s.isLastAttempt = true
			p.markReady(s)
			continue
		case isExpired || !now.Before(stepDeadline) || l.isEnded && !s.hasResult:
			if refusal = &s.Response; kind == laneBucket {
				refusal = &noBucketResponse
			}
		case p.isBehindDroppedValue(c), p.isLaneFull(kind):
			return
		case p.isObjectFull(s.object, now):
			heap.Push(&s.object.waiting, heap.Pop(&l.deferred))
			continue
		case kind == laneBucket && !p.options.BucketWindow.TryStartRead(l.inFlightCount, l.overdueCount):
			return
		}
		if heap.Pop(&l.deferred); refusal != nil {
			s.Response = *refusal
			p.releaseWaitingStep(s.object)
			p.acceptResponse(s)
			continue
		}
		if l.stallTime.IsZero() {
			l.stallTime = now
		}
		if s.startTime = now; kind == laneBucket {
			p.markCold(c)
			p.startObjectRead(s)
		}
		p.enterLane(s, kind)
		p.submitStep(s, stepDeadline)
	}
}

// getLaneDeadline returns the deadline of an attempt of s that starts at now: one timeout after the lane or its object
// began to stall, but not before that of its first attempt, unless the object has already timed out for this caller.
func (p *Pipeline) getLaneDeadline(s *Step, kind laneKind, now, deadline time.Time) time.Time {
	if p.options.Timeout == 0 {
		return deadline
	}
	stallTime := cmp.Or(p.lanes[kind].stallTime, now)
	if o := s.object; o != nil && !o.stallTime.IsZero() && o.stallTime.Before(stallTime) {
		stallTime = o.stallTime
	}
	if kind == laneBucket && stallTime.Before(p.backlogTime) {
		stallTime = p.backlogTime
	}
	stepDeadline := stallTime.Add(p.options.Timeout)
	if kind == laneBucket && p.isObjectStalled(s) {
		stepDeadline = stallTime.Add(max(minStalledTimeout, 2*p.options.BucketWindow.GetPeakLatency()))
	} else if stepDeadline.Before(s.Deadline) {
		stepDeadline = s.Deadline
	}
	if deadline.Before(stepDeadline) {
		return deadline
	}
	return stepDeadline
}

// retryQueuedReads gives the queue of laneRetry one more attempt in laneFirst before a shared deadline, since the reads that
// fill the window may belong to another range. A read that fails again returns to the queue.
func (p *Pipeline) retryQueuedReads() {
	p.hasRetriedQueue = true
	for l := &p.lanes[laneRetry]; len(l.deferred) > 0 && !l.isEnded; {
		p.markReady(heap.Pop(&l.deferred).(*Step))
	}
}

// mayRenewWait reports whether a wait for memory that cold commands hold gets another Timeout, since they are making progress.
func (o *Options) mayRenewWait() bool {
	isStopping := o.GetStopDeadline != nil && !o.GetStopDeadline().IsZero()
	return !isStopping && time.Since(o.BucketWindow.GetSuccessTime()) < o.Timeout && (o.IsAbandoned == nil || !o.IsAbandoned())
}
