package deletion

import "github.com/curlew-grid/tierkv/internal/base/keyspace"

const (
	minSpanMemoryBytes = 192
	// rewriteDueBytes is the memory from which a map is due for a rewrite of tables of any size.
	rewriteDueBytes = 12 << 20
	// MaxEncodedBytes is the size from which a leader refuses to add to a map. A snapshot offer carries the maps of
	// both tiers in one method request.
	MaxEncodedBytes = 16 << 20
	// MaxMergedEncodedBytes bounds the map of a merged range. Of two maps that exceed it, one is due for a rewrite.
	MaxMergedEncodedBytes = 2 * rewriteDueBytes
)

// Size estimates the space that deleted spans take. MemoryBytes is at least EncodedBytes.
type Size struct {
	MemoryBytes, EncodedBytes int64
}

// MeasureSpan returns the size of one deleted span.
func MeasureSpan(span keyspace.Span) Size {
	const nodeBytes, encodingOverheadBytes = 128, 8
	keyBytes := int64(len(span.Start) + len(span.End))
	return Size{
		MemoryBytes:  max(nodeBytes+keyBytes, minSpanMemoryBytes),
		EncodedBytes: encodingOverheadBytes + keyBytes - int64(measureSharedPrefix(span.End, span.Start)),
	}
}

// Add returns the sum of s and other.
func (s Size) Add(other Size) Size {
	return Size{MemoryBytes: s.MemoryBytes + other.MemoryBytes, EncodedBytes: s.EncodedBytes + other.EncodedBytes}
}

// GetSize returns the size of all spans in the map.
func (m Map) GetSize() Size {
	if m.root == nil {
		return Size{}
	}
	return m.root.size
}
