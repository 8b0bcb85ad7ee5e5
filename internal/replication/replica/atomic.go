package replica

import (
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// dividedGroupResponse refuses an atomic write between the change of a rule and the realignment of the boundaries.
var dividedGroupResponse = kv.Response{Status: kv.StatusRetry, Message: "a range boundary still divides the key group"}

// checkAtomicOrNewer holds the part of checkAdmission for atomic and newest-wins writes.
func (r *Replica) checkAtomicOrNewer(call *kv.Call) kv.Response {
	if call.Kind != kv.KindAtomic {
		return kv.Response{}
	}
	group, cursor, ownsAllKeys := r.getKeyGroups().FindGroup(call.Key), call.OpenMutations(), true
	for cursor.Next() {
		if err := keygroup.CheckMember(group, cursor.Key); err != nil {
			return kv.Response{Status: kv.StatusInvalid, Message: err.Error()}
		}
		ownsAllKeys = ownsAllKeys && (cursor.Index == 0 || r.scope.Span.Contains(cursor.Key))
	}
	if !ownsAllKeys {
		return dividedGroupResponse
	}
	return kv.Response{}
}

func (r *Replica) getKeyGroups() keygroup.Rules {
	if r.options.GetKeyGroups == nil {
		return nil
	}
	return r.options.GetKeyGroups()
}

// newWriteResponse returns the response to a write whose outcome the deduplicator holds.
func (r *Replica) newWriteResponse(call *kv.Call, status kv.Status) kv.Response {
	if call.Kind != kv.KindAtomic || status != kv.StatusOK {
		return kv.Response{Status: status}
	}
	if call.DeduplicationTime < r.deduplicator.GetHorizon() {
		// The records of its skipped mutations may have expired before its own.
		return kv.Response{Status: kv.StatusStampExpired, DeduplicationTime: r.getFreshStamp()}
	}
	return kv.NewAtomicResponse(r.deduplicator.FindSkipped(&call.Request))
}

// findBlockingLatch returns a latch on any key of call for which it must wait.
func (r *Replica) findBlockingLatch(call *kv.Call) *Latch {
	if len(r.latches) == 0 {
		return nil
	}
	cursor := call.OpenMutations()
	for cursor.Next() {
		if latch := r.findLatch(cursor.Key); latch != nil && !latch.isYielding() && (cursor.Condition != kv.ConditionNone || latch.isOvertaken) {
			return latch
		}
	}
	return nil
}

// handleCheckedWrite takes an admitted write that is conditional or atomic.
func (r *Replica) handleCheckedWrite(call *kv.Call) {
	if latch := r.findBlockingLatch(call); latch != nil {
		r.addWaiter(latch, call)
		return
	}
	r.releaseYieldingLatches(call)
	if failed, isDecided := r.decideFromVersions(call); isDecided {
		r.logOutcome(call, failed)
	} else if r.host.HasLatchCapacity(call.AvoidsBucket) {
		r.acquireLatches(call, nil)
	} else {
		r.refuseCall(call, kv.StatusRetry, "too many conditional writes are waiting for their lookups")
	}
}

// overtakeLatches is bypassLatch for an atomic write that is in the batch.
func (r *Replica) overtakeLatches(call *kv.Call) {
	var indexes []int
	cursor := call.OpenMutations()
	for cursor.Next() {
		if index, isFound := r.findLatchIndex(cursor.Key); isFound {
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		// This may complete call.
		r.proposeBatch()
		r.latches[index].isOvertaken = true
		r.restartLatch(index)
	}
}
