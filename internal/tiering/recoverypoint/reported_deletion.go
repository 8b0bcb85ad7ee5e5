package recoverypoint

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

// ReportedDeletion is a range deletion that a replica has reported while its range did not answer a cycle.
// A point stores only those that have a MaxNumber. They are unapplied, so they may be uncommitted, but their spans are exact.
type ReportedDeletion struct {
	rangestate.Purge
	// MaxNumber is at least the deletion's number, so a manifest whose last number reaches it has the deletion.
	// It is zero if the replica's ReplicaContent has the deletion, or if that removes no uploaded key.
	MaxNumber deletion.Number `cbor:"10,keyasint,omitempty"`
	// PointID is that of the first point that has stored the report.
	PointID keyspace.GCEpoch `cbor:"11,keyasint,omitempty"`
}

// SetReportedDeletions precedes Finish, which stores them in the entries that it takes from earlier points.
func (w *Writer) SetReportedDeletions(deletions []ReportedDeletion) { w.deletions = deletions }

func (e Entry) precedesDeletion(reported ReportedDeletion) bool {
	return reported.Epoch > e.Epoch && reported.Span.Overlaps(e.Span)
}

// CountEntriesBeforeDeletions returns, after Finish, the number of entries that precede a reported deletion of their keys.
func (w *Writer) CountEntriesBeforeDeletions() (entryCount int) {
	for _, entry := range w.summary.Entries {
		if slices.ContainsFunc(w.deletions, entry.precedesDeletion) {
			entryCount++
		}
	}
	return entryCount
}

func (e carriedEntry) lacksDeletion(reported ReportedDeletion) bool {
	return e.precedesDeletion(reported) && reported.MaxNumber > e.content.Manifest.Deletions.GetLast()
}

// addReportedDeletions returns the entry of carried with the deletions that its content lacks.
func (w *Writer) addReportedDeletions(carried carriedEntry) Entry {
	entry := carried.Entry
	for _, reported := range w.deletions {
		if !carried.lacksDeletion(reported) {
			continue
		}
		reported.Span, reported.PointID = reported.Span.Intersect(entry.Span), w.summary.Point.ID
		if !slices.ContainsFunc(entry.Deletions, func(stored ReportedDeletion) bool {
			return stored.Span.ContainsSpan(reported.Span) && stored.MaxNumber >= reported.MaxNumber
		}) {
			entry.Deletions = append(slices.Clip(entry.Deletions), reported)
		}
	}
	return entry
}
