package consensus

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// packedBlockBytes is the size of a block before compression, unless one entry is larger. Every packed log has an open block of this capacity.
const packedBlockBytes = 4 << 10

// packedLog holds applied entries that only an absent member needs, in compressed blocks. As Entry values, the small writes of a node
// would take three times the memory, and one object each for the garbage collector to mark.
type packedLog struct {
	// start precedes the first block.
	start Position
	// blocks is not empty. Its last element is open, and not compressed.
	blocks []packedBlock
	// closedBytes is the memory of the other blocks.
	closedBytes int64
}

// packedBlock holds consecutive entries of one term.
type packedBlock struct {
	last      Position
	wireBytes int64
	data      []byte
}

// PackedAppend is an append whose entries are still packed. Core.UnpackAppend completes it, so one that the owner defers costs nothing.
type PackedAppend struct {
	To keyspace.ReplicaID
	// WireBytes estimates its size in a message.
	WireBytes int64
	// The append holds the entries after the given index in the blocks [firstBlock, endBlock).
	after                keyspace.LogIndex
	firstBlock, endBlock int
}

// UnpackingScratch is the memory of one unpacked append.
type UnpackingScratch struct {
	message Message
	data    []byte
}

var compressionBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (p *packedLog) addEntry(entry *Entry) {
	open := &p.blocks[len(p.blocks)-1]
	if len(open.data) > 0 && (open.last.Term != entry.Term || len(open.data)+entryOverheadBytes+len(entry.Data) > packedBlockBytes) {
		buffer, encoded := compressionBuffers.Get().(*[]byte), open.data
		*buffer = s2.Encode((*buffer)[:cap(*buffer)], encoded)
		open.data = bytes.Clone(*buffer)
		compressionBuffers.Put(buffer)
		p.closedBytes += int64(cap(open.data))
		if cap(encoded) > packedBlockBytes {
			encoded = nil
		}
		p.blocks = append(p.blocks, packedBlock{data: encoded[:0]})
		open = &p.blocks[len(p.blocks)-1]
	}
	open.last, open.data = Position{Index: entry.Index, Term: entry.Term}, appendEntryData(open.data, entry)
	open.wireBytes += entryOverheadBytes + int64(len(entry.Data))
}

// findBlock returns the index of the block that holds the entry at index, or the block count if index is later.
func (p *packedLog) findBlock(index keyspace.LogIndex) int {
	blockIndex, _ := slices.BinarySearchFunc(p.blocks, index, func(block packedBlock, index keyspace.LogIndex) int { return cmp.Compare(block.last.Index, index) })
	return blockIndex
}

func (p *packedLog) getMemoryBytes() int64 {
	if p == nil {
		return 0
	}
	return p.closedBytes + int64(cap(p.blocks[len(p.blocks)-1].data))
}

// dropBlocks drops the blocks that end at or before index, and returns nil if none is left.
func (p *packedLog) dropBlocks(index keyspace.LogIndex) *packedLog {
	for index > p.start.Index && p.blocks[0].last.Index <= index {
		if len(p.blocks) == 1 {
			return nil
		}
		p.start, p.closedBytes = p.blocks[0].last, p.closedBytes-int64(cap(p.blocks[0].data))
		p.blocks[0], p.blocks = packedBlock{}, p.blocks[1:]
	}
	return p
}

// PackLog compresses the applied entries. They stay in the log, but a leader sends them as PackedAppends.
// As after CompactLog, the owner then forgets the staged entries beyond CountStaged.
func (c *Core) PackLog() {
	l := &c.log
	if c.applied <= l.compacted.Index {
		return
	}
	if l.packed == nil {
		l.packed = &packedLog{start: l.compacted, blocks: []packedBlock{{data: make([]byte, 0, packedBlockBytes)}}}
	}
	lastOrdinaryIndex := min(c.applied, l.getLastOrdinaryIndex())
	entries := l.buffer[l.offset:l.getBufferIndex(lastOrdinaryIndex)]
	for i := range entries {
		l.packed.addEntry(&entries[i])
	}
	if c.applied > lastOrdinaryIndex {
		entry := Entry{Index: lastOrdinaryIndex, Term: l.compacted.Term}
		l.stage.ReadEntries(int(c.applied-lastOrdinaryIndex), func(data []byte) {
			entry.Index++
			entry.Data = data
			l.packed.addEntry(&entry)
		})
	}
	l.compactPrefix(c.applied)
}

// newAppend returns an append of whole blocks that starts after the given index and ends once it has maxBytes.
func (p *packedLog) newAppend(to keyspace.ReplicaID, after keyspace.LogIndex, maxBytes int64) PackedAppend {
	packed := PackedAppend{To: to, after: after, firstBlock: p.findBlock(after + 1)}
	for packed.endBlock = packed.firstBlock; packed.endBlock < len(p.blocks) && packed.WireBytes < maxBytes; packed.endBlock++ {
		packed.WireBytes += p.blocks[packed.endBlock].wireBytes
	}
	return packed
}

// UnpackAppend returns the message of one of the last output's PackedAppends. It is valid until the next use of the core or of scratch.
func (c *Core) UnpackAppend(packed PackedAppend, scratch *UnpackingScratch) *Message {
	blocks, index := c.log.packed.blocks, c.log.packed.start.Index
	if packed.firstBlock > 0 {
		index = blocks[packed.firstBlock-1].last.Index
	}
	scratch.data = bytepool.Grow(bytepool.Reset(scratch.data), int(packed.WireBytes))
	entries, buffer := scratch.message.Entries[:0], scratch.data[:packed.WireBytes]
	for blockIndex := packed.firstBlock; blockIndex < packed.endBlock; blockIndex++ {
		block := blocks[blockIndex]
		if blockIndex < len(blocks)-1 {
			var err error
			if block.data, err = s2.Decode(buffer, block.data); err != nil {
				panic(fmt.Sprintf("replica %d: decompress the entries up to index %d: %v", c.id, block.last.Index, err))
			}
			buffer = buffer[len(block.data):]
		}
		for reader := codec.NewReader(block.data); reader.HasMore(); {
			index++
			if entry := readEntryData(&reader, Position{Index: index, Term: block.last.Term}); index > packed.after {
				entries = append(entries, entry)
			}
		}
	}
	scratch.message = c.newAppend(packed.To, packed.after, packed.after)
	scratch.message.Entries = entries
	return &scratch.message
}
