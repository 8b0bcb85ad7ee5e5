package cold

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/blockcache"
	"github.com/curlew-grid/tierkv/internal/storage/pagecache"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	// pageReadSize is about the stored size of a full page of a scan, at the usual compressionRatio.
	pageReadSize     = 512 << 10
	compressionRatio = 2
	// A scan that goes on reads readAheadGrowth times what it has read so far, up to maxReadAheadSize.
	readAheadGrowth  = 2
	maxReadAheadSize = 4 << 20
	// A scan without a limit reads the rest of its span at once, if that is at most maxRemainderSize.
	maxRemainderSize = 2 << 20
	// Both happen only while less than 1/idleBudgetDivisor of the budget is in use, since it would otherwise delay
	// other scans and displace their retained blocks.
	idleBudgetDivisor = 4
	// A limit of minLongLimit or more is probably the page size of a scan that goes on, and counts as none.
	minLongLimit = 8192
	// maxOverdraftSize is the read of a scan that cannot wait, and whose reservation is full of later blocks.
	maxOverdraftSize = 128 << 10
)

// readAheadBudget bounds the bytes that the scans of a node have requested and not yet read. A scan waits for its
// share: smaller reads would need more GETs just when the bucket is the bottleneck.
type readAheadBudget struct {
	capacity  int64
	permits   *sched.Semaphore
	usedBytes atomic.Int64
}

// reserveBytes waits for byteCount bytes, or all of a smaller budget, and returns how many it took.
func (b *readAheadBudget) reserveBytes(byteCount int64, deadline time.Time) (int64, error) {
	byteCount = min(byteCount, b.capacity)
	if !b.permits.Acquire(byteCount, deadline) {
		return 0, fmt.Errorf("wait for %d of the %d bytes for read-ahead: %w", byteCount, b.capacity, sched.ErrTimeout)
	}
	b.usedBytes.Add(byteCount)
	return byteCount, nil
}

func (b *readAheadBudget) isIdle() bool { return b.usedBytes.Load() < b.capacity/idleBudgetDivisor }

// extendReservation returns how many further bytes it took, up to usefulBytes. It never blocks.
func (b *readAheadBudget) extendReservation(usefulBytes int64) int64 {
	byteCount := min(usefulBytes, b.capacity/idleBudgetDivisor-b.usedBytes.Load())
	if byteCount <= 0 || !b.permits.TryAcquire(byteCount) {
		return 0
	}
	b.usedBytes.Add(byteCount)
	return byteCount
}

func (b *readAheadBudget) releaseBytes(byteCount int64) {
	b.usedBytes.Add(-byteCount)
	b.permits.Release(byteCount)
}

// window is one GET of a scan.
type window struct {
	fetch          *fetch
	offset, length int64
	unread         table.BlockList
}

// takeBlock removes the first unread block and returns its bytes.
func (w *window) takeBlock(deadline time.Time) ([]byte, error) {
	block := w.unread[0]
	w.unread = w.unread[1:]
	data, err := w.fetch.Wait(deadline)
	if err != nil {
		return nil, err
	}
	return block.Slice(data, w.offset), nil
}

// readAhead starts the GET for the next block of blocked, and those for the blocks of all runs that the merge will
// reach next. The runs thus share one round trip, and each is read only as far as the others.
func (s *scan) readAhead(blocked *blockStream) error {
	budget, neededBytes := &s.reader.readAhead, s.estimatePageSize(&blocked.reference.Table.Info)
	var unreadBytes int64
	for _, stream := range s.streams {
		unreadBytes += stream.sumUnreadBytes()
	}
	// Only a scan that holds nothing waits, so that no two wait for each other.
	if unreadBytes == 0 {
		if err := s.renewReservation(s.planBlocks(blocked, neededBytes)); err != nil {
			return err
		}
	}
	freeBytes := max(s.reservedBytes-unreadBytes, min(neededBytes, maxOverdraftSize))
	usefulBytes := min(max(neededBytes, readAheadGrowth*s.fetchedBytes), maxReadAheadSize)
	if s.isLong() && usefulBytes < maxRemainderSize {
		if s.planBlocks(blocked, maxRemainderSize); s.findEarliestStream() == nil {
			usefulBytes = maxRemainderSize
		}
	}
	if missingBytes := s.planBlocks(blocked, usefulBytes) - freeBytes; missingBytes > 0 {
		addedBytes := budget.extendReservation(missingBytes)
		if s.reservedBytes += addedBytes; addedBytes < missingBytes {
			s.planBlocks(blocked, freeBytes+addedBytes)
		}
	}
	isShort := s.fetchedBytes <= maxSmallExtentSize
	for _, stream := range s.streams {
		if err := stream.requestWindows(isShort); err != nil {
			return err
		}
	}
	return nil
}

// renewReservation gives up the scan's share of the budget, and waits for one of byteCount bytes.
func (s *scan) renewReservation(byteCount int64) (err error) {
	if err := s.checkAdmission(compressionRatio * min(byteCount, pageReadSize)); err != nil {
		return err
	}
	s.reader.readAhead.releaseBytes(s.reservedBytes)
	if s.reservedBytes = 0; s.AwaitFetch != nil && !s.AwaitFetch(len(s.streams), byteCount) {
		return table.ErrNotAdmitted
	}
	if s.reservedBytes, err = s.reader.readAhead.reserveBytes(byteCount, s.Deadline); err != nil {
		return err
	}
	return s.checkAdmission(0)
}

func (s *scan) isLong() bool { return s.Limit == 0 || s.Limit >= minLongLimit }

// estimatePageSize returns the stored size of the scan's page, in tables like info.
func (s *scan) estimatePageSize(info *table.Info) int64 {
	if s.isLong() {
		return pageReadSize
	}
	return min(pageReadSize, int64(s.Limit)*(info.Size/max(info.EntryCount, 1)+1))
}

// planBlocks sets each stream's plannedCount, so that the merge can advance by about byteCount beyond what is
// requested already. It returns the size of the added blocks.
func (s *scan) planBlocks(blocked *blockStream, byteCount int64) (plannedBytes int64) {
	for _, stream := range s.streams {
		stream.plannedCount = stream.requestedCount
	}
	blockedBound := table.GetBound(blocked.cursor.PeekBlock(0).Span, s.Direction)
	for stream := blocked; stream != nil; stream = s.findEarliestStream() {
		block := stream.cursor.PeekBlock(stream.plannedCount)
		// The merge needs all blocks with the same bound before it can yield an entry.
		if byteCount <= 0 && table.GetBound(block.Span, s.Direction) != blockedBound {
			break
		}
		// The scan may need only the last entry of a table's first block.
		if stream.plannedCount > 0 || stream.lastBlock.Length > 0 || block.Length > byteCount {
			byteCount -= block.Length
		}
		stream.plannedCount, plannedBytes = stream.plannedCount+1, plannedBytes+block.Length
	}
	return plannedBytes
}

func (s *blockStream) sumUnreadBytes() (total int64) {
	for i := range s.windows {
		if unread := s.windows[i].unread; len(unread) > 0 {
			_, length := unread.GetExtent()
			total += length
		}
	}
	return total
}

// findEarliestStream returns the stream whose first unplanned block comes first in scan order, or nil.
func (s *scan) findEarliestStream() (earliest *blockStream) {
	var earliestBound keyspace.Key
	for _, stream := range s.streams {
		if block := stream.cursor.PeekBlock(stream.plannedCount); block != nil {
			bound := table.GetBound(block.Span, s.Direction)
			if earliest == nil || (bound < earliestBound) == (s.Direction == table.Forward) {
				earliest, earliestBound = stream, bound
			}
		}
	}
	return earliest
}

// requestWindows starts the GETs for the planned blocks. It never blocks.
// The blocks of a short scan enter the block cache.
func (s *blockStream) requestWindows(isShort bool) (err error) {
	reader := s.scan.reader
	spanHash := xxh3.HashString(string(table.GetBound(s.span, s.scan.Direction)))
	isRemote := func(block table.BoundedBlock) bool { return !s.isBlockLocal(block.Block) }
	for s.requestedCount < s.plannedCount {
		var plannedBytes int64
		for i := s.requestedCount; i < s.plannedCount; i++ {
			plannedBytes += s.cursor.PeekBlock(i).Length
		}
		blocks := s.cursor.PeekBlocks(s.requestedCount, plannedBytes)
		s.requestedCount += len(blocks)
		first := slices.IndexFunc(blocks, isRemote)
		if first < 0 {
			continue
		}
		for blocks = blocks[first:]; len(blocks) > 1 && !isRemote(blocks[len(blocks)-1]); {
			blocks = blocks[:len(blocks)-1]
		}
		added, cache := window{unread: blocks}, reader.scanCache
		added.offset, added.length = blocks.GetExtent()
		if isShort && (added.length <= maxSmallExtentSize || len(blocks) == 1) {
			cache = reader.blockCache
		}
		// Scans are not hedged: they are budgeted at one GET per run.
		if added.fetch, err = reader.fetchBlocks(&s.reference.Table, blocks, cache, spanHash, false, s.scan.Deadline); err != nil {
			return err
		}
		s.windows = append(s.windows, added)
		s.scan.fetchedBytes += added.length
	}
	return nil
}

// retainedBlocks keeps a scan's position between its pages: the blocks that it fetched and did not finish, each
// followed by its fetchedBytes. The next page finds them by their offsets, whatever has changed in between.
type retainedBlocks struct {
	cache *pagecache.Cache[blockcache.Key]
}

func (r retainedBlocks) addBlock(key blockcache.Key, stored []byte, fetchedBytes int64) {
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	*buffer = binary.LittleEndian.AppendUint64(append((*buffer)[:0], stored...), uint64(fetchedBytes))
	r.cache.Insert(key, *buffer).Release()
}

// takeBlock moves a block into buffer.
func (r retainedBlocks) takeBlock(key blockcache.Key, buffer *[]byte) (fetchedBytes int64, isFound bool) {
	page, isFound := r.cache.Acquire(key)
	if !isFound {
		return 0, false
	}
	defer page.Release()
	r.cache.Remove(key)
	length := len(page.Data) - 8
	*buffer = append((*buffer)[:0], page.Data[:length]...)
	return int64(binary.LittleEndian.Uint64(page.Data[length:])), true
}
