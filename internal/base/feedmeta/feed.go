package feedmeta

import (
	"fmt"
	"regexp"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// MaxPartCount bounds Part.Count.
const MaxPartCount = 1024

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:+-]{0,127}$`)

// ID is chosen at random for each feed, and is not zero.
type ID uint64

// String returns 16 hexadecimal digits.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Descriptor describes a feed.
type Descriptor struct {
	ID     ID           `cbor:"1,keyasint"`
	Name   string       `cbor:"2,keyasint"`
	Prefix keyspace.Key `cbor:"3,keyasint,omitempty"`
	// CreateTime is in Unix nanoseconds.
	CreateTime int64 `cbor:"4,keyasint,omitempty"`
	// SystemVersion is the first version of the system state that lists the feed.
	SystemVersion uint64 `cbor:"5,keyasint,omitempty"`
	// IsActive is set once all ranges of the prefix record their changes. Until then the feed cannot be read.
	IsActive bool `cbor:"6,keyasint,omitempty"`
	// IsInterrupted is set once some of its keys have returned to an earlier time, or a recovery has rebuilt their range.
	IsInterrupted bool `cbor:"7,keyasint,omitempty"`
	// KeyGroups are the rules at the feed's creation. They assign keys to parts, so they never change.
	KeyGroups keygroup.Rules `cbor:"8,keyasint,omitempty"`
}

// GetSpan returns the keys that the feed records.
func (d Descriptor) GetSpan() keyspace.Span {
	return keyspace.NewPrefixSpan(d.Prefix).Intersect(keyspace.UserSpan)
}

// ValidateName returns a kv.StatusInvalid error unless a feed or a consumer, as subject says, can have the name.
func ValidateName(subject, name string) error {
	if !namePattern.MatchString(name) {
		return kv.NewError(kv.StatusInvalid,
			"%s name %.200q is not 1 to 128 letters, digits and the characters . _ : + -, starting with a letter or digit", subject, name)
	}
	return nil
}

// Part selects one of Count shares of the keys, by a hash of the key or its key group. The zero value selects all keys.
type Part struct {
	// Index starts at 0.
	Index int `cbor:"1,keyasint,omitempty"`
	Count int `cbor:"2,keyasint,omitempty"`
}

// String returns I/N, where I starts at 1.
func (p Part) String() string { return fmt.Sprintf("%d/%d", p.Index+1, max(p.Count, 1)) }

// Validate returns a kv.StatusInvalid error unless the part exists.
func (p Part) Validate() error {
	if p.Index < 0 || p.Count < 0 || p.Index >= max(p.Count, 1) || p.Count > MaxPartCount {
		return kv.NewError(kv.StatusInvalid, "part %d/%d does not exist, expected I/N with 1 <= I <= N <= %d", p.Index+1, p.Count, MaxPartCount)
	}
	return nil
}

// Contains reports whether the part's consumer gets change. Every part gets the span changes.
func (p Part) Contains(change Change, groups keygroup.Rules) bool {
	if p.Count <= 1 || change.Kind.IsSpanChange() {
		return true
	}
	key := change.Key
	if group := groups.FindGroup(key); group != nil {
		key = group
	}
	// A CRC is linear, so keys that count up would fall into few parts without the multiplication.
	const multiplier = 0x9e3779b97f4a7c15
	return int(uint64(codec.ComputeChecksum(key))*multiplier>>32*uint64(p.Count)>>32) == p.Index
}
