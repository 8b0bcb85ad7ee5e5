package table

import (
	"bytes"

	"github.com/curlew-grid/tierkv/internal/base/columnar"
)

// BlockExport asks an iterator for its next block in encoded form, which saves decoding and merging its entries.
// The iterator hands a block over only if its next steps would have yielded exactly the block's entries, none of them a
// tombstone. A block therefore never discloses an entry that is overwritten, deleted or outside the iterator's span.
type BlockExport struct {
	// Accept receives such a block, which is valid only during the call. After false, the iterator yields its entries as usual.
	Accept func(columnar.Block, *columnar.Summary) bool

	// The block's keys must be above lowKey, and below highKey unless that is nil.
	lowKey, highKey []byte
	summary         columnar.Summary
}

// blockExporter is a LazyIterator that supports ExportBlock. One that filters entries must not implement it.
type blockExporter interface {
	exportBlock(*BlockExport) bool
}

// ExportBlock reports whether e.Accept took a block of iterator, which must be at a bound. In either case the iterator's next call is Step or Close.
func (e *BlockExport) ExportBlock(iterator Iterator) bool {
	e.lowKey, e.highKey = nil, nil
	return e.forwardRequest(iterator)
}

func (e *BlockExport) forwardRequest(iterator Iterator) bool {
	exporter, canExport := iterator.(blockExporter)
	return canExport && exporter.exportBlock(e)
}

// excludeKey makes key an exclusive lower or upper bound of the block.
func (e *BlockExport) excludeKey(key []byte, isLowerBound bool) {
	if isLowerBound && bytes.Compare(key, e.lowKey) > 0 {
		e.lowKey = key
	} else if !isLowerBound && (e.highKey == nil || bytes.Compare(key, e.highKey) < 0) {
		if e.highKey = key; key == nil {
			e.highKey = []byte{}
		}
	}
}

func (it *concatenation) exportBlock(e *BlockExport) bool {
	return e.forwardRequest(it.current.iterator)
}

func (it *mergeIterator) exportBlock(e *BlockExport) bool {
	isForward := it.inversionMask == 0
	if it.hasLastKey {
		e.excludeKey(it.lastKey, isForward)
	}
	for _, entry := range it.heap[1:] {
		e.excludeKey(it.inputs[entry.inputIndex].key, !isForward)
	}
	return e.forwardRequest(it.getRoot().iterator)
}

func (it *tableIterator) exportBlock(e *BlockExport) bool {
	if !it.isBeforeBlock {
		return false
	}
	it.isBeforeBlock = false
	block, stored, err := it.readBlock()
	if err == nil && it.offerBlock(e, block, stored) {
		return true
	}
	if err == nil {
		err = it.decodeBlock(block, stored)
	}
	if err != nil {
		it.endIteration(err)
	}
	return false
}

// offerBlock leaves the errors of a block to decodeBlock.
func (it *tableIterator) offerBlock(e *BlockExport, block Block, stored []byte) bool {
	if len(stored) == 0 || Compression(stored[0]) != compressionColumnar || block.Verify(stored) != nil {
		return false
	}
	decoder := columnarDecoders.Get().(*columnarDecoder)
	defer columnarDecoders.Put(decoder)
	parsed, err := decoder.parseBlock(stored)
	summary, span := &e.summary, it.cursor.span
	return err == nil && decoder.Summarize(summary, parsed) == nil && !summary.HasTombstones &&
		span.Contains(summary.FirstKey) && span.Contains(summary.LastKey) &&
		bytes.Compare(summary.FirstKey, e.lowKey) > 0 && (e.highKey == nil || bytes.Compare(summary.LastKey, e.highKey) < 0) &&
		e.Accept(parsed, summary)
}
