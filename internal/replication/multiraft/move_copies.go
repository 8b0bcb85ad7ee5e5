package multiraft

import (
	"fmt"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

// A move that drops hot copies is an eviction, so the objects are checked first, and rebuilt if they are damaged (I15).

var (
	// getHeldGenerationsMethod returns the uploaded generations of a range that the callee's replica has usable copies of.
	getHeldGenerationsMethod = kv.Method[keyspace.RangeID, heldGenerations]{Name: "node.get_held_generations", IsReadOnly: true}
	// mustDelayRemovalMethod reports whether the callee has the last hot copies of an object that has not passed its check yet.
	mustDelayRemovalMethod = kv.Method[removalCheck, bool]{Name: "node.must_delay_removal", IsReadOnly: true}

	allGenerations = deletion.Map{}.RaiseSpan(keyspace.Span{}, math.MaxUint64)
)

type removalCheck struct {
	RangeID keyspace.RangeID `cbor:"1,keyasint"`
	// RemainingIDs are the nodes of the range after the move.
	RemainingIDs []keyspace.NodeID `cbor:"2,keyasint"`
}

func (m *Manager) mayDropCopies(cause nodeapi.EvictionCause, eviction nodeapi.Eviction) bool {
	return m.evictionGuard == nil || m.evictionGuard(cause, []nodeapi.Eviction{eviction})[0] == nodeapi.EvictionAllowed
}

// checkOmission covers the uploaded tables that a new replica has no room for, since their sender may be removed next.
// It waits for the checks only while the bucket works, so that a repair continues in an outage.
func (m *Manager) checkOmission(state *rangestate.State, offered *replicarecord.Hot, evictedAfter deletion.Map) error {
	cause := nodeapi.EvictionByRequest
	if m.IsBucketHealthy != nil && m.IsBucketHealthy() {
		cause = nodeapi.EvictionByAge
	}
	if offered.DiffersFromBucket || m.mayDropCopies(cause, nodeapi.Eviction{State: state, Before: offered.EvictedGenerations, After: evictedAfter}) {
		return nil
	}
	return fmt.Errorf("node %d has no room for the uploaded tables of range %d, whose objects are not checked or rebuilt yet", m.NodeID, state.Descriptor.ID)
}

func (m *Manager) getHeldGenerations(rangeID keyspace.RangeID) (held heldGenerations, _ error) {
	m.runWithUsableCopies(rangeID, func(r *replica.Replica) {
		held = heldGenerations{Evicted: r.GetHot().EvictedGenerations, Uploaded: hotlist.GetUploadedGenerations(r.GetState())}
	})
	return held, nil
}

// runWithUsableCopies calls action under the worker's mutex if the node has usable copies of the range.
func (m *Manager) runWithUsableCopies(rangeID keyspace.RangeID, action func(r *replica.Replica)) {
	if s := m.findReplica(rangeID); s != nil {
		s.runWithReplica(func(r *replica.Replica) {
			if r.GetState() != nil && !r.IsDamaged() && !r.GetHot().DiffersFromBucket {
				action(r)
			}
		})
	}
}

func (m *Manager) mustDelayRemoval(request removalCheck) (bool, error) {
	if s := m.findReplica(request.RangeID); s != nil {
		s.flushUploadedMemtables()
	}
	var state *rangestate.State
	var copies hotCopies
	m.runWithUsableCopies(request.RangeID, func(r *replica.Replica) {
		state = r.GetState()
		copies = hotCopies{state.Descriptor.Span, listUploadedTables(r.GetHot().Version, state), r.GetHot().EvictedGenerations, state.GenerationFloors}
	})
	if state == nil {
		return false, nil
	}
	liveIDs := slices.DeleteFunc(request.RemainingIDs, func(nodeID keyspace.NodeID) bool { return !m.IsNodeAlive(nodeID) })
	lastCopies := copies.selectLastCopies(slices.Concat(state.Manifest.Runs...), m.queryHeldGenerations(request.RangeID, liveIDs))
	// This waits out an outage too, in which these are the only readable copies. The guard keeps the results of its reads for the next call.
	result, err := m.startCopyCheck(nodeapi.EvictionByAge, copies, lastCopies).Wait(m.getDeadline(stepTimeout))
	mustDelay := err != nil || result.verdict != nodeapi.EvictionAllowed
	if len(result.damaged) > 0 {
		m.reportDamage(request.RangeID, &result.damaged[0])
	} else if !mustDelay {
		m.clearDamageReport(request.RangeID)
	}
	return mustDelay, nil
}

// checkOutgoingCopies fails while an outgoing voter of joint must stay, since only a member serves its copies.
// One that does not answer delays no move, and makes the check with its removed copy.
func (s *hostedReplica) checkOutgoingCopies(joint *keyspace.Descriptor, remainingIDs []keyspace.NodeID) error {
	m := s.worker.manager
	// A range without objects, such as the system range, has nothing to check.
	if state := s.getState(); state == nil || len(state.Manifest.Runs) == 0 {
		return nil
	}
	for _, member := range joint.Replicas {
		if member.Role != keyspace.RoleOutgoing || !m.IsNodeAlive(member.NodeID) {
			continue
		}
		request := removalCheck{s.rangeID, remainingIDs}
		if mustDelay, _ := router.CallNode(m.Router, mustDelayRemovalMethod, member.NodeID, request, m.getDeadline(2*stepTimeout)); mustDelay {
			return kv.NewError(kv.StatusRetry, "node %d has the last hot copies of objects of range %d that are not checked or rebuilt yet; `tierkv status` names any that is damaged", member.NodeID, s.rangeID)
		}
	}
	return nil
}
