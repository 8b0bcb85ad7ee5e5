package engine

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	maxCompactionInputCount = 32
	maxCompactionBytes      = 64 << 20
	// A compaction's output is at least minCompactionGrowth times its largest input, which bounds how often a byte is rewritten.
	minCompactionGrowth = 3
	// maxListGrowth bounds, as a multiple of a compaction's inputs, a list whose references do not all overlap.
	maxListGrowth = 4
)

// FileID names a file of hot tables within one Store.
type FileID uint64

// Reference makes the part of a hot table that lies in Span visible. A replica's references form a list, newest first.
// The functions on such lists never modify their arguments.
type Reference struct {
	File       FileID              `cbor:"1,keyasint"`
	Offset     int64               `cbor:"2,keyasint"`
	Info       table.Info          `cbor:"3,keyasint"`
	Generation keyspace.Generation `cbor:"4,keyasint"`
	Span       keyspace.Span       `cbor:"5,keyasint"`
	// Bytes is the estimated share of Info.Size that lies in Span.
	Bytes int64 `cbor:"6,keyasint"`
	// CreatedAt is the time of the table's newest data, in Unix nanoseconds.
	CreatedAt int64 `cbor:"7,keyasint"`
	// OldestWriteAt is the time of the table's oldest write, in Unix nanoseconds. Data directories before version 3 lack it.
	OldestWriteAt int64 `cbor:"8,keyasint,omitempty"`
	// LastDeletion is the last range deletion of the hot tier before the table was written. Later ones hide its keys.
	LastDeletion deletion.Number `cbor:"15,keyasint,omitempty"`
	// LastIndex is at least the log index of every write in the table, or zero if none is known. It is not stored.
	LastIndex keyspace.LogIndex `cbor:"-"`
	// Changes is set only for a change table. It requires cluster version 4.
	Changes ChangeInterval `cbor:"16,keyasint,omitzero"`
}

// GetOldestWriteTime returns OldestWriteAt or its best substitute, which is never zero.
func (r *Reference) GetOldestWriteTime() int64 { return cmp.Or(r.OldestWriteAt, r.CreatedAt, 1) }

// SumBytes returns the total of the references' Bytes.
func SumBytes(list []Reference) (total int64) {
	for i := range list {
		total += list[i].Bytes
	}
	return total
}

// AppendClipped appends the part of reference that lies in span, if any.
func AppendClipped(list []Reference, reference Reference, span keyspace.Span) []Reference {
	clipped := reference.Span.Intersect(span)
	if clipped.IsEmpty() {
		return list
	}
	if clipped != reference.Span {
		// The key distribution is unknown without I/O, and splits aim at the middle.
		reference.Span, reference.Bytes = clipped, (reference.Bytes+1)/2
	}
	return append(list, reference)
}

// ClipReferences narrows each reference to span and drops those outside it.
func ClipReferences(list []Reference, span keyspace.Span) (clipped []Reference) {
	for _, reference := range list {
		clipped = AppendClipped(clipped, reference, span)
	}
	return clipped
}

// InterleaveReferences combines the lists of two ranges that merge. Their keys are disjoint, so any interleaving that keeps
// each side's order is correct; ordering by CreatedAt lets eviction take the oldest data first.
// Two references are joined only if they name one table and touch exactly (I1).
func InterleaveReferences(left, right []Reference) []Reference {
	result := make([]Reference, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		a, b := left[0], right[0]
		switch {
		case a.File == b.File && a.Offset == b.Offset && a.Span.End == b.Span.Start:
			a.Span.End, a.Bytes = b.Span.End, min(a.Bytes+b.Bytes, a.Info.Size)
			result, left, right = append(result, a), left[1:], right[1:]
		case a.CreatedAt >= b.CreatedAt:
			result, left = append(result, a), left[1:]
		default:
			result, right = append(result, b), right[1:]
		}
	}
	return append(append(result, left...), right...)
}

// PickCompaction returns at least minInputCount adjacent references of one generation that have similar sizes or one table, or nil.
// A higher minInputCount rewrites less and leaves more tables for reads to consult.
func PickCompaction(list []Reference, minInputCount int) []Reference {
	if index := slices.IndexFunc(list, isOverflowReference); index >= 0 {
		list = list[:index]
	}
	// A merge joins two lists, but no read consults more tables than before, so a rewrite would gain nothing.
	if len(list) >= minInputCount && len(list) < maxListGrowth*minInputCount && measureDepth(list) < minInputCount {
		return pickFragments(list, max(minInputCount, 2))
	}
	for start := 0; start+minInputCount <= len(list); start++ {
		var totalBytes, largestBytes int64
		inputCount := 0
		for i, reference := range list[start:min(start+maxCompactionInputCount, len(list))] {
			totalBytes, largestBytes = totalBytes+reference.Bytes, max(largestBytes, reference.Bytes)
			if reference.Generation != list[start].Generation || totalBytes > maxCompactionBytes || i > 0 && !canJoin(&list[start+i-1], &list[start+i]) {
				break
			}
			if totalBytes >= minCompactionGrowth*largestBytes {
				inputCount = i + 1
			}
		}
		if inputCount >= max(minInputCount, 2) {
			return slices.Clone(list[start : start+inputCount])
		}
	}
	return pickFragments(list, max(minInputCount, 2))
}

// measureDepth returns the most references that contain one key.
func measureDepth(list []Reference) (maxDepth int) {
	for i := 0; i < len(list) && maxDepth < len(list); i++ {
		depth := 0
		for j := range list {
			if list[j].Span.ContainsKey(list[i].Span.Start) {
				depth++
			}
		}
		maxDepth = max(maxDepth, depth)
	}
	return maxDepth
}

// ReplaceReferences replaces inputs with output, or only removes them if output is the zero Reference of an empty table.
// It returns list and false if inputs are no longer adjacent and unchanged in list.
func ReplaceReferences(list, inputs []Reference, output Reference) ([]Reference, bool) {
	for start := 0; len(inputs) > 0 && start+len(inputs) <= len(list); start++ {
		if !slices.Equal(list[start:start+len(inputs)], inputs) {
			continue
		}
		var replacement []Reference
		if output != (Reference{}) {
			replacement = []Reference{output}
		}
		return slices.Concat(list[:start], replacement, list[start+len(inputs):]), true
	}
	return list, false
}

// findLastIndex returns the LastIndex of a table that joins those of list.
func findLastIndex(list []Reference) (lastIndex keyspace.LogIndex) {
	for i := range list {
		if list[i].LastIndex == 0 {
			return 0
		}
		lastIndex = max(lastIndex, list[i].LastIndex)
	}
	return lastIndex
}
