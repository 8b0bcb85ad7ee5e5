package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sort"
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/prefetch"
	"github.com/curlew-grid/tierkv/internal/version"
)

const (
	formatVersion    = version.Table
	flagPrefixFilter = 1 << 0
)

// An index record holds three little-endian 32-bit fields, at these offsets.
const (
	fieldBlockEnd   = 0
	fieldKeyEnd     = 4
	fieldChecksum   = 8
	indexRecordSize = 12
)

// Info locates and authenticates a table's metadata. The table has no footer: whoever refers to it stores its Info.
// Checksum covers the metadata, which holds the checksum of each block, so bytes of any other table or offset are rejected.
type Info struct {
	// Size is the length of the whole table; the last MetadataSize bytes are the metadata.
	Size         int64  `cbor:"1,keyasint"`
	MetadataSize int64  `cbor:"2,keyasint"`
	Checksum     uint32 `cbor:"3,keyasint"`
	EntryCount   int64  `cbor:"4,keyasint"`
}

// GetMetadataOffset returns the offset of the metadata in the table, which is also the length of the data blocks.
func (info Info) GetMetadataOffset() int64 { return info.Size - info.MetadataSize }

// Validate returns an error that wraps codec.ErrCorrupt if no table can have these sizes.
func (info Info) Validate() error {
	if info.MetadataSize <= 0 || info.MetadataSize > info.Size || info.Size > maxTableSize {
		return fmt.Errorf("%w: table size %d with metadata size %d", codec.ErrCorrupt, info.Size, info.MetadataSize)
	}
	return nil
}

// Metadata is a table's index and filter. It is immutable and thread-safe.
type Metadata struct {
	index           []byte
	indexKeys       []byte // the last key of each block
	filter          []byte
	hasPrefixFilter bool
}

// ParseMetadata verifies and parses the last info.MetadataSize bytes of a table. The result aliases data.
func ParseMetadata(info Info, data []byte) (*Metadata, error) {
	if checksum := codec.ComputeChecksum(data); int64(len(data)) != info.MetadataSize || checksum != info.Checksum {
		return nil, fmt.Errorf("%w: table metadata has %d bytes and checksum %08x, expected %d and %08x",
			codec.ErrCorrupt, len(data), checksum, info.MetadataSize, info.Checksum)
	}
	reader := codec.NewReader(data)
	found, flags := reader.ReadUint8(), reader.ReadUint8()
	if found != formatVersion && reader.GetError() == nil {
		return nil, version.CheckFormat("the table", int(found), formatVersion)
	}
	metadata := &Metadata{hasPrefixFilter: flags&flagPrefixFilter != 0}
	metadata.index = reader.ReadBytes()
	metadata.indexKeys = reader.ReadBytes()
	metadata.filter = reader.GetRemaining()
	if len(metadata.filter) == 0 || len(metadata.filter)%filterLineSize != 0 || !metadata.isIndexValid(info.GetMetadataOffset()) {
		return nil, fmt.Errorf("%w: malformed table index or filter", codec.ErrCorrupt)
	}
	return metadata, nil
}

// ReadMetadata reads and parses the metadata of the table that starts at offset 0 of reader.
func ReadMetadata(info Info, reader io.ReaderAt) (*Metadata, error) {
	if err := info.Validate(); err != nil {
		return nil, err
	}
	data := make([]byte, info.MetadataSize)
	if err := ReadExtent(reader, data, info.GetMetadataOffset()); err != nil {
		return nil, err
	}
	return ParseMetadata(info, data)
}

// ReadExtent fills buffer from offset of reader. A truncated source gives an error that wraps codec.ErrCorrupt.
func ReadExtent(reader io.ReaderAt, buffer []byte, offset int64) error {
	length, err := reader.ReadAt(buffer, offset)
	if length == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: read %d of %d table bytes at offset %d", codec.ErrCorrupt, length, len(buffer), offset)
	}
	return err
}

func (m *Metadata) isIndexValid(dataSize int64) bool {
	if len(m.index)%indexRecordSize != 0 {
		return false
	}
	count := m.GetBlockCount()
	for i := range count {
		if m.getField(i, fieldBlockEnd) <= m.getField(i-1, fieldBlockEnd) || m.getField(i, fieldKeyEnd) < m.getField(i-1, fieldKeyEnd) {
			return false
		}
	}
	return int64(m.getField(count-1, fieldBlockEnd)) == dataSize && int(m.getField(count-1, fieldKeyEnd)) == len(m.indexKeys)
}

// getField returns a field of an index record. Record -1 is all zeros, so that the first block needs no special case.
func (m *Metadata) getField(blockIndex, field int) uint32 {
	if blockIndex < 0 {
		return 0
	}
	return binary.LittleEndian.Uint32(m.index[blockIndex*indexRecordSize+field:])
}

// GetMemorySize returns the bytes that the Metadata keeps alive.
func (m *Metadata) GetMemorySize() int64 {
	return int64(unsafe.Sizeof(*m)) + int64(len(m.index)+len(m.indexKeys)+len(m.filter))
}

// GetBlockCount returns the number of data blocks.
func (m *Metadata) GetBlockCount() int { return len(m.index) / indexRecordSize }

// GetBlock returns the block at blockIndex. Blocks are contiguous and in key order.
func (m *Metadata) GetBlock(blockIndex int) Block {
	start := m.getField(blockIndex-1, fieldBlockEnd)
	return Block{
		Index: blockIndex, Offset: int64(start), Length: int64(m.getField(blockIndex, fieldBlockEnd) - start),
		Checksum: m.getField(blockIndex, fieldChecksum),
	}
}

// GetLastKey returns the greatest key of the block at blockIndex. The caller must not modify it.
func (m *Metadata) GetLastKey(blockIndex int) []byte {
	return m.indexKeys[m.getField(blockIndex-1, fieldKeyEnd):m.getField(blockIndex, fieldKeyEnd)]
}

// MayContain returns false only if the table has no entry for key.
func (m *Metadata) MayContain(key []byte) bool { return m.MayContainHash(HashKey(key)) }

// MayContainHash is MayContain for a hashed key.
func (m *Metadata) MayContainHash(hash KeyHash) bool { return queryFilter(m.filter, hash) }

// PrefetchFilter starts loading what MayContainHash reads.
func (m *Metadata) PrefetchFilter(hash KeyHash) {
	line, _ := selectLine(m.filter, hash)
	prefetch.LoadValue(line)
}

// MayContainPrefix returns false only if no key of the table starts with prefix. It tests prefix up to its last '/'.
func (m *Metadata) MayContainPrefix(prefix []byte) bool {
	length := bytes.LastIndexByte(prefix, prefixDelimiter) + 1
	return !m.hasPrefixFilter || length == 0 || m.MayContain(prefix[:length])
}

// mayContainSpan applies MayContainPrefix to the longest prefix that all keys of span share.
func (m *Metadata) mayContainSpan(span keyspace.Span) bool {
	if !m.hasPrefixFilter {
		return true
	}
	start := []byte(span.Start)
	length := CountSharedPrefix(start, []byte(span.End))
	// The span ["a/", "a0") has the prefix "a/", although its bounds share only "a".
	if length < len(start) && len(span.End) == length+1 && span.End[length] == start[length]+1 {
		length++
	}
	return m.MayContainPrefix(start[:length])
}

// searchIndex returns the index of the first block whose last key is at least key, or the block count.
func searchIndex[K ~string | ~[]byte](m *Metadata, key K) int {
	return sort.Search(m.GetBlockCount(), func(i int) bool { return string(m.GetLastKey(i)) >= string(key) })
}

// FindBlock returns the only block that can hold key, if any. It does not consult the filter.
func (m *Metadata) FindBlock(key []byte) (Block, bool) {
	blockIndex := searchIndex(m, key)
	if blockIndex == m.GetBlockCount() {
		return Block{}, false
	}
	return m.GetBlock(blockIndex), true
}

// FindBlocks returns the indexes [first, end) of the blocks that can hold keys of span. It consults the prefix filter.
func (m *Metadata) FindBlocks(span keyspace.Span) (first, end int) {
	if span.IsEmpty() || !m.mayContainSpan(span) {
		return 0, 0
	}
	end = m.GetBlockCount()
	if span.End != "" {
		end = min(end, searchIndex(m, span.End)+1)
	}
	return searchIndex(m, span.Start), end
}

// GetExtent returns the offset and length in the table of the blocks [first, end).
func (m *Metadata) GetExtent(first, end int) (offset, length int64) {
	offset = int64(m.getField(first-1, fieldBlockEnd))
	return offset, int64(m.getField(end-1, fieldBlockEnd)) - offset
}
