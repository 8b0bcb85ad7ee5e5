package engine

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// bufferedOverflowFileCount bounds the memory of mergeBufferedTables, in files of the target size.
const bufferedOverflowFileCount = 8

// mergeBufferedTables is mergeTables for background work that reads all entries. It reads overflow tables with few, large requests,
// where the read-ahead of a local table would take hundreds in series.
func (s *Store) mergeBufferedTables(
	references []Reference, deletions deletion.Map, span keyspace.Span, direction table.Direction,
) table.Iterator {
	var iterators []table.Iterator
	var buffered []*overflowReader
	for i, source := range s.findTables(references, 0) {
		var entries table.Iterator
		clipped := span.Intersect(references[i].Span)
		switch {
		case clipped.IsEmpty() || references[i].IsChangeTable():
			continue
		case source.file.id.IsOverflow():
			reader := &overflowReader{source: source}
			entries, buffered = reader.newIterator(clipped, direction), append(buffered, reader)
		default:
			entries = source.newIterator(clipped, direction, nil)
		}
		iterators = append(iterators, deletions.Filter(entries, clipped, references[i].LastDeletion, direction))
	}
	assignWindows(buffered, bufferedOverflowFileCount*s.options.Overflow.GetTargetFileSize())
	return table.Merge(direction, iterators...)
}

// assignWindows gives the tables of each file one shared window if all fit in budgetBytes, and otherwise each table a share by its size.
func assignWindows(readers []*overflowReader, budgetBytes int64) {
	windows := map[FileID]*overflowWindow{}
	var tableBytes, extentBytes int64
	for _, reader := range readers {
		source := reader.source
		window := windows[source.file.id]
		if window == nil {
			window = &overflowWindow{}
			windows[source.file.id] = window
		}
		extentBytes -= window.size
		window.includeTable(source.offset, source.info.Size)
		reader.window, tableBytes, extentBytes = window, tableBytes+source.info.Size, extentBytes+window.size
	}
	if extentBytes <= budgetBytes {
		return
	}
	readCount := (tableBytes + budgetBytes - 1) / budgetBytes
	for _, reader := range readers {
		source := reader.source
		reader.window = &overflowWindow{bounds: extent{source.offset, source.offset + source.info.Size}, size: source.info.Size / readCount}
	}
}

// overflowWindow buffers size bytes within bounds of an overflow file, or one read if that is larger.
type overflowWindow struct {
	bounds extent
	size   int64
	// data holds the bytes from offset of the file.
	offset int64
	data   []byte
}

// includeTable widens the window, so that one request also reads the table of size bytes at offset of the file.
func (w *overflowWindow) includeTable(offset, size int64) {
	if w.size == 0 {
		w.bounds.start = offset
	}
	w.bounds = extent{min(w.bounds.start, offset), max(w.bounds.end, offset+size)}
	w.size = w.bounds.end - w.bounds.start
}

// readTable is source.ReadAt for a table within the window's bounds.
func (w *overflowWindow) readTable(source *hotTable, buffer []byte, offset int64) (int, error) {
	start, length := source.offset+offset, int64(len(buffer))
	if start < w.offset || start+length > w.offset+int64(len(w.data)) {
		data := make([]byte, max(w.size, length))
		w.offset, w.data = min(start, w.bounds.end-int64(len(data))), nil
		if _, err := source.store.readOverflowFile(source.file.id, data, w.offset, true); err != nil {
			return 0, err
		}
		w.data = data
	}
	return copy(buffer, w.data[start-w.offset:]), nil
}

// overflowReader reads a table, metadata included, through window.
type overflowReader struct {
	source *hotTable
	window *overflowWindow
}

func (r *overflowReader) newIterator(span keyspace.Span, direction table.Direction) table.Iterator {
	return table.Concatenate(direction, 1, func(int) (table.Iterator, error) {
		metadata, err := table.ReadMetadata(r.source.info, r)
		if err != nil {
			return nil, r.source.wrapError(err)
		}
		return table.NewIterator(metadata.NewCursor(span, direction), table.NewReadAhead(r, r.source.wrapError)), nil
	})
}

// ReadAt implements io.ReaderAt for the table.
func (r *overflowReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.window.readTable(r.source, buffer, offset)
}

// SequentialReader reads the tables of a list in its order, with one request for the overflow tables that follow each other in one file.
type SequentialReader struct {
	store *Store
	mutex *sched.Mutex
	// references holds the list's overflow references.
	references []Reference
	file       FileID
	window     overflowWindow
}

// NewSequentialReader returns a thread-safe reader for list, whose tables the caller holds.
func (s *Store) NewSequentialReader(list []Reference) *SequentialReader {
	isLocal := func(reference Reference) bool { return !reference.File.IsOverflow() }
	return &SequentialReader{store: s, mutex: sched.NewMutex(s.options.Scheduler), references: slices.DeleteFunc(slices.Clone(list), isLocal)}
}

// ReadTable is Store.ReadTable for a reference of the list.
func (r *SequentialReader) ReadTable(reference Reference, buffer []byte, offset int64) error {
	if !reference.File.IsOverflow() {
		return r.store.ReadTable(reference, buffer, offset)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if bounds := r.window.bounds; reference.File != r.file || reference.Offset < bounds.start || reference.Offset >= bounds.end {
		r.file, r.window = reference.File, overflowWindow{}
		for _, next := range r.references[slices.Index(r.references, reference):] {
			if next.File != r.file {
				break
			}
			r.window.includeTable(next.Offset, next.Info.Size)
		}
	}
	source := r.store.findTables([]Reference{reference}, 0)[0]
	_, err := r.window.readTable(source, buffer, offset)
	return source.wrapError(err)
}
