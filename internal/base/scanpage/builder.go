// Package scanpage encodes the entries of one response to a scan. docs/formats.md has the format.
//
// A plain page is a list of keys and values. A packed page, which a node sends only on request, is a list of segments.
// A segment is such a list or a columnar block as the bucket stores it, so that the node need not decode it.
package scanpage

import (
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/columnar"
)

const (
	// packedMarker starts a packed page. In a plain page it would be the length of an empty key.
	packedMarker = 0
	// The header has the marker, the number of entries and the total length of their keys and values.
	headerSize = 9
	// A segment's header has its flags and the length of its payload.
	segmentHeaderSize = 5

	flagColumnar = 1

	initialCapacity = 4 << 10
	// MaxEntryOverhead bounds what an entry adds to a page beyond its key and value.
	MaxEntryOverhead = 2*binary.MaxVarintLen32 + segmentHeaderSize
)

// Builder builds one page in buffers of bytepool.
type Builder struct {
	isPacked bool
	data     []byte
	// segmentStart is the offset of the open segment's header, or 0.
	segmentStart            int
	entryCount, decodedSize int
}

// NewBuilder returns an empty page.
func NewBuilder(isPacked bool) Builder {
	b := Builder{isPacked: isPacked, data: bytepool.Take(initialCapacity)}
	if isPacked {
		b.data = append(b.data, make([]byte, headerSize)...)
	}
	return b
}

// GetEntryCount returns the number of entries so far.
func (b *Builder) GetEntryCount() int { return b.entryCount }

// GetDecodedSize returns the total length of the keys and values so far.
func (b *Builder) GetDecodedSize() int { return b.decodedSize }

// GetEncodedSize returns the length of the page so far.
func (b *Builder) GetEncodedSize() int { return len(b.data) }

// AddEntry appends an entry, whose key is not empty.
func (b *Builder) AddEntry(key, value []byte) {
	b.data = bytepool.Grow(b.data, len(key)+len(value)+MaxEntryOverhead)
	if b.isPacked && b.segmentStart == 0 {
		b.openSegment(0)
	}
	b.data = codec.AppendBytes(codec.AppendBytes(b.data, key), value)
	b.entryCount, b.decodedSize = b.entryCount+1, b.decodedSize+len(key)+len(value)
}

// AddBlock appends all entries of a block without tombstones to a packed page.
func (b *Builder) AddBlock(block columnar.Block, summary *columnar.Summary) {
	b.closeSegment()
	b.data = bytepool.Grow(b.data, len(block.Columns)+len(block.Opaque)+MaxEntryOverhead)
	b.openSegment(flagColumnar)
	b.data = append(codec.AppendBytes(b.data, block.Columns), block.Opaque...)
	b.entryCount, b.decodedSize = b.entryCount+summary.RowCount, b.decodedSize+summary.DecodedSize
	b.closeSegment()
}

func (b *Builder) openSegment(flags byte) {
	b.segmentStart, b.data = len(b.data), append(b.data, flags, 0, 0, 0, 0)
}

func (b *Builder) closeSegment() {
	if b.segmentStart == 0 {
		return
	}
	payloadStart := b.segmentStart + segmentHeaderSize
	binary.LittleEndian.PutUint32(b.data[b.segmentStart+1:], uint32(len(b.data)-payloadStart))
	b.segmentStart = 0
}

// FinishPage returns the page, which is empty if it has no entry. The Builder must not be used again.
func (b *Builder) FinishPage() []byte {
	if b.entryCount == 0 {
		return b.data[:0]
	}
	if b.closeSegment(); b.isPacked {
		binary.LittleEndian.PutUint32(b.data[1:], uint32(b.entryCount))
		binary.LittleEndian.PutUint32(b.data[5:], uint32(b.decodedSize))
	}
	return b.data
}
