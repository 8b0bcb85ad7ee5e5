package engine

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

const (
	// MaxStagedBytes is the size of the records that an empty RecordStage always has capacity for.
	MaxStagedBytes = slabChunkSize
	// MaxStagedRecordSize is the size of the largest staged record.
	MaxStagedRecordSize = MaxStagedBytes / minRecordsPerChunk
)

// GetRecordSize returns the memory that a write takes in a memtable's chunk, if its key and value have dataSize bytes.
func GetRecordSize(dataSize int) int { return recordHeaderSize + dataSize }

// RecordStage writes records to their final location, after the last record of a memtable. No reader sees a record
// before PublishRecord. Adding one does not touch the Memtable value. The zero value is closed.
type RecordStage struct {
	memtable *Memtable
	// tail takes the next record.
	tail []byte
	// previous is the memtable's open chunk with its staged records if tail is a further chunk, and otherwise nil.
	previous []byte
}

// HasRecords reports whether the memtable has a put or a tombstone. One with only span changes has data bytes, but no chunk.
func (m *Memtable) HasRecords() bool { return m.recordCount > 0 }

// Open starts staging for a memtable with HasRecords. Until Close, its owner calls neither Put, Delete nor Release.
func (s *RecordStage) Open(memtable *Memtable) {
	memtable.hasOpenStage = true
	*s = RecordStage{tail: memtable.openChunk, memtable: memtable}
}

// IsOpen reports whether Open was called after the last Close.
func (s *RecordStage) IsOpen() bool { return s.memtable != nil }

// Close discards the unpublished records of an open stage.
func (s *RecordStage) Close() {
	if s.previous != nil {
		recycleChunk(s.tail)
	}
	s.memtable.hasOpenStage = false
	*s = RecordStage{}
}

func (m *Memtable) requireClosedStage() {
	if m.hasOpenStage {
		panic("Put, Delete or Release on a Memtable with an open RecordStage")
	}
}

func (s *RecordStage) hasTailSpace(byteCount int) bool {
	return len(s.tail)+byteCount <= min(cap(s.tail), maxChunkSize)
}

// HasCapacity reports whether the stage can take records of byteCount bytes in all.
func (s *RecordStage) HasCapacity(byteCount int) bool {
	return s.hasTailSpace(byteCount) || s.previous == nil && byteCount <= MaxStagedBytes
}

// Prefetch starts loading the memory of the next byteCount bytes.
func (s *RecordStage) Prefetch(byteCount int) {
	prefetch.AcquireSlice(s.tail[len(s.tail):min(len(s.tail)+byteCount, cap(s.tail))])
}

// AddRecord stages a write of at most MaxStagedRecordSize that HasCapacity has admitted. A tombstone has no value.
func (s *RecordStage) AddRecord(key, value []byte, isTombstone bool) {
	size := GetRecordSize(len(key) + len(value))
	if !s.hasTailSpace(size) {
		s.previous, s.tail = s.tail, takePooledChunk(max(s.memtable.dataBytes, s.memtable.expectedBytes, minSlabDataBytes), size)
	}
	valueLength, offset := uint32(len(value)), len(s.tail)
	if isTombstone {
		valueLength = tombstoneLength
	}
	s.tail = s.tail[:offset+size]
	record := s.tail[offset:]
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint32(record[2:], valueLength)
	copy(record[recordHeaderSize:], key)
	copy(record[recordHeaderSize+len(key):], value)
}

// PublishRecord adds the oldest unpublished record, which has size bytes, to the memtable.
func (s *RecordStage) PublishRecord(size int) {
	m := s.memtable
	if s.previous != nil && len(m.openChunk) == len(s.previous) {
		m.closeChunk()
		m.openChunk, s.previous = s.tail[:0], nil
		m.chunkBytes += int64(cap(m.openChunk))
	}
	m.openChunk = m.openChunk[:len(m.openChunk)+size]
	m.countRecord(size - recordHeaderSize)
}

// StagedRecord is a write in a RecordStage. Its slices are valid until the stage changes.
type StagedRecord struct {
	Key, Value  []byte
	IsTombstone bool
}

// ListRecords yields the newest records of the stage, published or not, which have byteCount bytes in all. The oldest is first.
func (s *RecordStage) ListRecords(byteCount int) iter.Seq[StagedRecord] {
	return func(yield func(StagedRecord) bool) {
		chunks := append(make([][]byte, 0, 4), s.tail)
		if byteCount -= len(s.tail); byteCount > 0 && s.previous != nil {
			chunks, byteCount = append(chunks, s.previous), byteCount-len(s.previous)
		}
		for index := len(s.memtable.closedChunks) - 1; byteCount > 0; index-- {
			chunk := s.memtable.closedChunks[index]
			chunks, byteCount = append(chunks, chunk), byteCount-len(chunk)
		}
		offset := -byteCount
		for _, chunk := range slices.Backward(chunks) {
			for offset < len(chunk) {
				key, value, isTombstone := parseRecord(chunk[offset:])
				if offset += GetRecordSize(len(key) + len(value)); !yield(StagedRecord{key, value, isTombstone}) {
					return
				}
			}
			offset = 0
		}
	}
}
