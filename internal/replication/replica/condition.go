package replica

import (
	"bytes"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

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
	// admitWaiter is nil until a lookup in the tables starts.
	admitWaiter func(*kv.Call) bool
	// isEvaluated is set while an atomic write waits for the lookups of its other keys. failed is the result for this one.
	isEvaluated bool
	failed      kv.MutationSet
	// avoidsBucket is that of call, which may be reused before the host learns of the release.
	avoidsBucket bool
	// isRetaken is set if the write has yielded this key once, and so never does again.
	isRetaken bool
	// isInTables is set while group counts the lookup.
	isInTables bool
	// group is nil unless call has conditions on several keys.
	group *latchGroup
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

// acquireLatches latches all keys on which call has a condition at once, so writes cannot deadlock.
// A group that is not nil holds some of them already.
func (r *Replica) acquireLatches(call *kv.Call, group *latchGroup) {
	r.proposeBatch()
	isRetaken, count := group != nil, 0
	if !isRetaken && call.Kind == kv.KindAtomic && countConditions(call) > 1 {
		group = new(latchGroup)
	}
	cursor := call.OpenMutations()
	for cursor.Next() {
		if index, isFound := r.findLatchIndex(cursor.Key); !isFound && cursor.Condition != kv.ConditionNone {
			// The key is copied because the lookup may outlive the call.
			r.latches = slices.Insert(r.latches, index, &Latch{
				call: call, key: bytes.Clone(cursor.Key), barrier: r.group.GetStatus().LastIndex, avoidsBucket: call.AvoidsBucket, isRetaken: isRetaken, group: group,
			})
			count++
		}
	}
	r.host.AddLatchCount(count, call.AvoidsBucket)
	r.host.ScheduleProcessing()
}

func (r *Replica) releaseLatch(index int) {
	r.host.AddLatchCount(-1, r.latches[index].avoidsBucket)
	r.latches = slices.Delete(r.latches, index, index+1)
}

func (r *Replica) addWaiter(latch *Latch, call *kv.Call) {
	switch {
	case latch.isEvaluated:
		// The lookup's budget for waiters has ended, and another lookup of the write may be waiting for the bucket.
		r.refuseCall(call, kv.StatusRetry, "the key is latched by an atomic write")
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
	r.addToBatch(call, getWriteKind(call), 0)
	r.proposeBatch()
	latch.isOvertaken = true
	r.restartLatch(slices.Index(r.latches, latch))
	r.host.ScheduleProcessing()
}

// restartLatch repeats a latch's lookup after the end of the log. FinishLookup ignores the result for the replaced latch.
func (r *Replica) restartLatch(index int) {
	latch := r.latches[index]
	latch.endTableLookup()
	r.latches[index] = &Latch{
		call: latch.call, key: latch.key, barrier: r.group.GetStatus().LastIndex, isOvertaken: latch.isOvertaken, waiters: latch.waiters,
		avoidsBucket: latch.avoidsBucket, isRetaken: latch.isRetaken, group: latch.group,
	}
}

func (r *Replica) startLookups() {
	var due []*Latch
	for _, latch := range r.latches {
		if !latch.isLookingUp && !latch.isQueued() && latch.barrier <= r.applied.Index && r.writeHold == nil {
			due = append(due, latch)
		}
	}
	for _, latch := range due {
		if latch.isQueued() || r.findLatch(latch.key) != latch {
			// An earlier lookup has filled its group, or has released an atomic write that restarted it.
			continue
		}
		latch.isLookingUp = true
		if value, presence := r.searchMemtables(latch.key); presence != table.Absent {
			r.FinishLookup(latch, NewGetResponse(value, presence))
		} else {
			waiters := latch.waiters
			latch.beginTableLookup()
			latch.waiters, latch.admitWaiter = nil, r.host.StartLookup(latch, r.AcquireTables())
			for _, call := range waiters {
				r.addWaiter(latch, call)
			}
		}
	}
	r.resumeWaitersOfYieldingLatches()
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
	latch.call.Timing.Reads.AddTiming(lookup.Timing)
	if r.writeHold != nil {
		r.restartLatch(index)
		return
	}
	if latch.endTableLookup(); isLookupComplete(&lookup) {
		r.storeVersion(latch, &lookup)
	}
	if hasOtherConditionalKey(latch.call, latch.key) {
		r.finishSharedLookup(latch, &lookup)
		return
	}
	r.releaseLatch(index)
	var firstWriter *kv.Call
	var firstFailed kv.MutationSet
	calls := latch.listCalls()
	remaining := calls[:0]
	for _, call := range calls {
		if hasOtherConditionalKey(call, latch.key) {
			remaining = append(remaining, call)
		} else if r.refuseAfterLookup(call, &lookup) {
			continue
		} else if failed := evaluateConditions(call, latch.key, &lookup); failed == selectMutations(call, latch.key) || isRefusedBy(call, failed) {
			// A failure is logged too: the entry proves leadership, and its record stops a delayed attempt from succeeding later.
			r.logOutcome(call, failed)
		} else if firstWriter == nil {
			firstWriter, firstFailed = call, failed
		} else {
			remaining = append(remaining, call)
		}
	}
	if firstWriter != nil {
		r.logOutcome(firstWriter, firstFailed)
	}
	for _, call := range remaining {
		r.HandleCall(call)
	}
}

func isLookupComplete(lookup *kv.Response) bool {
	return lookup.Status == kv.StatusOK || lookup.Status == kv.StatusNotFound
}

// refuseAfterLookup completes call and returns true if its user has lost the right to it, or if it needs a lookup that failed.
func (r *Replica) refuseAfterLookup(call *kv.Call, lookup *kv.Response) bool {
	switch isConditional, denial := call.Condition != kv.ConditionNone, r.reauthorizeWrite(call); {
	case denial != nil:
		r.host.CompleteCall(call, kv.NewErrorResponse(denial))
	case isConditional && lookup.NeedsBucket() && !call.AvoidsBucket:
		// A router does not expect NeedsBucket for an attempt that may wait for the bucket.
		r.refuseCall(call, kv.StatusRetry, "the write waited for a lookup that avoided the bucket")
	case isConditional && !isLookupComplete(lookup):
		r.host.CompleteCall(call, *lookup)
	default:
		return false
	}
	return true
}

func hasOtherConditionalKey(call *kv.Call, key []byte) bool {
	cursor := call.OpenMutations()
	for cursor.Next() {
		if cursor.Condition != kv.ConditionNone && !bytes.Equal(cursor.Key, key) {
			return true
		}
	}
	return false
}

// evaluateConditions returns the mutations of key whose conditions fail. Each sees the effect of those before it.
func evaluateConditions(call *kv.Call, key []byte, lookup *kv.Response) (failed kv.MutationSet) {
	value, isPresent, cursor := lookup.Value, lookup.Status == kv.StatusOK, call.OpenMutations()
	for cursor.Next() {
		if !bytes.Equal(cursor.Key, key) {
			continue
		}
		if cursor.IsConditionMet(value, isPresent) {
			value, isPresent = cursor.Value, !cursor.IsDelete
		} else {
			failed |= 1 << cursor.Index
		}
	}
	return failed
}

// isRefusedBy reports whether the failed mutations make all of call fail. An atomic write skips its newest-wins puts instead.
func isRefusedBy(call *kv.Call, failed kv.MutationSet) bool {
	if failed == 0 || call.Kind != kv.KindAtomic {
		return failed != 0
	}
	cursor := call.OpenMutations()
	for cursor.Next() {
		if failed.Contains(cursor.Index) && !cursor.Condition.IsNewer() {
			return true
		}
	}
	return false
}

// logOutcome adds a write to the batch once its failed mutations are known.
func (r *Replica) logOutcome(call *kv.Call, failed kv.MutationSet) {
	if isRefusedBy(call, failed) && call.IsCountedDelete && r.state.Import.HoldsKey(call.Key) {
		r.addToBatch(call, rangestate.WriteDeleteAbsent, 0)
	} else if isRefusedBy(call, failed) {
		r.addToBatch(call, rangestate.WriteConditionFailed, 0)
	} else {
		r.addToBatch(call, getWriteKind(call), failed)
	}
}

// abandonLatches also drops the version cache, which is valid for as long as a latch is.
func (r *Replica) abandonLatches() {
	r.DropVersions()
	refused := map[*kv.Call]bool{}
	for _, latch := range r.latches {
		r.host.AddLatchCount(-1, latch.avoidsBucket)
		for _, call := range latch.listCalls() {
			// An atomic write can hold several latches.
			if !refused[call] {
				refused[call] = true
				r.refuseCall(call, kv.StatusRetry, "the range changed its leader or bounds")
			}
		}
	}
	r.latches = nil
}
