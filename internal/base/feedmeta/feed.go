package feedmeta

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"regexp"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// MaxPartCount bounds Part.Count.
	MaxPartCount = 1024
	cursorPrefix = "tierkv-cursor-1:"
	checksumSize = 4
)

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

// Cursor is what a consumer stores in order to continue.
type Cursor struct {
	FeedID ID   `cbor:"1,keyasint"`
	Part   Part `cbor:"2,keyasint,omitzero"`
	// Positions has the sequence 0 for keys that start at the feed's creation.
	Positions Positions `cbor:"3,keyasint"`
	// CompleteUntil is a time, in Unix nanoseconds, before which all acknowledged changes have been read. It only measures lag.
	CompleteUntil int64 `cbor:"4,keyasint,omitempty"`
}

// Encode returns one line of ASCII with a checksum.
func (c Cursor) Encode() []byte {
	data := codec.Marshal(c)
	data = binary.LittleEndian.AppendUint32(data, codec.ComputeChecksum(data))
	return base64.RawURLEncoding.AppendEncode([]byte(cursorPrefix), data)
}

// DecodeCursor is the inverse of Cursor.Encode. It ignores a byte-order mark and surrounding white space, and fails with kv.StatusInvalid.
func DecodeCursor(text []byte) (cursor Cursor, _ error) {
	text, hasPrefix := bytes.CutPrefix(bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff"))), []byte(cursorPrefix))
	if !hasPrefix {
		return Cursor{}, kv.NewError(kv.StatusInvalid, "the cursor does not start with %q", cursorPrefix)
	}
	data, err := base64.RawURLEncoding.AppendDecode(nil, text)
	end := len(data) - checksumSize
	if err != nil || end < 0 || codec.ComputeChecksum(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return Cursor{}, kv.NewError(kv.StatusInvalid, "the cursor is truncated or damaged: its checksum does not match")
	}
	if err = codec.Unmarshal(data[:end], &cursor); err == nil {
		err = cursor.Positions.Validate()
	}
	if err != nil {
		return Cursor{}, kv.NewError(kv.StatusInvalid, "the cursor is invalid: %v", err)
	}
	return cursor, cursor.Part.Validate()
}
