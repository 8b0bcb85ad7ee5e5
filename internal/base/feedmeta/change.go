// Package feedmeta holds the changes, positions and cursors of a change feed, and their encodings.
package feedmeta

import (
	"encoding/binary"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const ordinalBits = 32

// Sequence orders the changes of one key. It is the generation of a change above its ordinal in that generation, which
// starts at 1. Both halves of a split continue the generation, and a merge opens one above those of both sides.
type Sequence uint64

// NewSequence returns the sequence that follows the first changeCount changes of generation.
func NewSequence(generation keyspace.Generation, changeCount uint32) Sequence {
	return Sequence(generation)<<ordinalBits | Sequence(changeCount)
}

// IsGenerationStart reports whether the sequence precedes all changes of its generation.
func (s Sequence) IsGenerationStart() bool { return uint32(s) == 0 }

// Kind is the effect of a change.
type Kind uint8

// The kinds from KindSpanDeleted on concern a span of keys.
const (
	KindPut Kind = iota + 1
	KindDelete
	// KindSpanDeleted is a range deletion.
	KindSpanDeleted
	// KindSpanExpired means that a retention rule has removed some keys of the span.
	KindSpanExpired
	// KindSpanReplaced means that an import, a restore or a recovery has changed keys of the span without a record of each.
	KindSpanReplaced
	// KindSpanLost stands for changes that a replica should have held but did not. Consumers get an error instead.
	KindSpanLost
)

// IsSpanChange reports whether the kind concerns a span of keys.
func (k Kind) IsSpanChange() bool { return k >= KindSpanDeleted }

var kindNames = map[Kind]string{
	KindPut: "put", KindDelete: "delete",
	KindSpanDeleted: "deleted", KindSpanExpired: "expired", KindSpanReplaced: "replaced",
}

// GetName returns the name under which consumers see the kind.
func (k Kind) GetName() string { return kindNames[k] }

// Change is one effect of a log entry.
type Change struct {
	Kind     Kind
	Sequence Sequence
	// A span change has its bounds in Key and Value.
	Key, Value []byte
}

// NewSpanChange returns a change of span.
func NewSpanChange(kind Kind, sequence Sequence, span keyspace.Span) Change {
	return Change{Kind: kind, Sequence: sequence, Key: []byte(span.Start), Value: []byte(span.End)}
}

// GetSpan returns the keys of a span change.
func (c Change) GetSpan() keyspace.Span {
	return keyspace.Span{Start: keyspace.Key(c.Key), End: keyspace.Key(c.Value)}
}

// AppendChange appends the encoding of change. A list of changes is the concatenation of their encodings.
func AppendChange(buffer []byte, change Change) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(change.Kind)), uint64(change.Sequence))
	return codec.AppendBytes(codec.AppendBytes(buffer, change.Key), change.Value)
}

// VisitChanges decodes a list of changes, whose slices alias data. Its error wraps codec.ErrCorrupt.
func VisitChanges(data []byte, visit func(Change)) error {
	reader := codec.NewReader(data)
	for reader.HasMore() {
		change := Change{Kind: Kind(reader.ReadUint8()), Sequence: Sequence(reader.ReadUvarint())}
		change.Key, change.Value = reader.ReadBytes(), reader.ReadBytes()
		if change.Kind < KindPut || change.Kind > KindSpanLost {
			reader.MarkCorrupt()
		}
		if reader.GetError() == nil {
			visit(change)
		}
	}
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("list of changes: %w", err)
	}
	return nil
}
