package rangestate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
)

// WriteKind is the effect of a write.
type WriteKind uint8

// WriteConditionFailed changes no key. It is logged so that a retry gets the outcome of the first attempt.
const (
	WritePut WriteKind = iota + 1
	WriteDelete
	WriteConditionFailed
)

// Write is one operation of a write batch. Only a put has a Value.
type Write struct {
	ID         kv.OperationID
	Stamp      kv.Stamp
	Kind       WriteKind
	Key, Value []byte
}

// Sink receives the writes that take effect. The slices alias the log entry.
type Sink interface {
	Put(key, value []byte)
	Delete(key []byte)
}

// WriteScope is the part of a State that decides the fate of a write, in one piece of memory.
type WriteScope struct {
	Span        keyspace.InlineSpan
	Generation  keyspace.Generation
	IsFrozen    bool
	IsRestoring bool
}

// GetWriteScope returns the scope of the writes that are applied in this state.
func (s *State) GetWriteScope() WriteScope {
	return WriteScope{
		Span: keyspace.NewInlineSpan(s.Descriptor.Span), Generation: s.OpenGeneration,
		IsFrozen: s.IsFrozen(), IsRestoring: s.RestoreFence.IsActive,
	}
}

// IsWriteBatch reports whether the data of a log entry is a write batch.
func IsWriteBatch(data []byte) bool { return len(data) > 0 && data[0] == entryKindWriteBatch }

// BeginWriteBatch appends the header of a write batch, which raises the range's deduplication horizon. A batch may hold no write.
func BeginWriteBatch(buffer []byte, horizon kv.Stamp) []byte {
	return binary.AppendVarint(append(buffer, entryKindWriteBatch), int64(horizon))
}

// LimitBatchHorizon lowers the horizon in the header of a write batch to at most limit.
func LimitBatchHorizon(batch []byte, limit kv.Stamp) []byte {
	horizon, length := binary.Varint(batch[1:])
	if kv.Stamp(horizon) <= limit {
		return batch
	}
	return slices.Replace(batch, 1, 1+length, binary.AppendVarint(nil, int64(limit))...)
}

// GetBatchHorizon returns the horizon in the header of a write batch.
func GetBatchHorizon(batch []byte) kv.Stamp {
	horizon, _ := binary.Varint(batch[1:])
	return kv.Stamp(horizon)
}

// AppendWrite appends a write to a batch.
func AppendWrite(buffer []byte, write Write) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(write.Kind)), write.ID.Client)
	buffer = binary.AppendUvarint(buffer, write.ID.Sequence)
	buffer = binary.AppendVarint(buffer, int64(write.Stamp))
	buffer = codec.AppendBytes(buffer, write.Key)
	if write.Kind == WritePut {
		buffer = codec.AppendBytes(buffer, write.Value)
	}
	return buffer
}

func readWrite(reader *codec.Reader) (write Write) {
	write.Kind = WriteKind(reader.ReadUint8())
	write.ID.Client = reader.ReadUint64()
	write.ID.Sequence = reader.ReadUvarint()
	write.Stamp = kv.Stamp(reader.ReadVarint())
	write.Key = reader.ReadBytes()
	switch write.Kind {
	case WritePut:
		write.Value = reader.ReadBytes()
	case WriteDelete, WriteConditionFailed:
	default:
		reader.MarkCorrupt()
	}
	return write
}

// ApplyWriteBatch applies a batch and appends each write's status to statuses. A repeated write has no effect and gets its first status (I10).
// An error wraps codec.ErrCorrupt and leaves the batch partly applied, so the replica must not continue.
func ApplyWriteBatch(scope *WriteScope, deduplicator *Deduplicator, data []byte, sink Sink, statuses []kv.Status) ([]kv.Status, error) {
	reader := codec.NewReader(data)
	if reader.ReadUint8() != entryKindWriteBatch {
		reader.MarkCorrupt()
	}
	horizon := kv.Stamp(reader.ReadVarint())
	// Each node merges its own copy of a frozen range, at whatever index that copy has reached, so not even the horizon may change.
	if !scope.IsFrozen {
		deduplicator.raiseHorizon(horizon)
	}
	for reader.HasMore() {
		write := readWrite(&reader)
		switch {
		case reader.GetError() != nil:
		case !scope.Span.Contains(write.Key):
			statuses = append(statuses, kv.StatusWrongRange)
		case scope.IsFrozen || scope.IsRestoring:
			statuses = append(statuses, kv.StatusRetry)
		default:
			statuses = append(statuses, applyWrite(deduplicator, &write, sink))
		}
	}
	if err := reader.GetError(); err != nil {
		return statuses, fmt.Errorf("write batch: %w", err)
	}
	return statuses, nil
}

func applyWrite(deduplicator *Deduplicator, write *Write, sink Sink) kv.Status {
	if write.Stamp < deduplicator.horizon {
		return kv.StatusStampExpired
	}
	switch hasFailed, isNew := deduplicator.recordWrite(write.Stamp, write.ID, write.Kind == WriteConditionFailed); {
	case hasFailed:
		return kv.StatusConditionFailed
	case !isNew:
	case write.Kind == WritePut:
		sink.Put(write.Key, write.Value)
	default:
		sink.Delete(write.Key)
	}
	return kv.StatusOK
}
