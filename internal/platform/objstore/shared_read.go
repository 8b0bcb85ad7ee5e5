package objstore

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// errSuperseded ends the retries of a read whose hedge has succeeded.
var errSuperseded = errors.New("the read already has its result")

// ReadOwner is told of a SharedRead's progress.
type ReadOwner interface {
	// FinishRead runs once, before any Wait returns the result.
	FinishRead(data []byte, err error)
	// RecycleRead runs once all tasks and holders are done. The SharedRead may then be started again.
	RecycleRead()
}

// SharedRead is a Client.Read on its own task, which outlives waiters that time out. It allocates nothing when it is
// reused. A waiter sends the hedge, so a read that needs none takes no further task.
type SharedRead struct {
	request ReadRequest
	verify  Verifier
	owner   ReadOwner
	// call is copied by each task.
	call      call
	hedgeTime time.Time
	result    sched.Future[[]byte]
	data      []byte
	task      func() // the method value of runAttempts

	// holdCount counts the holders and the tasks.
	holdCount                       atomic.Int32
	isSending, hasHedge, isFinished atomic.Bool
}

// Start begins the read, and gives the caller a hold on it. It never blocks. owner may be nil if that is not released.
func (r *SharedRead) Start(client *Client, request ReadRequest, verify Verifier, deadline time.Time, owner ReadOwner) {
	r.verify = verify
	r.request, r.owner, r.call = request, owner, client.beginCall(request.Priority, deadline)
	r.call.objectName = request.Name
	if request.IsHedged {
		r.hedgeTime = client.scheduler.Now().Add(client.hedging.beginRequest())
	}
	r.result.Reset(client.scheduler)
	r.holdCount.Store(2)
	r.hasHedge.Store(false)
	r.isFinished.Store(false)
	if r.task == nil {
		r.task = r.runAttempts
	}
	client.scheduler.Go(r.task)
}

// Acquire adds a hold to a read whose FinishRead has not returned.
func (r *SharedRead) Acquire() { r.holdCount.Add(1) }

// Release ends a holder's use of the read and its bytes. Only if all holders call it is the memory reused.
func (r *SharedRead) Release() {
	if r.holdCount.Add(-1) == 0 {
		RecycleBuffer(r.data)
		r.data = nil
		r.result.Reset(nil)
		r.owner.RecycleRead()
	}
}

// HasResult reports whether Wait would not block.
func (r *SharedRead) HasResult() bool { return r.result.IsResolved() }

// Wait returns the verified bytes, which the holders share. A zero deadline never passes.
func (r *SharedRead) Wait(deadline time.Time) ([]byte, error) {
	if r.request.IsHedged && (deadline.IsZero() || r.hedgeTime.Before(deadline)) {
		if _, _ = r.result.Wait(r.hedgeTime); !r.isFinished.Load() {
			r.startHedge()
		}
	}
	data, err := r.result.Wait(deadline)
	if err != nil && !r.HasResult() {
		err = fmt.Errorf("read object %q: %w", r.request.Name, err)
	}
	return data, err
}

func (r *SharedRead) runAttempts() {
	call := r.call
	r.finishRead(call.readVerified(r.request, r.verify, func() ([]byte, error) {
		if r.isFinished.Load() {
			return nil, errSuperseded
		}
		slot, isAdmitted := call.acquireSlot()
		if !isAdmitted {
			return nil, errLimiterTimeout
		}
		r.isSending.Store(true)
		defer r.isSending.Store(false)
		return r.sendGet(call, slot)
	}))
	r.Release()
}

// startHedge sends a second GET if one is in flight. The slower runs to its end, which keeps its connection and gives
// the latency samples an unbiased tail.
func (r *SharedRead) startHedge() {
	client := r.call.client
	if !r.isSending.Load() || r.hasHedge.Swap(true) || !client.hedging.takeBudget() {
		return
	}
	slot, isAdmitted := client.limiter.tryAcquireSlot(r.request.Priority, r.request.Name)
	if !isAdmitted {
		return
	}
	client.hedgeCount.Inc()
	r.Acquire()
	client.scheduler.Go(func() {
		if data, err := r.sendGet(r.call, slot); err == nil && r.verify(data) == nil {
			r.finishRead(data, nil)
		}
		r.Release()
	})
}

// sendGet releases slot.
func (r *SharedRead) sendGet(call call, slot requestSlot) (data []byte, err error) {
	client, request := call.client, &r.request
	startTime := client.scheduler.Now()
	err = call.sendAdmitted(slot, OperationGet, max(request.Length, 0), func(deadline time.Time) error {
		data, err = client.store.Get(request.Name, request.Offset, request.Length, deadline)
		return err
	})
	if err == nil && request.IsHedged {
		client.hedging.recordLatency(client.scheduler.Now().Sub(startTime))
	}
	return data, err
}

func (r *SharedRead) finishRead(data []byte, err error) {
	if r.isFinished.Swap(true) {
		RecycleBuffer(data)
		return
	}
	if r.data = data; r.owner != nil {
		r.owner.FinishRead(data, err)
	}
	r.result.Resolve(data, err)
}
