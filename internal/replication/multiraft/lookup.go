package multiraft

import (
	"errors"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// lookupBudget bounds the lookups of conditional writes.
type lookupBudget struct {
	// values is the memory for the values that they read.
	values *responsebudget.Account
	// coldCallBytes is the part of the budget for calls that may be waiting for the bucket.
	coldCallBytes atomic.Int64
	// waiterBytes is the part for calls that wait for the lookup of another.
	waiterBytes atomic.Int64
}

func newLookupBudget(options *Options) *lookupBudget {
	return &lookupBudget{values: responsebudget.New(options.Scheduler, options.MemoryLimit).OpenAccount(nil)}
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
		memory.Release()
	}
	s.newReadTask(view).startRead(finishLookup, func() (kv.Response, error) {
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
	})
	return memory.admitWaiter
}

func (*lookupMemory) IsAbandoned() bool { return false }
