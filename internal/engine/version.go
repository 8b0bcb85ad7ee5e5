package engine

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/deletion"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/prefetch"
	"github.com/curlew-grid/tierkv/internal/table"
)

// Version is an immutable list of references that keeps their tables on disk. It is thread-safe.
// The Version of a replica's durable checkpoint must be held until a later checkpoint is durable (I2).
type Version struct {
	store      *Store
	references []Reference
	tables     []*hotTable
	deletions  deletion.Map
	// original is the result of NewVersion. It has the reference count, which the results of AttachDeletions share.
	original       *Version
	referenceCount atomic.Int32
}

// NewVersion returns a Version with one reference count, and takes ownership of newestFirst.
// Each table must be held by another Version or by an open FileWriter. It never blocks.
func (s *Store) NewVersion(newestFirst []Reference) *Version {
	version := &Version{store: s, references: slices.Clip(newestFirst), tables: s.findTables(newestFirst, 1)}
	version.original = version
	version.referenceCount.Store(1)
	return version
}

// AttachDeletions returns a Version of the same tables whose reads respect deletions. A hold on either holds both.
func (v *Version) AttachDeletions(deletions deletion.Map) *Version {
	if deletions == v.deletions {
		return v
	}
	return &Version{store: v.store, references: v.references, tables: v.tables, deletions: deletions, original: v.original}
}

// GetDeletions returns the range deletions that hide keys of the tables.
func (v *Version) GetDeletions() deletion.Map { return v.deletions }

// GetReferences returns the references, newest first. The caller must not modify them.
func (v *Version) GetReferences() []Reference { return v.references }

// Acquire adds a reference count and returns v. It never blocks.
func (v *Version) Acquire() *Version {
	if v.original.referenceCount.Add(1) <= 1 {
		panic("Acquire of a released Version")
	}
	return v
}

// Release drops a reference count. After the last, tables that nothing else holds are freed in the background. It never blocks.
func (v *Version) Release() {
	switch count := v.original.referenceCount.Add(-1); {
	case count == 0:
		v.store.releaseTables(v.tables)
	case count < 0:
		panic("Release of a released Version")
	}
}

// Get returns the newest entry of key. It reads from disk. The value belongs to the caller.
func (v *Version) Get(key []byte) ([]byte, table.Presence, error) {
	hash, lastDeletion := table.HashKey(key), v.deletions.Find(key)
	v.prefetchFilters(hash)
	for i, candidate := range v.tables {
		if reference := &v.references[i]; !reference.Span.Contains(key) || reference.LastDeletion < lastDeletion {
			continue
		}
		metadata, err := candidate.loadMetadata()
		if err != nil {
			return nil, table.Absent, err
		}
		if !metadata.MayContainHash(hash) {
			continue
		}
		if block, isFound := metadata.FindBlock(key); isFound {
			if value, presence, err := block.ReadAndGet(candidate, key); presence != table.Absent || err != nil {
				return value, presence, candidate.wrapError(err)
			}
		}
	}
	return nil, table.Absent, nil
}

// prefetchFilters lets the cache misses of all tables overlap.
func (v *Version) prefetchFilters(hash table.KeyHash) {
	for i, candidate := range v.tables {
		prefetch.LoadValue(&v.references[i].Span)
		prefetch.LoadValue(&candidate.cached)
	}
	for _, candidate := range v.tables {
		if metadata := candidate.cached.metadata.Load(); metadata != nil {
			metadata.PrefetchFilter(hash)
		}
	}
}

// NewIterator iterates over the newest entry of each key in span. The caller holds v until it is done with the iterator.
func (v *Version) NewIterator(span keyspace.Span, direction table.Direction) table.Iterator {
	return mergeTables(v.references, v.tables, v.deletions, span, direction)
}

// NewIterator is Version.NewIterator for some references, newest first, whose tables the caller holds.
func (s *Store) NewIterator(
	references []Reference, deletions deletion.Map, span keyspace.Span, direction table.Direction,
) table.Iterator {
	if HasOverflowTable(references) {
		return s.mergeBufferedTables(references, deletions, span, direction)
	}
	return mergeTables(references, s.findTables(references, 0), deletions, span, direction)
}

func mergeTables(
	references []Reference, tables []*hotTable, deletions deletion.Map, span keyspace.Span, direction table.Direction,
) table.Iterator {
	iterators := make([]table.Iterator, 0, len(tables))
	for i, source := range tables {
		if clipped := span.Intersect(references[i].Span); !clipped.IsEmpty() {
			openTable := func(part keyspace.Span) table.Iterator {
				return &hotIterator{source: source, span: part, direction: direction}
			}
			iterators = append(iterators, deletions.NewIterator(clipped, references[i].LastDeletion, direction, openTable))
		}
	}
	return table.Merge(direction, iterators...)
}

// hotIterator defers all I/O to Next, and names the table in its errors.
type hotIterator struct {
	table.Iterator
	source    *hotTable
	span      keyspace.Span
	direction table.Direction
	err       error
}

func (it *hotIterator) Next() bool {
	if it.err != nil {
		return false
	}
	if it.Iterator == nil {
		var metadata *table.Metadata
		if metadata, it.err = it.source.loadMetadata(); it.err != nil {
			return false
		}
		it.Iterator = table.NewReadAheadIterator(metadata, it.source, it.span, it.direction)
	}
	if it.Iterator.Next() {
		return true
	}
	it.err = it.source.wrapError(it.Iterator.GetError())
	return false
}

func (it *hotIterator) GetError() error { return it.err }

// FindMiddleKey returns a key of span, above span.Start, that divides the stored bytes about evenly. It reads table indexes.
// It returns false if they have no such key or cannot be read.
func (v *Version) FindMiddleKey(span keyspace.Span) (keyspace.Key, bool) {
	type candidate struct {
		key   []byte
		bytes int64
	}
	var candidates []candidate
	var totalBytes int64
	for i, source := range v.tables {
		if source.file.id.IsOverflow() {
			continue
		}
		metadata, err := source.loadMetadata()
		if err != nil {
			return "", false
		}
		clipped := span.Intersect(v.references[i].Span)
		for blockIndex, end := metadata.FindBlocks(clipped); blockIndex < end; blockIndex++ {
			if key := metadata.GetLastKey(blockIndex); clipped.Contains(key) && string(key) != string(span.Start) {
				length := metadata.GetBlock(blockIndex).Length
				candidates, totalBytes = append(candidates, candidate{key, length}), totalBytes+length
			}
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return bytes.Compare(a.key, b.key) })
	var leftBytes int64
	for _, middle := range candidates {
		if leftBytes += middle.bytes; 2*leftBytes >= totalBytes {
			return keyspace.Key(middle.key), true
		}
	}
	return "", false
}
