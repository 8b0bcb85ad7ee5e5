package multiraft

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	// memoryPerLookupTask is the part of the memory limit for each task of one kind, whose stack takes up to a sixteenth of that.
	memoryPerLookupTask = 512 << 10
	// queuedLookupFactor is how many times more latches than tasks the writes that avoid the bucket may have.
	queuedLookupFactor = 32
	minLookupTaskCount = 128
)

// lookupBudget bounds the lookups of conditional writes.
type lookupBudget struct {
	// values is the memory for the values that they read.
	values *responsebudget.Account
	// coldCallBytes is the part of the budget for calls that may be waiting for the bucket.
	coldCallBytes atomic.Int64
	// waiterBytes is the part for calls that wait for the lookup of another.
	waiterBytes atomic.Int64
	// maxTaskCount bounds coldLatchCount, and with it the tasks that may wait for the bucket. It also bounds hotTaskCount.
	maxTaskCount                  int64
	coldLatchCount, hotLatchCount atomic.Int64
	skips                         skipLimit

	mutex        sync.Mutex
	hotTaskCount int64
	queuedStarts []func()
}

func newLookupBudget(options *Options) *lookupBudget {
	return &lookupBudget{
		values:       responsebudget.NewWithin(options.MemoryBudget, options.Scheduler, options.MemoryLimit).OpenAccount(nil),
		maxTaskCount: min(max(options.MemoryLimit/memoryPerLookupTask, minLookupTaskCount), nodeapi.MaxActiveReadCount/4),
	}
}

func (s *hostedReplica) HasLatchCapacity(avoidsBucket bool) bool {
	b := s.worker.manager.lookups
	if avoidsBucket {
		return b.hotLatchCount.Load() < queuedLookupFactor*b.maxTaskCount
	}
	return b.coldLatchCount.Load() < b.maxTaskCount
}

func (s *hostedReplica) AddLatchCount(delta int, avoidsBucket bool) {
	if b := s.worker.manager.lookups; avoidsBucket {
		b.hotLatchCount.Add(int64(delta))
	} else {
		b.coldLatchCount.Add(int64(delta))
	}
}

// startHotTask calls start now, or in a later finishHotTask.
func (b *lookupBudget) startHotTask(start func()) {
	b.mutex.Lock()
	if b.hotTaskCount == b.maxTaskCount {
		b.queuedStarts = append(b.queuedStarts, start)
		b.mutex.Unlock()
		return
	}
	b.hotTaskCount++
	b.mutex.Unlock()
	start()
}

func (b *lookupBudget) finishHotTask() {
	b.mutex.Lock()
	if len(b.queuedStarts) == 0 {
		b.hotTaskCount--
		b.mutex.Unlock()
		return
	}
	start := b.queuedStarts[0]
	b.queuedStarts[0], b.queuedStarts = nil, b.queuedStarts[1:]
	b.mutex.Unlock()
	start()
}

// lookupMemory is the kv.ResponseMemory of one lookup. It also keeps writes that wait for the bucket from filling the
// budget for calls, which would refuse the writes of hot keys.
type lookupMemory struct {
	*responsebudget.Reservation
	budget                      *lookupBudget
	callBytes, maxColdCallBytes int64
	// waiterBytes is guarded by the worker's mutex until the lookup has finished.
	waiterBytes int64
	isCold      bool
}

// getLookupCallBytes adds the expected value. In getCallBytes, that of one waiting call could exceed a small budget,
// which would refuse all other writes.
func getLookupCallBytes(call *kv.Call) int64 { return getCallBytes(call) + int64(len(call.Expected)) }

func (l *lookupMemory) Reserve(size int, isCold bool) bool {
	if isCold && !l.isCold {
		l.isCold = true
		if l.budget.coldCallBytes.Add(l.callBytes) > max(l.maxColdCallBytes, l.callBytes) {
			return false
		}
	}
	return l.Reservation.Reserve(size, isCold)
}

// admitWaiter has a budget of its own, so that the waiters of one key do not keep other keys from their lookups.
func (l *lookupMemory) admitWaiter(call *kv.Call) bool {
	byteCount := getLookupCallBytes(call)
	if l.budget.waiterBytes.Add(byteCount) > l.maxColdCallBytes/2 {
		l.budget.waiterBytes.Add(-byteCount)
		return false
	}
	l.waiterBytes += byteCount
	return true
}

func (l *lookupMemory) Release() {
	if l.Reservation.Release(); l.isCold {
		l.budget.coldCallBytes.Add(-l.callBytes)
	}
}

func (s *hostedReplica) StartLookup(latch *replica.Latch, view replica.View) (admitWaiter func(*kv.Call) bool) {
	m, avoidsBucket := s.worker.manager, latch.GetCall().AvoidsBucket
	m.metrics.conditionLookups.Inc()
	memory := &lookupMemory{
		Reservation: m.lookups.values.NewReservation(), budget: m.lookups,
		callBytes: getLookupCallBytes(latch.GetCall()), maxColdCallBytes: min(m.getCallBudgets()) / 2,
	}
	finishLookup := func(lookup kv.Response) {
		s.runWithReplica(func(r *replica.Replica) { r.FinishLookup(latch, lookup) })
		m.lookups.waiterBytes.Add(-memory.waiterBytes)
		if memory.Release(); avoidsBucket {
			m.lookups.finishHotTask()
		}
	}
	readValue := func() (kv.Response, error) {
		for deadline := m.getDeadline(responsebudget.QueueTimeout); ; {
			response, err := m.getRangeReader().GetValue(view, latch.GetKey(), memory, avoidsBucket)
			if avoidsBucket && response.IsCold && errors.Is(err, table.ErrNotAdmitted) {
				// Lookups that wait for the bucket may hold the memory.
				return kv.NeedsBucketResponse, nil
			}
			if !errors.Is(err, table.ErrNotAdmitted) || !memory.PrepareRepeat()(deadline) {
				return response, err
			}
		}
	}
	if start := func() { s.newReadTask(view).startRead(finishLookup, readValue) }; avoidsBucket {
		m.lookups.startHotTask(start)
	} else {
		start()
	}
	return memory.admitWaiter
}

func (*lookupMemory) IsAbandoned() bool { return false }
