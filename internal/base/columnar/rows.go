// Package columnar is a lossless codec for blocks of sorted entries that needs no schema. docs/formats.md has the format.
//
// Each key and each value, called an item, is split into fields: a literal prefix and then a number or opaque bytes. Fields with
// the same prefix and type form a column, and an item's list of columns is its template. The splitters only guess where
// the numbers are. A field is accepted only if the decoder formats it to the same bytes, so a wrong guess costs space, never data.
package columnar

import (
	"bytes"
	"slices"
)

// These limits bound the memory of a Decoder for any input.
const (
	// MaxRowCount is the maximum number of entries in a block.
	MaxRowCount = 4096
	// MaxDecodedSize is the maximum total length of a block's keys and values.
	MaxDecodedSize = 512 << 10

	maxColumnCount = 1024
	// maxCellCount bounds the product of the row count and the column count.
	maxCellCount = 1 << 17
	// maxTemplateFieldCount bounds the total length of the templates of one side.
	maxTemplateFieldCount = 1 << 14
)

// A side is either the keys or the values of a block.
const (
	keySide = iota
	valueSide
	sideCount
)

// tombstoneTemplate is the ID of the implicit first template, which has no columns.
const tombstoneTemplate = 0

// Entry locates a key in Rows.Keys and a value in Rows.Values.
type Entry struct {
	KeyStart, KeyEnd, ValueStart, ValueEnd uint32
	IsTombstone                            bool
}

// Rows is a decoded block.
type Rows struct {
	Keys, Values []byte
	Entries      []Entry
}

// Reset removes all entries and keeps the buffers.
func (r *Rows) Reset() { r.Keys, r.Values, r.Entries = r.Keys[:0], r.Values[:0], r.Entries[:0] }

// AddEntry appends a copy of an entry. The value of a tombstone must be empty.
func (r *Rows) AddEntry(key, value []byte, isTombstone bool) {
	keyStart, valueStart := uint32(len(r.Keys)), uint32(len(r.Values))
	r.Keys, r.Values = append(r.Keys, key...), append(r.Values, value...)
	r.Entries = append(r.Entries, Entry{keyStart, uint32(len(r.Keys)), valueStart, uint32(len(r.Values)), isTombstone})
}

// GetEntry returns slices that alias r.
func (r *Rows) GetEntry(row int) (key, value []byte, isTombstone bool) {
	e := &r.Entries[row]
	return r.Keys[e.KeyStart:e.KeyEnd:e.KeyEnd], r.Values[e.ValueStart:e.ValueEnd:e.ValueEnd], e.IsTombstone
}

// IsEqual reports whether other has the same entries.
func (r *Rows) IsEqual(other *Rows) bool {
	return slices.EqualFunc(r.Entries, other.Entries, func(a, b Entry) bool {
		return a.IsTombstone == b.IsTombstone && bytes.Equal(r.Keys[a.KeyStart:a.KeyEnd], other.Keys[b.KeyStart:b.KeyEnd]) &&
			bytes.Equal(r.Values[a.ValueStart:a.ValueEnd], other.Values[b.ValueStart:b.ValueEnd])
	})
}

// resizeSlice returns a slice of the given length, whose elements keep whatever the memory of buffer held.
func resizeSlice[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }
