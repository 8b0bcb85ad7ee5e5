package replica

import (
	"bytes"
	"slices"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/table"
)

// maxLatchCount bounds a range's conditional writes in progress, since every write searches them.
const maxLatchCount = 256

// Latch keeps other writes to a key out of the log while the leader evaluates a conditional write. The log then carries only the outcome,
// so apply never reads a value that may be in object storage (I5). A latch ends with the leader's term or the range's bounds.
type Latch struct {
	call *kv.Call
	key  []byte
	// barrier is the last entry that can have written the key.
	barrier     keyspace.LogIndex
	isLookingUp bool
	isOvertaken bool
	waiters     []*kv.Call
}

// GetKey returns the key to look up.
func (l *Latch) GetKey() []byte { return l.key }

func (r *Replica) findLatch(key []byte) *Latch {
	for _, latch := range r.latches {
		if bytes.Equal(latch.key, key) {
			return latch
		}
	}
	return nil
}

func (r *Replica) acquireLatch(call *kv.Call) {
	if len(r.latches) == maxLatchCount {
		r.refuseCall(call, kv.StatusRetry, "too many conditional writes in one range")
		return
	}
	r.proposeBatch()
	// The key is copied because the lookup may outlive the call.
	r.latches = append(r.latches, &Latch{call: call, key: bytes.Clone(call.Key), barrier: r.group.GetStatus().LastIndex})
	r.host.ScheduleProcessing()
}

// bypassLatch logs an unconditional write ahead of the latch's, whose lookup may be waiting for the bucket, and repeats that lookup.
// The key is then hot, so later writes can wait their turn and the conditional write does not starve.
func (r *Replica) bypassLatch(latch *Latch, call *kv.Call) {
	r.addToBatch(call, getWriteKind(call))
	r.proposeBatch()
	// FinishLookup ignores the result for the replaced latch.
	r.latches[slices.Index(r.latches, latch)] = &Latch{
		call: latch.call, key: latch.key, barrier: r.group.GetStatus().LastIndex, isOvertaken: true, waiters: latch.waiters,
	}
	r.host.ScheduleProcessing()
}

func (r *Replica) startLookups() {
	if len(r.latches) == 0 {
		return
	}
	for _, latch := range slices.Clone(r.latches) {
		if latch.isLookingUp || latch.barrier > r.applied.Index {
			continue
		}
		latch.isLookingUp = true
		if value, presence := r.memtables.getValue(latch.key); presence != table.Absent {
			r.FinishLookup(latch, NewGetResponse(value, presence))
		} else {
			r.host.StartLookup(latch, r.AcquireTables())
		}
	}
}

// FinishLookup proposes the outcome of a conditional write. lookup is the response to a get of the latch's key.
func (r *Replica) FinishLookup(latch *Latch, lookup kv.Response) {
	index := slices.Index(r.latches, latch)
	if index < 0 {
		return
	}
	r.latches = slices.Delete(r.latches, index, index+1)
	switch call := latch.call; {
	case lookup.Status != kv.StatusOK && lookup.Status != kv.StatusNotFound:
		r.host.CompleteCall(call, lookup)
	case isConditionMet(call, lookup):
		r.addToBatch(call, getWriteKind(call))
	default:
		// A failure is logged too: the entry proves leadership, and its record stops a delayed attempt from succeeding later.
		r.addToBatch(call, rangestate.WriteConditionFailed)
	}
	for _, waiter := range latch.waiters {
		r.HandleCall(waiter)
	}
}

func isConditionMet(call *kv.Call, lookup kv.Response) bool {
	isPresent := lookup.Status == kv.StatusOK
	switch call.Condition {
	case kv.ConditionAbsent:
		return !isPresent
	case kv.ConditionEquals:
		return isPresent && bytes.Equal(lookup.Value, call.Expected)
	default:
		return isPresent
	}
}

func (r *Replica) abandonLatches() {
	for _, latch := range r.latches {
		for _, call := range append([]*kv.Call{latch.call}, latch.waiters...) {
			r.refuseCall(call, kv.StatusRetry, "the range changed its leader or bounds")
		}
	}
	r.latches = nil
}
