package rangestate

import (
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// Each write's header starts with a byte that has its WriteKind and these flags. A batch without writes has one such byte, with kind 0.
const (
	writeKindMask = 1<<3 - 1
	isLastFlag    = 1 << 3
	// The remaining flags announce fields, in this order. All but the client are signed differences from their previous values.
	hasHorizonFlag  = 1 << 4
	hasClientFlag   = 1 << 5
	hasSequenceFlag = 1 << 6
	hasStampFlag    = 1 << 7
)

// BatchColumns converts consecutive write batches to two columns, and back. The headers state a horizon, client or stamp only where it changes,
// and a sequence number only where it does not follow the previous one. The bodies are each write's bytes from its key on.
// The zero value starts a pair of columns.
type BatchColumns struct {
	horizon, stamp int64
	id             kv.OperationID
}

// ParsedWrite is a Write inside a batch or a column, whose memory its slices alias.
type ParsedWrite struct {
	Write
	// body is the encoded write from its key on.
	body []byte
}

// WriteBatch is a parsed write batch.
type WriteBatch struct {
	Horizon kv.DeduplicationTime
	Writes  []ParsedWrite
	// Size is the length of its encoding.
	Size int
}

// readBody reads what follows the stamp of a write.
func (w *ParsedWrite) readBody(reader *codec.Reader) {
	start := reader.GetRemaining()
	if w.Kind == WritePut {
		w.Key, w.Value = reader.ReadBytesPair()
	} else if w.Key, w.Value = readKeyAndValue(reader, w.Kind); w.Kind == WriteAtomic {
		readAtomicSuffix(reader)
	}
	w.body = start[:len(start)-len(reader.GetRemaining())]
}

// extendWrites adds an element with an arbitrary value.
func extendWrites(writes []ParsedWrite) []ParsedWrite {
	if len(writes) == cap(writes) {
		return append(writes, ParsedWrite{})
	}
	return writes[:len(writes)+1]
}

// Parse overwrites b with a valid write batch, and reuses the memory of b.Writes.
func (b *WriteBatch) Parse(data []byte) {
	reader := codec.NewReader(data[1:])
	b.Horizon, b.Writes, b.Size = kv.DeduplicationTime(reader.ReadVarint()), b.Writes[:0], len(data)
	for reader.HasMore() {
		b.Writes = extendWrites(b.Writes)
		write := &b.Writes[len(b.Writes)-1]
		kind, id, stamp := readWriteHeader(&reader)
		write.Kind, write.ID, write.DeduplicationTime = kind, id, kv.DeduplicationTime(stamp)
		write.readBody(&reader)
	}
}

// AppendEncoded is the inverse of Parse.
func (b *WriteBatch) AppendEncoded(buffer []byte) []byte {
	buffer = BeginWriteBatch(buffer, b.Horizon)
	for i := range b.Writes {
		write := &b.Writes[i]
		buffer = append(appendWriteHeader(buffer, write.Kind, write.ID, write.DeduplicationTime), write.body...)
	}
	return buffer
}

// SplitBatch appends a batch to the columns.
func (c *BatchColumns) SplitBatch(headers, bodies []byte, batch *WriteBatch) (_, _ []byte) {
	flagsIndex := len(headers)
	headers = append(headers, 0)
	if horizon := int64(batch.Horizon); horizon != c.horizon {
		headers, c.horizon = binary.AppendVarint(headers, horizon-c.horizon), horizon
		headers[flagsIndex] = hasHorizonFlag
	}
	for i := range batch.Writes {
		write := &batch.Writes[i]
		if i > 0 {
			flagsIndex, headers = len(headers), append(headers, 0)
		}
		flags, client, sequence, stamp := byte(write.Kind), write.ID.Client, write.ID.Sequence, int64(write.DeduplicationTime)
		bodies = append(bodies, write.body...)
		if client != c.id.Client {
			headers, flags = binary.LittleEndian.AppendUint64(headers, client), flags|hasClientFlag
		}
		if sequence != c.id.Sequence+1 {
			headers, flags = binary.AppendVarint(headers, int64(sequence-c.id.Sequence)), flags|hasSequenceFlag
		}
		if stamp != c.stamp {
			headers, flags = binary.AppendVarint(headers, stamp-c.stamp), flags|hasStampFlag
		}
		c.id.Client, c.id.Sequence, c.stamp = client, sequence, stamp
		headers[flagsIndex] |= flags
	}
	headers[flagsIndex] |= isLastFlag
	return headers, bodies
}

// ReadBatch overwrites batch with the next batch of the columns, whose writes it appends to writes. The caller checks the errors of both readers.
func (c *BatchColumns) ReadBatch(batch *WriteBatch, writes []ParsedWrite, headers, bodies *codec.Reader) []ParsedWrite {
	flags, firstIndex := headers.ReadUint8(), len(writes)
	if flags&hasHorizonFlag != 0 {
		c.horizon += headers.ReadVarint()
	}
	size := 1 + codec.GetVarintSize(c.horizon)
	for isLast := flags&^hasHorizonFlag == isLastFlag; !isLast; {
		if flags&hasClientFlag != 0 {
			c.id.Client = headers.ReadUint64()
		}
		if c.id.Sequence++; flags&hasSequenceFlag != 0 {
			c.id.Sequence += uint64(headers.ReadVarint()) - 1
		}
		if flags&hasStampFlag != 0 {
			c.stamp += headers.ReadVarint()
		}
		writes = extendWrites(writes)
		write := &writes[len(writes)-1]
		write.Kind, write.ID.Client, write.ID.Sequence, write.DeduplicationTime = WriteKind(flags&writeKindMask), c.id.Client, c.id.Sequence, kv.DeduplicationTime(c.stamp)
		write.readBody(bodies)
		size += 1 + 8 + codec.GetUvarintSize(c.id.Sequence) + codec.GetVarintSize(c.stamp) + len(write.body)
		if isLast = flags&isLastFlag != 0 || bodies.GetError() != nil; !isLast {
			flags = headers.ReadUint8()
		}
	}
	batch.Horizon, batch.Writes, batch.Size = kv.DeduplicationTime(c.horizon), writes[firstIndex:], size
	return writes
}
