package multiraft

import (
	"errors"
	"sync"

	"github.com/curlew-grid/tierkv/internal/cold"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/table"
)

const (
	// Reads that reach cold data may take at most half of the read tasks, so that a slow bucket cannot hold up hot reads.
	maxActiveReadCount = 16384
	maxActiveColdCount = maxActiveReadCount / 2
	// A cold read holds stacks, a connection and buffers. Without this share of the memory limit for each, the backlog
	// of a short stall would keep a small node collecting garbage, and so never drain.
	memoryPerColdRead = 128 << 10
)

var errOverloaded = errors.New(overloadMessage)

// readTask is a read on its own task, since tables are on disk or in the bucket. It is reused, with its method values.
type readTask struct {
	slot         *slot
	view         replica.View
	isOverloaded bool
	read         func() (kv.Response, error)
	complete     func(kv.Response)
	// call is nil for the lookup of a conditional write.
	call *kv.Call

	run          func()
	readCall     func() (kv.Response, error)
	completeCall func(kv.Response)
}

var readTasks sync.Pool

func (s *slot) newReadTask(view replica.View) *readTask {
	t, isPooled := readTasks.Get().(*readTask)
	if !isPooled {
		t = new(readTask)
		t.run, t.readCall, t.completeCall = t.runRead, t.readResponse, t.sendResponse
	}
	t.slot, t.view = s, view
	return t
}

func (s *slot) StartRead(call *kv.Call, view replica.View) {
	s.worker.callBytes -= getCallBytes(call)
	t := s.newReadTask(view)
	t.call = call
	t.startRead(t.completeCall, t.readCall)
}

func (t *readTask) readResponse() (kv.Response, error) {
	if t.call.Kind == kv.KindGet {
		return t.slot.worker.manager.getValue(t.call.Key, t.view, readMemory{t.call.Memory}, t.call.AvoidsBucket)
	}
	return t.slot.scanPage(&t.call.Request, t.view, readMemory{t.call.Memory})
}

func (t *readTask) sendResponse(response kv.Response) {
	response.IsRecyclable = true
	t.call.Complete(response)
}

func (t *readTask) startRead(complete func(kv.Response), read func() (kv.Response, error)) {
	m := t.slot.worker.manager
	t.complete, t.read, t.isOverloaded = complete, read, m.activeReadCount.Add(1) > maxActiveReadCount
	m.Scheduler.Go(t.run)
}

func (t *readTask) runRead() {
	response, err := kv.Response{}, errOverloaded
	if !t.isOverloaded {
		response, err = t.read()
	}
	t.view.Release()
	t.slot.worker.manager.activeReadCount.Add(-1)
	if err != nil {
		response = t.slot.classifyReadError(err, t.view)
	}
	t.complete(response)
	t.slot, t.view, t.read, t.complete, t.call = nil, replica.View{}, nil, nil, nil
	readTasks.Put(t)
}

// classifyReadError never turns an error into "not found" (I5). Only damage to an object that the range still references is final.
func (s *slot) classifyReadError(err error, view replica.View) kv.Response {
	response := kv.Response{Status: kv.StatusRetry, Message: err.Error()}
	if errors.Is(err, table.ErrNotAdmitted) {
		return response
	}
	var coldError *cold.ReadError
	if !errors.As(err, &coldError) {
		s.worker.manager.ReportHotError(s.rangeID, err)
	} else if objstore.IsDamage(err) && s.isCurrent(view) {
		response.Status = kv.StatusFailed
	}
	return response
}

// isCurrent reports whether view still has the range's committed manifest. A deposed leader's may name objects that were collected.
func (s *slot) isCurrent(view replica.View) bool {
	m := s.worker.manager
	span := view.State.Descriptor.Span
	route, err := m.describeRange(span.Start)
	return err == nil && route.Leader == m.NodeID && s.getState() == view.State
}

// enterColdRead counts a read that may reach the bucket. The caller calls leaveColdRead whatever the result.
func (m *Manager) enterColdRead(memory readMemory) error {
	maxCount := min(maxActiveColdCount, m.MemoryLimit/memoryPerColdRead)
	if m.activeColdCount.Add(1) > maxCount || !memory.reserveSize(0, true) {
		return errOverloaded
	}
	return nil
}

func (m *Manager) leaveColdRead() { m.activeColdCount.Add(-1) }

func (m *Manager) getValue(key []byte, view replica.View, memory readMemory, avoidsBucket bool) (kv.Response, error) {
	value, presence, err := view.Hot.GetAdmitted(key, memory.admitHotBlock)
	var runs manifest.Manifest
	if err == nil && presence == table.Absent {
		runs = view.SelectEvictedRuns()
	}
	isCold := len(runs.Runs) > 0
	if isCold && avoidsBucket {
		if value, presence, err = m.cold.Load().GetCached(runs, key, memory.admitColdBlock); errors.Is(err, cold.ErrNotCached) {
			return kv.NeedsBucketResponse, nil
		}
	} else if isCold {
		defer m.leaveColdRead()
		if err = m.enterColdRead(memory); err == nil {
			deadline := m.getDeadline(m.Tuning.ColdReadTimeout)
			value, presence, err = m.cold.Load().Get(runs, key, deadline, memory.admitColdBlock)
		}
	}
	response := replica.NewGetResponse(value, presence)
	response.IsCold = isCold
	return response, err
}
