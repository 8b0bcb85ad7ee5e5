package multiraft

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/cold"
	"github.com/curlew-grid/tierkv/internal/keyspace"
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
	// A scan page ends at maxPageBytes, or after maxPageVisitCount keys, most of which may be tombstones.
	maxPageBytes      = 1 << 20
	maxPageVisitCount = 1 << 16
)

var errOverloaded = errors.New(overloadMessage)

func (s *slot) StartRead(call *kv.Call, view replica.View) {
	m := s.worker.manager
	s.worker.callBytes -= getCallBytes(call)
	s.startRead(view, call.Complete, func() (kv.Response, error) {
		if call.Kind == kv.KindGet {
			return m.getValue(call.Key, view, readMemory{call.Memory})
		}
		return m.scanPage(&call.Request, view, readMemory{call.Memory})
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

// scanPage reads the part of a scan that lies in the view's range, up to one page.
func (m *Manager) scanPage(request *kv.Request, view replica.View, memory readMemory) (kv.Response, error) {
	requested := keyspace.Span{Start: keyspace.Key(request.Key), End: keyspace.Key(request.End)}
	span := requested.Intersect(view.State.Descriptor.Span)
	if span.IsEmpty() {
		return kv.Response{}, nil
	}
	direction := table.Forward
	if request.IsReverse {
		direction = table.Reverse
	}
	var sources []table.Iterator
	for _, memtable := range view.Memtables {
		sources = append(sources, memtable.NewIterator(span, direction))
	}
	sources = append(sources, view.Hot.NewAdmittedIterator(span, direction, memory.admitHotBlock))
	runs := selectEvictedRuns(view)
	isCold := len(runs.Runs) > 0
	if isCold {
		defer m.leaveColdRead()
		if err := m.enterColdRead(memory); err != nil {
			return kv.Response{}, err
		}
		sources = append(sources, m.cold.Load().NewIterator(runs, cold.ScanRequest{
			Span: span, Direction: direction, Limit: request.Limit, Deadline: m.getDeadline(m.Tuning.ColdReadTimeout),
			Admission: memory.admitColdBlock,
		}))
	}
	entries := table.Merge(direction, sources...)
	defer table.Close(entries)
	page, lastKey, err := readPage(entries, request.Limit, func(size int) bool { return memory.admitPage(size, isCold) })
	response := kv.Response{Value: page}
	switch {
	case lastKey != nil && request.IsReverse:
		response.ResumeKey = lastKey
	case lastKey != nil:
		response.ResumeKey = append(lastKey, 0)
	case request.IsReverse && span.Start > max(requested.Start, keyspace.MinKey):
		response.ResumeKey = []byte(span.Start)
	case !request.IsReverse && span.End != requested.End:
		response.ResumeKey = []byte(span.End)
	}
	return response, err
}

var pageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// readPage encodes live entries. lastKey is nil if the iterator is exhausted.
// If admit refuses a size, the page ends before that entry.
func readPage(iterator table.Iterator, limit int, admit table.Admission) (page, lastKey []byte, err error) {
	// A page that grew by appending would leave several times its size as garbage.
	buffer := pageBuffers.Get().(*[]byte)
	page = (*buffer)[:0]
	defer func() {
		*buffer, page = page, bytes.Clone(page)
		pageBuffers.Put(buffer)
	}()
	entryCount, lastOffset := 0, 0
	for visitCount := 1; iterator.Next(); visitCount++ {
		key, value, isTombstone := iterator.GetEntry()
		if !isTombstone {
			if !admit(len(page) + len(key) + len(value) + 2*binary.MaxVarintLen32) {
				if entryCount == 0 {
					return page, nil, table.ErrNotAdmitted
				}
				lastEntry := codec.NewReader(page[lastOffset:])
				return page, bytes.Clone(lastEntry.ReadBytes()), nil
			}
			lastOffset = len(page)
			page = codec.AppendBytes(codec.AppendBytes(page, key), value)
			entryCount++
		}
		if limit > 0 && entryCount == limit || len(page) >= maxPageBytes || visitCount == maxPageVisitCount {
			return page, bytes.Clone(key), nil
		}
	}
	return page, nil, iterator.GetError()
}
