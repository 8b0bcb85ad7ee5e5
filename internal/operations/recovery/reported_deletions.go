package recovery

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// listDeletedSpans returns the disjoint spans of the reported deletions of entry. isIgnored may be nil.
func listDeletedSpans(entry recoverypoint.Entry, isIgnored func(recoverypoint.ReportedDeletion) bool) []keyspace.Span {
	var spans []keyspace.Span
	for _, reported := range entry.Deletions {
		if isIgnored == nil || !isIgnored(reported) {
			spans = append(spans, reported.Span)
		}
	}
	return entry.Span.ListGaps(entry.Span.ListGaps(spans))
}

// precedesReport reports whether the choices were made before a point stored reported.
func (c Choices) precedesReport(reported recoverypoint.ReportedDeletion) bool {
	return c.InspectedPointID != nil && *c.InspectedPointID < reported.PointID
}

// listMissedDeletions returns the spans of the reported deletions that the part's replica may lack.
func (p sourcePart) listMissedDeletions() []keyspace.Span {
	return listDeletedSpans(p.entry, func(reported recoverypoint.ReportedDeletion) bool {
		// An uncommitted entry of the tail can have the number of another deletion.
		isInTail := reported.MaxNumber <= p.state.Manifest.Deletions.GetLast() &&
			slices.ContainsFunc(p.state.Purges, func(purge rangestate.Purge) bool {
				return purge.Span.ContainsSpan(reported.Span.Intersect(p.entry.Span))
			})
		isApplied := reported.MaxNumber <= p.tail.lastAppliedDeletion || reported.PointID <= p.applied.State.GCEpoch
		return isInTail || isApplied || reported.PointID > p.pointID
	})
}

// deleteSpans returns content without the keys of spans.
func deleteSpans(content recoverypoint.Content, spans []keyspace.Span) recoverypoint.Content {
	for _, span := range spans {
		content.Manifest, content.Purges = content.Manifest.DeleteSpan(span, false), content.Purges.AddSpan(span)
	}
	return content
}

// reportDeletedSpans returns an error instead, unless the operator has made a choice.
func (c Client) reportDeletedSpans(spans []keyspace.Span) error {
	for _, span := range spans {
		switch c.UncertainKeys {
		case KeepUncertainKeys:
			c.reportLoss("Span %s keeps its uploaded keys, although a replica has reported a range deletion there.", span)
		case DropUncertainKeys:
			c.reportLoss("Span %s will lose all its keys, since a replica has reported a range deletion there.", span)
		default:
			return fmt.Errorf("%w: the point lacks deletions that a replica has reported in %d spans, including %v. Use "+
				"--uncertain-keys keep, which brings back their keys, or --uncertain-keys drop, which executes those deletions, "+
				"although they may not have been committed; with --dry-run either lists all spans",
				ErrUncertainKeys, len(spans), spans[:min(len(spans), maxNamedSpanCount)])
		}
	}
	return nil
}

// reportOlderEntries states the recovery time of each entry whose range did not answer the cycle of point.
func (c Client) reportOlderEntries(point system.RecoveryPoint, entries []recoverypoint.Entry) {
	for _, entry := range entries {
		if entry.Epoch < point.ID && !entry.IsMissing() {
			c.reportLoss("Span %s did not answer the cycle of point %d, which has its data of point %d, complete until about %s. "+
				"Keys that were deleted since can return with either choice of --uncertain-keys, unless a replica has reported the deletion.",
				entry.Span, point.ID, entry.Epoch, FormatTime(entry.CompleteUntil))
		}
	}
}

// checkOlderEntries fails if a recovery from entries alone needs Choices.UncertainKeys.
func (c Client) checkOlderEntries(point system.RecoveryPoint, entries []recoverypoint.Entry) error {
	c.reportOlderEntries(point, entries)
	var spans []keyspace.Span
	for _, entry := range entries {
		spans = append(spans, listDeletedSpans(entry, nil)...)
	}
	return c.reportDeletedSpans(spans)
}
