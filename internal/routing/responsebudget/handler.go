package responsebudget

import (
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// QueueTimeout ends a read's wait for memory before its router would repeat the request.
const QueueTimeout = 2 * time.Second

// Provider is a kv.Handler whose reads obey kv.Call.Memory.
type Provider interface {
	// GetResponseBudget may return nil.
	GetResponseBudget() *Budget
}

// FindBudget returns the budget of a handler, or nil.
func FindBudget(handler kv.Handler) *Budget {
	if provider, isProvider := handler.(Provider); isProvider {
		return provider.GetResponseBudget()
	}
	return nil
}

// NewHandler returns a handler that gives each get and scan a kv.Call.Memory, and repeats those that it refuses.
// If a completed call still has its Memory, the submitter releases that once the response is sent.
func (a *Account) NewHandler(next kv.Handler) kv.Handler { return &handler{account: a, next: next} }

type handler struct {
	account *Account
	next    kv.Handler

	mutex sync.Mutex
	// Each queue of refused reads has a task while it is not empty.
	smallQueue, largeQueue []*read
}

// read is a get or scan in progress.
type read struct {
	Reservation
	handler       *handler
	call          *kv.Call
	completer     kv.Completer
	deadline      time.Time
	waitForMemory func(deadline time.Time) bool
	endDelivery   func()
}

var reads = sync.Pool{New: func() any { return new(read) }}

func (h *handler) Submit(calls []*kv.Call) {
	for _, call := range calls {
		if call.Kind == kv.KindGet || call.Kind == kv.KindScan || call.IsValueMethod() {
			r := reads.Get().(*read)
			r.account, r.handler, r.call, r.completer = h.account, h, call, call.Completer
			call.Completer, call.Memory = r, r
		}
	}
	h.next.Submit(calls)
}

// CompleteCall also reserves for a value that is too small for its reader to have asked.
func (r *read) CompleteCall(call *kv.Call) {
	if call.Response.Status == kv.StatusRetry && r.HasRefusals() || !r.Reserve(len(call.Response.Value), false) {
		call.Response = kv.Response{Status: kv.StatusRetry, Message: RefusalMessage}
		r.handler.enqueueRead(r)
		return
	}
	call.Completer = r.completer
	if size := len(call.Response.Value); size > MaxUnreservedSize {
		r.endDelivery = r.BeginDelivery(size)
	} else {
		call.Memory = nil
		r.Release()
	}
	call.Completer.CompleteCall(call)
}

// Release implements kv.ResponseMemory.
func (r *read) Release() {
	if r.endDelivery != nil {
		r.endDelivery()
	} else {
		r.Reservation.Release()
	}
	*r = read{}
	reads.Put(r)
}

func (h *handler) enqueueRead(r *read) {
	scheduler, queue := h.account.budget.scheduler, &h.largeQueue
	if r.holdings[classLarge].refusedSize+r.holdings[classCold].refusedSize == 0 {
		queue = &h.smallQueue
	}
	if r.waitForMemory = r.PrepareRepeat(); r.deadline.IsZero() {
		r.deadline = scheduler.Now().Add(QueueTimeout)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if *queue = append(*queue, r); len(*queue) == 1 {
		scheduler.Go(func() { h.repeatReads(queue, r) })
	}
}

// repeatReads serves a queue, which starts with first, until it is empty.
func (h *handler) repeatReads(queue *[]*read, first *read) {
	for r := first; r != nil; r = h.dequeueRead(queue) {
		if h.account.budget.scheduler.Now().Before(r.deadline) && r.waitForMemory(r.deadline) {
			h.next.Submit([]*kv.Call{r.call})
		} else {
			r.Reservation.Release()
			r.CompleteCall(r.call)
		}
	}
}

// dequeueRead removes the first read and returns the next, or nil.
func (h *handler) dequeueRead(queue *[]*read) *read {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if *queue = (*queue)[1:]; len(*queue) > 0 {
		return (*queue)[0]
	}
	*queue = nil
	return nil
}
