package cold

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/storage/blockcache"
)

const (
	// A long scan starts a round of GETs when it reaches the previous round. Each has prefetchGrowth times the bytes so far,
	// up to maxPrefetchSize, which covers the slowest GET of a round at 100 MB/s.
	prefetchGrowth  = 8
	maxPrefetchSize = 12 << 20
	// prefetchTimeout releases the blocks of a scan that has ended early.
	prefetchTimeout = 10 * time.Second
)

// prefetchedExtent is a GET that a page has started for the later pages of its scan.
type prefetchedExtent struct {
	extent
	fetch *fetch
	// lastOffset is that of the last block in scan order, within the object.
	lastOffset int64
	// fetchedBytes is scan.fetchedBytes after the extent's round, and reservedBytes is the extent's share of the read-ahead budget.
	fetchedBytes, reservedBytes int64
	lastUseTime                 time.Time
}

func (e *prefetchedExtent) containsBlock(key blockcache.Key, length int64) bool {
	return e.start.Object == key.Object && e.start.Offset <= key.Offset && key.Offset+length <= e.start.Offset+e.length
}

// prefetchedExtents lets GETs outlast the page that started them. Like retainedBlocks, it needs no identity of the scan.
// Its length is bounded, since only scans on an otherwise idle budget prefetch.
type prefetchedExtents struct {
	mutex   sync.Mutex
	extents []*prefetchedExtent
}

// findExtent requires the mutex.
func (p *prefetchedExtents) findExtent(key blockcache.Key, length int64) *prefetchedExtent {
	for _, e := range p.extents {
		if e.containsBlock(key, length) {
			return e
		}
	}
	return nil
}

func (p *prefetchedExtents) containsBlock(key blockcache.Key, length int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.findExtent(key, length) != nil
}

// releasePrefetched drops the extents that shouldRelease accepts.
func (r *Reader) releasePrefetched(shouldRelease func(*prefetchedExtent) bool) {
	p := &r.prefetched
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.extents = slices.DeleteFunc(p.extents, func(e *prefetchedExtent) bool {
		if !shouldRelease(e) {
			return false
		}
		e.fetch.Release()
		r.readAhead.releaseBytes(e.reservedBytes)
		return true
	})
}

func (r *Reader) expirePrefetched() {
	now := r.services.Scheduler.Now()
	r.releasePrefetched(func(e *prefetchedExtent) bool { return now.Sub(e.lastUseTime).Abs() > prefetchTimeout })
}

// readPrefetchedBlock copies a block into s.buffer, and waits for its GET if necessary.
func (s *blockStream) readPrefetchedBlock(key blockcache.Key, length int64) (isFound bool, err error) {
	reader := s.scan.reader
	reader.prefetched.mutex.Lock()
	found, now := reader.prefetched.findExtent(key, length), reader.services.Scheduler.Now()
	if found != nil {
		found.fetch.Acquire()
		for _, e := range reader.prefetched.extents {
			if e.fetchedBytes >= found.fetchedBytes && e.start.Object == key.Object {
				e.lastUseTime = now
			}
		}
	}
	reader.prefetched.mutex.Unlock()
	if found == nil {
		return false, nil
	}
	defer found.fetch.Release()
	reader.recordMiss()
	data, err := found.fetch.Wait(s.scan.Deadline)
	if err == nil {
		*s.buffer = append((*s.buffer)[:0], data[key.Offset-found.start.Offset:][:length]...)
		s.scan.fetchedBytes = max(s.scan.fetchedBytes, found.fetchedBytes)
	}
	if err != nil && found.fetch.HasResult() || err == nil && key.Offset == found.lastOffset {
		reader.releasePrefetched(func(e *prefetchedExtent) bool { return e == found })
	}
	return true, err
}

// measureRounds returns the size of the round that the scan has reached, and whether it has started a later one.
func (s *scan) measureRounds() (currentBytes int64, hasNextRound bool) {
	p := &s.reader.prefetched
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, e := range p.extents {
		isOwn := slices.ContainsFunc(s.streams, func(stream *blockStream) bool {
			start := getCacheKey(&stream.reference.Table, 0)
			return e.start.Object == start.Object && e.start.Offset >= start.Offset && e.start.Offset < start.Offset+stream.reference.Table.Info.Size
		})
		if isOwn && e.fetchedBytes == s.fetchedBytes {
			currentBytes += e.length
		}
		hasNextRound = hasNextRound || isOwn && e.fetchedBytes > s.fetchedBytes
	}
	return currentBytes, hasNextRound
}

// prefetchNextPages starts the GETs for the pages after this one, if the scan has shown itself to be long and few others run.
func (s *scan) prefetchNextPages() {
	budget := &s.reader.readAhead
	if !s.isLong() || s.fetchedBytes < pageReadSize || !budget.isIdle() || s.checkAdmission(0) != nil {
		return
	}
	currentBytes, hasNextRound := s.measureRounds()
	if hasNextRound {
		return
	}
	for _, stream := range s.streams {
		stream.plannedCount = stream.requestedCount
	}
	earliest := s.findEarliestStream()
	if earliest == nil {
		return
	}
	// Two rounds and a page's own GETs must fit.
	s.planBlocks(earliest, currentBytes+min(prefetchGrowth*s.fetchedBytes, maxPrefetchSize, budget.capacity/idleBudgetDivisor/3))
	var remoteBytes int64
	for _, stream := range s.streams {
		for i := stream.requestedCount; i < stream.plannedCount; i++ {
			if block := stream.cursor.PeekBlock(i).Block; !stream.isBlockLocal(block) {
				remoteBytes += block.Length
			}
		}
	}
	reservedBytes := budget.extendReservation(remoteBytes)
	if remoteBytes > 0 && reservedBytes == remoteBytes && (s.AwaitFetch == nil || s.AwaitFetch(len(s.streams), remoteBytes)) {
		reservedBytes = s.startRound(reservedBytes)
	}
	budget.releaseBytes(reservedBytes)
}

// startRound requests the planned blocks. It passes parts of reservedBytes on to their extents, and returns the rest.
func (s *scan) startRound(reservedBytes int64) int64 {
	var round []*prefetchedExtent
	previousBytes, now := s.fetchedBytes, s.reader.services.Scheduler.Now()
	for _, stream := range s.streams {
		t, windowCount, requestedCount := &stream.reference.Table, len(stream.windows), stream.requestedCount
		// A later page repeats a request that has failed to start.
		_ = stream.requestWindows(false)
		for _, w := range stream.windows[windowCount:] {
			added := &prefetchedExtent{
				extent: extent{getCacheKey(t, w.offset), w.length}, fetch: w.fetch, lastOffset: getCacheKey(t, w.unread[len(w.unread)-1].Offset).Offset,
				reservedBytes: min(w.length, reservedBytes), lastUseTime: now,
			}
			round, reservedBytes = append(round, added), reservedBytes-added.reservedBytes
		}
		stream.windows, stream.requestedCount = stream.windows[:windowCount], requestedCount
	}
	for _, e := range round {
		e.fetchedBytes = s.fetchedBytes
	}
	// The blocks that this page retains precede the round.
	s.fetchedBytes = previousBytes
	p := &s.reader.prefetched
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.extents = append(p.extents, round...)
	return reservedBytes
}
