package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/table"
)

// Latch keeps other writes to a key out of the log while the leader evaluates a conditional write. The log then carries only the outcome,
// so apply never reads a value that may be in object storage (I5). A latch ends with the leader's term or the range's bounds.
type Latch struct {
	call *kv.Call
	key  []byte
	// startTime is the argument of Host.MayHaveLostRights. It is acceptTime if call was passed by a later write or
	// queued behind an earlier latch. Otherwise it is the start of the lookup, before which call waits as if it were in the log.
	acceptTime, startTime time.Time
	// barrier is the last entry that can have written the key.
	barrier     keyspace.LogIndex
	isLookingUp bool
	isOvertaken bool
	waiters     []*kv.Call
	// admitWaiter is nil until a lookup in the tables starts.
	admitWaiter func(*kv.Call) bool
}

// GetKey returns the key to look up.
func (l *Latch) GetKey() []byte { return l.key }

// GetCall returns the write that took the latch, which is valid only until Host.StartLookup returns.
func (l *Latch) GetCall() *kv.Call { return l.call }

func (l *Latch) listCalls() []*kv.Call { return append([]*kv.Call{l.call}, l.waiters...) }

// findLatchIndex searches the latches, which are sorted by key. The host's budget for calls bounds their number.
func (r *Replica) findLatchIndex(key []byte) (int, bool) {
	return slices.BinarySearchFunc(r.latches, key, func(l *Latch, key []byte) int { return bytes.Compare(l.key, key) })
}

func (r *Replica) findLatch(key []byte) *Latch {
	if index, isFound := r.findLatchIndex(key); isFound {
		return r.latches[index]
	}
	return nil
}

func (r *Replica) acquireLatch(call *kv.Call) {
	r.proposeBatch()
	// The key is copied because the lookup may outlive the call.
	latch := &Latch{call: call, key: bytes.Clone(call.Key), acceptTime: r.host.GetTime(), barrier: r.group.GetStatus().LastIndex}
	index, _ := r.findLatchIndex(call.Key)
	r.latches = slices.Insert(r.latches, index, latch)
	r.host.ScheduleProcessing()
}

func (r *Replica) addWaiter(latch *Latch, call *kv.Call) {
	switch {
	case latch.admitWaiter != nil && call.AvoidsBucket && !latch.call.AvoidsBucket:
		r.host.CompleteCall(call, kv.NeedsBucketResponse)
	case latch.admitWaiter == nil || latch.admitWaiter(call):
		latch.waiters = append(latch.waiters, call)
	default:
		r.refuseCall(call, kv.StatusRetry, "too many writes are waiting for the lookups of conditional writes")
	}
}

// bypassLatch logs an unconditional write ahead of the latch's, whose lookup may be waiting for the bucket, and repeats that lookup.
// The key is then hot, so later writes can wait their turn and the conditional write does not starve.
func (r *Replica) bypassLatch(latch *Latch, call *kv.Call) {
	r.addToBatch(call, getWriteKind(call))
	r.proposeBatch()
	latch.isOvertaken = true
	r.restartLatch(slices.Index(r.latches, latch))
	r.host.ScheduleProcessing()
}

// restartLatch repeats a latch's lookup after the end of the log. FinishLookup ignores the result for the replaced latch.
func (r *Replica) restartLatch(index int) {
	latch := r.latches[index]
	r.latches[index] = &Latch{
		call: latch.call, key: latch.key, acceptTime: latch.acceptTime, startTime: latch.acceptTime,
		barrier: r.group.GetStatus().LastIndex, isOvertaken: latch.isOvertaken, waiters: latch.waiters,
	}
}

func (r *Replica) startLookups() {
	var due []*Latch
	for _, latch := range r.latches {
		if !latch.isLookingUp && latch.barrier <= r.applied.Index {
			due = append(due, latch)
		}
	}
	for _, latch := range due {
		latch.isLookingUp, latch.startTime = true, cmp.Or(latch.startTime, r.host.GetTime())
		if value, presence := r.searchMemtables(latch.key); presence != table.Absent {
			r.FinishLookup(latch, NewGetResponse(value, presence))
		} else {
			waiters := latch.waiters
			latch.waiters, latch.admitWaiter = nil, r.host.StartLookup(latch, r.AcquireTables())
			for _, call := range waiters {
				r.addWaiter(latch, call)
			}
		}
	}
}

// FinishLookup proposes the outcomes of a latch's writes. lookup is the response to a get of the latch's key.
//
// The writes are concurrent, so all whose condition fails go first, together. Those that follow the first success
// need another lookup: apply ignores that write if it is a retry.
func (r *Replica) FinishLookup(latch *Latch, lookup kv.Response) {
	index, isFound := r.findLatchIndex(latch.key)
	if !isFound || r.latches[index] != latch {
		return
	}
	r.latches = slices.Delete(r.latches, index, index+1)
	calls := latch.listCalls()
	haveUsersChanged := r.host.MayHaveLostRights(latch.startTime)
	remaining := calls[:0]
	for _, call := range calls {
		switch isConditional, denial := call.Condition != kv.ConditionNone, r.reauthorizeWrite(call); {
		case denial != nil:
			r.host.CompleteCall(call, kv.NewErrorResponse(denial))
		case haveUsersChanged && call.Authorization == nil:
			r.refuseCall(call, kv.StatusRetry, "the users changed while the write waited")
		case isConditional && lookup.NeedsBucket() && !call.AvoidsBucket:
			// The router of an earlier release would not retry after lookup.
			r.refuseCall(call, kv.StatusRetry, "the write waited for a lookup that avoided the bucket")
		case isConditional && lookup.Status != kv.StatusOK && lookup.Status != kv.StatusNotFound:
			r.host.CompleteCall(call, lookup)
		case isConditional && !isConditionMet(call, lookup):
			// A failure is logged too: the entry proves leadership, and its record stops a delayed attempt from succeeding later.
			r.addToBatch(call, rangestate.WriteConditionFailed)
		default:
			remaining = append(remaining, call)
		}
	}
	if len(remaining) == 0 {
		return
	}
	r.addToBatch(remaining[0], getWriteKind(remaining[0]))
	for _, call := range remaining[1:] {
		r.HandleCall(call)
	}
	// After haveUsersChanged, no call remains to which the wait applies, and it would refuse all later ones.
	if next := r.findLatch(latch.key); next != nil && !haveUsersChanged {
		next.acceptTime, next.startTime = latch.acceptTime, latch.acceptTime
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
		for _, call := range latch.listCalls() {
			r.refuseCall(call, kv.StatusRetry, "the range changed its leader or bounds")
		}
	}
	r.latches = nil
}
