package lastcopy

import (
	"fmt"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

// A move that drops hot copies is an eviction, so the objects are checked first, and rebuilt if they are damaged (I15).

var (
	// getHeldGenerationsMethod returns the uploaded generations of a range that the callee's replica has usable copies
	// of.
	getHeldGenerationsMethod = kv.NewQuery[keyspace.RangeID, heldGenerations](
		"node.get_held_generations", kv.ForNodes, kv.MetadataMemory)
	// mustDelayRemovalMethod reports whether the callee has the last hot copies of an object that has not passed its
	// check yet.
	mustDelayRemovalMethod = kv.NewQuery[removalCheck, bool](
		"node.must_delay_removal", kv.ForNodes, kv.MetadataMemory)

	allGenerations = deletion.Map{}.RaiseSpan(keyspace.Span{}, math.MaxUint64)
)

type removalCheck struct {
	RangeID keyspace.RangeID `cbor:"1,keyasint"`
	// RemainingIDs are the nodes of the range after the move.
	RemainingIDs []keyspace.NodeID `cbor:"2,keyasint"`
}

// CheckOmission covers the uploaded tables that a new replica has no room for, since their sender may be removed next.
// It waits for the checks only while the bucket works, so that a repair continues in an outage.
func (k *Keeper) CheckOmission(state *rangestate.State, offered *replicarecord.Hot, evictedAfter deletion.Map) error {
	if offered.DiffersFromBucket {
		return nil
	}
	cause := CauseRequest
	if k.isBucketHealthy() {
		cause = CauseAge
	}
	eviction := Eviction{
		Span: state.Descriptor.Span, Cold: state.Manifest, Before: offered.EvictedGenerations, After: evictedAfter,
	}
	if k.judgeEvictions(cause, []Eviction{eviction})[0].Verdict == VerdictAllowed {
		return nil
	}
	return fmt.Errorf("node %d has no room for the uploaded tables of range %d, "+
		"whose objects are not checked or rebuilt yet", k.NodeID, state.Descriptor.ID)
}

func (k *Keeper) getHeldGenerations(rangeID keyspace.RangeID) (heldGenerations, error) {
	status, isUsable := k.findUsableCopies(rangeID)
	if !isUsable {
		return heldGenerations{}, nil
	}
	uploaded := hotlist.GetUploadedGenerations(status.State)
	return heldGenerations{Evicted: status.Hot.EvictedGenerations, Uploaded: uploaded}, nil
}

// findUsableCopies returns the status of the range's local replica if a rebuild may read its tables.
func (k *Keeper) findUsableCopies(rangeID keyspace.RangeID) (ReplicaStatus, bool) {
	holder, isFound := k.Host.FindReplica(rangeID)
	if !isFound {
		return ReplicaStatus{}, false
	}
	status, hasData := holder.GetStatus()
	return status, hasData && !status.IsDamaged && !status.Hot.DiffersFromBucket
}

func (k *Keeper) mustDelayRemoval(request removalCheck) (bool, error) {
	if holder, isFound := k.Host.FindReplica(request.RangeID); isFound {
		FlushUploadedMemtables(holder)
	}
	status, isUsable := k.findUsableCopies(request.RangeID)
	if !isUsable {
		return false, nil
	}
	state := status.State
	copies := hotCopies{
		span: state.Descriptor.Span, tables: listUploadedTables(status.Hot.Version, state),
		evicted: status.Hot.EvictedGenerations, floors: state.GenerationFloors,
	}
	liveIDs := slices.DeleteFunc(request.RemainingIDs, func(id keyspace.NodeID) bool { return !k.Host.IsNodeAlive(id) })
	remaining := k.queryHeldGenerations(request.RangeID, liveIDs)
	lastCopies := copies.selectLastCopies(slices.Concat(state.Manifest.Runs...), remaining)
	// This waits out an outage too, in which these are the only readable copies.
	// The inspector keeps the results of its reads for the next call.
	result, err := k.startCopyCheck(CauseAge, copies, lastCopies).Wait(k.getDeadline(callTimeout))
	mustDelay := err != nil || result.Verdict != VerdictAllowed
	if len(result.damaged) > 0 {
		k.reportDamage(request.RangeID, &result.damaged[0])
	} else if !mustDelay {
		k.clearDamageReport(request.RangeID)
	}
	return mustDelay, nil
}

// CheckOutgoingCopies fails while an outgoing voter of joint must stay, since only a member serves its copies.
// One that does not answer delays no move, and makes the check with its removed copy.
func (k *Keeper) CheckOutgoingCopies(joint *keyspace.Descriptor, remainingIDs []keyspace.NodeID) error {
	for _, member := range joint.Replicas {
		if member.Role != keyspace.RoleOutgoing || !k.Host.IsNodeAlive(member.NodeID) {
			continue
		}
		request := removalCheck{joint.ID, remainingIDs}
		deadline := k.getDeadline(2 * callTimeout)
		mustDelay, _ := router.CallNode(k.Router, mustDelayRemovalMethod, member.NodeID, request, deadline)
		if mustDelay {
			return kv.NewError(kv.StatusRetry, "node %d has the last hot copies of objects of range %d that are "+
				"not checked or rebuilt yet; `tierkv status` names any that is damaged", member.NodeID, joint.ID)
		}
	}
	return nil
}
