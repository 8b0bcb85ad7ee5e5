package table

import (
	"encoding/binary"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

// Format version 1 has the same blocks, one index of their last keys, and one Bloom filter.
const (
	version1             = 1
	version1PrefixFilter = 1 << 0

	// An index record holds three little-endian 32-bit fields, at these offsets.
	fieldBlockEnd   = 0
	fieldKeyEnd     = 4
	fieldChecksum   = 8
	indexRecordSize = 12
)

// version1Index is a view of the metadata. Records are validated as they are used, so parsing takes constant time.
type version1Index struct {
	records, keys []byte
	filter        filter
	dataSize      int64
	err           error
}

func parseVersion1Index(info *Info, data []byte) (version1Index, error) {
	reader := codec.NewReader(data)
	found, flags := reader.ReadUint8(), reader.ReadUint8()
	if found > formatVersion {
		return version1Index{}, version.CheckFormat("the table", int(found), formatVersion)
	}
	index := version1Index{dataSize: info.GetMetadataOffset()}
	index.filter.delimiter = defaultDelimiter
	index.filter.omitsPrefixes = flags&version1PrefixFilter == 0
	index.records, index.keys, index.filter.lines = reader.ReadBytes(), reader.ReadBytes(), reader.GetRemaining()
	filterSize := len(index.filter.lines)
	if found != version1 || filterSize == 0 || filterSize%filterLineSize != 0 || len(index.records)%indexRecordSize != 0 {
		return version1Index{}, errMalformedIndex
	}
	return index, nil
}

func (x *version1Index) getBlockCount() int { return len(x.records) / indexRecordSize }

// getField returns a field of an index record. Record -1 is all zeros, so that the first block needs no special case.
func (x *version1Index) getField(blockIndex, field int) int64 {
	if blockIndex < 0 {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(x.records[blockIndex*indexRecordSize+field:]))
}

func (x *version1Index) getBlock(blockIndex int) Block {
	start, end := x.getField(blockIndex-1, fieldBlockEnd), x.getField(blockIndex, fieldBlockEnd)
	if start >= end || end > x.dataSize {
		x.err = errMalformedIndex
	}
	return Block{Offset: start, Length: end - start, Checksum: uint32(x.getField(blockIndex, fieldChecksum))}
}

func (x *version1Index) getLastKey(blockIndex int) []byte {
	start, end := x.getField(blockIndex-1, fieldKeyEnd), x.getField(blockIndex, fieldKeyEnd)
	if start > end || end > int64(len(x.keys)) {
		x.err = errMalformedIndex
		return nil
	}
	return x.keys[start:end]
}

// searchRecords returns the index of the first block whose last key is at least key, or the block count.
func (x *version1Index) searchRecords(key []byte) int {
	return sort.Search(x.getBlockCount(), func(i int) bool { return string(x.getLastKey(i)) >= string(key) })
}

func findVersion1Block(info *Info, data []byte, probe *Probe) (Block, bool, error) {
	index, err := parseVersion1Index(info, data)
	if err != nil || !index.filter.containsHash(probe.hash) {
		return Block{}, false, err
	}
	blockIndex := index.searchRecords(probe.key)
	if blockIndex == index.getBlockCount() {
		return Block{}, false, index.err
	}
	block := index.getBlock(blockIndex)
	return block, index.err == nil, index.err
}

// listVersion1Blocks is Cursor.listBlocks for the metadata in data.
func (c *Cursor) listVersion1Blocks(data []byte) error {
	index, err := parseVersion1Index(&c.metadata.Info, data)
	if err != nil {
		return err
	}
	span, start := c.unlisted, []byte(c.unlisted.Start)
	first, end := index.searchRecords(start), index.getBlockCount()
	if !index.filter.mayContainPrefix(start[:countCommonPrefix(span)], hashKey) {
		end = first
	} else if span.End != "" {
		end = min(end, index.searchRecords([]byte(span.End))+1)
	}
	for count := 0; first < end && count < c.batchLength; {
		blockIndex := takeIndex(&first, &end, c.direction)
		block, bounds := index.getBlock(blockIndex), keyspace.Span{End: keyspace.Key(index.getLastKey(blockIndex)) + "\x00"}
		if blockIndex > 0 {
			bounds.Start = keyspace.Key(index.getLastKey(blockIndex-1)) + "\x00"
		}
		if index.err != nil {
			break
		}
		if bounds = bounds.Intersect(c.unlisted); !bounds.IsEmpty() {
			c.blocks, count = append(c.blocks, BoundedBlock{block, bounds}), count+1
			c.markListed(bounds)
		}
	}
	c.isListed = c.isListed || first >= end
	return index.err
}

// appendVersion1Metadata describes the builder's batch, which holds the whole table.
func (b *indexBuilder) appendVersion1Metadata(buffer []byte) []byte {
	var records, lastKeys []byte
	keys, blocks := b.batch.keys, b.blocks
	b.filter.headDepth, b.filter.delimiter = 0, defaultDelimiter
	defer b.filter.resetPage()
	for i := range keys {
		b.filter.addKey(b.batch.getKey(i), int(keys[i].sharedLength), false)
		if i+1 == len(keys) || keys[i+1].isBlockStart {
			lastKeys = append(lastKeys, b.batch.getKey(i)...)
			records = binary.LittleEndian.AppendUint32(records, uint32(blocks[0].Offset+blocks[0].Length))
			records = binary.LittleEndian.AppendUint32(records, uint32(len(lastKeys)))
			records, blocks = binary.LittleEndian.AppendUint32(records, blocks[0].Checksum), blocks[1:]
		}
	}
	buffer = codec.AppendBytes(codec.AppendBytes(append(buffer, version1, version1PrefixFilter), records), lastKeys)
	return appendBloomFilter(buffer, b.filter.hashes)
}
