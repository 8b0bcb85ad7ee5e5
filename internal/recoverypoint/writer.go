package recoverypoint

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/system"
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
	// fingerprints is the content of the object set. It has repeats where ranges share an object.
	fingerprints []byte
	err          error
}

// NewWriter begins the point of the cycle that has issued the epoch of state.
func (s Store) NewWriter(state *system.State) *Writer {
	point := system.RecoveryPoint{
		ClusterID: state.ClusterID, ID: state.GCEpoch, Nonce: s.Scheduler.Random().Uint64(), Time: state.GCEpochIssuedAt,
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

// AddObject records that an added range references an object.
func (w *Writer) AddObject(id manifest.ObjectID) {
	w.fingerprints = binary.LittleEndian.AppendUint64(w.fingerprints, uint64(id.GetFingerprint()))
}

// Finish takes the keys of gaps, for which no range was added, from the previous point, and stores the summary.
func (w *Writer) Finish(gaps []keyspace.Span, keptCount int) (system.RecoveryPoint, error) {
	summary := &w.summary
	previous, _ := summary.State.Recovery.GetNewestPoint()
	summary.State.Recovery.Points = summary.State.ListKeptPoints(keptCount)
	if err := w.carryForward(previous, gaps); err != nil {
		return summary.Point, err
	}
	summary.Entries, summary.Point.CompleteUntil = removeOverlaps(summary.Entries), summary.Point.Time
	for i := range summary.Entries {
		entry := &summary.Entries[i]
		if !entry.IsMissing() {
			entry.CompleteUntil = min(max(entry.CompleteUntil, previous.CompleteUntil), summary.Point.Time)
		}
		summary.Point.CompleteUntil = min(summary.Point.CompleteUntil, entry.CompleteUntil)
	}
	w.err = cmp.Or(w.err, summary.checkCoverage())
	w.storePart()
	w.putObject(getObjectSetName(summary.Point), encodeRecord(w.fingerprints))
	w.putObject(getSummaryName(summary.Point), encodeRecord(summary))
	return summary.Point, w.err
}

// carryForward adds a missing entry for the keys whose previous content is absent or damaged.
func (w *Writer) carryForward(point system.RecoveryPoint, gaps []keyspace.Span) error {
	previous := &Summary{Entries: []Entry{{Span: keyspace.UserSpan}}}
	if len(gaps) > 0 && point.ID != 0 {
		if summary, err := w.store.ReadSummary(point); err == nil {
			previous = summary
		} else if !objstore.IsDamage(err) {
			return err
		}
	}
	var entries []Entry
	for _, gap := range gaps {
		entries = append(entries, previous.ClipEntries(gap)...)
	}
	mutex := sched.NewMutex(w.store.Scheduler)
	return sched.RunParallel(w.store.Scheduler, len(entries), carryConcurrency, func(index int) error {
		entry := entries[index]
		content, err := w.store.ReadContent(point, entry)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case entry.IsMissing() || objstore.IsDamage(err):
			w.AddRange(Entry{Span: entry.Span}, nil)
		case err != nil:
			return err
		default:
			w.AddRange(entry, encodeRecord(content))
			for reference := range content.Manifest.ListReferences() {
				w.AddObject(reference.Table.Object)
			}
		}
		return nil
	})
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
