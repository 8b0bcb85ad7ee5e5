package multiraft

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/curlew-grid/tierkv/internal/admission"
	"github.com/curlew-grid/tierkv/internal/bytepool"
	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/cold"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/table"
)

const (
	// A scan page ends at maxPageBytes, or after maxPageVisitCount keys, most of which may be tombstones.
	maxPageBytes      = 1 << 20
	maxPageVisitCount = 1 << 16
	initialPageBytes  = 4 << 10
	// A page that starts with manyTombstonesCount tombstones looks for a way around the rest.
	manyTombstonesCount = 4096
)

// scanPage reads the part of a scan that lies in the view's range, up to one page.
func (s *slot) scanPage(request *kv.Request, view replica.View, memory readMemory) (kv.Response, error) {
	requested := request.GetSpan()
	span := requested.Intersect(view.State.Descriptor.Span)
	if span.IsEmpty() {
		return kv.Response{}, nil
	}
	reader := pageReader{manager: s.worker.manager, view: view, span: span, memory: memory, limit: request.Limit}
	m := reader.manager
	isInStep := m.Admission.BeginStep(admission.Scan)
	reader.pacer = pagePacer{controller: m.Admission, deadline: m.getDeadline(m.Tuning.ColdReadTimeout / 2)}
	if reader.pacer.isInStep = isInStep; isInStep && memory.reservation != nil {
		reader.memory.reservation = stepEndingMemory{memory.reservation, &reader.pacer}
	}
	if request.IsReverse {
		reader.direction = table.Reverse
	}
	page, lastKey, err := reader.readPage(span)
	if reader.hasOnlyTombstones {
		s.recordTombstonePage(&reader, span, lastKey)
	}
	response := kv.Response{Value: page}
	switch {
	case reader.boundResumeKey != nil:
		response.ResumeKey = reader.boundResumeKey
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

// recordTombstonePage asks for the upload and the compaction that drop the tombstones of span up to lastKey.
func (s *slot) recordTombstonePage(reader *pageReader, span keyspace.Span, lastKey []byte) {
	if reader.direction == table.Reverse {
		span.Start = keyspace.Key(lastKey)
	} else {
		span.End = keyspace.Key(lastKey) + "\x00"
	}
	var generation keyspace.Generation
	if reader.hasPendingEntry(lastKey) {
		generation = reader.view.State.OpenGeneration
	}
	s.run(func(*replica.Replica) {
		s.tombstoneGeneration = max(s.tombstoneGeneration, generation)
		s.tombstoneSpan = s.tombstoneSpan.AddPage(span, s.worker.manager.Scheduler.Now())
	})
}

// pageReader reads one page of a scan.
type pageReader struct {
	manager   *Manager
	view      replica.View
	span      keyspace.Span
	memory    readMemory
	direction table.Direction
	limit     int
	pacer     pagePacer

	// isCold is set from the first read of a cold block on, and coldErr is the result of enterColdRead.
	isCold  bool
	coldErr error
	// isLate ends a page that has used half of its timeout. A retry would read the same blocks, and time out too.
	isLate bool
	// hasOnlyTombstones is set if the page ended early without a live entry.
	hasOnlyTombstones bool
	// boundResumeKey is set if a late page ended between entries, without a live one.
	boundResumeKey []byte
}

// readPage encodes live entries. lastKey is nil if span has no further entry, or r.boundResumeKey is set.
func (r *pageReader) readPage(span keyspace.Span) (page, lastKey []byte, err error) {
	defer func() {
		if r.pacer.endStep(); r.isCold {
			r.manager.leaveColdRead()
		}
	}()
	// Hot tables keep their tombstones until they are evicted, even if compaction has dropped them from the bucket.
	prefersCold := false
	page, lastKey, err = r.readEntries(r.mergeSources(span, r.view.Hot, r.view.SelectEvictedRuns()), func(key []byte) bool {
		prefersCold = r.isDroppedFromBucket(key) && !r.manager.cold.Load().IsBucketFailing()
		return prefersCold
	})
	if prefersCold {
		entries := r.mergeSources(span, r.selectPendingTables(), r.view.State.Manifest)
		if coldPage, coldLastKey, coldErr := r.readEntries(entries, nil); coldErr == nil {
			page, lastKey = coldPage, coldLastKey
		}
	}
	r.hasOnlyTombstones = len(page) == 0 && lastKey != nil
	if err != nil && r.coldErr != nil {
		err = r.coldErr
	} else if errors.Is(err, table.ErrNotAdmitted) && r.pacer.isRefused {
		err = errOverloaded
	}
	return page, lastKey, err
}

func (r *pageReader) mergeSources(span keyspace.Span, hot *engine.Version, runs manifest.Manifest) table.Iterator {
	sources := r.view.OpenMemtables(span, r.direction)
	sources = append(sources, hot.NewAdmittedIterator(span, r.direction, r.memory.admitHotBlock))
	if m := r.manager; len(runs.Runs) > 0 {
		sources = append(sources, m.cold.Load().NewIterator(runs, cold.ScanRequest{
			Span: span, Direction: r.direction, Limit: r.limit, Deadline: m.getDeadline(m.Tuning.ColdReadTimeout),
			Admission: r.admitColdBlock, AwaitFetch: r.pacer.awaitFetch,
		}))
	}
	return table.Merge(r.direction, sources...)
}

// admitColdBlock counts the page as a cold read only now, so that a slow bucket cannot hold up one that stays hot.
func (r *pageReader) admitColdBlock(size int) bool {
	if r.pacer.endStep(); !r.isCold {
		r.isCold, r.coldErr = true, r.manager.enterColdRead(r.memory)
	}
	r.isLate = r.manager.Scheduler.Now().After(r.pacer.deadline)
	return r.coldErr == nil && (size == 0 || r.pacer.awaitColdBlocks(r.limit)) && r.memory.admitColdBlock(size)
}

// selectPendingTables returns the hot tables that an eviction would leave.
func (r *pageReader) selectPendingTables() *engine.Version {
	return r.view.Hot.OmitOldest(engine.CountEvictable(r.view.Hot.GetReferences(), r.view.State))
}

// hasPendingEntry reports whether key has an entry that is not uploaded.
func (r *pageReader) hasPendingEntry(key []byte) bool {
	span := keyspace.Span{Start: keyspace.Key(key), End: keyspace.Key(key) + "\x00"}
	entries := r.mergeSources(span, r.selectPendingTables(), manifest.Manifest{})
	defer table.Close(entries)
	return entries.Next()
}

// isDroppedFromBucket reports whether the cold tables probably lack the many tombstones that end at key.
func (r *pageReader) isDroppedFromBucket(key []byte) bool {
	var tombstoneCount int64
	for reference := range r.view.State.Manifest.FindReferences(key) {
		tombstoneCount += reference.Table.TombstoneCount
	}
	return tombstoneCount < manyTombstonesCount && !r.hasPendingEntry(key)
}

// readEntries is readPage for entries, which it closes. The page ends early before an entry for which there is no
// memory, or if it starts with many tombstones and shouldStop, unless it is nil, accepts the last of them.
func (r *pageReader) readEntries(
	entries table.Iterator, shouldStop func(key []byte) bool,
) (page, lastKey []byte, err error) {
	defer table.Close(entries)
	page = bytepool.Take(initialPageBytes)
	defer func() {
		// The response budget assumes that a large page has no spare capacity.
		if cap(page) > maxPageBytes {
			grown := page
			page = bytes.Clone(page)
			bytepool.Reset(grown)
		}
	}()
	entryCount, lastOffset := 0, 0
	for visitCount := 0; ; {
		position := table.Step(entries)
		if position == table.AtEnd {
			return endPage(page, lastOffset, entries.GetError())
		}
		key, value, isTombstone := entries.GetEntry()
		if position == table.AtBound {
			// Range deletions can hide any number of blocks between two entries.
			if r.isLate && (len(page) > 0 || r.resumeAtBound(key)) {
				return page, getLastKey(page, lastOffset), nil
			}
			continue
		}
		if visitCount++; !isTombstone {
			size := len(key) + len(value) + 2*binary.MaxVarintLen32
			if !r.memory.admitPage(len(page)+size, r.isCold) {
				return endPage(page, lastOffset, table.ErrNotAdmitted)
			}
			lastOffset = len(page)
			page = codec.AppendBytes(codec.AppendBytes(bytepool.Grow(page, size), key), value)
			entryCount++
		}
		if r.limit > 0 && entryCount == r.limit || len(page) >= maxPageBytes || visitCount == maxPageVisitCount ||
			r.isLate || visitCount == manyTombstonesCount && entryCount == 0 && shouldStop != nil && shouldStop(key) {
			return page, bytes.Clone(key), nil
		}
		if visitCount%pacedVisitCount == 0 && (!r.pacer.awaitVisits(visitCount) || r.memory.isAbandoned()) {
			return endPage(page, lastOffset, table.ErrNotAdmitted)
		}
	}
}

// resumeAtBound sets r.boundResumeKey, unless the next page would not start further on. The entry at bound is unread,
// so the next page includes it in either direction.
func (r *pageReader) resumeAtBound(bound []byte) (isSet bool) {
	key := keyspace.Key(bound)
	if r.direction == table.Reverse {
		key += "\x00"
	}
	if len(bound) == 0 || len(key) > kv.MaxBoundSize || key <= r.span.Start || !r.span.ContainsKey(key) {
		return false
	}
	r.boundResumeKey = []byte(key)
	return true
}

// endPage turns a shortage of memory into the end of page, if it has an entry. Its last one is at lastOffset.
func endPage(page []byte, lastOffset int, err error) (_, lastKey []byte, _ error) {
	if len(page) == 0 || !errors.Is(err, table.ErrNotAdmitted) {
		return page, nil, err
	}
	return page, getLastKey(page, lastOffset), nil
}

// getLastKey returns the key at lastOffset of page, or nil if page is empty.
func getLastKey(page []byte, lastOffset int) []byte {
	if len(page) == 0 {
		return nil
	}
	lastEntry := codec.NewReader(page[lastOffset:])
	return bytes.Clone(lastEntry.ReadBytes())
}
