package rangestate

import (
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// ParsedWrite is a write of a WriteBatch. It has offsets instead of slices, whose stores would need write barriers.
type ParsedWrite struct {
	ID                kv.OperationID
	DeduplicationTime kv.DeduplicationTime
	// The body is the encoded write from its key on. Only that of a put has a value, which ends it.
	bodyStart, keyStart, keyEnd, valueStart, bodyEnd uint32
	Kind                                             WriteKind
}

// GetDataSize returns the total length of the key and the value.
func (w *ParsedWrite) GetDataSize() int { return int(w.keyEnd - w.keyStart + w.bodyEnd - w.valueStart) }

// WriteBatch is a parsed write batch.
type WriteBatch struct {
	Horizon kv.DeduplicationTime
	// Size is the length of its encoding.
	Size   int
	Writes []ParsedWrite
	// Source holds the bodies of Writes.
	Source []byte
}

// GetKey returns the key of one of the batch's writes.
func (b *WriteBatch) GetKey(w *ParsedWrite) []byte { return b.Source[w.keyStart:w.keyEnd] }

// GetValue returns the value of one of the batch's writes.
func (b *WriteBatch) GetValue(w *ParsedWrite) []byte { return b.Source[w.valueStart:w.bodyEnd] }

func (b *WriteBatch) getBody(w *ParsedWrite) []byte { return b.Source[w.bodyStart:w.bodyEnd] }

// readBody reads what follows the stamp of a write.
func (w *ParsedWrite) readBody(reader *codec.Reader) {
	w.bodyStart = uint32(reader.GetOffset())
	w.keyStart, w.keyEnd = reader.LocateBytes()
	switch w.Kind {
	case WritePut:
		w.valueStart, w.bodyEnd = reader.LocateBytes()
		return
	case WriteAtomic:
		readAtomicSuffix(reader)
	case WriteDelete, WriteConditionFailed, WriteDeleteAbsent:
	default:
		reader.MarkCorrupt()
	}
	w.bodyEnd = uint32(reader.GetOffset())
	w.valueStart = w.bodyEnd
}

// extendWrites adds an element with an arbitrary value.
func extendWrites(writes *[]ParsedWrite) *ParsedWrite {
	length := len(*writes)
	if length == cap(*writes) {
		*writes = append(*writes, ParsedWrite{})
	}
	*writes = (*writes)[:length+1]
	return &(*writes)[length]
}

// Parse overwrites b with a valid write batch, and reuses the memory of b.Writes.
func (b *WriteBatch) Parse(data []byte) {
	reader := codec.NewReader(data)
	reader.ReadUint8()
	b.Horizon, b.Size, b.Source = kv.DeduplicationTime(reader.ReadVarint()), len(data), data
	for b.Writes = b.Writes[:0]; reader.HasMore(); {
		write := extendWrites(&b.Writes)
		kind, id, stamp := readWriteHeader(&reader)
		write.Kind, write.ID, write.DeduplicationTime = kind, id, kv.DeduplicationTime(stamp)
		write.readBody(&reader)
	}
}

// Reset starts a batch for ReadPut, whose reader is over source. SetHorizon completes it.
func (b *WriteBatch) Reset(source []byte) {
	b.Writes = b.Writes[:0]
	b.Size, b.Source = 0, source
}

// ReadPut adds a put whose key and value follow in reader, each as written by codec.AppendBytes.
func (b *WriteBatch) ReadPut(id kv.OperationID, stamp kv.DeduplicationTime, reader *codec.Reader) {
	write := extendWrites(&b.Writes)
	write.Kind, write.ID, write.DeduplicationTime = WritePut, id, stamp
	write.readBody(reader)
	b.Size += write.getEncodedSize()
}

// SetHorizon follows the last ReadPut.
func (b *WriteBatch) SetHorizon(horizon kv.DeduplicationTime) {
	b.Horizon, b.Size = horizon, b.Size+getBatchHeaderSize(horizon)
}

func getBatchHeaderSize(horizon kv.DeduplicationTime) int {
	return 1 + codec.GetVarintSize(int64(horizon))
}

func (w *ParsedWrite) getEncodedSize() int {
	return 1 + 8 + codec.GetUvarintSize(w.ID.Sequence) + codec.GetVarintSize(int64(w.DeduplicationTime)) + int(w.bodyEnd-w.bodyStart)
}

// AppendEncoded is the inverse of Parse.
func (b *WriteBatch) AppendEncoded(buffer []byte) []byte {
	return b.AppendWrites(BeginWriteBatch(buffer, b.Horizon))
}

// AppendWrites appends the writes to an encoded batch.
func (b *WriteBatch) AppendWrites(buffer []byte) []byte {
	for i := range b.Writes {
		write := &b.Writes[i]
		buffer = append(appendWriteHeader(buffer, write.Kind, write.ID, write.DeduplicationTime), b.getBody(write)...)
	}
	return buffer
}
