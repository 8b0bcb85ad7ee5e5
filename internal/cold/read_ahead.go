package cold

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/blockcache"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/pagecache"
	"github.com/curlew-grid/tierkv/internal/table"
)

const (
	// pageReadSize is about the stored size of a full page of a scan.
	pageReadSize = 512 << 10
	// A scan that goes on reads readAheadGrowth times what it has read so far, up to maxReadAheadSize.
	readAheadGrowth  = 2
	maxReadAheadSize = 4 << 20
	// One read-ahead takes at most 1/freeBudgetDivisor of what is left of Options.ReadAheadBytes.
	freeBudgetDivisor = 8
)

// window is one GET of a scan.
type window struct {
	fetch          fetch
	offset, length int64
	unread         table.BlockList
	data           []byte // the result of fetch, once a block of it was taken
}

// takeBlock removes the first unread block and returns its bytes.
func (w *window) takeBlock(deadline time.Time) (_ []byte, err error) {
	block := w.unread[0]
	w.unread = w.unread[1:]
	if w.data, err = w.fetch.waitForBytes(deadline); err != nil {
		return nil, err
	}
	return block.Slice(w.data, w.offset), nil
}

// readAhead starts the GET for the next block of blocked, and those for the blocks of all runs that the merge will
// reach next. The runs thus share one round trip, and each is read only as far as the others.
func (s *scan) readAhead(blocked *blockStream) {
	firstIndexes := make([]int, len(s.streams))
	for i, stream := range s.streams {
		firstIndexes[i] = stream.plannedCount
	}
	remainingBytes, budgetBytes := s.chooseReadSize(&blocked.reference.Table.Info), s.getBudgetShare()
	blockedBound := table.GetBound(blocked.cursor.PeekBlock(0).Span, s.Direction)
	for stream := blocked; stream != nil; stream = s.findEarliestStream() {
		block := stream.cursor.PeekBlock(stream.plannedCount)
		// The merge needs all blocks with the same bound before it can yield an entry.
		if min(remainingBytes, budgetBytes) <= 0 && table.GetBound(block.Span, s.Direction) != blockedBound {
			break
		}
		length := block.Length
		// The scan may need only the last entry of a table's first block.
		if budgetBytes -= length; stream.plannedCount > 0 || stream.lastBlock.Length > 0 || length > remainingBytes {
			remainingBytes -= length
		}
		stream.plannedCount++
	}
	isShort := s.fetchedBytes <= maxSmallExtentSize
	for i, stream := range s.streams {
		stream.requestWindows(firstIndexes[i], isShort)
	}
}

// chooseReadSize returns how many bytes to read from tables like info.
func (s *scan) chooseReadSize(info *table.Info) int64 {
	size := int64(pageReadSize)
	if s.Limit > 0 {
		size = min(size, min(int64(s.Limit), size)*(info.Size/max(info.EntryCount, 1)+1))
	}
	return min(max(size, readAheadGrowth*s.fetchedBytes), maxReadAheadSize)
}

// getBudgetShare is at least 1, so that a scan always gets the block that it waits for.
func (s *scan) getBudgetShare() int64 {
	return max((s.reader.options.ReadAheadBytes-s.reader.readAheadBytes.Load())/freeBudgetDivisor, 1)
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

// requestWindows starts the GETs for the planned blocks from queueIndex of the cursor on. It never blocks.
// The blocks of a short scan enter the block cache.
func (s *blockStream) requestWindows(queueIndex int, isShort bool) {
	reader := s.scan.reader
	isRemote := func(block table.BoundedBlock) bool { return !s.isBlockLocal(block.Block) }
	for queueIndex < s.plannedCount {
		var plannedBytes int64
		for i := queueIndex; i < s.plannedCount; i++ {
			plannedBytes += s.cursor.PeekBlock(i).Length
		}
		blocks := s.cursor.PeekBlocks(queueIndex, plannedBytes)
		queueIndex += len(blocks)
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
		added.fetch = reader.fetchBlocks(&s.reference.Table, blocks, cache, false, s.scan.Deadline)
		s.windows = append(s.windows, added)
		s.scan.fetchedBytes += added.length
		reader.readAheadBytes.Add(added.length)
	}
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
