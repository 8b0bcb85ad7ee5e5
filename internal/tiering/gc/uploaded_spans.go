package gc

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// maxScannedKeyBytes bounds the scan of findUploadedSpans, and keeps its result near the size of a large manifest.
const maxScannedKeyBytes = 16 << 10

// findUploadedSpans returns parts of the view's purges that have no hot write which its manifest lacks.
// The purges themselves cannot stand for the range deletions, since they may include other keys.
func findUploadedSpans(view nodeapi.View) (uploaded []keyspace.Span) {
	state := view.State
	var purged []keyspace.Span
	for _, purge := range state.Purges {
		purged = append(purged, purge.Span)
	}
	addSpan := func(span keyspace.Span) {
		if !span.IsEmpty() {
			uploaded = append(uploaded, span)
		}
	}
	hot, keyBytes := view.Hot.OmitOldest(hotlist.CountEvictable(view.Hot.GetReferences(), state)), 0
	for _, span := range state.Descriptor.Span.ListGaps(state.Descriptor.Span.ListGaps(purged)) {
		writes := table.Merge(table.Forward, append(view.OpenMemtables(span, table.Forward), hot.NewIterator(span, table.Forward))...)
		for writes.Next() {
			key, _, isTombstone := writes.GetEntry()
			keyBytes += len(key)
			keySpan := keyspace.Span{Start: keyspace.Key(key), End: keyspace.Key(key) + "\x00"}
			// The manifest already has the effect of a tombstone if none of its tables can hold the key.
			if isTombstone && keyBytes <= maxScannedKeyBytes && len(state.Manifest.Clip(keySpan).Runs) == 0 {
				continue
			}
			if addSpan(keyspace.Span{Start: span.Start, End: keySpan.Start}); keyBytes > maxScannedKeyBytes {
				return uploaded
			}
			span.Start = keySpan.End
		}
		if writes.GetError() != nil {
			return nil
		}
		addSpan(span)
	}
	return uploaded
}
