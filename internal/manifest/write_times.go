package manifest

import "time"

// UnixTime is a wall-clock time in seconds. Zero means unknown.
type UnixTime int64

// WriteTimes bounds the times at which a table's entries were written. It is zero in references of format version 1.
type WriteTimes struct {
	// Oldest is the time of the earliest flush that had an entry, so the write itself may be somewhat older.
	Oldest UnixTime `cbor:"1,keyasint,omitempty"`
	// Newest is after every write, by the clocks of the nodes that flushed or compacted them.
	Newest UnixTime `cbor:"2,keyasint,omitempty"`
}

// NewWriteTimes returns the times of entries that were flushed at flushTime.
func NewWriteTimes(flushTime time.Time) WriteTimes {
	return WriteTimes{Oldest: UnixTime(flushTime.Unix()), Newest: UnixTime(flushTime.Unix() + 1)}
}

// EncloseWriteTimes returns the times of a table that is written at now from inputs. An input with unknown times
// leaves Oldest unknown, and counts as written just before now.
func EncloseWriteTimes(inputs []WriteTimes, now time.Time) (enclosing WriteTimes) {
	for i, input := range inputs {
		if input.Newest == 0 {
			input.Newest = NewWriteTimes(now).Newest
		}
		if i == 0 {
			enclosing = input
		}
		enclosing = WriteTimes{Oldest: min(enclosing.Oldest, input.Oldest), Newest: max(enclosing.Newest, input.Newest)}
	}
	return enclosing
}
