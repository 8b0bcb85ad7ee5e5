package engine

import (
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/table"
)

// EraseSpan returns list without the keys of span. The caller holds the list's tables.
//
// It reads one block of each overlapping table, and cuts only those that hold a key of span, cannot be read or are in the bucket (I5).
// Erasing old keys therefore does not fragment the tables of new ones.
func (s *Store) EraseSpan(list []Reference, span keyspace.Span) (kept []Reference) {
	for i, reference := range list {
		if entries := s.NewIterator(list[i:i+1], span, table.Forward); !reference.File.IsOverflow() && !entries.Next() && entries.GetError() == nil {
			kept = append(kept, reference)
			continue
		}
		for _, outside := range span.ListComplement() {
			kept = appendClipped(kept, reference, outside)
		}
	}
	return kept
}

// ListEmptyReferences returns the clipped references to local tables that have no entry in their spans. The caller holds the list's tables.
func (s *Store) ListEmptyReferences(list []Reference) (empty []Reference) {
	for i, reference := range list {
		if reference.Bytes == reference.Info.Size || reference.File.IsOverflow() {
			continue
		}
		if entries := s.NewIterator(list[i:i+1], reference.Span, table.Forward); !entries.Next() && entries.GetError() == nil {
			empty = append(empty, reference)
		}
	}
	return empty
}

// RepeatsTable reports whether list[index] names the same table as the reference before it, as the parts that an erasure leaves do.
func RepeatsTable(list []Reference, index int) bool {
	return index > 0 && list[index].File == list[index-1].File && list[index].Offset == list[index-1].Offset && list[index].Info == list[index-1].Info
}

// pickFragments returns at least minInputCount adjacent references to one table, or nil. Their sizes can be too uneven for a size-tiered pick.
func pickFragments(list []Reference, minInputCount int) []Reference {
	for start := 0; start < len(list); {
		end := start + 1
		for end < len(list) && RepeatsTable(list, end) {
			end++
		}
		if end-start >= minInputCount {
			return list[start:end:end]
		}
		start = end
	}
	return nil
}
