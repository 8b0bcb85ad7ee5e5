package table

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"

	"github.com/curlew-grid/tierkv/internal/codec"
)

const (
	// maxEntrySize bounds a key plus its value, and WriterOptions.BlockSize.
	maxEntrySize = 16 << 20
	// maxBlockSize bounds a decompressed block and the sum of its keys.
	maxBlockSize = 4 * maxEntrySize
	// maxTableSize follows from the index's 32-bit offsets.
	maxTableSize = math.MaxUint32
)

// WriterOptions configures a Writer.
type WriterOptions struct {
	// BlockSize is the number of key and value bytes at which a block ends.
	BlockSize   int
	Compression Compression
	// HasPrefixFilter adds every '/'-terminated key prefix to the filter, so that prefix scans can skip the table.
	HasPrefixFilter bool
	// Yield, if set, is called between blocks. Building tables is a node's main background work, and must not keep a core from requests.
	Yield func()
}

// The options of the two tiers. A hot read pays per decompressed byte and a cold read per request, hence the block sizes.
var (
	HotOptions  = WriterOptions{BlockSize: 4 << 10, Compression: CompressionFast}
	ColdOptions = WriterOptions{BlockSize: 32 << 10, Compression: CompressionZstd, HasPrefixFilter: true}
)

// Writer builds tables one after another, reusing its buffers. It writes each block with one call of Write.
type Writer struct {
	output  io.Writer
	options WriterOptions

	entries        []byte // the open block
	blockDataBytes int
	stored         []byte // scratch space for a stored block or the metadata
	lastKey        []byte
	index          []byte
	indexKeys      []byte
	hashes         []KeyHash
	entryCount     int64
	writtenBytes   int64
	err            error
}

// NewWriter returns a Writer of tables to output.
func NewWriter(output io.Writer, options WriterOptions) *Writer {
	options.BlockSize = min(options.BlockSize, maxEntrySize)
	return &Writer{output: output, options: options}
}

// Reset discards the open table and any error, and directs the next table to output.
func (w *Writer) Reset(output io.Writer) {
	*w = Writer{
		output: output, options: w.options, entries: w.entries[:0], stored: w.stored, lastKey: w.lastKey[:0],
		index: w.index[:0], indexKeys: w.indexKeys[:0], hashes: w.hashes[:0],
	}
}

// SetBlockFormat changes the size and codec of the blocks that follow.
func (w *Writer) SetBlockFormat(blockSize int, compression Compression) {
	w.options.BlockSize, w.options.Compression = min(blockSize, maxEntrySize), compression
}

// GetEntryCount returns the number of entries in the open table.
func (w *Writer) GetEntryCount() int64 { return w.entryCount }

// GetError returns the first failure of the open table, which Finish also returns.
func (w *Writer) GetError() error { return w.err }

// EstimateSize returns the approximate size that the open table would have if it were finished now.
func (w *Writer) EstimateSize() int64 {
	return w.writtenBytes + int64(len(w.entries)+len(w.index)+len(w.indexKeys)+len(w.hashes)*filterBitsPerKey/8)
}

// Add appends an entry, whose key must be greater than the previous one. A tombstone's value is ignored.
// After a failure Add does nothing, and Finish returns the error.
func (w *Writer) Add(key, value []byte, isTombstone bool) {
	if w.err != nil {
		return
	}
	valueCode := uint64(len(value)) + 1
	if isTombstone {
		value, valueCode = nil, 0
	}
	sharedLength := CountSharedPrefix(w.lastKey, key)
	if w.entryCount > 0 && (sharedLength == len(key) || sharedLength < len(w.lastKey) && key[sharedLength] < w.lastKey[sharedLength]) {
		w.err = fmt.Errorf("key %q is not greater than the previous key %q", key, w.lastKey)
		return
	}
	if len(key)+len(value) > maxEntrySize {
		w.err = fmt.Errorf("entry of %d bytes exceeds the limit of %d", len(key)+len(value), maxEntrySize)
		return
	}
	w.addHashes(key, sharedLength)
	w.lastKey = append(w.lastKey[:0], key...)
	w.entryCount++

	if len(w.entries) == 0 {
		sharedLength = 0
	}
	entries := binary.AppendUvarint(w.entries, uint64(sharedLength))
	entries = binary.AppendUvarint(entries, uint64(len(key)-sharedLength))
	entries = binary.AppendUvarint(entries, valueCode)
	entries = append(entries, key[sharedLength:]...)
	w.entries = append(entries, value...)
	w.blockDataBytes += len(key) + len(value)
	if w.blockDataBytes >= w.options.BlockSize {
		w.finishBlock()
	}
}

// addHashes records key and those of its prefixes that the previous key, with sharedLength bytes in common, did not have.
func (w *Writer) addHashes(key []byte, sharedLength int) {
	w.hashes = append(w.hashes, HashKey(key))
	if !w.options.HasPrefixFilter {
		return
	}
	for i := sharedLength; i < len(key)-1; i++ {
		if key[i] == prefixDelimiter {
			w.hashes = append(w.hashes, HashKey(key[:i+1]))
		}
	}
}

func (w *Writer) finishBlock() {
	w.stored = appendBlock(w.stored[:0], w.entries, w.options.Compression)
	w.writeStored()
	w.indexKeys = append(w.indexKeys, w.lastKey...)
	w.index = binary.LittleEndian.AppendUint32(w.index, uint32(w.writtenBytes))
	w.index = binary.LittleEndian.AppendUint32(w.index, uint32(len(w.indexKeys)))
	w.index = binary.LittleEndian.AppendUint32(w.index, codec.ComputeChecksum(w.stored))
	if w.options.Yield != nil {
		w.options.Yield()
	}
	w.entries, w.blockDataBytes = w.entries[:0], 0
}

func (w *Writer) writeStored() {
	if w.err != nil {
		return
	}
	w.writtenBytes += int64(len(w.stored))
	if w.writtenBytes > maxTableSize {
		w.err = fmt.Errorf("table of %d bytes exceeds the limit of %d", w.writtenBytes, int64(maxTableSize))
		return
	}
	_, w.err = w.output.Write(w.stored)
}

// Finish completes the table. The next Add starts another table on the same output.
func (w *Writer) Finish() (Info, error) {
	defer w.Reset(w.output)
	if len(w.entries) > 0 {
		w.finishBlock()
	}
	var flags byte
	if w.options.HasPrefixFilter {
		flags |= flagPrefixFilter
	}
	metadata := append(w.stored[:0], formatVersion, flags)
	metadata = codec.AppendBytes(metadata, w.index)
	metadata = codec.AppendBytes(metadata, w.indexKeys)
	w.stored = appendFilter(metadata, w.hashes)
	w.writeStored()
	if w.err != nil {
		return Info{}, fmt.Errorf("write table: %w", w.err)
	}
	return Info{Size: w.writtenBytes, MetadataSize: int64(len(w.stored)), Checksum: codec.ComputeChecksum(w.stored), EntryCount: w.entryCount}, nil
}

// CountSharedPrefix returns the length of the longest common prefix of a and b.
func CountSharedPrefix(a, b []byte) int {
	limit, length := min(len(a), len(b)), 0
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(a[length:]) ^ binary.LittleEndian.Uint64(b[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}
