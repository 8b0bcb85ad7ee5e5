package snapshotstore

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

const partSize = 16 << 20

// Writer stores the content of one snapshot. It holds one part in memory, and is not thread-safe. Finish returns its first error.
type Writer struct {
	store      Store
	descriptor snapshotmeta.Descriptor
	index      Index
	part       []byte
	partIndex  int
	// fingerprints has repeats where ranges share an object.
	fingerprints []manifest.Fingerprint
	err          error
}

// NewWriter begins the content of a snapshot of a cluster with the given system state.
func (s Store) NewWriter(descriptor snapshotmeta.Descriptor, state *system.State) *Writer {
	index := Index{ClusterID: descriptor.ClusterID, Ancestors: state.Recovery.Ancestors, KeyGroups: state.KeyGroups}
	return &Writer{store: s, descriptor: descriptor, index: index}
}

func (w *Writer) putObject(element string, data []byte) {
	if w.err == nil {
		w.err = w.store.Objects.PutVerified(w.store.Priority, GetLocation(w.descriptor).getContentName(element), data, w.store.getDeadline())
	}
}

func (w *Writer) storePart() {
	if len(w.part) > 0 {
		w.putObject(strconv.Itoa(w.partIndex), w.part)
		w.part, w.partIndex = w.part[:0], w.partIndex+1
	}
}

// AddRange sets entry.Extent and entry.Bytes. Ranges may come in any order. They may overlap, since all hold the same instant.
func (w *Writer) AddRange(entry Entry, content Content) {
	encoded := recoverypoint.EncodeRecord(content)
	entry.Extent = recoverypoint.Extent{PartIndex: w.partIndex, Offset: int64(len(w.part)), Length: int64(len(encoded))}
	entry.Bytes = content.Manifest.GetBytes()
	w.index.Entries = append(w.index.Entries, entry)
	w.descriptor.Bytes += entry.Bytes
	for reference := range content.Manifest.ListReferences() {
		w.fingerprints = append(w.fingerprints, reference.Table.Object.GetFingerprint())
		w.descriptor.GCEpoch = max(w.descriptor.GCEpoch, reference.Table.Object.GCEpoch)
	}
	if w.part = append(w.part, encoded...); len(w.part) >= partSize {
		w.storePart()
	}
}

// Finish stores the rest of the content, and returns the descriptor with its counts and GC epoch.
// It fails unless the ranges cover the snapshot's span.
func (w *Writer) Finish() (snapshotmeta.Descriptor, error) {
	w.index.Entries = removeOverlaps(w.index.Entries)
	w.descriptor.RangeCount = len(w.index.Entries)
	w.err = cmp.Or(w.err, w.index.checkCoverage(w.descriptor.GetSpan()))
	w.storePart()
	slices.Sort(w.fingerprints)
	var packed []byte
	for _, fingerprint := range slices.Compact(w.fingerprints) {
		packed = binary.LittleEndian.AppendUint64(packed, uint64(fingerprint))
	}
	w.putObject(objectSetElement, recoverypoint.EncodeRecord(packed))
	w.putObject(indexElement, recoverypoint.EncodeRecord(w.index))
	return w.descriptor, w.err
}

// removeOverlaps sorts entries in place, and gives each key to the first that holds it.
func removeOverlaps(entries []Entry) (disjoint []Entry) {
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	for _, entry := range entries {
		if len(disjoint) > 0 {
			end := disjoint[len(disjoint)-1].Span.End
			if end == "" {
				break
			} else if entry.Span.Start < end {
				entry.Span.Start, entry.IsManualBoundary = end, false
			}
		}
		if !entry.Span.IsEmpty() {
			disjoint = append(disjoint, entry)
		}
	}
	return disjoint
}
