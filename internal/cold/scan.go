package cold

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/deletion"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/table"
)

// A GET costs far more than its bytes, so even the first window of a scan is large. Each further window doubles.
const (
	initialWindowSize = 256 << 10
	maxWindowSize     = 4 << 20
)

// NewIterator merges the manifest's runs inside span, tombstones included. It never blocks: the first Next starts the reads of all runs
// in parallel. The iterator needs no closing, and any error is a *ReadError.
func (r *Reader) NewIterator(m manifest.Manifest, span keyspace.Span, direction table.Direction, deadline time.Time) table.Iterator {
	return table.Concatenate(direction, 1, func(int) (table.Iterator, error) {
		var scans []*runScan
		for _, run := range m.Runs {
			if references := run.SelectOverlapping(span); len(references) > 0 {
				scan := &runScan{reader: r, references: references, span: span, direction: direction, deadline: deadline}
				scan.deletions = m.Deletions
				scans = append(scans, scan)
				r.prefetchMetadata(&scan.getNextReference().Table, deadline)
			}
		}
		iterators := make([]table.Iterator, len(scans))
		for i, scan := range scans {
			scan.openNextReference()
			iterators[i] = table.Concatenate(direction, len(scan.references), scan.takeIterator)
		}
		return table.Merge(direction, iterators...), nil
	})
}

// runScan opens the references of one run in scan order, before they are needed.
type runScan struct {
	reader     *Reader
	references manifest.Run
	deletions  deletion.Map
	span       keyspace.Span
	direction  table.Direction
	deadline   time.Time

	openedCount int
	next        table.Iterator // of the reference opened last, until it is taken
	nextErr     error
}

func (s *runScan) getNextReference() *manifest.Reference {
	if s.direction == table.Reverse {
		return &s.references[len(s.references)-1-s.openedCount]
	}
	return &s.references[s.openedCount]
}

// openNextReference starts the first GET of the next reference. An error waits until the scan reaches that reference.
func (s *runScan) openNextReference() {
	reference := s.getNextReference()
	s.openedCount++
	var metadata *table.Metadata
	openTable := func(span keyspace.Span) table.Iterator {
		if metadata == nil {
			var err error
			if metadata, err = s.reader.GetMetadata(reference.Table, objstore.PriorityRead, s.deadline); err != nil {
				s.nextErr = newReadError(reference, err)
				return nil
			}
		}
		stream := &blockStream{scan: s, reference: reference, metadata: metadata, span: span, windowSize: initialWindowSize}
		stream.first, stream.end = metadata.FindBlocks(span)
		stream.current = stream.requestWindow()
		stream.Iterator = table.NewIterator(metadata, stream.readBlock, span, s.direction)
		return stream
	}
	span := reference.Span.Intersect(s.span)
	s.next = s.deletions.NewIterator(span, reference.Table.LastDeletion, s.direction, openTable)
}

// takeIterator returns the iterators in scan order. A scan that has passed its first reference is long, so from then on it stays one ahead.
func (s *runScan) takeIterator(int) (table.Iterator, error) {
	if s.next == nil && s.nextErr == nil {
		s.openNextReference()
	}
	iterator, err := s.next, s.nextErr
	s.next = nil
	if err == nil && s.openedCount > 1 && s.openedCount < len(s.references) {
		s.openNextReference()
	}
	return iterator, err
}

// blockStream is the iterator of one reference. It reads one window of blocks ahead.
type blockStream struct {
	table.Iterator
	scan      *runScan
	reference *manifest.Reference
	metadata  *table.Metadata
	span      keyspace.Span

	first, end    int // the blocks that no window has covered yet
	windowSize    int64
	current, next window
	buffer        *[]byte // for cached blocks
}

// Next implements table.Iterator. After the last entry it lets other reads reuse the stream's memory.
func (s *blockStream) Next() bool {
	if s.Iterator.Next() {
		return true
	}
	if s.advanceWindow(); s.buffer != nil {
		blockBuffers.Put(s.buffer)
		s.buffer = nil
	}
	return false
}

func (s *blockStream) advanceWindow() {
	if s.current.data != nil {
		s.current.fetch.releaseBytes(s.current.data)
	}
	s.current, s.next = s.next, window{}
}

// window is a run of adjacent blocks. One GET covers those from its first to its last uncached block.
type window struct {
	blockCount, readCount int
	fetchFirst, fetchEnd  int
	fetch                 fetch
	data                  []byte // the result of fetch, once a block of it was read
}

// requestWindow takes the next blocks in scan order and starts their GET. It never blocks.
func (s *blockStream) requestWindow() window {
	reader, t := s.scan.reader, &s.reference.Table
	result := window{fetchFirst: s.end}
	for size := int64(0); s.first < s.end && size < s.windowSize; result.blockCount++ {
		blockIndex := s.first
		if s.scan.direction == table.Reverse {
			s.end--
			blockIndex = s.end
		} else {
			s.first++
		}
		block := s.metadata.GetBlock(blockIndex)
		size += block.Length
		if !reader.isBlockCached(t, block) {
			result.fetchFirst, result.fetchEnd = min(result.fetchFirst, blockIndex), max(result.fetchEnd, blockIndex+1)
		}
	}
	s.windowSize = min(2*s.windowSize, maxWindowSize)
	if result.fetchFirst < result.fetchEnd {
		// Scans are not hedged: they are budgeted at one GET per run.
		result.fetch = reader.fetchBlocks(t, s.metadata, result.fetchFirst, result.fetchEnd, false, s.scan.deadline)
	}
	return result
}

// readBlock is a table.BlockSource.
func (s *blockStream) readBlock(block table.Block) (stored []byte, err error) {
	if s.current.readCount == s.current.blockCount {
		s.advanceWindow()
	}
	s.current.readCount++
	if s.next.blockCount == 0 && s.current.readCount > s.current.blockCount/2 {
		s.next = s.requestWindow()
	}
	reader := s.scan.reader
	if block.Index < s.current.fetchFirst || block.Index >= s.current.fetchEnd {
		if s.buffer == nil {
			s.buffer = blockBuffers.Get().(*[]byte)
		}
		stored, err = reader.readBlock(&s.reference.Table, s.metadata, block, s.getVisibleKey(block), s.buffer, s.scan.deadline)
	} else if s.current.data, err = s.current.fetch.waitForBytes(s.scan.deadline); err == nil {
		reader.recordMiss()
		stored = sliceBlock(s.current.data, s.metadata.GetBlock(s.current.fetchFirst).Offset, block)
	}
	if err != nil {
		return nil, newReadError(s.reference, err)
	}
	return stored, nil
}

// getVisibleKey returns a key of the scanned span that falls in the block.
func (s *blockStream) getVisibleKey(block table.Block) []byte {
	if block.Index == 0 || string(s.metadata.GetLastKey(block.Index-1)) < string(s.span.Start) {
		return []byte(s.span.Start)
	}
	previous := s.metadata.GetLastKey(block.Index - 1)
	return append(previous[:len(previous):len(previous)], 0)
}
