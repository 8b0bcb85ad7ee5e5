package replicarecord

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// The major types of CBOR.
const (
	cborUnsigned = 0 << 5
	cborNegative = 1 << 5
	cborBytes    = 2 << 5
	cborArray    = 4 << 5
	cborMap      = 5 << 5
)

// marshalInto is codec.MarshalInto with the same result. Each flush and eviction rewrites all references of a replica,
// and reflection would take five times as long for them. No other task may read r meanwhile.
func (r *Hot) marshalInto(buffer *bytes.Buffer) []byte {
	if len(r.References) == 0 {
		return codec.MarshalInto(buffer, r)
	}
	// A map of fewer than 24 fields has a head of one byte, and the references have the lowest key.
	start, references := buffer.Len(), r.References
	var storage [128]byte
	r.References = nil
	otherFields := append(storage[:0], codec.MarshalInto(buffer, r)...)
	r.References = references
	buffer.Truncate(start)
	data := append(buffer.AvailableBuffer(), otherFields[0]+1, 1)
	data = appendHead(data, cborArray, uint64(len(r.References)))
	for i := range r.References {
		data = appendReference(data, &r.References[i])
	}
	buffer.Write(append(data, otherFields[1:]...))
	return buffer.Bytes()[start:]
}

// appendReference follows the field tags of engine.Reference and table.Info.
func appendReference(data []byte, reference *engine.Reference) []byte {
	start, info := len(data), &reference.Info
	data = appendUnsigned(append(data, cborMap|7), 1, uint64(reference.File))
	data = appendSigned(data, 2, reference.Offset)
	infoStart := len(data) + 1
	data = appendSigned(append(data, 3, cborMap|4), 1, info.Size)
	data = appendSigned(data, 2, info.MetadataSize)
	data = appendUnsigned(data, 3, uint64(info.Checksum))
	data = appendSigned(data, 4, info.EntryCount)
	data = appendOptional(data, infoStart, 5, uint64(info.RootSize))
	data = appendUnsigned(data, 4, uint64(reference.Generation))
	spanStart := len(data) + 1
	data = appendOptionalKey(append(data, 5, cborMap), spanStart, 1, reference.Span.Start)
	data = appendOptionalKey(data, spanStart, 2, reference.Span.End)
	data = appendSigned(data, 6, reference.Bytes)
	data = appendSigned(data, 7, reference.CreatedAt)
	if reference.OldestWriteAt != 0 {
		data[start]++
		data = appendSigned(data, 8, reference.OldestWriteAt)
	}
	data = appendOptional(data, start, 15, uint64(reference.LastDeletion))
	if reference.Changes != (engine.ChangeInterval{}) {
		data[start]++
		changesStart := len(data) + 1
		data = appendOptional(append(data, 16, cborMap|1), changesStart, 1, uint64(reference.Changes.Start))
		data = appendUnsigned(data, 2, uint64(reference.Changes.End))
	}
	return data
}

// appendOptional adds a field to the map whose head is at mapStart, unless value is zero.
func appendOptional(data []byte, mapStart int, field byte, value uint64) []byte {
	if value == 0 {
		return data
	}
	data[mapStart]++
	return appendUnsigned(data, field, value)
}

func appendOptionalKey(data []byte, mapStart int, field byte, key keyspace.Key) []byte {
	if key == "" {
		return data
	}
	data[mapStart]++
	return append(appendHead(append(data, field), cborBytes, uint64(len(key))), key...)
}

func appendUnsigned(data []byte, field byte, value uint64) []byte {
	return appendHead(append(data, field), cborUnsigned, value)
}

func appendSigned(data []byte, field byte, value int64) []byte {
	if value < 0 {
		return appendHead(append(data, field), cborNegative, uint64(^value))
	}
	return appendUnsigned(data, field, uint64(value))
}

func appendHead(data []byte, majorType byte, value uint64) []byte {
	switch {
	case value < 24:
		return append(data, majorType|byte(value))
	case value <= math.MaxUint8:
		return append(data, majorType|24, byte(value))
	case value <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(data, majorType|25), uint16(value))
	case value <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(data, majorType|26), uint32(value))
	}
	return binary.BigEndian.AppendUint64(append(data, majorType|27), value)
}
