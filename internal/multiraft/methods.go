package multiraft

import (
	"errors"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/router"
)

// stepTimeout bounds one wait inside a method or driver. The router or the driver then tries again.
const stepTimeout = 2 * time.Second

func (m *Manager) registerMethods() {
	registerSlotMethod(m, nodeapi.DescribeRange, (*slot).describeRange)
	registerSlotMethod(m, nodeapi.SplitRange, (*slot).splitAndRecord)
	registerSlotMethod(m, nodeapi.MergeRange, (*slot).mergeAndRecord)
	registerSlotMethod(m, nodeapi.ChangeReplicas, (*slot).moveAndRecord)
	registerSlotMethod(m, nodeapi.TransferLeadership, (*slot).transferLeadership)
	registerSlotMethod(m, setFrozenMethod, (*slot).setFrozen)
	registerSlotMethod(m, repairReplicaMethod, (*slot).repairReplica)
	registerSlotMethod(m, listTermStartsMethod, (*slot).listTermStarts)
	nodeapi.RegisterRangeMethod(m.methods, findLeavingNodeMethod, findLeavingNode)
	nodeapi.RegisterNodeMethod(m.methods, nodeapi.EvictSpan, m.evictSpan)
	nodeapi.RegisterNodeMethod(m.methods, listLagsMethod, m.listLags)
	nodeapi.RegisterNodeMethod(m.methods, getEvidenceMethod, m.getEvidence)
	nodeapi.RegisterNodeMethod(m.methods, flushRangeMethod, m.flushRange)
	nodeapi.RegisterNodeMethod(m.methods, awaitFrozenMethod, m.awaitFrozen)
	nodeapi.RegisterNodeMethod(m.methods, installSnapshotMethod, m.installSnapshot)
	nodeapi.RegisterNodeMethod(m.methods, readSnapshotMethod, m.readSnapshot)
}

// registerSlotMethod serves a range method that plans each step from the current state, so that a refused step is worth a retry.
func registerSlotMethod[Request, Response any](m *Manager, method kv.Method[Request, Response], handle func(*slot, nodeapi.RangeTarget, Request) (Response, error)) {
	nodeapi.RegisterRangeMethod(m.methods, method, func(target nodeapi.RangeTarget, request Request) (response Response, err error) {
		s := m.findSlot(target.State.Descriptor.ID)
		if s == nil {
			return response, newNotLeaderError(target.State.Descriptor.ID)
		}
		if response, err = handle(s, target, request); errors.Is(err, rangestate.ErrRefused) {
			err = kv.NewError(kv.StatusRetry, "%v", err)
		}
		return response, err
	})
}

func (s *slot) runMethod(call *kv.Call, state *rangestate.State) {
	m := s.worker.manager
	response := RunMethod(m.methods, call, nodeapi.RangeTarget{Key: keyspace.Key(call.Key), State: state})
	if response.Status == kv.StatusNotLeader {
		response.Route = m.Directory.Find(call.Key)
	}
	call.Response = response
	m.deliverResponses(call)
}

// RunMethod runs the handler of a method call. It blocks.
func RunMethod(methods *nodeapi.Registry, call *kv.Call, target nodeapi.RangeTarget) kv.Response {
	handle, isFound := methods.FindHandler(call.Kind, call.Method)
	if !isFound {
		return kv.NewErrorResponse(kv.NewError(kv.StatusInvalid, "unknown method %q", call.Method))
	}
	value, err := handle(target, call.Value)
	if err != nil {
		return kv.NewErrorResponse(err)
	}
	return kv.Response{Value: value, IsRecyclable: true}
}

func (s *slot) describeRange(target nodeapi.RangeTarget, _ kv.Empty) (kv.Route, error) {
	return s.getLeaderRoute(target.State)
}

func (s *slot) getLeaderRoute(state *rangestate.State) (kv.Route, error) {
	route := kv.Route{Descriptor: state.Descriptor}
	s.run(func(r *replica.Replica) { route.Leader, route.Term = r.GetLeaderNode(), r.GetTerm() })
	if route.Leader != s.worker.manager.NodeID {
		return route, newNotLeaderError(s.rangeID)
	}
	return route, nil
}

// describeRange asks the leader of the range that owns key.
func (m *Manager) describeRange(key keyspace.Key) (kv.Route, error) {
	return router.CallRange(m.Router, nodeapi.DescribeRange, key, kv.Empty{}, m.getDeadline(stepTimeout))
}

// commitCommand proposes a command and waits until it is applied or leadership is lost.
func (s *slot) commitCommand(command rangestate.Command) (*rangestate.State, error) {
	result, err := s.propose(&command).Wait(time.Time{})
	return result.State, err
}

// waitForLeaderState polls until the leader's state satisfies isReady, which runs under the worker's mutex, or stepTimeout passes.
func (s *slot) waitForLeaderState(isReady func(r *replica.Replica) bool) (*rangestate.State, error) {
	s.worker.manager.waitUntil(stepTimeout, func() bool {
		isDone := true
		s.run(func(r *replica.Replica) { isDone = !r.IsLeader() || isReady(r) })
		return isDone
	})
	return s.getLeaderState()
}
