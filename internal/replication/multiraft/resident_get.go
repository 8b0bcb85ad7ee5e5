package multiraft

import (
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// maxResidentStepCount bounds the gets of one batch that a worker answers itself, to about 32 and half a millisecond.
// The others run on tasks, so a burst of gets delays no write, and can use all cores.
const maxResidentStepCount = 64

// tryResidentGet answers a get on the worker, and releases view, unless that needs the disk or the cold tier.
// It saves a task, and a frame of its own for the response (journal/worker-gets.md).
func (s *hostedReplica) tryResidentGet(call *kv.Call, view *replica.View) (isAnswered bool) {
	m := s.worker.manager
	value, presence, isAnswered := s.worker.residentReader.Get(view.Hot, call.Key)
	if !isAnswered {
		return false
	}
	if presence == table.Absent && len(view.SelectEvictedRuns().Runs) > 0 {
		// The task need not search the hot tables again.
		view.Hot = view.Hot.OmitOldest(len(view.Hot.GetReferences()))
		return false
	}
	if presence != table.Absent && len(view.State.Manifest.Runs) > 0 {
		m.getRangeReader().RecordHotRead(call.Key)
	}
	view.Release()
	response := replica.NewGetResponse(value, presence)
	response.IsRecyclable = true
	s.replica.RecordReadCost(call.Key, replica.EstimateExtraOperations(len(value), 0))
	s.CompleteCall(call, response)
	m.metrics.residentGets.Inc()
	return true
}
