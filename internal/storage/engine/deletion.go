package engine

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// visibleRecordIterator skips the memtable records that precede a range deletion of their key.
type visibleRecordIterator struct {
	*runIterator
	deletions deletion.Map
}

func (it visibleRecordIterator) Next() bool {
	for it.runIterator.Next() {
		if key, _, _ := it.GetEntry(); it.deletions.Find(key) <= deletion.Number(it.current) {
			return true
		}
	}
	return false
}

// PruneDeletions drops the range deletions that list no longer needs.
func PruneDeletions(deletions deletion.Map, list []Reference) deletion.Map {
	return deletions.Prune(func(yield func(keyspace.Span, deletion.Number) bool) {
		for i := range list {
			if !list[i].IsChangeTable() && !yield(list[i].Span, list[i].LastDeletion) {
				return
			}
		}
	})
}

// IsDeletedBy reports whether range deletions hide all keys of the reference.
func (r *Reference) IsDeletedBy(deletions deletion.Map) bool {
	return !r.IsChangeTable() && deletions.CoversSpan(r.Span, r.LastDeletion)
}

// PickCompactions returns the local references that are due for a rewrite without their deleted keys, one per list:
// those that are wholly deleted, and any with deleted keys once the map is large, for its tables or, with isMapTooLarge,
// for the node. Otherwise it is PickCompaction.
func (v *Version) PickCompactions(minInputCount int, isMapTooLarge bool) (inputLists [][]Reference) {
	if inputs := PickCompaction(v.references, minInputCount); inputs != nil {
		inputLists = append(inputLists, inputs)
	}
	if v.deletions.CountSpans() == 0 {
		return inputLists
	}
	isRewriteDue := inputLists == nil && (isMapTooLarge || v.deletions.IsRewriteDue(SumBytes(v.references)))
	var rewrites [][]Reference
	for _, reference := range v.references {
		isDue := reference.IsDeletedBy(v.deletions) ||
			isRewriteDue && v.deletions.OverlapsSpan(reference.Span, reference.LastDeletion)
		if isDue && !reference.File.IsOverflow() && !reference.IsChangeTable() {
			rewrites = append(rewrites, []Reference{reference})
		}
	}
	if rewrites == nil {
		return inputLists
	}
	// A caller that takes only the first few must still reach every table while deletions continue.
	slices.SortStableFunc(rewrites, func(a, b []Reference) int { return cmp.Compare(a[0].LastDeletion, b[0].LastDeletion) })
	return rewrites
}

// ListEmptyReferences returns the references to local tables in which splits and range deletions have left no entry.
func (v *Version) ListEmptyReferences() (empty []Reference) {
	for i, reference := range v.references {
		isWhole := reference.Bytes == reference.Info.Size && !v.deletions.OverlapsSpan(reference.Span, reference.LastDeletion)
		if isWhole || reference.File.IsOverflow() || reference.IsChangeTable() {
			continue
		}
		entries := v.store.NewIterator(v.references[i:i+1], v.deletions, reference.Span, table.Forward)
		if !entries.Next() && entries.GetError() == nil {
			empty = append(empty, reference)
		}
	}
	return empty
}

// RepeatsTable reports whether list[index] names the same table as the reference before it.
// Range deletions of format version 1 cut references into such parts.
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
		if end-start >= minInputCount && !list[start].IsChangeTable() {
			return list[start:end:end]
		}
		start = end
	}
	return nil
}

// ListUnderestimatedReferences returns the references whose Bytes a split has halved although they kept every entry.
func (v *Version) ListUnderestimatedReferences() (underestimated []Reference) {
	for _, reference := range v.references {
		if reference.Bytes == reference.Info.Size || reference.File.IsOverflow() || reference.IsChangeTable() {
			continue
		}
		mayHaveEntry := func(span keyspace.Span) bool {
			outside := reference
			outside.Span = span
			entries := v.store.NewIterator([]Reference{outside}, deletion.Map{}, span, table.Forward)
			return entries.Next() || entries.GetError() != nil
		}
		if !slices.ContainsFunc(keyspace.Span{}.ListGaps([]keyspace.Span{reference.Span}), mayHaveEntry) {
			underestimated = append(underestimated, reference)
		}
	}
	return underestimated
}
