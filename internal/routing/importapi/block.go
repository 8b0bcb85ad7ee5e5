package importapi

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// BlockSize is the uncompressed size at which a block is full.
	BlockSize    = 256 << 10
	maxBlockSize = BlockSize + kv.MaxKeySize + kv.MaxValueSize + 3*binary.MaxVarintLen32
)

// EmptyInputID is the Input.ID of no rows.
const EmptyInputID = 2

// The options are valid, so the constructors cannot fail.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(BlockSize))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockSize))
		return decoder
	})
)

// BlockInfo describes a block, which is a zstd frame of rows in key order. A row is the length of the prefix that its
// key shares with the previous one, the rest of the key, and the value.
type BlockInfo struct {
	// Span is the narrowest that holds the keys.
	Span           keyspace.Span
	Size, RowCount int
}

// BlockWriter builds one block after another. The zero value is ready.
type BlockWriter struct {
	rows, lastKey, output []byte
	info                  BlockInfo
}

// AddRow takes a key that follows the previous one, and reports whether the block is full.
func (w *BlockWriter) AddRow(key, value []byte) (isFull bool) {
	sharedLength := 0
	if w.info.RowCount++; w.info.RowCount == 1 {
		w.info.Span.Start, w.lastKey = keyspace.Key(key), w.lastKey[:0]
	}
	for sharedLength < min(len(key), len(w.lastKey)) && key[sharedLength] == w.lastKey[sharedLength] {
		sharedLength++
	}
	w.rows = codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(w.rows, uint64(sharedLength)), key[sharedLength:]), value)
	w.lastKey = append(w.lastKey[:sharedLength], key[sharedLength:]...)
	return len(w.rows) >= BlockSize
}

// IsEmpty reports whether the open block has no row.
func (w *BlockWriter) IsEmpty() bool { return w.info.RowCount == 0 }

// FinishBlock returns the open block, which is valid until the next call.
func (w *BlockWriter) FinishBlock() (info BlockInfo, block []byte) {
	w.output = getEncoder().EncodeAll(w.rows, w.output[:0])
	info, w.info, w.rows = w.info, BlockInfo{}, w.rows[:0]
	info.Span.End, info.Size = keyspace.Key(w.lastKey)+"\x00", len(w.output)
	return info, w.output
}

// RowReader is a table.Iterator over consecutive blocks. It checks the sizes and the order of their rows.
type RowReader struct {
	blockCount, nextIndex int
	readBlock             func(index int) ([]byte, error)
	buffer, key, value    []byte
	rows                  codec.Reader
	err                   error
}

// NewRowReader returns a reader that calls readBlock with each index below blockCount in turn.
func NewRowReader(blockCount int, readBlock func(index int) ([]byte, error)) *RowReader {
	return &RowReader{blockCount: blockCount, readBlock: readBlock}
}

// Next advances, and returns false at the end or after an error.
func (r *RowReader) Next() bool {
	for ; r.err == nil && !r.rows.HasMore(); r.nextIndex++ {
		if r.nextIndex == r.blockCount {
			return false
		}
		var block []byte
		if block, r.err = r.readBlock(r.nextIndex); r.err == nil {
			r.buffer, r.err = getDecoder().DecodeAll(block, r.buffer[:0])
			r.rows = codec.NewReader(r.buffer)
		}
	}
	if r.err != nil {
		return false
	}
	sharedLength, suffix := r.rows.ReadUvarint(), r.rows.ReadBytes()
	r.value = r.rows.ReadBytes()
	if r.rows.GetError() != nil || sharedLength > uint64(len(r.key)) || bytes.Compare(suffix, r.key[sharedLength:]) <= 0 ||
		int(sharedLength)+len(suffix) > kv.MaxKeySize || len(r.value) > kv.MaxValueSize {
		r.err = fmt.Errorf("%w: the row after key %.80q is truncated, too large or out of order", codec.ErrCorrupt, r.key)
		return false
	}
	r.key = append(r.key[:sharedLength], suffix...)
	return true
}

// GetEntry returns the current row, which is valid until the next call of Next.
func (r *RowReader) GetEntry() (key, value []byte, isTombstone bool) { return r.key, r.value, false }

// GetError returns the error that ended the iteration, if any.
func (r *RowReader) GetError() error { return r.err }

// CheckRow returns a kv.StatusInvalid error unless the row is a valid put under prefix.
func CheckRow(prefix, key, value []byte) error {
	if !bytes.HasPrefix(key, prefix) {
		return kv.NewError(kv.StatusInvalid, "key %.200q lacks the prefix %.200q", key, prefix)
	}
	return (&kv.Request{Kind: kv.KindPut, Key: key, Value: value}).Validate()
}
