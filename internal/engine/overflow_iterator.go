package engine

import (
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/table"
)

// bufferedOverflowFileCount bounds the memory of mergeBufferedTables, in files of the target size.
const bufferedOverflowFileCount = 8

// mergeBufferedTables is mergeTables for background work that reads all entries. It reads overflow tables with few, large requests,
// where the read-ahead of a local table would take hundreds in series.
func (s *Store) mergeBufferedTables(references []Reference, span keyspace.Span, direction table.Direction) table.Iterator {
	var iterators []table.Iterator
	var buffered []*overflowIterator
	for i, source := range s.findTables(references, 0) {
		switch clipped := span.Intersect(references[i].Span); {
		case clipped.IsEmpty():
		case source.file.id.IsOverflow():
			iterator := &overflowIterator{hotIterator: hotIterator{source: source, span: clipped, direction: direction}}
			iterators, buffered = append(iterators, iterator), append(buffered, iterator)
		default:
			iterators = append(iterators, &hotIterator{source: source, span: clipped, direction: direction})
		}
	}
	assignWindows(buffered, bufferedOverflowFileCount*s.options.Overflow.GetTargetFileSize())
	return table.Merge(direction, iterators...)
}

// assignWindows gives the tables of each file one shared window if all fit in budgetBytes, and otherwise each table a share by its size.
func assignWindows(iterators []*overflowIterator, budgetBytes int64) {
	windows := map[FileID]*overflowWindow{}
	var tableBytes, extentBytes int64
	for _, iterator := range iterators {
		source := iterator.source
		window := windows[source.file.id]
		if window == nil {
			window = &overflowWindow{bounds: extent{source.offset, source.offset}}
			windows[source.file.id] = window
		}
		extentBytes -= window.size
		window.bounds = extent{min(window.bounds.start, source.offset), max(window.bounds.end, source.offset+source.info.Size)}
		window.size = window.bounds.end - window.bounds.start
		iterator.window, tableBytes, extentBytes = window, tableBytes+source.info.Size, extentBytes+window.size
	}
	if extentBytes <= budgetBytes {
		return
	}
	readCount := (tableBytes + budgetBytes - 1) / budgetBytes
	for _, iterator := range iterators {
		source := iterator.source
		iterator.window = &overflowWindow{bounds: extent{source.offset, source.offset + source.info.Size}, size: source.info.Size / readCount}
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

// overflowIterator is a hotIterator that reads its table, metadata included, through window.
type overflowIterator struct {
	hotIterator
	window *overflowWindow
}

func (it *overflowIterator) Next() bool {
	if it.Iterator == nil && it.err == nil {
		metadata, err := table.ReadMetadata(it.source.info, it)
		if it.err = it.source.wrapError(err); err == nil {
			it.Iterator = table.NewReadAheadIterator(metadata, it, it.span, it.direction)
		}
	}
	return it.hotIterator.Next()
}

// ReadAt implements io.ReaderAt for the table.
func (it *overflowIterator) ReadAt(buffer []byte, offset int64) (int, error) {
	window, start, length := it.window, it.source.offset+offset, int64(len(buffer))
	if start < window.offset || start+length > window.offset+int64(len(window.data)) {
		data := make([]byte, max(window.size, length))
		window.offset, window.data = min(start, window.bounds.end-int64(len(data))), nil
		if _, err := it.source.store.readOverflowFile(it.source.file.id, data, window.offset, true); err != nil {
			return 0, err
		}
		window.data = data
	}
	return copy(buffer, window.data[start-window.offset:]), nil
}
