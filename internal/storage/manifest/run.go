package manifest

import (
	"cmp"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// Table locates a cold table: an extent of an object that may also hold tables of other ranges.
type Table struct {
	Object     ObjectID   `cbor:"1,keyasint"`
	ObjectSize int64      `cbor:"2,keyasint"`
	Offset     int64      `cbor:"3,keyasint,omitempty"`
	Info       table.Info `cbor:"4,keyasint"`
	// OldestGeneration is the oldest generation whose writes the table must supply. A replica that has evicted none from there on can rebuild it.
	OldestGeneration keyspace.Generation `cbor:"5,keyasint,omitempty"`
	// TombstoneCount is the part of Info.EntryCount that deletes keys.
	TombstoneCount int64 `cbor:"6,keyasint,omitempty"`
	// LastDeletion is the last of Manifest.Deletions before the table was written. Later ones hide its keys.
	LastDeletion deletion.Number `cbor:"15,keyasint,omitempty"`
	// DirectorySize is the length of the directory that ends the object, or 0 if it has none.
	DirectorySize int64 `cbor:"7,keyasint,omitempty"`
	// FirstKeyChecksum is the CRC-32C of the table's first key, or 0 if that is unknown.
	FirstKeyChecksum uint32 `cbor:"8,keyasint,omitempty"`
	// IsOutOfOrder is set if the table's keys need not lie between those of its neighbours in the object.
	IsOutOfOrder bool `cbor:"9,keyasint,omitempty"`
}

// GetTablesSize returns the total size of all tables in the object.
func (t *Table) GetTablesSize() int64 { return t.ObjectSize - t.DirectorySize }

// Level is 0 for an upload, and rises with the first few compactions that join its run with others.
type Level uint8

// Reference makes the entries of a table visible inside Span. A key that leaves Span never returns to it (I1).
type Reference struct {
	Table Table         `cbor:"1,keyasint"`
	Span  keyspace.Span `cbor:"2,keyasint"`
	// Bytes estimates the share of the table inside Span. A cut halves it and a join adds it, so the total is conserved.
	Bytes int64 `cbor:"3,keyasint"`
	// IsPartlyErased marks what CutSpan left of a reference.
	IsPartlyErased bool `cbor:"4,keyasint,omitempty"`
	// HadOverwrites marks the output of a compaction that dropped a considerable share of its entries. It only guides later compactions.
	HadOverwrites bool `cbor:"5,keyasint,omitempty"`
	// Level only guides compactions.
	Level Level `cbor:"15,keyasint,omitempty"`
	// OldestEpoch is the least GetOldestEpoch of the replaced references that lay above older data in Span, if any.
	OldestEpoch keyspace.GCEpoch `cbor:"20,keyasint,omitempty"`
	WriteTimes  WriteTimes       `cbor:"6,keyasint,omitzero"`
	// NewestGeneration bounds the generations of the hot copies that expire with the reference.
	NewestGeneration keyspace.Generation `cbor:"7,keyasint,omitempty"`
	// RaisedGenerations replaces Table.OldestGeneration for the keys whose lower generations belong to other tables.
	// The sides of a merge numbered their generations independently.
	RaisedGenerations deletion.Map `cbor:"8,keyasint,omitzero"`
	// HasExactGenerations guarantees that every older write of a key, expired ones included, is below its oldest generation.
	HasExactGenerations bool `cbor:"9,keyasint,omitempty" since:"5"`
}

// GetOldestEpoch returns the GC epoch in which the table's oldest write entered the bucket.
func (r *Reference) GetOldestEpoch() keyspace.GCEpoch {
	// A restored reference has the OldestEpoch of another cluster.
	return min(cmp.Or(r.OldestEpoch, r.Table.Object.GCEpoch), r.Table.Object.GCEpoch)
}

// LacksFirstKey reports whether the start of the table was cut off. Bytes does not show it, since repeated cuts leave a first part of 0 bytes.
func (r *Reference) LacksFirstKey() bool {
	return r.Table.FirstKeyChecksum != 0 && r.Table.FirstKeyChecksum != codec.ComputeChecksum([]byte(r.Span.Start))
}

// clipToSpan returns the part of the reference inside span, which must overlap it.
func (r Reference) clipToSpan(span keyspace.Span) Reference {
	clipped := r.Span.Intersect(span)
	if clipped.Start != r.Span.Start {
		r.Bytes -= r.Bytes / 2
	}
	if clipped.End != r.Span.End {
		r.Bytes /= 2
	}
	r.Span = clipped
	return r
}

// Run is a list of references with disjoint spans, in key order. It is never modified in place.
type Run []Reference

// Find returns the reference whose span contains key, or nil.
func (r Run) Find(key []byte) *Reference {
	index := sort.Search(len(r), func(i int) bool { return r[i].Span.End == "" || string(r[i].Span.End) > string(key) })
	if index == len(r) || string(r[index].Span.Start) > string(key) {
		return nil
	}
	return &r[index]
}

// SelectOverlapping returns the references that overlap span, without clipping or copying them.
func (r Run) SelectOverlapping(span keyspace.Span) Run {
	if span.IsEmpty() {
		return nil
	}
	rest := r[sort.Search(len(r), func(i int) bool { return r[i].Span.End == "" || r[i].Span.End > span.Start }):]
	count := sort.Search(len(rest), func(i int) bool { return span.End != "" && rest[i].Span.Start >= span.End })
	return rest[:count:count]
}

// Clip returns the part of the run inside span, or nil if there is none.
func (r Run) Clip(span keyspace.Span) Run {
	var clipped Run
	for _, reference := range r.SelectOverlapping(span) {
		clipped = append(clipped, reference.clipToSpan(span))
	}
	return clipped
}

// GetBytes returns the estimated stored size of the run.
func (r Run) GetBytes() int64 {
	var total int64
	for i := range r {
		total += r[i].Bytes
	}
	return total
}

// GetLevel returns the highest level in the run.
func (r Run) GetLevel() (level Level) {
	for i := range r {
		level = max(level, r[i].Level)
	}
	return level
}

// replaceSpan returns the run with its content inside span replaced.
func (r Run) replaceSpan(span keyspace.Span, replacement Run) Run {
	var before, after Run
	if span.Start != "" {
		before = r.Clip(keyspace.Span{End: span.Start})
	}
	if span.End != "" {
		after = r.Clip(keyspace.Span{Start: span.End})
	}
	return slices.Concat(before, replacement, after)
}

// ReplaceTable returns the manifest with replacement in place of every part of damaged that it holds.
func (m Manifest) ReplaceTable(damaged Reference, replacement Run) Manifest {
	return m.mapRuns(func(run Run) Run {
		for _, reference := range run.SelectOverlapping(damaged.Span) {
			if span := reference.Span.Intersect(damaged.Span); reference.Table == damaged.Table {
				run = run.replaceSpan(span, replacement.Clip(span))
			}
		}
		return run
	})
}

// CutSpan returns the run with span cut out of its references.
func (r Run) CutSpan(span keyspace.Span) Run {
	if len(r.SelectOverlapping(span)) == 0 {
		return r
	}
	var kept Run
	for _, reference := range r {
		if !reference.Span.Overlaps(span) {
			kept = append(kept, reference)
			continue
		}
		reference.IsPartlyErased = true
		for _, outside := range span.ListComplement() {
			if reference.Span.Overlaps(outside) {
				kept = append(kept, reference.clipToSpan(outside))
			}
		}
	}
	return kept
}

// concatenateRuns joins the runs of two adjacent ranges. Two references become one only if they name the same table and touch exactly:
// the gap between them may hold entries that a compaction has superseded.
func concatenateRuns(left, right Run) Run {
	joined := slices.Concat(left, right)
	if len(left) == 0 || len(right) == 0 {
		return joined
	}
	last, first := &joined[len(left)-1], right[0]
	if last.Table != first.Table || last.Span.End != first.Span.Start {
		return joined
	}
	last.Span.End, last.Bytes, last.IsPartlyErased = first.Span.End, last.Bytes+first.Bytes, last.IsPartlyErased || first.IsPartlyErased
	return slices.Delete(joined, len(left), len(left)+1)
}

// hasSameContent compares tables and spans. It ignores Bytes, which depends on the order of earlier cuts.
func (r Run) hasSameContent(other Run) bool {
	return slices.EqualFunc(r, other, func(a, b Reference) bool { return a.Table == b.Table && a.Span == b.Span })
}
