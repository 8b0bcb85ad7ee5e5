package rangestate

import (
	"encoding/binary"
	"math/bits"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// AppendAtomicWrite appends the record of a valid atomic write to a batch, without its conditions and its skipped mutations.
func AppendAtomicWrite(buffer []byte, request *kv.Request, skipped kv.MutationSet) []byte {
	buffer = AppendWrite(buffer, Write{ID: request.ID, DeduplicationTime: request.DeduplicationTime, Kind: WriteAtomic, Key: request.Key})
	buffer = append(binary.AppendUvarint(buffer, uint64(skipped)), 0, 0, 0, 0)
	listOffset, cursor := len(buffer), request.OpenMutations()
	for cursor.Next() {
		if cursor.Condition = kv.ConditionNone; !skipped.Contains(cursor.Index) {
			buffer = kv.AppendMutation(buffer, request.Key, &cursor.Mutation)
		}
	}
	binary.LittleEndian.PutUint32(buffer[listOffset-4:], uint32(len(buffer)-listOffset))
	return buffer
}

// readAtomicSuffix reads what follows the first key of an atomic write.
func readAtomicSuffix(reader *codec.Reader) (skipped uint64, list []byte) {
	return reader.ReadUvarint(), reader.ReadFixed(uint64(reader.ReadUint32()))
}

// applyAtomicWrite reads the rest of the record that starts with write, and applies all of it or none (I22).
func applyAtomicWrite(scope *WriteScope, deduplicator *Deduplicator, write *Write, reader *codec.Reader, sink Sink) (_ kv.Status, isApplied bool) {
	skipped, list := readAtomicSuffix(reader)
	ownsAllKeys, cursor := true, kv.NewMutationCursor(list, write.Key)
	for cursor.Next() {
		ownsAllKeys = ownsAllKeys && scope.Span.Contains(cursor.Key)
		if cursor.Condition != kv.ConditionNone {
			reader.MarkCorrupt()
		}
	}
	switch {
	case reader.GetError() != nil || cursor.GetError() != nil:
		reader.MarkCorrupt()
		return kv.StatusFailed, false
	case !scope.Span.Contains(write.Key):
		// The owner of the first key keeps the deduplication record.
		return kv.StatusWrongRange, false
	case scope.IsFrozen || scope.IsRestoring:
		return kv.StatusRetry, false
	case write.DeduplicationTime < deduplicator.GetHorizon():
		return kv.StatusStampExpired, false
	case !ownsAllKeys:
		// An earlier attempt may precede the split. Otherwise the write waits until the boundary is realigned.
		if status, isRetry := deduplicator.FindOutcome(write.ID, write.DeduplicationTime); isRetry {
			return status, false
		}
		return kv.StatusRetry, false
	}
	if hasFailed, isNew := deduplicator.recordWrite(write.DeduplicationTime, write.ID, false); hasFailed {
		return kv.StatusConditionFailed, false
	} else if !isNew {
		return kv.StatusOK, false
	}
	for ; skipped != 0; skipped &= skipped - 1 {
		deduplicator.recordWrite(write.DeduplicationTime, deriveSkipID(write.ID, bits.TrailingZeros64(skipped)), true)
	}
	for cursor = kv.NewMutationCursor(list, write.Key); cursor.Next(); {
		if cursor.IsDelete {
			sink.Delete(cursor.Key)
		} else {
			sink.Put(cursor.Key, cursor.Value)
		}
	}
	return kv.StatusOK, true
}

// deriveSkipID returns the ID of the deduplication record that marks a skipped mutation. Client IDs are random, so a
// derived one is as unlikely to be in use as a new one.
func deriveSkipID(id kv.OperationID, index int) kv.OperationID {
	const clientStride = 0x9e3779b97f4a7c15
	return kv.OperationID{Client: id.Client + uint64(index+1)*clientStride, Sequence: id.Sequence}
}

// FindSkipped returns the mutations that were skipped by the attempt of an atomic write that took effect.
func (d *Deduplicator) FindSkipped(request *kv.Request) (skipped kv.MutationSet) {
	cursor := request.OpenMutations()
	for request.Condition != kv.ConditionNone && cursor.Next() {
		if !cursor.Condition.IsNewer() {
			continue
		}
		if _, isFound := d.FindOutcome(deriveSkipID(request.ID, cursor.Index), request.DeduplicationTime); isFound {
			skipped |= 1 << cursor.Index
		}
	}
	return skipped
}

// IgnoredWriteSink is a Sink that also learns of the logged puts and deletes that take no effect.
type IgnoredWriteSink interface {
	IgnoreWrite(key []byte)
}

// reportIgnoredWrite takes the reader as it was after readWrite had returned write.
func reportIgnoredWrite(sink Sink, write *Write, reader codec.Reader) {
	observer, isObserver := sink.(IgnoredWriteSink)
	if !isObserver || write.Kind == WriteConditionFailed {
		return
	}
	if write.Kind != WriteAtomic {
		observer.IgnoreWrite(write.Key)
		return
	}
	_, list := readAtomicSuffix(&reader)
	cursor := kv.NewMutationCursor(list, write.Key)
	for cursor.Next() {
		observer.IgnoreWrite(cursor.Key)
	}
}
