package table

import (
	"fmt"
	"io"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Read-ahead starts small for scans that stop early, and doubles up to the maximum.
const (
	initialReadSize = 16 << 10
	maxReadSize     = 256 << 10
)

// BlockSource supplies the blocks of one iterator.
type BlockSource interface {
	// ReadBlock returns the stored bytes of the cursor's first block, and may peek further to read ahead.
	// The iterator verifies the bytes, and neither modifies nor retains them.
	ReadBlock(cursor *Cursor) ([]byte, error)
	// WrapError names the table in an error of the iterator.
	WrapError(err error) error
	// Release is called once no further block will be read.
	Release()
}

// NewIterator iterates over the keys in the span of a new cursor.
// It stops at a bound before it reads the index, and before each block.
func NewIterator(cursor *Cursor, source BlockSource) LazyIterator {
	return &tableIterator{cursor: cursor, source: source}
}

type tableIterator struct {
	cursor  *Cursor
	source  BlockSource
	decoder *blockDecoder
	err     error

	bound                                         []byte
	isStarted, isAtBound, isBeforeBlock, isClosed bool
	// The unvisited entries of the decoded block.
	firstEntry, endEntry int
	currentEntry         int
}

// takeIndex removes and returns the next index of [first, end) in the given direction.
func takeIndex(first, end *int, direction Direction) int {
	if direction == Reverse {
		*end--
		return *end
	}
	*first++
	return *first - 1
}

func (it *tableIterator) Next() bool { return StepToEntry(it) }

func (it *tableIterator) Step() Position {
	if it.isAtBound = false; it.isBeforeBlock {
		it.isBeforeBlock = false
		block, stored, err := it.readBlock()
		if err == nil {
			err = it.decodeBlock(block, stored)
		}
		if err != nil {
			return it.endIteration(err)
		}
	}
	if it.firstEntry < it.endEntry {
		it.currentEntry = takeIndex(&it.firstEntry, &it.endEntry, it.cursor.direction)
		return AtEntry
	}
	if it.isClosed {
		return AtEnd
	}
	// A merge can have any number of inputs, so none keeps the buffer of a large block that it has passed.
	if it.decoder != nil && cap(it.decoder.Values) > maxReadSize {
		it.decoder.returnToPool()
		it.decoder = nil
	}
	if !it.isStarted {
		if it.isStarted = true; GetBound(it.cursor.span, it.cursor.direction) != "" {
			return it.stopBefore(it.cursor.span)
		}
	}
	block := it.cursor.PeekBlock(0)
	if block == nil && it.cursor.inlineEntries != nil {
		if err := it.decodeInlineEntries(); err != nil {
			return it.endIteration(err)
		}
		return it.Step()
	} else if block == nil {
		return it.endIteration(it.cursor.GetError())
	}
	it.isBeforeBlock = true
	return it.stopBefore(block.Span)
}

func (it *tableIterator) stopBefore(span keyspace.Span) Position {
	it.bound, it.isAtBound = append(it.bound[:0], GetBound(span, it.cursor.direction)...), true
	return AtBound
}

func (it *tableIterator) endIteration(err error) Position {
	if it.Close(); err != nil {
		it.err = it.source.WrapError(err)
	}
	return AtEnd
}

func (it *tableIterator) Close() {
	if it.decoder != nil {
		it.decoder.returnToPool()
	}
	if !it.isClosed {
		it.source.Release()
		it.cursor.recycleBlocks()
	}
	it.decoder, it.isClosed, it.isBeforeBlock, it.endEntry = nil, true, false, 0
}

func (it *tableIterator) readBlock() (block Block, stored []byte, err error) {
	block = it.cursor.PeekBlock(0).Block
	if stored, err = it.source.ReadBlock(it.cursor); err == nil {
		it.cursor.SkipBlocks(1)
	}
	return block, stored, err
}

func (it *tableIterator) decodeBlock(block Block, stored []byte) error {
	if it.decoder == nil {
		it.decoder = blockDecoders.Get().(*blockDecoder)
	}
	if err := it.decoder.decodeBlock(block, stored); err != nil {
		return err
	}
	it.selectEntries()
	return nil
}

func (it *tableIterator) decodeInlineEntries() error {
	it.decoder = blockDecoders.Get().(*blockDecoder)
	it.decoder.Values, it.cursor.inlineEntries = append(it.decoder.Values[:0], it.cursor.inlineEntries...), nil
	if err := it.decoder.parseRows(); err != nil {
		return fmt.Errorf("parse the inline entries of an index page: %w", err)
	}
	it.selectEntries()
	return nil
}

// selectEntries restricts the decoded entries to the cursor's span.
func (it *tableIterator) selectEntries() {
	span := it.cursor.span
	it.firstEntry, it.endEntry = it.decoder.searchEntries(span.Start), len(it.decoder.Entries)
	if span.End != "" {
		it.endEntry = it.decoder.searchEntries(span.End)
	}
}

func (it *tableIterator) GetEntry() (key, value []byte, isTombstone bool) {
	if it.isAtBound {
		return it.bound, nil, false
	}
	return it.decoder.GetEntry(it.currentEntry)
}

func (it *tableIterator) GetError() error { return it.err }

var readBuffers bytepool.Sized[byte]

// NewReadAhead returns the BlockSource of the table that starts at offset 0 of reader. It reads several blocks at a
// time. wrapError may be nil.
func NewReadAhead(reader io.ReaderAt, wrapError func(error) error) BlockSource {
	return &readAhead{reader: reader, wrapError: wrapError}
}

type readAhead struct {
	reader    io.ReaderAt
	wrapError func(error) error
	// data holds the table's bytes from offset.
	data             []byte
	offset, readSize int64
}

func (r *readAhead) ReadBlock(cursor *Cursor) ([]byte, error) {
	block := cursor.PeekBlock(0).Block
	if block.Length > maxReadSize {
		stored := make([]byte, block.Length)
		return stored, ReadExtent(r.reader, stored, block.Offset)
	}
	if block.Offset < r.offset || block.Offset+block.Length > r.offset+int64(len(r.data)) {
		r.Release()
		r.readSize = min(max(2*r.readSize, initialReadSize), maxReadSize)
		offset, length := cursor.PeekBlocks(0, r.readSize).GetExtent()
		if length > 2*maxReadSize {
			// The extent ends with a large block.
			offset, length = block.Offset, block.Length
		}
		r.data, r.offset = readBuffers.Take(int(max(length, initialReadSize)))[:length], offset
		if err := ReadExtent(r.reader, r.data, offset); err != nil {
			return nil, err
		}
	}
	return block.Slice(r.data, r.offset), nil
}

func (r *readAhead) WrapError(err error) error {
	if r.wrapError == nil {
		return err
	}
	return r.wrapError(err)
}

func (r *readAhead) Release() {
	if r.data != nil {
		readBuffers.Recycle(r.data)
		r.data = nil
	}
}
