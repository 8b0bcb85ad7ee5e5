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

// Position is the result of a LazyIterator's step.
type Position uint8

// At a bound, the key of GetEntry is one that no remaining entry precedes in the order of iteration.
const (
	AtEnd Position = iota
	AtEntry
	AtBound
)

// LazyIterator stops at a bound before each read, so that a merge can postpone the read and often omit it.
type LazyIterator interface {
	Iterator
	// Step is Next, except that it also stops at bounds.
	Step() Position
	// Close ends the iteration early, and frees its buffers and reservations. It may be repeated.
	Close()
}

// WriteOrderer is an Iterator that knows something of the order in which its entries were written.
type WriteOrderer interface {
	// GetWriteOrder returns a number for the current entry. An entry with a lower number was written earlier.
	GetWriteOrder() int64
}

// StepToEntry implements Next for a LazyIterator.
func StepToEntry(iterator LazyIterator) bool {
	for {
		if position := iterator.Step(); position != AtBound {
			return position == AtEntry
		}
	}
}

// Close closes iterator if it is a LazyIterator.
func Close(iterator Iterator) {
	if lazy, isLazy := iterator.(LazyIterator); isLazy {
		lazy.Close()
	}
}

// Step is LazyIterator.Step for any Iterator.
func Step(iterator Iterator) Position {
	s := newStepper(iterator)
	return s.stepIterator()
}

// stepper is Step without a type assertion for each entry.
type stepper struct {
	iterator Iterator
	lazy     LazyIterator // nil unless iterator is one
}

func newStepper(iterator Iterator) stepper {
	lazy, _ := iterator.(LazyIterator)
	return stepper{iterator, lazy}
}

func (s *stepper) stepIterator() Position {
	switch {
	case s.lazy != nil:
		return s.lazy.Step()
	case s.iterator.Next():
		return AtEntry
	}
	return AtEnd
}
