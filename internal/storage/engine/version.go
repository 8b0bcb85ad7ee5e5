package engine

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// Version is an immutable list of references that keeps their tables on disk. It is thread-safe.
// The Version of a replica's durable checkpoint must be held until a later checkpoint is durable (I2).
type Version struct {
	store      *Store
	references []Reference
	tables     []*hotTable
	deletions  deletion.Map
	// floors hides the keys of tables with lower generations.
	floors deletion.Map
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
	attached := v.OmitOldest(0)
	attached.deletions = deletions
	return attached
}

// AttachFloors is AttachDeletions for rangestate.State.GenerationFloors.
func (v *Version) AttachFloors(floors deletion.Map) *Version {
	for i := len(v.references) - 1; i >= 0 && !floors.IsZero(); i-- {
		if deletion.Number(v.references[i].Generation) < floors.GetLast() {
			attached := v.OmitOldest(0)
			attached.floors = floors
			return attached
		}
	}
	return v
}

// DetachFloors undoes AttachFloors.
func (v *Version) DetachFloors() *Version {
	detached := v.OmitOldest(0)
	detached.floors = deletion.Map{}
	return detached
}

// OmitOldest returns a Version without the oldest count references. A hold on either holds both.
func (v *Version) OmitOldest(count int) *Version {
	end := len(v.references) - count
	return &Version{
		store: v.store, references: v.references[:end], tables: v.tables[:end], deletions: v.deletions, floors: v.floors,
		original: v.original,
	}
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
		v.store.releaseTables(v.original.tables)
	case count < 0:
		panic("Release of a released Version")
	}
}

// NewIterator iterates over the newest entry of each key in span. The caller holds v until it is done with the iterator.
func (v *Version) NewIterator(span keyspace.Span, direction table.Direction) table.Iterator {
	return v.NewAdmittedIterator(span, direction, nil)
}

// NewAdmittedIterator is NewIterator with a bound on its memory.
func (v *Version) NewAdmittedIterator(
	span keyspace.Span, direction table.Direction, admission table.Admission,
) table.Iterator {
	return mergeTables(v.references, v.tables, v.deletions, v.floors, span, direction, admission)
}

// NewIterator is Version.NewIterator for some references, newest first, whose tables the caller holds.
func (s *Store) NewIterator(
	references []Reference, deletions deletion.Map, span keyspace.Span, direction table.Direction,
) table.Iterator {
	if HasOverflowTable(references) {
		return s.mergeBufferedTables(references, deletions, span, direction)
	}
	return mergeTables(references, s.findTables(references, 0), deletions, deletion.Map{}, span, direction, nil)
}

func mergeTables(
	references []Reference, tables []*hotTable, deletions, floors deletion.Map, span keyspace.Span,
	direction table.Direction, admission table.Admission,
) table.Iterator {
	iterators := make([]table.Iterator, 0, len(tables))
	for i, source := range tables {
		if clipped := span.Intersect(references[i].Span); !clipped.IsEmpty() && !references[i].IsChangeTable() {
			openTable := func(part keyspace.Span) table.Iterator { return source.newIterator(part, direction, admission) }
			openUndeleted := func(part keyspace.Span) table.Iterator {
				return deletions.NewIterator(part, references[i].LastDeletion, direction, openTable)
			}
			generation := deletion.Number(references[i].Generation)
			iterators = append(iterators, floors.NewIterator(clipped, generation, direction, openUndeleted))
		}
	}
	return table.Merge(direction, iterators...)
}

func (t *hotTable) newIterator(span keyspace.Span, direction table.Direction, admission table.Admission) table.Iterator {
	source := admission.WrapSource(table.NewReadAhead(t, t.wrapError))
	return table.NewIterator(t.getMetadata().NewCursor(span, direction), source)
}

// FindMiddleKey returns a key of span, above span.Start, that divides the stored bytes about evenly. It reads table indexes.
// It returns false if they have no such key or cannot be read.
func (v *Version) FindMiddleKey(span keyspace.Span) (keyspace.Key, bool) {
	type candidate struct {
		key   keyspace.Key
		bytes int64
	}
	var candidates []candidate
	var totalBytes int64
	for i, source := range v.tables {
		if source.file.id.IsOverflow() || v.references[i].IsChangeTable() {
			continue
		}
		clipped := span.Intersect(v.references[i].Span)
		cursor := source.getMetadata().NewCursor(clipped, table.Forward)
		for ; cursor.PeekBlock(0) != nil; cursor.SkipBlocks(1) {
			// The bound of a table's last block is its last key and a zero byte.
			block := cursor.PeekBlock(0)
			key := keyspace.Key(strings.TrimSuffix(string(block.Span.End), "\x00"))
			if block.Span.End != clipped.End && clipped.ContainsKey(key) && key != span.Start {
				candidates, totalBytes = append(candidates, candidate{key, block.Length}), totalBytes+block.Length
			}
		}
		if cursor.GetError() != nil {
			return "", false
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.key, b.key) })
	var leftBytes int64
	for _, middle := range candidates {
		if leftBytes += middle.bytes; 2*leftBytes >= totalBytes {
			return keyspace.Key(strings.Clone(string(middle.key))), true
		}
	}
	return "", false
}
