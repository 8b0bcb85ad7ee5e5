package kv

import (
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// compactPutKind is the kind byte of an unconditional first attempt of a put that has the client and stamp of the
// frame's previous write, and the next sequence. Its record omits those fields.
const compactPutKind = 31

// deadlineKind is the kind byte of a record that precedes a write, and sets the Deadline of the frame's later writes.
const deadlineKind = 30

// FrameContext encodes or decodes the requests of one frame, in order. Its zero value is the start of a frame.
type FrameContext struct {
	// nextID and stamp are those of a compact put, once hasWrite is set.
	nextID   OperationID
	stamp    DeduplicationTime
	hasWrite bool
	deadline DeduplicationTime
}

func (c *FrameContext) recordRequest(request *Request) {
	if request.Kind.IsWrite() {
		c.nextID, c.stamp, c.hasWrite = OperationID{request.ID.Client, request.ID.Sequence + 1}, request.DeduplicationTime, true
	}
}

// AppendRequest is the function of that name, and omits what a put shares with the frame's previous write.
func (c *FrameContext) AppendRequest(frame []byte, tag uint64, request *Request) []byte {
	if request.Deadline != c.deadline && request.Kind.IsWrite() {
		c.deadline = request.Deadline
		frame = binary.LittleEndian.AppendUint64(append(binary.AppendUvarint(frame, tag), deadlineKind), uint64(c.deadline))
	}
	isCompact := c.hasWrite && request.isPlainPut() && request.ID == c.nextID && request.DeduplicationTime == c.stamp
	if c.recordRequest(request); !isCompact {
		return AppendRequest(frame, tag, request)
	}
	frame = binary.AppendUvarint(append(binary.AppendUvarint(frame, tag), compactPutKind), uint64(request.RangeID))
	return codec.AppendBytes(codec.AppendBytes(frame, request.Key), request.Value)
}

// ReadRequest is the function of that name, and also reads a compact put.
func (c *FrameContext) ReadRequest(reader *codec.Reader, request *Request) (tag uint64) {
	start := *reader
	tag, kind := reader.ReadUvarint(), reader.ReadUint8()
	if kind == deadlineKind {
		c.deadline = DeduplicationTime(reader.ReadUint64())
		start = *reader
		tag, kind = reader.ReadUvarint(), reader.ReadUint8()
	}
	if kind == compactPutKind && c.hasWrite {
		request.Kind, request.ID, request.DeduplicationTime = KindPut, c.nextID, c.stamp
		request.RangeID, request.Key, request.Value = keyspace.RangeID(reader.ReadUvarint()), reader.ReadBytes(), reader.ReadBytes()
	} else {
		*reader = start
		tag = ReadRequest(reader, request)
	}
	if c.recordRequest(request); request.Kind.IsWrite() {
		request.Deadline = c.deadline
	}
	return tag
}

// ReadBatchedPut is ReadRequest and PutBatch.AddPut for a compact put that the batch takes. Otherwise it reads nothing.
func (c *FrameContext) ReadBatchedPut(reader *codec.Reader, batch *PutBatch) (isRead bool) {
	if len(batch.Puts) == 0 || !batch.hasSharedFields(c.nextID.Client, c.stamp, c.deadline) {
		return false
	}
	record := codec.NewReader(reader.GetRemaining())
	tag := record.ReadUvarint()
	if record.ReadUint8() != compactPutKind {
		return false
	}
	rangeID := keyspace.RangeID(record.ReadUvarint())
	key, value := record.ReadBytesPair()
	if record.GetError() != nil || !batch.appendPut(tag, rangeID, c.nextID.Sequence, key, value) {
		return false
	}
	reader.ReadFixed(uint64(len(reader.GetRemaining()) - len(record.GetRemaining())))
	c.nextID.Sequence++
	return true
}
