package recoverypoint

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

const (
	partSize         = 16 << 20
	carryConcurrency = 16
)

// Writer stores one point. It holds one part in memory, and is not thread-safe. Finish returns its first error.
type Writer struct {
	store     Store
	summary   Summary
	part      []byte
	partIndex int
	// objectSet has repeats where ranges share an object.
	objectSet       objectSet
	deletions       []ReportedDeletion
	replicaContents []ReplicaContent
	err             error
}

// NewWriter begins the point of the cycle that has issued the epoch of state.
func (s Store) NewWriter(state *system.State) *Writer {
	point := system.RecoveryPoint{
		ClusterID: state.ClusterID, ID: state.GCEpoch, Nonce: s.Scheduler.Random().Uint64(), CompleteUntil: s.Scheduler.Now().UnixNano(),
	}
	return &Writer{store: s, summary: Summary{Point: point, State: *state}}
}

func (w *Writer) putObject(name string, data []byte) {
	if w.err == nil {
		w.err = w.store.Objects.PutVerified(w.store.Priority, name, data, w.store.getDeadline())
	}
}

func (w *Writer) storePart() {
	if len(w.part) > 0 {
		w.putObject(getPartName(w.summary.Point, w.partIndex), w.part)
		w.part, w.partIndex = w.part[:0], w.partIndex+1
	}
}

// AddRange adds the result of EncodeContent. Ranges may come in any order, and may overlap.
func (w *Writer) AddRange(entry Entry, content []byte) {
	entry.Extent = Extent{PartIndex: w.partIndex, Offset: int64(len(w.part)), Length: int64(len(content))}
	w.summary.Entries = append(w.summary.Entries, entry)
	if w.part = append(w.part, content...); len(w.part) >= partSize {
		w.storePart()
	}
}

// Finish takes the keys of gaps, for which no range was added, from earlier points, and stores the summary.
// current must have the point's epoch. It replaces the state of NewWriter, which can be minutes older than the point's time.
func (w *Writer) Finish(current *system.State, gaps []keyspace.Span) (system.RecoveryPoint, error) {
	summary := &w.summary
	summary.State = *current
	previous, _ := summary.State.Recovery.GetNewestPoint()
	summary.Point.Time = w.store.Scheduler.Now().UnixNano()
	for _, point := range slices.Backward(summary.State.Recovery.Points) {
		var err error
		if gaps, err = w.carryForward(point, gaps); err != nil {
			return summary.Point, fmt.Errorf("point %d has the last manifest of a range that did not answer: %w", point.ID, err)
		}
	}
	for _, gap := range gaps {
		w.AddRange(Entry{Span: gap}, nil)
	}
	summary.Entries = removeOverlaps(summary.Entries)
	for i := range summary.Entries {
		entry := &summary.Entries[i]
		// An entry that was carried forward may be older than the previous point.
		if entry.Epoch == summary.Point.ID {
			entry.CompleteUntil = min(max(entry.CompleteUntil, previous.CompleteUntil), summary.Point.Time)
		}
		summary.Point.CompleteUntil = min(summary.Point.CompleteUntil, entry.CompleteUntil)
	}
	w.err = cmp.Or(w.err, summary.checkCoverage())
	w.storePart()
	w.putObject(getObjectSetName(summary.Point), w.objectSet.encode())
	w.putObject(getSummaryName(summary.Point), encodeSummary(*summary))
	return summary.Point, w.err
}

// ListMissingSpans returns, after Finish, the spans for which the point has no manifest.
func (w *Writer) ListMissingSpans() (spans []keyspace.Span) {
	for _, entry := range w.summary.Entries {
		if entry.IsMissing() {
			spans = append(spans, entry.Span)
		}
	}
	return spans
}

// carryForward adds the content that point has for gaps, and returns the spans for which it has none.
// An unreadable record fails it: the transfer may be at fault, and all later points would lack the content.
func (w *Writer) carryForward(point system.RecoveryPoint, gaps []keyspace.Span) (remaining []keyspace.Span, _ error) {
	if len(gaps) == 0 {
		return nil, nil
	}
	previous, err := w.store.ReadSummary(point)
	if errors.Is(err, objstore.ErrNotFound) {
		return gaps, nil
	} else if err != nil {
		return nil, err
	}
	var entries []Entry
	for _, gap := range gaps {
		entries = append(entries, previous.ClipEntries(gap)...)
	}
	mutex := sched.NewMutex(w.store.Scheduler)
	newest, _ := w.summary.State.Recovery.GetNewestPoint()
	err = sched.RunParallel(w.store.Scheduler, len(entries), carryConcurrency, func(index int) error {
		entry := entries[index]
		entry.HasNoReport = point.ID == newest.ID && (entry.HasNoReport || entry.Epoch == point.ID) &&
			!slices.ContainsFunc(w.deletions, entry.precedesDeletion)
		content, err := w.store.ReadContent(point, entry)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case entry.IsMissing() || errors.Is(err, objstore.ErrNotFound):
			remaining = append(remaining, entry.Span)
		case err != nil:
			return err
		default:
			for _, part := range w.applyReplicaContents(carriedEntry{entry, content}) {
				w.AddRange(w.addReportedDeletions(part), encodeRecord(part.content))
				for reference := range part.content.Manifest.ListReferences() {
					w.AddObject(reference.Table.Object)
				}
			}
		}
		return nil
	})
	return remaining, err
}

// removeOverlaps gives each key to the first entry that holds it. Manifests of different times must never be mixed.
func removeOverlaps(entries []Entry) (disjoint []Entry) {
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	uncovered := keyspace.UserSpan
	for _, entry := range entries {
		if !entry.Span.Overlaps(uncovered) {
			continue
		}
		disjoint = append(disjoint, entry.ClipToSpan(uncovered))
		if uncovered.Start = entry.Span.End; entry.Span.End == "" {
			break
		}
	}
	return disjoint
}
