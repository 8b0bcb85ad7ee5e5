package tiering

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// loadConcurrency bounds the requests of one job.
const loadConcurrency = 16

// A block above maxRetainedBlockSize is neither read ahead nor kept after its decoding, since a job has 16 inputs or more.
const maxRetainedBlockSize = 1 << 20

// DamageError reports that the table of a reference is missing, truncated or corrupt.
type DamageError struct {
	Reference  manifest.Reference
	ObjectName string
	Cause      error
}

// Error names the object and the affected span.
func (e *DamageError) Error() string {
	return fmt.Sprintf("object %s, which holds keys in %s, is damaged: %v", e.ObjectName, e.Reference.Span, e.Cause)
}

// Unwrap returns the cause.
func (e *DamageError) Unwrap() error { return e.Cause }

// tableReader reads the table of one reference from the bucket, past the block cache.
type tableReader struct {
	*nodeapi.Services
	reference manifest.Reference
	priority  objstore.Priority
	timeout   time.Duration
}

func (r tableReader) describeError(err error) error {
	name := r.GetObjectName(r.reference.Table.Object)
	switch {
	case err == nil:
		return nil
	case objstore.IsDamage(err):
		return &DamageError{Reference: r.reference, ObjectName: name, Cause: err}
	}
	return fmt.Errorf("read object %s: %w", name, err)
}

// readExtent reads from offset of the table. The client reads again if verify fails, since a response can be corrupt when the object is not.
func (r tableReader) readExtent(offset, length int64, verify func([]byte) error) ([]byte, error) {
	data, err := r.Objects.Read(objstore.ReadRequest{
		Priority: r.priority, Name: r.GetObjectName(r.reference.Table.Object), Offset: r.reference.Table.Offset + offset, Length: length,
	}, verify, r.Scheduler.Now().Add(r.timeout))
	return data, r.describeError(err)
}

func (r tableReader) readChunk(blocks table.BlockList) ([]byte, error) {
	offset, length := blocks.GetExtent()
	return r.readExtent(offset, length, blocks.Verify)
}

// chunk is adjacent blocks that are read with one request.
type chunk struct {
	offset      int64
	unreadCount int
	data        *sched.Future[[]byte]
}

// chunkSource is a table.BlockSource that reads chunks of about chunkBytes, one ahead.
type chunkSource struct {
	tableReader
	chunkBytes    int64
	current, next chunk
	data          []byte // of current
}

// requestChunk starts to read the blocks from queueIndex of cursor, if there are any.
func (s *chunkSource) requestChunk(cursor *table.Cursor, queueIndex int) chunk {
	blocks := cursor.PeekBlocks(queueIndex, s.chunkBytes)
	if len(blocks) == 0 || queueIndex > 0 && blocks[len(blocks)-1].Length > maxRetainedBlockSize {
		return chunk{}
	}
	requested := chunk{unreadCount: len(blocks), data: sched.NewFuture[[]byte](s.Scheduler)}
	requested.offset, _ = blocks.GetExtent()
	s.Scheduler.Go(func() { requested.data.Resolve(s.readChunk(blocks)) })
	return requested
}

func (s *chunkSource) ReadBlock(cursor *table.Cursor) (_ []byte, err error) {
	if s.current.unreadCount == 0 {
		s.Release()
		if s.current = s.next; s.current.unreadCount == 0 {
			s.current = s.requestChunk(cursor, 0)
		}
		if s.data, err = s.current.data.Wait(time.Time{}); err != nil {
			return nil, err
		}
		s.next = s.requestChunk(cursor, s.current.unreadCount)
	}
	stored := cursor.PeekBlock(0).Slice(s.data, s.current.offset)
	if s.current.unreadCount--; s.current.unreadCount == 0 && len(stored) > maxRetainedBlockSize {
		s.current, s.data = chunk{}, nil
	}
	return stored, nil
}

func (s *chunkSource) WrapError(err error) error { return err }

func (s *chunkSource) Release() {
	objstore.RecycleBuffer(s.data)
	s.data = nil
}

// inputReader reads the inputs of one compaction job. It loads small tables whole, neighbours with one request, and streams the others.
type inputReader struct {
	*service
	loaded map[manifest.Table][]byte
	// buffer is the memory of loaded.
	buffer *[]byte
}

// inputBuffers have room for all extents of a job. A pool by extent size would keep the peak demand for every size.
var inputBuffers bytepool.Shared[[]byte]

// allocateExtents returns the memory for each extent.
func (r *inputReader) allocateExtents(extents []extent) [][]byte {
	var totalBytes int64
	for _, e := range extents {
		totalBytes += e.end - e.start
	}
	if r.buffer = inputBuffers.Take(); int64(len(*r.buffer)) < totalBytes {
		*r.buffer = make([]byte, totalBytes*9/8)
	}
	buffers, unused := make([][]byte, len(extents)), *r.buffer
	for i, e := range extents {
		buffers[i], unused = unused[:e.end-e.start], unused[e.end-e.start:]
	}
	return buffers
}

// releaseTables ends the use of the loaded tables and their iterators.
func (r *inputReader) releaseTables() {
	inputBuffers.Recycle(r.buffer)
	r.loaded, r.buffer = nil, nil
}

// extent is the part [start, end) of an object, which holds tables.
type extent struct {
	start, end int64
	tables     []manifest.Table
}

// planExtents groups the small tables of references into extents of at most objectSize/4. Their total stays within 2*objectSize.
func planExtents(references []manifest.Reference, objectSize int64) (extents []extent) {
	// Reading a gap of 1 MiB, at the default size, takes less time than another request.
	maxTableBytes, maxGapBytes, maxExtentBytes, budgetBytes := objectSize/16, objectSize/64, objectSize/4, 2*objectSize
	var tables []manifest.Table
	for _, reference := range references {
		if reference.Table.Info.Size <= maxTableBytes {
			tables = append(tables, reference.Table)
		}
	}
	slices.SortFunc(tables, func(a, b manifest.Table) int {
		return cmp.Or(a.Object.Compare(b.Object), cmp.Compare(a.Offset, b.Offset))
	})
	for _, t := range slices.Compact(tables) {
		// Gaps may use only half of the budget, which leaves the rest for the tables of a full batch.
		if budgetBytes < objectSize {
			maxGapBytes = 0
		}
		end := t.Offset + t.Info.Size
		if last := len(extents) - 1; last < 0 || extents[last].tables[0].Object != t.Object ||
			t.Offset-extents[last].end > maxGapBytes || end-extents[last].start > maxExtentBytes {
			extents = append(extents, extent{start: t.Offset, end: t.Offset})
		}
		last := &extents[len(extents)-1]
		budgetBytes -= end - last.end
		if last.end, last.tables = end, append(last.tables, t); budgetBytes < maxTableBytes {
			break
		}
	}
	return extents
}

// getTable returns the verified bytes of one of the extent's tables from its body.
func (e extent) getTable(body objstore.UnverifiedBody, t manifest.Table) ([]byte, error) {
	return body.GetPart(t.Offset-e.start, t.Info.Size, func(data []byte) error { return table.InMemory(data).Verify(t.Info) })
}

// loadSmallTables fails only if the store is unavailable. A table that arrives damaged is left to be streamed, which retries and names the damage.
func (r *inputReader) loadSmallTables(references []manifest.Reference) error {
	extents := planExtents(references, r.options.ObjectSize)
	contents, buffers := make([]objstore.UnverifiedBody, len(extents)), r.allocateExtents(extents)
	deadline := r.getTransferDeadline()
	err := sched.RunParallel(r.Scheduler, len(extents), loadConcurrency, func(index int) error {
		e := extents[index]
		name := r.GetObjectName(e.tables[0].Object)
		body, err := r.Objects.ReadParts(objstore.ReadRequest{
			Priority: objstore.PriorityCompaction, Name: name, Offset: e.start, Length: e.end - e.start, Buffer: buffers[index],
		}, deadline)
		if err == nil {
			contents[index] = body
		} else if !objstore.IsDamage(err) {
			return fmt.Errorf("read object %s: %w", name, err)
		}
		return nil
	})
	r.loaded = map[manifest.Table][]byte{}
	yielder := r.Admission.NewPacer(admission.Compaction)
	for index, e := range extents {
		for _, t := range e.tables {
			yielder.YieldIfDue()
			if data, err := e.getTable(contents[index], t); err == nil {
				r.loaded[t] = data
			}
		}
	}
	return err
}

func (r *inputReader) openReference(reference manifest.Reference, chunkBytes int64) (table.Iterator, error) {
	if data, isLoaded := r.loaded[reference.Table]; isLoaded {
		source := table.InMemory(data)
		metadata, err := source.ParseMetadata(reference.Table.Info)
		if err != nil {
			return nil, err
		}
		return table.NewIterator(metadata.NewCursor(reference.Span, table.Forward), source), nil
	}
	reader := tableReader{r.Services, reference, objstore.PriorityCompaction, r.options.TransferTimeout}
	metadata, err := r.reader.GetMetadata(reference.Table, reader.priority, r.getTransferDeadline())
	if err != nil {
		return nil, reader.describeError(err)
	}
	source := &chunkSource{tableReader: reader, chunkBytes: max(chunkBytes, 1)}
	return table.NewIterator(metadata.NewCursor(reference.Span, table.Forward), source), nil
}
