package hotlist

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// CountNewer returns how many references at the new end of list hold all its writes after index. openGeneration was
// open at index, or is lower. They may repeat earlier writes, which is harmless above a list that ends at index.
func CountNewer(list []engine.Reference, index keyspace.LogIndex, openGeneration keyspace.Generation) int {
	for count := len(list); count > 0; count-- {
		if reference := &list[count-1]; reference.Generation >= openGeneration && (reference.LastIndex == 0 || reference.LastIndex > index) {
			return count
		}
	}
	return 0
}

// IsSelfContained reports whether references are local tables in which deletions hide no key, so that they can join
// the list of another replica, which numbers its range deletions differently.
func IsSelfContained(references []engine.Reference, deletions deletion.Map) bool {
	return !slices.ContainsFunc(references, func(reference engine.Reference) bool {
		return reference.File.IsOverflow() || deletions.OverlapsSpan(reference.Span, reference.LastDeletion)
	})
}

// SetLastIndex returns a copy of list, all of whose writes are at or before index.
func SetLastIndex(list []engine.Reference, index keyspace.LogIndex) []engine.Reference {
	list = slices.Clone(list)
	for i := range list {
		list[i].LastIndex = index
	}
	return list
}
