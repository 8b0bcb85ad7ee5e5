package pipeline

import (
	"container/heap"
	"context"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

const (
	tickInterval = auth.RightsCheckInterval
	// A step is slow after slowTickCount ticks. A slow write leaves the window, so that it does not delay the others.
	slowTickCount = 2
	// maxWriteCount bounds the writes in the window. Their responses are small.
	maxWriteCount = 4096
)

var (
	// StoppingResponse is the result of an operation that could not start before the end of a stop's grace.
	StoppingResponse = kv.Response{Status: kv.StatusRetry, Message: "the node is stopping"}
	expiredResponse  = kv.Response{Status: kv.StatusRetry, Message: "the request was not sent before the deadline"}
	noBucketResponse = kv.Response{Status: kv.StatusRetry, Message: "the key was not read from the bucket in time"}
)

type runState struct {
	isRunning bool
	// headIndex is that of the first undelivered command.
	headIndex  int
	writeCount int // in the window
	lanes      [laneCount]lane
	tickState
	// pinQueue has the steps whose values were reserved because they could not be pinned. pinnedSize is the sum over all commands.
	pinQueue   []*Step
	pinnedSize int
	// isHeadSlow is set while a first attempt of the first undelivered command has lasted yieldTickCount ticks.
	isHeadSlow, needsFlush, isWaitingForMemory bool
	// rereadTime, unless it is zero, is when the slow steps must end, so that dropped values can be read before the shared deadline.
	rereadTime, sharedDeadline time.Time
	// backlogTime is when updateBacklogTime last reported true. No timeout of laneBucket starts earlier.
	backlogTime time.Time
	// isRestarting ends the only command without a delivery.
	isRestarting bool
	// hasRetriedQueue is set by retryQueuedReads.
	hasRetriedQueue bool
	outputState
	objectState
	earlierStalls earlierStalls
}

// Run delivers every command. After a stop's grace, those that have not started get StoppingResponse.
func (p *Pipeline) Run(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runState = runState{isRunning: true}
	p.updateRightsVersion()
	p.loadEarlierStalls()
	if p.options.skipsLaterLanes {
		p.endLaterLanes()
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		p.sharedDeadline = deadline
		p.rereadTime = deadline.Add(-min(time.Until(deadline)/4, maxRereadDuration) - tickInterval)
	}
	if p.timer == nil {
		p.timer = time.AfterFunc(tickInterval, p.runTick)
	} else {
		p.timer.Reset(tickInterval)
	}
	for done := ctx.Done(); p.headIndex < len(p.commands); {
		head := p.commands[p.headIndex]
		if head.pendingCount == 0 && p.isRestarting {
			break
		} else if head.pendingCount == 0 {
			p.deliverCommand(head)
			p.pinQueuedValues()
			continue
		}
		deadline, isStopping := p.options.getDeadline(ctx)
		p.yieldMemory(head)
		p.releaseHeldWrites()
		needsMemory := p.startSteps(ctx, deadline, isStopping)
		switch {
		case len(p.submitted) > 0:
			p.runUnlocked(func() { p.options.Router.Submit(p.submitted...) })
			p.submitted = p.submitted[:0]
		case needsMemory:
			p.waitForMemory(head, deadline)
		case head.pendingCount == 0:
		case p.isHeld(head):
			p.waitForOutput(head)
		case p.needsFlush && p.options.Flush != nil:
			p.needsFlush = false
			p.runUnlocked(p.options.Flush)
		default:
			p.mutex.Unlock()
			select {
			case <-p.wakeup:
				p.mutex.Lock()
			case <-done:
				done = nil
				p.mutex.Lock()
				p.cancelSteps(p.steps)
			}
		}
	}
	for _, c := range p.commands[p.headIndex:] {
		p.releaseMemory(c)
		p.releasePins(c)
	}
	p.isRunning, p.pinQueue, p.objectState = false, nil, objectState{}
	p.timer.Stop()
}

func (p *Pipeline) runUnlocked(run func()) {
	p.mutex.Unlock()
	defer p.mutex.Lock()
	run()
}

func (p *Pipeline) notifyRun() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

// IsStopGraceOver reports whether a stopping node refuses further commands, which would have too little of timeout before stopDeadline.
func IsStopGraceOver(stopDeadline time.Time, timeout time.Duration) bool {
	return !stopDeadline.IsZero() && time.Now().After(GetStopGraceEnd(stopDeadline, timeout))
}

// GetStopGraceEnd returns the time after which IsStopGraceOver is true.
func GetStopGraceEnd(stopDeadline time.Time, timeout time.Duration) time.Time {
	return stopDeadline.Add(-timeout * 7 / 10)
}

func (o *Options) isPastStopDeadline() bool {
	if o.GetStopDeadline == nil {
		return false
	}
	stopDeadline := o.GetStopDeadline()
	return !stopDeadline.IsZero() && time.Now().After(stopDeadline)
}

// getDeadline returns the deadline of a step that starts now, and the result of IsStopGraceOver.
func (o *Options) getDeadline(ctx context.Context) (deadline time.Time, isStopping bool) {
	deadline, hasDeadline := ctx.Deadline()
	if o.Timeout != 0 && (!hasDeadline || time.Until(deadline) > o.Timeout) {
		deadline = time.Now().Add(o.Timeout)
	}
	if o.GetStopDeadline == nil {
		return deadline, false
	}
	stopDeadline := o.GetStopDeadline()
	if !stopDeadline.IsZero() && stopDeadline.Before(deadline) {
		deadline = stopDeadline
	}
	return deadline, IsStopGraceOver(stopDeadline, o.Timeout)
}

// startSteps moves ready steps to submitted, and reports whether it ended at a value of the first command that needs memory.
func (p *Pipeline) startSteps(ctx context.Context, deadline time.Time, isStopping bool) (needsMemory bool) {
	isExpired := p.isRestarting || ctx.Err() != nil || !time.Now().Before(deadline)
	p.startDeferredSteps(laneRetry, deadline, isExpired)
	p.startDeferredSteps(laneBucket, deadline, isExpired)
	for len(p.ready) > 0 {
		s := p.ready[0]
		c, isWrite := s.command, s.Request.Kind.IsWrite()
		refusal := p.options.Failures.findFailure(&s.Request)
		switch {
		case isStopping && !c.hasStarted:
			refusal = &StoppingResponse
		case s.index >= c.limitIndex:
			refusal = &p.options.OversizeResponse
		case c.readFailure != nil:
			refusal = c.readFailure
		case isWrite && p.options.UnknownKeys.containsAnyKey(&s.Request):
			refusal = &UnorderedResponse
		case refusal != nil:
		case s.hasResult && !s.isReserved() && (isExpired || c.hasWaitFailed):
			refusal = &NoMemoryResponse
		case isExpired && isStopping:
			refusal = &StoppingResponse
		case isExpired:
			refusal = &expiredResponse
		case isWrite && !p.admitWrite(s):
			continue
		case isWrite && p.writeCount >= maxWriteCount, !isWrite && p.isLaneFull(laneFirst):
			return false
		case s.hasResult && c.unattemptedCount > 0 && !c.isBackpressured:
			// The memory would be held for as long as the command's slowest key takes.
			return false
		case !p.reserveValue(s):
			return c.index == p.headIndex
		default:
			refusal = p.findDenial(s)
		}
		heap.Pop(&p.ready)
		if refusal != nil {
			s.Response = *refusal
			p.acceptResponse(s)
			continue
		}
		if s.isInWindow = isWrite; isWrite {
			p.writeCount, p.lastWriteIndex = p.writeCount+1, max(p.lastWriteIndex, c.index)
		} else {
			p.enterLane(s, laneFirst)
		}
		p.submitStep(s, deadline)
	}
	return false
}

func (p *Pipeline) submitStep(s *Step, deadline time.Time) {
	s.state, s.Deadline, s.startTick = stateInFlight, deadline, p.tickCount
	s.command.hasStarted, p.sampledSteps[getSampleIndex(s)] = true, s
	p.submitted = append(p.submitted, &s.Operation)
}

func (p *Pipeline) findDenial(s *Step) *kv.Response {
	if p.options.Authorize == nil {
		return nil
	} else if err := p.options.Authorize(&s.Request); err != nil {
		return new(kv.NewErrorResponse(err))
	}
	return nil
}

func (p *Pipeline) cancelSteps(steps []*Step) {
	for _, s := range steps {
		if s.state == stateInFlight {
			p.options.Router.Cancel(&s.Operation)
		}
	}
}

func (p *Pipeline) leaveWriteWindow(s *Step) {
	if s.isInWindow {
		p.writeCount--
	}
	s.isInWindow = false
}

func (p *Pipeline) deliverCommand(c *command) {
	for index, s := range c.steps {
		if index >= c.limitIndex {
			s.Response = p.options.OversizeResponse
		} else if s.source != s {
			s.Response, s.ValueSize = s.source.Response, s.source.ValueSize
		}
	}
	if p.releaseOutput(c); !c.isSizeProbe() {
		p.runUnlocked(func() { p.options.Deliver(c.steps) })
	}
	if p.options.Reservation == nil {
		p.releaseMemory(c)
	}
	p.releasePins(c)
	p.headIndex, p.isHeadSlow = p.headIndex+1, false
	for _, s := range c.steps {
		p.finalizeStep(s)
		s.Response.Value = nil
	}
}
