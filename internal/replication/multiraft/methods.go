package multiraft

import (
	"errors"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// stepTimeout bounds one wait inside a method or driver. The router or the driver then tries again.
const stepTimeout = 2 * time.Second

func (m *Manager) registerMethods() {
	registerReplicaMethod(m, nodeapi.DescribeRange, (*hostedReplica).describeRange)
	registerReplicaMethod(m, nodeapi.SplitRange, (*hostedReplica).splitAndRecord)
	registerReplicaMethod(m, nodeapi.MergeRange, (*hostedReplica).mergeAndRecord)
	registerReplicaMethod(m, nodeapi.ChangeReplicas, (*hostedReplica).moveAndRecord)
	registerReplicaMethod(m, nodeapi.TransferLeadership, (*hostedReplica).transferLeadership)
	registerReplicaMethod(m, setFrozenMethod, (*hostedReplica).setFrozen)
	registerReplicaMethod(m, repairReplicaMethod, (*hostedReplica).repairReplica)
	registerReplicaMethod(m, listTermStartsMethod, (*hostedReplica).listTermStarts)
	nodeapi.RegisterRangeMethod(m.methods, findLeavingNodeMethod, findLeavingNode)
	nodeapi.RegisterNodeMethod(m.methods, nodeapi.EvictSpan, m.evictSpan)
	nodeapi.RegisterNodeMethod(m.methods, listLagsMethod, m.listLags)
	nodeapi.RegisterNodeMethod(m.methods, getEvidenceMethod, m.getEvidence)
	nodeapi.RegisterNodeMethod(m.methods, selectNonWitnessesMethod, m.selectNonWitnesses)
	nodeapi.RegisterNodeMethod(m.methods, flushRangeMethod, m.flushRange)
	nodeapi.RegisterNodeMethod(m.methods, raiseEpochsMethod, m.raiseEpochs)
	nodeapi.RegisterNodeMethod(m.methods, awaitFrozenMethod, m.awaitFrozen)
	nodeapi.RegisterNodeMethod(m.methods, installSnapshotMethod, m.installSnapshot)
	nodeapi.RegisterNodeMethod(m.methods, readSnapshotMethod, m.readSnapshot)
	nodeapi.RegisterNodeMethod(m.methods, sendBackfillMethod, m.sendBackfill)
	nodeapi.RegisterNodeMethod(m.methods, announceColdMethod, m.recordColdReplicas)
	nodeapi.RegisterNodeMethod(m.methods, checkColdMethod, m.checkCold)
}

// registerReplicaMethod serves a range method that plans each step from the current state, so that a refused step is worth a retry.
func registerReplicaMethod[Request, Response any](m *Manager, method kv.Method[Request, Response], handle func(*hostedReplica, nodeapi.RangeTarget, Request) (Response, error)) {
	nodeapi.RegisterRangeMethod(m.methods, method, func(target nodeapi.RangeTarget, request Request) (response Response, err error) {
		s := m.findReplica(target.State.Descriptor.ID)
		if s == nil {
			return response, newNotLeaderError(target.State.Descriptor.ID)
		}
		if response, err = handle(s, target, request); errors.Is(err, rangestate.ErrRefused) {
			err = kv.NewError(kv.StatusRetry, "%v", err)
		}
		return response, err
	})
}

func (s *hostedReplica) runMethod(call *kv.Call, state *rangestate.State) {
	m := s.worker.manager
	response := RunMethod(m.methods, call, nodeapi.RangeTarget{Key: keyspace.Key(call.Key), State: state, Authorization: call.Authorization}, m.ReauthorizeWrite)
	if response.Status == kv.StatusNotLeader {
		response.Route = m.Directory.Find(call.Key)
	}
	call.Response = response
	m.deliverResponses(call)
}

// RunMethod runs the handler of a method call. It blocks. reauthorize is as Options.ReauthorizeWrite.
func RunMethod(methods *nodeapi.Registry, call *kv.Call, target nodeapi.RangeTarget, reauthorize func(*kv.Request) error) kv.Response {
	handle, isFound := methods.FindHandler(call.Kind, call.Method)
	if !isFound {
		return kv.NewErrorResponse(kv.NewError(kv.StatusInvalid, "unknown method %q", call.Method))
	}
	if call.Authorization != nil {
		target.CheckRights = func() error { return reauthorize(&call.Request) }
		// The call may have waited long for its ReadIndex.
		if err := target.CheckRights(); err != nil {
			return kv.NewErrorResponse(err)
		}
	}
	value, err := handle(target, call.Value)
	if err != nil {
		return kv.NewErrorResponse(err)
	}
	return kv.Response{Value: value, IsRecyclable: true}
}

func (s *hostedReplica) describeRange(target nodeapi.RangeTarget, _ kv.Empty) (kv.Route, error) {
	return s.getLeaderRoute(target.State)
}

func (s *hostedReplica) getLeaderRoute(state *rangestate.State) (kv.Route, error) {
	route := kv.Route{Descriptor: state.Descriptor}
	s.runWithReplica(func(r *replica.Replica) { route.Leader, route.Term = r.GetLeaderNode(), r.GetTerm() })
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
func (s *hostedReplica) commitCommand(command rangestate.Command) (*rangestate.State, error) {
	result, err := s.propose(&command).Wait(time.Time{})
	return result.State, err
}

// waitForLeaderState polls until the leader's state satisfies isReady, which runs under the worker's mutex, or stepTimeout passes.
func (s *hostedReplica) waitForLeaderState(isReady func(r *replica.Replica) bool) (*rangestate.State, error) {
	s.worker.manager.waitUntil(stepTimeout, func() bool {
		isDone := true
		s.runWithReplica(func(r *replica.Replica) { isDone = !r.IsLeader() || isReady(r) })
		return isDone
	})
	return s.getLeaderState()
}
