// Package snapshotmeta holds the identity and description of a named snapshot.
package snapshotmeta

import (
	"fmt"
	"regexp"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// The bounds of a snapshot's time to live.
const (
	MinTTL = time.Second
	MaxTTL = 100 * 365 * 24 * time.Hour
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:+-]{0,127}$`)

// ID is chosen at random for each attempt to create a snapshot, and is not zero.
type ID uint64

// String returns 16 hexadecimal digits.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Descriptor describes a named snapshot, whose manifests are in the bucket.
type Descriptor struct {
	ID   ID     `cbor:"1,keyasint"`
	Name string `cbor:"2,keyasint"`
	// ClusterID is that of the cluster that created the snapshot, which another may have adopted.
	ClusterID keyspace.ClusterID `cbor:"3,keyasint"`
	Prefix    keyspace.Key       `cbor:"4,keyasint,omitempty"`
	// CreateTime is about the instant that the snapshot holds. It and ExpireTime are in Unix nanoseconds.
	CreateTime int64 `cbor:"5,keyasint"`
	ExpireTime int64 `cbor:"6,keyasint"`
	// GCEpoch is the highest epoch of the objects that the snapshot names.
	GCEpoch    keyspace.GCEpoch `cbor:"7,keyasint,omitempty"`
	RangeCount int              `cbor:"8,keyasint,omitempty"`
	// Bytes estimates the stored size of the tables that the snapshot references.
	Bytes int64 `cbor:"9,keyasint,omitempty"`
	// RetainedBytes is the size of its objects that no range referenced in the last collection cycle.
	RetainedBytes int64 `cbor:"10,keyasint,omitempty"`
	// FeedIDs lists the feeds that can continue the snapshot.
	FeedIDs []feedmeta.ID `cbor:"60,keyasint,omitempty"`
	// RequestID lets a repeated request recognize the snapshot that it has created.
	RequestID uint64 `cbor:"11,keyasint,omitempty"`
	// IsTemporary marks the snapshot of a backup, which takes another if it is deleted.
	IsTemporary bool `cbor:"12,keyasint,omitempty"`
}

// GetSpan returns the keys that the snapshot holds.
func (d Descriptor) GetSpan() keyspace.Span {
	return keyspace.NewPrefixSpan(d.Prefix).Intersect(keyspace.UserSpan)
}

// GetLifetime returns the TTL plus the duration of the creation.
func (d Descriptor) GetLifetime() time.Duration {
	return time.Duration(max(d.ExpireTime-d.CreateTime, 0))
}

// ClipReadSpan replaces the absent bounds of span by the snapshot's. It fails with kv.StatusInvalid if another bound is
// outside the snapshot, since a result without those keys would be a wrong answer.
func (d Descriptor) ClipReadSpan(span keyspace.Span) (keyspace.Span, error) {
	clipped := span.Intersect(d.GetSpan())
	if clipped.IsEmpty() || span.Start > keyspace.MinKey && span.Start != clipped.Start || span.End != "" && span.End != clipped.End {
		return span, kv.NewError(kv.StatusInvalid, "snapshot %q holds only the keys with prefix %.80q, not all of %.200s", d.Name, d.Prefix, span)
	}
	return clipped, nil
}

// ValidateName returns a kv.StatusInvalid error unless a snapshot can have the name.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return kv.NewError(kv.StatusInvalid,
			"snapshot name %.200q is not 1 to 128 letters, digits and the characters . _ : + -, starting with a letter or digit", name)
	}
	return nil
}

// Partition is a span of a snapshot that one worker reads.
type Partition struct {
	Span keyspace.Span `cbor:"1,keyasint"`
	// Bytes estimates its stored size.
	Bytes int64 `cbor:"2,keyasint,omitempty"`
}
