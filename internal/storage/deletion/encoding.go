package deletion

import (
	"encoding/binary"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// maxSharedLength makes the length of a shared prefix one byte, and so bounds what a decoder allocates per input byte.
const maxSharedLength = 255

func measureSharedPrefix(key, previous keyspace.Key) (length int) {
	for length < min(len(key), len(previous), maxSharedLength) && key[length] == previous[length] {
		length++
	}
	return length
}

// MarshalBinary encodes the last number, and then the start, end and number of each span in key order. Each key is
// the length of the prefix that it shares with the previous key, and the rest. The enclosing record has the version
// and the checksum.
func (m Map) MarshalBinary() ([]byte, error) {
	data := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64+m.GetSize().EncodedBytes), uint64(m.last))
	var previous keyspace.Key
	for _, leaf := range m.root.appendLeaves(make([]*node, 0, m.CountSpans()), keyspace.Span{}, 0) {
		for _, key := range [...]keyspace.Key{leaf.span.Start, leaf.span.End} {
			shared := measureSharedPrefix(key, previous)
			data, previous = codec.AppendBytes(append(data, byte(shared)), key[shared:]), key
		}
		data = binary.AppendUvarint(data, uint64(leaf.maxNumber))
	}
	return data, nil
}

// UnmarshalBinary is the inverse of MarshalBinary. Its errors wrap codec.ErrCorrupt.
func (m *Map) UnmarshalBinary(data []byte) error {
	reader := codec.NewReader(data)
	var previous keyspace.Key
	readKey := func() keyspace.Key {
		if shared := int(reader.ReadUint8()); shared <= len(previous) {
			previous = previous[:shared] + keyspace.Key(reader.ReadBytes())
		} else {
			reader.MarkCorrupt()
		}
		return previous
	}
	last := Number(reader.ReadUvarint())
	var leaves []*node
	for reader.HasMore() {
		previousEnd := previous
		span := keyspace.Span{Start: readKey(), End: readKey()}
		number := Number(reader.ReadUvarint())
		isOrdered := len(leaves) == 0 || previousEnd != "" && previousEnd <= span.Start
		if !isOrdered || span.IsEmpty() || number == 0 || number > last {
			reader.MarkCorrupt()
		}
		leaves = append(leaves, newLeaf(span, number))
	}
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("span %d of a map of range deletions: %w", len(leaves), err)
	}
	*m = newMap(leaves, last)
	return nil
}
