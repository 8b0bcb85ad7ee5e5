package multiraft

import (
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// maxKeptChangeCount bounds a node's changeLog.
const maxKeptChangeCount = 100

// changeLog holds the latest splits, merges and moves that this node finished as leader. It only informs operators, and a restart empties it.
type changeLog struct {
	mutex   sync.Mutex
	changes []nodeapi.RangeChange
}

// ListRangeChanges implements nodeapi.Host.
func (m *Manager) ListRangeChanges() []nodeapi.RangeChange {
	m.changeLog.mutex.Lock()
	defer m.changeLog.mutex.Unlock()
	return slices.Clone(m.changeLog.changes)
}

// recordChange ignores a repetition of the range's previous change: the retries of a slow request all see it finish.
func (s *hostedReplica) recordChange(change nodeapi.RangeChange) {
	m := s.worker.manager
	log := &m.changeLog
	change.DeduplicationTime, change.RangeID = kv.NewDeduplicationTime(m.Scheduler.Now()), s.rangeID
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, previous := range slices.Backward(log.changes) {
		change.DeduplicationTime = max(change.DeduplicationTime, previous.DeduplicationTime+1)
		if previous.RangeID != change.RangeID {
			continue
		}
		if previous.Kind == change.Kind && previous.Boundary == change.Boundary && slices.Equal(previous.Nodes, change.Nodes) {
			return
		}
		break
	}
	log.changes = append(log.changes[max(len(log.changes)+1-maxKeptChangeCount, 0):], change)
}

func (s *hostedReplica) splitAndRecord(target nodeapi.RangeTarget, request nodeapi.SplitRequest) (kv.Empty, error) {
	response, err := s.splitRange(target, request)
	if err == nil && target.Key != target.State.Descriptor.Span.Start {
		s.recordChange(nodeapi.RangeChange{Kind: nodeapi.ChangeSplit, Reason: request.Reason, Boundary: target.Key})
	}
	return response, err
}

func (s *hostedReplica) mergeAndRecord(target nodeapi.RangeTarget, request nodeapi.MergeRequest) (kv.Empty, error) {
	response, err := s.mergeRange(target, request)
	if err == nil && request.Boundary == target.State.Descriptor.Span.End {
		s.recordChange(nodeapi.RangeChange{Kind: nodeapi.ChangeMerge, Reason: request.Reason, Boundary: request.Boundary})
	}
	return response, err
}

func (s *hostedReplica) moveAndRecord(target nodeapi.RangeTarget, request nodeapi.ChangeReplicasRequest) (kv.Route, error) {
	route, err := s.changeReplicas(target, request)
	if before := &target.State.Descriptor; err == nil && route.Descriptor.ConfigVersion != before.ConfigVersion {
		removed := slices.DeleteFunc(before.ListNodes(), func(id keyspace.NodeID) bool { return slices.Contains(request.Nodes, id) })
		s.recordChange(nodeapi.RangeChange{Kind: nodeapi.ChangeMove, Reason: request.Reason, Nodes: route.Descriptor.ListNodes(), RemovedNodes: removed})
	}
	return route, err
}
