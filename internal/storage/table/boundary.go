package table

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

// A boundary list cuts the key space into intervals. Each boundary is the least key of an interval, which ends at the
// next boundary. An index page maps intervals to blocks, and a root maps them to index pages. The keys below the first
// boundary and from the last one on are gaps.

type intervalKind uint8

const (
	// intervalGap holds no key.
	intervalGap intervalKind = iota
	// intervalFiltered holds only keys that are in the page's filter.
	intervalFiltered
	// intervalUnfiltered may hold any key.
	intervalUnfiltered

	intervalKindBits = 2
)

// A restart is a boundary that starts a block and shares no bytes, so that a search can begin there. Its record holds
// two 32-bit fields: its offset among the boundaries, and its block's offset from the list's first block.
const (
	restartRecordSize = 8
	// Restarts add at most 1/restartSpacing to the size of a list.
	restartSpacing = 10
)

type boundaryWriter struct {
	data, restarts, lastKey []byte
	// restartOffset is that of the last restart in data, and blockOffset the total length of the blocks.
	restartOffset         int
	blockOffset           int64
	hasUnfilteredInterval bool
}

func (w *boundaryWriter) resetList() {
	*w = boundaryWriter{data: w.data[:0], restarts: w.restarts[:0], lastKey: w.lastKey[:0]}
}

func (w *boundaryWriter) getSize() int { return len(w.data) + len(w.restarts) }

func (w *boundaryWriter) appendList(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(w.restarts))), uint64(len(w.data)))
	return append(append(buffer, w.restarts...), w.data...)
}

// appendBoundary starts an interval at key. With the zero Block, the interval lies in the block of the previous one.
func (w *boundaryWriter) appendBoundary(key []byte, kind intervalKind, block Block) {
	sharedLength := CountSharedPrefix(w.lastKey, key)
	if block.Length > 0 && len(w.data)-w.restartOffset >= restartSpacing*(sharedLength+restartRecordSize) {
		sharedLength, w.restartOffset = 0, len(w.data)
		w.restarts = binary.LittleEndian.AppendUint32(w.restarts, uint32(w.restartOffset))
		w.restarts = binary.LittleEndian.AppendUint32(w.restarts, uint32(w.blockOffset))
	}
	w.blockOffset += block.Length
	data := binary.AppendUvarint(w.data, uint64(sharedLength))
	data = binary.AppendUvarint(data, uint64(len(key)-sharedLength)<<intervalKindBits|uint64(kind))
	data = binary.AppendUvarint(append(data, key[sharedLength:]...), uint64(block.Length))
	if block.Length > 0 {
		data = binary.LittleEndian.AppendUint32(data, block.Checksum)
	}
	w.hasUnfilteredInterval = w.hasUnfilteredInterval || kind == intervalUnfiltered
	w.data, w.lastKey = data, append(w.lastKey[:sharedLength], key[sharedLength:]...)
}

// boundaryList is an encoded list whose blocks lie end to end within [startOffset, endOffset) of the table.
type boundaryList struct {
	restarts, data         []byte
	startOffset, endOffset int64
}

func (l *boundaryList) readList(reader *codec.Reader, startOffset, endOffset int64) {
	restartsLength, dataLength := reader.ReadUvarint(), reader.ReadUvarint()
	l.restarts, l.data = reader.ReadFixed(restartsLength), reader.ReadFixed(dataLength)
	l.startOffset, l.endOffset = startOffset, endOffset
}

// boundaryReader decodes a boundaryList. The fields after endOffset describe the last boundary read.
type boundaryReader struct {
	codec.Reader
	endOffset    int64
	sharedLength uint64
	suffix       []byte
	kind         intervalKind
	block        Block
}

func (l *boundaryList) newReader() boundaryReader {
	return boundaryReader{Reader: codec.NewReader(l.data), endOffset: l.endOffset, block: Block{Offset: l.startOffset}}
}

// newRestartReader returns a reader before the restart at restartIndex, or for -1 before the first boundary.
func (l *boundaryList) newRestartReader(restartIndex int) boundaryReader {
	reader := l.newReader()
	if restartIndex >= 0 {
		record := l.restarts[restartIndex*restartRecordSize:]
		reader.ReadFixed(uint64(binary.LittleEndian.Uint32(record)))
		reader.block.Offset += int64(binary.LittleEndian.Uint32(record[4:]))
	}
	return reader
}

// seekRestart returns a reader before the last restart whose key is at most key.
func seekRestart[K ~string | ~[]byte](l *boundaryList, key K) boundaryReader {
	return l.newRestartReader(sort.Search(len(l.restarts)/restartRecordSize, func(i int) bool {
		// A restart shares no bytes, and its block is not needed yet.
		reader := codec.NewReader(l.data)
		reader.ReadFixed(uint64(binary.LittleEndian.Uint32(l.restarts[i*restartRecordSize:])) + 1)
		restartKey := reader.ReadFixed(reader.ReadUvarint() >> intervalKindBits)
		return reader.GetError() != nil || string(restartKey) > string(key)
	}) - 1)
}

// readBoundary returns false at the end of the list or after an error.
func (r *boundaryReader) readBoundary() bool {
	if !r.HasMore() {
		return false
	}
	previousLength := r.sharedLength + uint64(len(r.suffix))
	r.sharedLength = r.ReadUvarint()
	code := r.ReadUvarint()
	r.suffix, r.kind = r.ReadFixed(code>>intervalKindBits), intervalKind(code%(1<<intervalKindBits))
	if length := r.ReadUvarint(); length > 0 {
		r.block = Block{r.block.Offset + r.block.Length, int64(min(length, maxTableSize+1)), r.ReadUint32()}
	}
	if r.sharedLength > previousLength || r.kind > intervalUnfiltered || r.block.Offset+r.block.Length > r.endOffset ||
		r.kind != intervalGap && r.block.Length == 0 {
		r.MarkCorrupt()
	}
	return r.GetError() == nil
}

// findInterval returns the interval that contains key. Like blockDecoder.findKey, it builds no key.
func (l *boundaryList) findInterval(key []byte) (kind intervalKind, block Block, err error) {
	// Each step of the search would otherwise wait for its own cache miss.
	prefetch.LoadAll(l.restarts[:min(len(l.restarts), maxPageSize)])
	if len(l.data) <= maxPageSize {
		prefetch.LoadAll(l.data)
	}
	reader := seekRestart(l, key)
	for matchLength := uint64(0); reader.readBoundary(); kind, block = reader.kind, reader.block {
		if reader.sharedLength > matchLength {
			continue
		}
		rest := key[reader.sharedLength:]
		if bytes.Compare(reader.suffix, rest) > 0 {
			break
		}
		matchLength = reader.sharedLength + uint64(CountSharedPrefix(reader.suffix, rest))
	}
	return kind, block, reader.GetError()
}
