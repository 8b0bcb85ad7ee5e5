package pipeline

import (
	"container/heap"
	"time"
)

// The bucket can be silent for only some objects. Their reads become overdue and leave the window of laneBucket, and their
// other keys wait in a queue for each object, so that they delay no key of another object.

// initialObjectWindow bounds the reads in flight of one object. Each success adds one.
const initialObjectWindow = 32

type objectState struct {
	// objectQueues has the objects by the ResumeKey of their NeedsBucket responses.
	objectQueues map[string]*objectQueue
	// recentReads has the attempts in laneBucket that are not overdue, oldest first, and some that have ended.
	recentReads []bucketAttempt
	// overdueDelay is the result of BucketWindow.GetOverdueDelay at the last tick, or zero before the first.
	overdueDelay time.Duration
}

type bucketAttempt struct {
	step      *Step
	startTime time.Time
}

// objectQueue is nil for a step whose leader does not name the object.
type objectQueue struct {
	id string
	// waiting is empty unless another step of the object is in flight or in the lane's queue.
	waiting                     stepHeap
	inFlightCount, successCount int
	// stallTime is the time since which the object has had reads and no success, or zero.
	stallTime time.Time
}

// assignObject follows a NeedsBucket response.
func (p *Pipeline) assignObject(s *Step) {
	objectID := s.Response.ResumeKey
	if s.object = p.objectQueues[string(objectID)]; s.object != nil || len(objectID) == 0 {
		return
	} else if p.objectQueues == nil {
		p.objectQueues = map[string]*objectQueue{}
	}
	s.object = &objectQueue{id: string(objectID)}
	p.objectQueues[s.object.id] = s.object
}

// isObjectFull allows one read of an object that is stalled, or that has had no success while other reads are overdue.
func (p *Pipeline) isObjectFull(o *objectQueue, now time.Time) bool {
	if o == nil || o.inFlightCount == 0 {
		return false
	}
	isSuspect := p.lanes[laneBucket].overdueCount > 0 && (o.successCount == 0 || now.Sub(o.stallTime) >= p.overdueDelay)
	return isSuspect || o.inFlightCount >= initialObjectWindow+o.successCount
}

func (p *Pipeline) startObjectRead(s *Step) {
	p.recentReads = append(p.recentReads, bucketAttempt{s, s.startTime})
	if o := s.object; o != nil {
		if o.inFlightCount++; o.stallTime.IsZero() {
			o.stallTime = s.startTime
		}
	}
}

func (p *Pipeline) finishObjectRead(s *Step, isSuccess bool) {
	if s.isOverdue {
		p.lanes[laneBucket].overdueCount, s.isOverdue = p.lanes[laneBucket].overdueCount-1, false
	}
	o := s.object
	if o == nil {
		return
	}
	if o.inFlightCount--; isSuccess {
		o.successCount++
		o.resetStall()
		p.releaseWaitingStep(o)
	}
	p.releaseWaitingStep(o)
}

func (o *objectQueue) resetStall() {
	if o == nil {
		return
	} else if o.stallTime = (time.Time{}); o.inFlightCount > 0 {
		o.stallTime = time.Now()
	}
}

// releaseWaitingStep returns one step of the object to the queue of laneBucket.
func (p *Pipeline) releaseWaitingStep(o *objectQueue) {
	if o != nil && len(o.waiting) > 0 {
		heap.Push(&p.lanes[laneBucket].deferred, heap.Pop(&o.waiting))
	}
}

func (p *Pipeline) markOverdueReads() {
	if len(p.recentReads) == 0 {
		return
	}
	now := time.Now()
	p.overdueDelay = p.options.BucketWindow.GetOverdueDelay(now)
	for ; len(p.recentReads) > 0; p.recentReads = p.recentReads[1:] {
		attempt := p.recentReads[0]
		if s := attempt.step; s.state != stateInFlight || s.lane != laneBucket || s.isOverdue || !s.startTime.Equal(attempt.startTime) {
			continue
		} else if now.Sub(s.startTime) < p.overdueDelay {
			return
		}
		// An object that has served another read meanwhile is only slow.
		if o := attempt.step.object; o == nil || !o.stallTime.After(attempt.startTime) {
			attempt.step.isOverdue = true
			p.lanes[laneBucket].overdueCount++
		}
	}
}
