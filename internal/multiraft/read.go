package multiraft

import (
	"errors"
	"slices"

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
)

var errOverloaded = errors.New(overloadMessage)

func (s *slot) StartRead(call *kv.Call, view replica.View) {
	m := s.worker.manager
	s.worker.callBytes -= getCallBytes(call)
	s.startRead(view, call.Complete, func() (kv.Response, error) {
		if call.Kind == kv.KindGet {
			return m.getValue(call.Key, view, readMemory{call.Memory})
		}
		return s.scanPage(&call.Request, view, readMemory{call.Memory})
	})
}

// startRead runs read on a new task, since tables are on disk or in the bucket.
func (s *slot) startRead(view replica.View, complete func(kv.Response), read func() (kv.Response, error)) {
	m := s.worker.manager
	isOverloaded := m.activeReadCount.Add(1) > maxActiveReadCount
	m.Scheduler.Go(func() {
		response, err := kv.Response{}, errOverloaded
		if !isOverloaded {
			response, err = read()
		}
		view.Release()
		m.activeReadCount.Add(-1)
		if err != nil {
			response = s.classifyReadError(err, view)
		}
		complete(response)
	})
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
	if m.activeColdCount.Add(1) > maxActiveColdCount || !memory.reserveSize(0, true) {
		return errOverloaded
	}
	return nil
}

func (m *Manager) leaveColdRead() { m.activeColdCount.Add(-1) }

// selectEvictedRuns returns the view's manifest without the newest runs whose entries are all still in its hot tier.
func selectEvictedRuns(view replica.View) manifest.Manifest {
	selected := view.State.Manifest
	isEvicted := func(reference manifest.Reference) bool {
		return reference.Table.OldestGeneration <= view.EvictedGeneration
	}
	for len(selected.Runs) > 0 && !slices.ContainsFunc(selected.Runs[0], isEvicted) {
		selected.Runs = selected.Runs[1:]
	}
	return selected
}

func (m *Manager) getValue(key []byte, view replica.View, memory readMemory) (kv.Response, error) {
	value, presence, err := view.Hot.GetAdmitted(key, memory.admitHotBlock)
	var runs manifest.Manifest
	if err == nil && presence == table.Absent {
		runs = selectEvictedRuns(view)
	}
	isCold := len(runs.Runs) > 0
	if isCold {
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
