package manifest

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

// RecoverSpan is ReplaceSpan for a manifest from another time. It also records a range deletion that precedes the
// recovered tables, and so hides only the keys of an upload in progress.
func (m Manifest) RecoverSpan(span keyspace.Span, recovered Manifest) Manifest {
	// The clipped manifest has its own references.
	recovered = recovered.Clip(span)
	deletions, convert := recovered.Deletions.RenumberAfter(span, m.Deletions.GetLast()+1)
	for reference := range recovered.ListReferences() {
		// No replica has hot copies of the table, and generation 0 says so.
		reference.Table.LastDeletion, reference.Table.OldestGeneration = convert(reference.Table.LastDeletion), 0
		reference.NewestGeneration, reference.RaisedGenerations, reference.HasExactGenerations = 0, deletion.Map{}, false
	}
	recovered.Deletions = deletions
	return m.ReplaceSpan(span, recovered)
}
