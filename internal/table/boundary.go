package table

import (
	"bytes"
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/codec"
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

type boundaryWriter struct {
	data, lastKey         []byte
	hasUnfilteredInterval bool
}

func (w *boundaryWriter) resetList() { *w = boundaryWriter{data: w.data[:0], lastKey: w.lastKey[:0]} }

// appendBoundary starts an interval at key. With the zero Block, the interval lies in the block of the previous one.
func (w *boundaryWriter) appendBoundary(key []byte, kind intervalKind, block Block) {
	sharedLength := CountSharedPrefix(w.lastKey, key)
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
	data                   []byte
	startOffset, endOffset int64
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

func (l boundaryList) newReader() boundaryReader {
	return boundaryReader{Reader: codec.NewReader(l.data), endOffset: l.endOffset, block: Block{Offset: l.startOffset}}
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
func (l boundaryList) findInterval(key []byte) (kind intervalKind, block Block, err error) {
	reader := l.newReader()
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
