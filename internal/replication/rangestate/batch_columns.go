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

// readWriteBody returns what follows the stamp of a write.
func readWriteBody(reader *codec.Reader, kind WriteKind) []byte {
	start := reader.GetRemaining()
	if readKeyAndValue(reader, kind); kind == WriteAtomic {
		readAtomicSuffix(reader)
	}
	return start[:len(start)-len(reader.GetRemaining())]
}

// SplitBatch appends a valid write batch to the columns.
func (c *BatchColumns) SplitBatch(headers, bodies, batch []byte) (_, _ []byte) {
	reader, flagsIndex := codec.NewReader(batch[1:]), len(headers)
	headers = append(headers, 0)
	if horizon := reader.ReadVarint(); horizon != c.horizon {
		headers, c.horizon = binary.AppendVarint(headers, horizon-c.horizon), horizon
		headers[flagsIndex] = hasHorizonFlag
	}
	for reader.HasMore() {
		kind, id, stamp := readWriteHeader(&reader)
		flags, client, sequence := byte(kind), id.Client, id.Sequence
		bodies = append(bodies, readWriteBody(&reader, kind)...)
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
		if headers[flagsIndex] |= flags; reader.HasMore() {
			flagsIndex, headers = len(headers), append(headers, 0)
		}
	}
	headers[flagsIndex] |= isLastFlag
	return headers, bodies
}

// JoinBatch appends the next batch of the columns to buffer. The caller checks the errors of both readers.
func (c *BatchColumns) JoinBatch(buffer []byte, headers, bodies *codec.Reader) []byte {
	flags := headers.ReadUint8()
	if flags&hasHorizonFlag != 0 {
		c.horizon += headers.ReadVarint()
	}
	if buffer = BeginWriteBatch(buffer, kv.DeduplicationTime(c.horizon)); flags&^hasHorizonFlag == isLastFlag {
		return buffer
	}
	for ; bodies.GetError() == nil; flags = headers.ReadUint8() {
		if flags&hasClientFlag != 0 {
			c.id.Client = headers.ReadUint64()
		}
		if c.id.Sequence++; flags&hasSequenceFlag != 0 {
			c.id.Sequence += uint64(headers.ReadVarint()) - 1
		}
		if flags&hasStampFlag != 0 {
			c.stamp += headers.ReadVarint()
		}
		kind := WriteKind(flags & writeKindMask)
		buffer = append(appendWriteHeader(buffer, kind, c.id, kv.DeduplicationTime(c.stamp)), readWriteBody(bodies, kind)...)
		if flags&isLastFlag != 0 {
			break
		}
	}
	return buffer
}
