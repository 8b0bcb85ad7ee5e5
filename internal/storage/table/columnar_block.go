package table

import (
	"fmt"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/columnar"
)

// appendColumnarBlock appends the stored form of block. Its opaque bytes are a nested stored block.
func appendColumnarBlock(buffer []byte, block columnar.Block) []byte {
	buffer = codec.AppendBytes(append(buffer, byte(compressionColumnar)), block.Columns)
	if len(block.Opaque) == 0 {
		return buffer
	}
	return appendBlock(buffer, block.Opaque, CompressionZstd)
}

// columnarDecoder has a pool of its own, since an iterator needs one only while it loads a block.
type columnarDecoder struct {
	columnar.Decoder
	opaque []byte
}

var columnarDecoders = sync.Pool{New: func() any { return new(columnarDecoder) }}

func (d *columnarDecoder) parseBlock(stored []byte) (block columnar.Block, err error) {
	reader := codec.NewReader(stored[1:])
	if block.Columns = reader.ReadBytes(); !reader.HasMore() {
		return block, reader.GetError()
	}
	if block.Opaque, err = decompressBlock(d.opaque, reader.GetRemaining()); len(block.Opaque) > columnar.MaxDecodedSize {
		return block, fmt.Errorf("%w: %d opaque bytes exceed the limit of %d", codec.ErrCorrupt, len(block.Opaque), columnar.MaxDecodedSize)
	}
	d.opaque = block.Opaque
	return block, err
}

func decodeColumnarBlock(rows *columnar.Rows, stored []byte) error {
	decoder := columnarDecoders.Get().(*columnarDecoder)
	defer columnarDecoders.Put(decoder)
	block, err := decoder.parseBlock(stored)
	if err != nil {
		return err
	}
	return decoder.DecodeRows(rows, block)
}

func findColumnarKey(stored, key []byte) ([]byte, Presence, error) {
	decoder := columnarDecoders.Get().(*columnarDecoder)
	defer columnarDecoders.Put(decoder)
	block, err := decoder.parseBlock(stored)
	if err != nil {
		return nil, Absent, err
	}
	switch value, isFound, isTombstone, err := decoder.FindKey(block, key); {
	case err != nil || !isFound:
		return nil, Absent, err
	case isTombstone:
		return nil, Deleted, nil
	default:
		return bytepool.Clone(value), Present, nil
	}
}
