package table

import (
	"io"

	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// Read-ahead starts small for scans that stop early, and doubles up to the maximum.
const (
	initialReadSize = 16 << 10
	maxReadSize     = 256 << 10
)

// BlockSource returns the stored bytes of a block. The iterator verifies them, and neither modifies nor retains them.
type BlockSource func(Block) ([]byte, error)

// NewIterator iterates over the table's keys in span. It requests the blocks of metadata.FindBlocks(span) in order, each when it is reached.
func NewIterator(metadata *Metadata, source BlockSource, span keyspace.Span, direction Direction) Iterator {
	iterator := newTableIterator(metadata, span, direction)
	iterator.source = source
	return iterator
}

// NewReadAheadIterator is NewIterator for the table that starts at offset 0 of reader. It reads several blocks at a time.
func NewReadAheadIterator(metadata *Metadata, reader io.ReaderAt, span keyspace.Span, direction Direction) Iterator {
	iterator := newTableIterator(metadata, span, direction)
	iterator.readAhead = readAhead{reader: reader, metadata: metadata}
	return iterator
}

func newTableIterator(metadata *Metadata, span keyspace.Span, direction Direction) *tableIterator {
	first, end := metadata.FindBlocks(span)
	return &tableIterator{metadata: metadata, span: span, direction: direction, firstBlock: first, endBlock: end}
}

type tableIterator struct {
	metadata  *Metadata
	source    BlockSource // nil selects readAhead
	readAhead readAhead
	span      keyspace.Span
	direction Direction
	decoder   *blockDecoder
	err       error

	// The unvisited blocks, and the unvisited entries of the decoded block.
	firstBlock, endBlock int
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

func (it *tableIterator) Next() bool {
	for it.firstEntry >= it.endEntry {
		if it.err != nil || it.firstBlock >= it.endBlock {
			if it.decoder != nil {
				it.decoder.returnToPool()
				it.decoder = nil
			}
			return false
		}
		it.err = it.loadBlock()
	}
	it.currentEntry = takeIndex(&it.firstEntry, &it.endEntry, it.direction)
	return true
}

func (it *tableIterator) loadBlock() (err error) {
	if it.decoder == nil {
		it.decoder = blockDecoders.Get().(*blockDecoder)
	}
	first, end := it.firstBlock, it.endBlock
	block := it.metadata.GetBlock(takeIndex(&it.firstBlock, &it.endBlock, it.direction))
	var stored []byte
	if it.source != nil {
		stored, err = it.source(block)
	} else {
		stored, err = it.readAhead.readBlock(it.decoder, first, end, it.direction)
	}
	if err != nil {
		return err
	}
	if err = it.decoder.decodeBlock(block, stored); err != nil {
		return err
	}
	it.firstEntry = it.decoder.searchEntries(it.span.Start)
	it.endEntry = len(it.decoder.entries)
	if it.span.End != "" {
		it.endEntry = it.decoder.searchEntries(it.span.End)
	}
	return nil
}

func (it *tableIterator) GetEntry() (key, value []byte, isTombstone bool) {
	return it.decoder.getEntry(it.currentEntry)
}

func (it *tableIterator) GetError() error { return it.err }

// readAhead tracks which extent of a table is in a blockDecoder's stored buffer.
type readAhead struct {
	reader   io.ReaderAt
	metadata *Metadata
	offset   int64
	readSize int64
}

// readBlock returns the next block of [first, end) in the given direction. On a buffer miss it also reads the blocks that follow.
func (r *readAhead) readBlock(decoder *blockDecoder, first, end int, direction Direction) ([]byte, error) {
	block := r.metadata.GetBlock(takeIndex(&first, &end, direction))
	if block.Offset < r.offset || block.Offset+block.Length > r.offset+int64(len(decoder.stored)) {
		r.readSize = min(max(2*r.readSize, initialReadSize), maxReadSize)
		r.offset = block.Offset
		length := block.Length
		for first < end && length < r.readSize {
			next := r.metadata.GetBlock(takeIndex(&first, &end, direction))
			r.offset, length = min(r.offset, next.Offset), length+next.Length
		}
		if err := decoder.readStored(r.reader, r.offset, length); err != nil {
			return nil, err
		}
	}
	return decoder.stored[block.Offset-r.offset:][:block.Length], nil
}
