package recoverypoint

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// ReplicaContent is the applied, and so committed, cold data of a replica whose range did not answer a cycle.
// Only it shows exactly what the replica's range deletions have removed: a purge can be wider than its deletions, and
// a compaction prunes their spans from the manifest. No cycle deletes its objects while the range does not answer.
type ReplicaContent struct {
	Span    keyspace.Span    `cbor:"1,keyasint"`
	Epoch   keyspace.GCEpoch `cbor:"2,keyasint,omitempty"`
	Content Content          `cbor:"3,keyasint"`
}

// SetReplicaContents precedes Finish, which prefers them to the older entries of earlier points.
func (w *Writer) SetReplicaContents(contents []ReplicaContent) { w.replicaContents = contents }

// carriedEntry is an entry of a range that did not answer, before it has an extent in the new point.
type carriedEntry struct {
	Entry
	content Content
}

func (e carriedEntry) clipToSpan(span keyspace.Span) carriedEntry {
	entry := e.ClipToSpan(span)
	return carriedEntry{entry, e.content.ClipToSpan(entry.Span)}
}

// follows compares counters that never fall. A rebuild raises the generation, and renumbers the deletions.
func (e carriedEntry) follows(other carriedEntry) bool {
	return cmp.Or(
		cmp.Compare(e.Epoch, other.Epoch),
		cmp.Compare(e.content.NextGeneration, other.content.NextGeneration),
		cmp.Compare(e.content.Manifest.Deletions.GetLast(), other.content.Manifest.Deletions.GetLast())) > 0
}

// applyReplicaContents divides previous into parts that each have the newest content of their keys.
func (w *Writer) applyReplicaContents(previous carriedEntry) []carriedEntry {
	parts := []carriedEntry{previous}
	for _, replica := range w.replicaContents {
		if !replica.Span.Overlaps(previous.Span) {
			continue
		}
		var nextParts []carriedEntry
		for _, part := range parts {
			nextParts = append(nextParts, part.applyReplicaContent(replica)...)
		}
		parts = nextParts
	}
	return parts
}

func (e carriedEntry) applyReplicaContent(replica ReplicaContent) []carriedEntry {
	if !replica.Span.Overlaps(e.Span) {
		return []carriedEntry{e}
	}
	replaced := e.clipToSpan(replica.Span)
	later := carriedEntry{replaced.Entry, replica.Content.ClipToSpan(replaced.Span)}
	if later.Epoch = replica.Epoch; !later.follows(replaced) {
		return []carriedEntry{e}
	}
	later.Deletions = slices.DeleteFunc(slices.Clone(later.Deletions), func(reported ReportedDeletion) bool {
		return !later.lacksDeletion(reported)
	})
	parts := []carriedEntry{later}
	for _, gap := range e.Span.ListGaps([]keyspace.Span{later.Span}) {
		parts = append(parts, e.clipToSpan(gap))
	}
	return parts
}
