package cold

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// ScanRequest describes one page of a scan.
type ScanRequest struct {
	Span      keyspace.Span
	Direction table.Direction
	// Limit, unless it is 0, is the most entries that the caller expects to take. It only sizes the read-ahead.
	Limit     int
	Deadline  time.Time
	Admission table.Admission
	// AwaitFetch, unless it is nil, may delay or refuse a round of about requestCount GETs.
	AwaitFetch func(requestCount int, byteCount int64) bool
}

// NewIterator merges the manifest's runs, tombstones included. It never blocks. The iterator reads a table only when no
// other has an earlier key. The caller must close it. Any error is a *ReadError.
func (r *Reader) NewIterator(m manifest.Manifest, request ScanRequest) table.Iterator {
	s := &scan{reader: r, ScanRequest: request}
	iterators := make([]table.Iterator, 0, len(m.Runs))
	for _, run := range m.Runs {
		references := run.SelectOverlapping(s.Span)
		iterators = append(iterators, table.Concatenate(s.Direction, len(references), func(i int) (table.Iterator, error) {
			reference := &references[i]
			openTable := func(span keyspace.Span) table.Iterator { return s.openTable(reference, span) }
			span := reference.Span.Intersect(s.Span)
			return m.Deletions.NewIterator(span, reference.Table.LastDeletion, s.Direction, openTable), nil
		}))
	}
	return table.Merge(s.Direction, iterators...)
}

// scan is the state that the tables of one iterator share.
type scan struct {
	ScanRequest
	reader *Reader
	// streams holds the open table of each unfinished run.
	streams []*blockStream
	// fetchedBytes counts the blocks requested from the bucket, by the scan's earlier pages too.
	fetchedBytes int64
	// reservedBytes is the scan's share of the read-ahead budget. It is released with the last stream.
	reservedBytes      int64
	hasPrefetchedPages bool
	// isClosing is set once a stream was released before its end.
	isClosing bool
}

// checkAdmission precedes requests to the bucket. It fails if the caller has gone, or has no memory for a
// page of pageSize bytes and would therefore discard what it fetched.
func (s *scan) checkAdmission(pageSize int64) error {
	if s.Admission != nil && !s.Admission(int(pageSize)) {
		return table.ErrNotAdmitted
	}
	return nil
}

func (s *scan) openTable(reference *manifest.Reference, span keyspace.Span) table.Iterator {
	stream := &blockStream{scan: s, reference: reference, span: span}
	stream.pages = pageSource{reader: s.reader, table: &reference.Table, deadline: s.Deadline}
	stream.pages.onDownload = stream.prefetchOtherPages
	stream.cursor = stream.pages.getMetadata().NewCursor(span, s.Direction)
	stream.cursor.EnableInlineEntries()
	s.streams = append(s.streams, stream)
	return table.NewIterator(stream.cursor, s.Admission.WrapSource(stream))
}

// blockStream is the table.BlockSource of one reference.
type blockStream struct {
	scan      *scan
	reference *manifest.Reference
	span      keyspace.Span
	pages     pageSource
	cursor    *table.Cursor

	// requestedCount counts the cursor's first blocks that were found cached or are in windows.
	// plannedCount is its next value, during scan.readAhead.
	requestedCount, plannedCount int
	windows                      []window
	// lastBlock was read last, and lastStored is its bytes.
	lastBlock  table.Block
	lastStored []byte
	buffer     *[]byte // for cached blocks
}

// prefetchOtherPages is Reader.prefetchOlderPages for a scan.
func (s *blockStream) prefetchOtherPages() error {
	scan := s.scan
	if err := scan.checkAdmission(0); err != nil {
		return err
	}
	for _, other := range scan.streams {
		if other != s && !scan.hasPrefetchedPages {
			scan.reader.prefetchPages(&other.reference.Table, scan.Deadline, func(metadata *table.Metadata) {
				metadata.NewCursor(other.span, scan.Direction).PeekBlock(0)
			})
		}
	}
	scan.hasPrefetchedPages = true
	return nil
}

// ReadBlock implements table.BlockSource.
func (s *blockStream) ReadBlock(cursor *table.Cursor) (_ []byte, err error) {
	block := *cursor.PeekBlock(0)
	if s.lastStored = nil; len(s.windows) > 0 && len(s.windows[0].unread) == 0 {
		s.releaseFirstWindow()
	}
	if s.requestedCount == 0 && !s.isBlockLocal(block.Block) {
		if err := s.scan.readAhead(s); err != nil {
			return nil, err
		}
	}
	s.requestedCount, s.lastBlock = max(s.requestedCount-1, 0), block.Block
	if len(s.windows) > 0 && s.windows[0].unread[0].Block == block.Block {
		s.scan.reader.recordMiss()
		s.lastStored, err = s.windows[0].takeBlock(s.scan.Deadline)
	} else {
		s.lastStored, err = s.readLocalBlock(block)
	}
	return s.lastStored, err
}

func (s *blockStream) isBlockLocal(block table.Block) bool {
	reader, t := s.scan.reader, &s.reference.Table
	key := getCacheKey(t, block.Offset)
	return reader.retainedBlocks.cache.Contains(key) || reader.prefetched.containsBlock(key, block.Length) || reader.isBlockCached(t, block)
}

// readLocalBlock falls back on the bucket if the block was evicted meanwhile.
func (s *blockStream) readLocalBlock(block table.BoundedBlock) ([]byte, error) {
	reader, t := s.scan.reader, &s.reference.Table
	if s.buffer == nil {
		s.buffer = blockBuffers.Get().(*[]byte)
	}
	key := getCacheKey(t, block.Offset)
	if fetchedBytes, isFound := reader.retainedBlocks.takeBlock(key, s.buffer); isFound {
		// A hit in the block cache is worth its cost, since it is announced to the followers.
		if s.scan.fetchedBytes = max(s.scan.fetchedBytes, fetchedBytes); !reader.blockCache.Contains(key) {
			return *s.buffer, nil
		}
	} else if isFound, err := s.readPrefetchedBlock(key, block.Length); err != nil {
		return nil, err
	} else if isFound {
		return *s.buffer, nil
	}
	return reader.readBlock(t, block.Block, []byte(block.Span.Start), false, s.buffer, s.scan.Deadline)
}

// WrapError implements table.BlockSource.
func (s *blockStream) WrapError(err error) error { return newReadError(s.reference, err) }

func (s *blockStream) retainBlock(block table.Block, stored []byte) {
	s.scan.reader.retainedBlocks.addBlock(getCacheKey(&s.reference.Table, block.Offset), stored, s.scan.fetchedBytes)
}

// retainLastBlock must precede a peek at the cursor, after which an unfinished last block would look finished.
func (s *blockStream) retainLastBlock() {
	if s.lastStored != nil && s.scan.fetchedBytes > 0 && !s.cursor.IsExhausted() {
		s.retainBlock(s.lastBlock, s.lastStored)
	}
	s.lastStored = nil
}

// Release implements table.BlockSource. It retains the blocks with which the scan's next page will start.
func (s *blockStream) Release() {
	scan := s.scan
	if !scan.isClosing && !s.cursor.IsExhausted() {
		for _, stream := range scan.streams {
			stream.retainLastBlock()
		}
		scan.isClosing = true
		scan.prefetchNextPages()
	}
	s.retainLastBlock()
	for len(s.windows) > 0 {
		if pending := s.windows[0].fetch; scan.isLong() && !pending.HasResult() {
			pending.retainOnFinish(scan.fetchedBytes)
		}
		for w := &s.windows[0]; len(w.unread) > 0 && w.fetch.HasResult(); {
			block := w.unread[0].Block
			if stored, err := w.takeBlock(time.Time{}); err == nil {
				s.retainBlock(block, stored)
			}
		}
		s.releaseFirstWindow()
	}
	if s.buffer != nil {
		blockBuffers.Put(s.buffer)
	}
	scan.streams = slices.DeleteFunc(scan.streams, func(other *blockStream) bool { return other == s })
	if len(scan.streams) == 0 && scan.reservedBytes > 0 {
		scan.reader.readAhead.releaseBytes(scan.reservedBytes)
		scan.reservedBytes = 0
	}
}

func (s *blockStream) releaseFirstWindow() {
	s.windows[0].fetch.Release()
	s.windows = slices.Delete(s.windows, 0, 1)
}
