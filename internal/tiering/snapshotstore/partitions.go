package snapshotstore

import (
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	// A partition ends once it has minPartitionBytes and its share of maxPartitionCount.
	minPartitionBytes   = 8 << 20
	maxPartitionCount   = 8192
	manifestConcurrency = 64
)

// ListPartitions divides the snapshot's part of span into adjacent spans of similar stored size. It joins small ranges,
// and cuts large ones where a table starts, outside key groups. The result depends only on the snapshot and span.
func (s Store) ListPartitions(descriptor snapshotmeta.Descriptor, index *Index, span keyspace.Span) ([]snapshotmeta.Partition, error) {
	span, err := descriptor.ClipReadSpan(span)
	if err != nil {
		return nil, err
	}
	entries, totalBytes := index.SelectOverlapping(span), int64(0)
	for _, entry := range entries {
		totalBytes += entry.Bytes
	}
	targetBytes := max(totalBytes/maxPartitionCount, minPartitionBytes)
	pieces := make([][]snapshotmeta.Partition, len(entries))
	err = sched.RunParallel(s.Scheduler, len(entries), manifestConcurrency, func(i int) error {
		clipped := entries[i].Span.Intersect(span)
		if entries[i].Bytes < 2*targetBytes {
			pieces[i] = []snapshotmeta.Partition{{Span: clipped, Bytes: entries[i].Bytes}}
			return nil
		}
		content, err := s.ReadContent(GetLocation(descriptor), entries[i])
		pieces[i] = joinPieces(cutRange(content.Manifest.Clip(clipped), clipped, index), targetBytes)
		return err
	})
	return joinPieces(slices.Concat(pieces...), targetBytes), err
}

// cutRange cuts span at the start of each reference, and spreads each reference's bytes evenly over its pieces.
func cutRange(m manifest.Manifest, span keyspace.Span, index *Index) []snapshotmeta.Partition {
	isStart := map[keyspace.Key]bool{span.Start: true}
	getStart := func(reference *manifest.Reference) keyspace.Key {
		return max(index.KeyGroups.AlignBoundary(reference.Span.Start), span.Start)
	}
	for reference := range m.ListReferences() {
		isStart[getStart(reference)] = true
	}
	starts := slices.Sorted(maps.Keys(isStart))
	pieces := make([]snapshotmeta.Partition, len(starts))
	for i, end := range append(starts[1:len(starts):len(starts)], span.End) {
		pieces[i].Span = keyspace.Span{Start: starts[i], End: end}
	}
	for reference := range m.ListReferences() {
		first, _ := slices.BinarySearch(starts, getStart(reference))
		end := len(starts)
		if reference.Span.End != "" {
			end, _ = slices.BinarySearch(starts, reference.Span.End)
		}
		for i := first; i < end; i++ {
			pieces[i].Bytes += reference.Bytes / int64(end-first)
		}
	}
	return pieces
}

func joinPieces(pieces []snapshotmeta.Partition, targetBytes int64) (joined []snapshotmeta.Partition) {
	for _, piece := range pieces {
		if last := len(joined) - 1; last >= 0 && joined[last].Bytes < targetBytes {
			joined[last].Span.End, joined[last].Bytes = piece.Span.End, joined[last].Bytes+piece.Bytes
		} else {
			joined = append(joined, piece)
		}
	}
	return joined
}
