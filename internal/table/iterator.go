// Package table reads and writes immutable sorted tables.
package table

// Presence is the result of looking up a key in one source.
type Presence uint8

// After Absent the search continues in older sources; after Deleted it stops.
const (
	Absent Presence = iota
	Present
	Deleted
)

// Direction is the order of iteration.
type Direction uint8

// Forward is ascending key order.
const (
	Forward Direction = iota
	Reverse
)

// Iterator yields each key of a span once, tombstones included. It starts before the first entry.
type Iterator interface {
	// Next advances, and returns false at the end or after an error.
	Next() bool
	// GetEntry returns the current entry. The slices are valid until the next call of Next.
	GetEntry() (key, value []byte, isTombstone bool)
	// GetError returns the error that ended the iteration, if any.
	GetError() error
}
