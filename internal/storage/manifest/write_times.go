package manifest

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// UnixTime is a wall-clock time in seconds. Zero means unknown.
type UnixTime int64

// WriteTimes bounds the times at which a table's entries were first uploaded, by the clocks of a majority of the
// range's nodes. It is zero, until FillWriteTimes, in references of format version 1 and where no majority agreed.
type WriteTimes struct {
	Oldest UnixTime `cbor:"1,keyasint,omitempty"`
	// Newest is after every write.
	Newest UnixTime `cbor:"2,keyasint,omitempty"`
}

// NewWriteTimes returns the times of entries that are uploaded at uploadTime.
func NewWriteTimes(uploadTime time.Time) WriteTimes {
	return WriteTimes{Oldest: UnixTime(uploadTime.Unix()), Newest: UnixTime(uploadTime.Unix() + 1)}
}

// WriteBounds encloses the write times and generations of references. The zero value is empty.
type WriteBounds struct {
	times                          WriteTimes
	newestGeneration               keyspace.Generation
	hasReferences, hasUnknownTimes bool
}

// AddReferences widens the bounds.
func (b *WriteBounds) AddReferences(references []Reference) {
	for i := range references {
		times := references[i].WriteTimes
		if !b.hasReferences {
			b.times, b.hasReferences = times, true
		}
		b.times = WriteTimes{Oldest: min(b.times.Oldest, times.Oldest), Newest: max(b.times.Newest, times.Newest)}
		b.hasUnknownTimes = b.hasUnknownTimes || times.Newest == 0
		b.newestGeneration = max(b.newestGeneration, references[i].NewestGeneration)
	}
}

// IsEmpty reports whether no reference was added.
func (b *WriteBounds) IsEmpty() bool { return !b.hasReferences }

// GetTimes returns the enclosing times, in which an unknown time counts as zero.
func (b *WriteBounds) GetTimes() WriteTimes { return b.times }

// AssignTo sets the bounds of a reference that replaces the added ones.
func (b *WriteBounds) AssignTo(reference *Reference) {
	if reference.WriteTimes, reference.NewestGeneration = b.times, b.newestGeneration; b.hasUnknownTimes {
		reference.WriteTimes = WriteTimes{}
	}
}
