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
		bodies = append(bodies, batch.getBody(write)...)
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

// ReadBatch appends the writes of the next batch of the columns to writes, and returns the Horizon and Size of its WriteBatch, whose Source is the data of bodies.
// The caller checks the errors of both readers.
func (c *BatchColumns) ReadBatch(writes *[]ParsedWrite, headers, bodies *codec.Reader) (horizon kv.DeduplicationTime, size int) {
	flags := headers.ReadUint8()
	if flags&hasHorizonFlag != 0 {
		c.horizon += headers.ReadVarint()
	}
	size = getBatchHeaderSize(kv.DeduplicationTime(c.horizon))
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
		write := extendWrites(writes)
		write.Kind, write.ID.Client, write.ID.Sequence, write.DeduplicationTime = WriteKind(flags&writeKindMask), c.id.Client, c.id.Sequence, kv.DeduplicationTime(c.stamp)
		write.readBody(bodies)
		size += write.getEncodedSize()
		if isLast = flags&isLastFlag != 0 || bodies.GetError() != nil; !isLast {
			flags = headers.ReadUint8()
		}
	}
	return kv.DeduplicationTime(c.horizon), size
}
