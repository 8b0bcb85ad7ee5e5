package table

import (
	"encoding/binary"

	"github.com/klauspost/compress"
	"github.com/klauspost/compress/s2"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
)

const (
	// A value above maxCopiedValueSize is written without a copy if it is incompressible.
	maxCopiedValueSize = 1 << 20
	// largeBlockMargin covers the headers of a block with one entry, and its growth if it is incompressible.
	largeBlockMargin = 4 << 10
)

// isIncompressible reports whether neither repetitions nor the distribution of bytes would save 1/64 of value.
func isIncompressible(value []byte) bool {
	minSize := len(value) - len(value)/64
	size := s2.EstimateBlockSize(value)
	return (size < 0 || size >= minSize) && compress.ShannonEntropyBits(value)/8 >= minSize
}

// tryWriteLargeValue takes the only entry of a block. It either writes that block, or prepares the buffers for it.
func (w *Writer) tryWriteLargeValue(key, value []byte) (isWritten bool) {
	if len(value) <= maxCopiedValueSize || !isIncompressible(value) {
		// With room for the headers, neither buffer grows again outside the pool.
		size := len(key) + len(value) + largeBlockMargin
		w.entries, w.stored = bytepool.Grow(w.entries, size), bytepool.Grow(w.stored[:0], size)
		return false
	}
	// These are the fields of appendBlock and appendEntry that precede the value.
	header := binary.AppendUvarint(append(w.stored[:0], byte(CompressionNone), 0), uint64(len(key)))
	w.stored = append(binary.AppendUvarint(header, uint64(len(value))+1), key...)
	w.index.addBlock(Block{w.writtenBytes, int64(len(w.stored) + len(value)), codec.ExtendChecksum(codec.ComputeChecksum(w.stored), value)})
	w.writeBytes(w.stored)
	w.writeBytes(value)
	w.yieldIfSet()
	return true
}
