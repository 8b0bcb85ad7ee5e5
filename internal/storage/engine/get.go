package engine

import (
	"math/bits"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/storage/pagecache"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// filterBatchLength is the number of tables whose filters a get tests at once.
const filterBatchLength = 32

// Get returns the newest entry of key. It reads from disk. The value belongs to the caller.
func (v *Version) Get(key []byte) ([]byte, table.Presence, error) { return v.GetAdmitted(key, nil) }

// GetAdmitted is Get with a bound on its memory.
func (v *Version) GetAdmitted(key []byte, admission table.Admission) ([]byte, table.Presence, error) {
	probe, lastDeletion, floor := table.NewProbe(key), v.deletions.Find(key), keyspace.Generation(v.floors.Find(key))
	for start := 0; start < len(v.tables); start += filterBatchLength {
		candidates := v.store.selectCandidates(v.tables[start:min(start+filterBatchLength, len(v.tables))], &probe)
		for ; candidates != 0; candidates &= candidates - 1 {
			index := start + bits.TrailingZeros32(candidates)
			candidate, reference := v.tables[index], &v.references[index]
			prefetch.LoadValue(reference)
			prefetch.LoadValue(candidate.file)
			if !reference.Span.Contains(key) || reference.LastDeletion < lastDeletion || reference.Generation < floor || reference.IsChangeTable() {
				continue
			}
			block, isFound, err := candidate.getMetadata().FindBlock(&probe)
			if err != nil {
				return nil, table.Absent, candidate.wrapError(err)
			}
			if isFound {
				if value, presence, err := block.ReadAndGet(candidate, key, admission); presence != table.Absent || err != nil {
					return value, presence, candidate.wrapError(err)
				}
			}
		}
	}
	return nil, table.Absent, nil
}

// selectCandidates returns a bit for each of at most filterBatchLength tables, which is clear if its cached filter
// excludes the probe's key. A table costs two CPU cache misses, which overlap with those of the others.
func (s *Store) selectCandidates(tables []*hotTable, probe *table.Probe) (candidates uint32) {
	for _, source := range tables {
		prefetch.LoadValue(&source.rootHint)
	}
	var lines [filterBatchLength]pagecache.Extent
	var queries [filterBatchLength]table.LineQuery
	for i, source := range tables {
		if location := table.FilterLocation(source.filterLocation.Load()); location != 0 {
			lines[i].Hint, lines[i].Length = &source.rootHint, table.FilterLineSize
			lines[i].Offset, queries[i] = location.SelectLine(probe)
		}
	}
	s.pages.ReadExtents(lines[:len(tables)], func() {
		for i := range tables {
			if lines[i].Data == nil || queries[i].MayMatch(lines[i].Data) {
				candidates |= 1 << i
			}
		}
	})
	return candidates
}
