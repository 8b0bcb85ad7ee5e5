package replica

import "github.com/curlew-grid/tierkv/internal/base/kv"

// maxGroupLookupCount bounds the tasks of one atomic write, and the values that it waits to have memory for.
const maxGroupLookupCount = 8

// latchGroup is shared by the latches of an atomic write with several conditions.
//
// While such a write waits for the bucket, a latch that is evaluated or queued yields to any other write of its key.
// The write retakes those keys after its last lookup, and evaluates them again (journal/bugs/atomic-write-blocks-hot-key.md).
// It always keeps a latch that is neither, whose lookup ends the write.
type latchGroup struct {
	// lookupCount is the number of its latches for which Latch.isInTables holds.
	lookupCount int
}

func countConditions(call *kv.Call) (count int) {
	for cursor := call.OpenMutations(); cursor.Next(); {
		if cursor.Condition != kv.ConditionNone {
			count++
		}
	}
	return count
}

func (l *Latch) beginTableLookup() {
	if l.group != nil {
		l.isInTables = true
		l.group.lookupCount++
	}
}

func (l *Latch) endTableLookup() {
	if l.isInTables {
		l.isInTables = false
		l.group.lookupCount--
	}
}

// isQueued reports whether the lookup must wait for others of its group.
func (l *Latch) isQueued() bool {
	return l.group != nil && !l.isLookingUp && l.group.lookupCount >= maxGroupLookupCount
}

func (l *Latch) canYield() bool {
	return !l.avoidsBucket && !l.isRetaken && (l.isEvaluated || l.isQueued())
}

// isYielding reports whether another write may release the latch. Earlier waiters go first.
func (l *Latch) isYielding() bool { return l.canYield() && len(l.waiters) == 0 }

// findUnyieldingLatch is findLatch for a write of key, after the release of a latch that yields to it.
func (r *Replica) findUnyieldingLatch(key []byte) *Latch {
	index, isFound := r.findLatchIndex(key)
	if !isFound {
		return nil
	} else if latch := r.latches[index]; !latch.isYielding() {
		return latch
	}
	r.releaseLatch(index)
	return nil
}

// releaseYieldingLatches releases those that other writes hold on the keys of call.
func (r *Replica) releaseYieldingLatches(call *kv.Call) {
	if len(r.latches) == 0 {
		return
	}
	for cursor := call.OpenMutations(); cursor.Next(); {
		if index, isFound := r.findLatchIndex(cursor.Key); isFound && r.latches[index].call != call && r.latches[index].isYielding() {
			r.releaseLatch(index)
		}
	}
}

func (r *Replica) resumeWaitersOfYieldingLatches() {
	var waiters []*kv.Call
	for _, latch := range r.latches {
		if len(latch.waiters) > 0 && latch.canYield() {
			waiters, latch.waiters = append(waiters, latch.waiters...), nil
		}
	}
	for _, waiter := range waiters {
		r.HandleCall(waiter)
	}
}

// groupStatus describes the conditional keys of an atomic write.
type groupStatus struct {
	failed kv.MutationSet
	// hasPendingKey: a latch is not evaluated. hasYieldedKey: the write lacks one. hasBlockedKey: another write keeps that one.
	hasPendingKey, hasYieldedKey, hasBlockedKey bool
}

func (r *Replica) getGroupStatus(call *kv.Call) (status groupStatus) {
	for cursor := call.OpenMutations(); cursor.Next() && !status.hasPendingKey; {
		if cursor.Condition == kv.ConditionNone {
			continue
		}
		if held := r.findLatch(cursor.Key); held != nil && held.call == call {
			status.failed, status.hasPendingKey = status.failed|held.failed, !held.isEvaluated
		} else {
			status.hasYieldedKey, status.hasBlockedKey = true, status.hasBlockedKey || held != nil && !held.isYielding()
		}
	}
	return status
}

// finishSharedLookup is FinishLookup for an atomic write that holds several latches. It logs the outcome once it holds all, evaluated.
func (r *Replica) finishSharedLookup(latch *Latch, lookup *kv.Response) {
	call, status := latch.call, groupStatus{}
	if isLookupComplete(lookup) {
		latch.failed, latch.isEvaluated = evaluateConditions(call, latch.key, lookup), true
		if status = r.getGroupStatus(call); status.hasPendingKey {
			r.host.ScheduleProcessing()
			return
		} else if status.hasYieldedKey && !status.hasBlockedKey {
			r.releaseYieldingLatches(call)
			r.acquireLatches(call, latch.group)
			return
		}
	}
	var waiters []*kv.Call
	for cursor := call.OpenMutations(); cursor.Next(); {
		if index, isFound := r.findLatchIndex(cursor.Key); isFound && r.latches[index].call == call {
			waiters = append(waiters, r.latches[index].waiters...)
			r.releaseLatch(index)
		}
	}
	if status.hasBlockedKey {
		// Waiting with latches could deadlock.
		r.HandleCall(call)
	} else if !r.refuseAfterLookup(call, lookup) {
		r.logOutcome(call, status.failed)
	}
	for _, waiter := range waiters {
		r.HandleCall(waiter)
	}
}
