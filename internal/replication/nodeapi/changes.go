package nodeapi

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// ChangeKind names a change of a range's bounds or members.
type ChangeKind string

// The kinds of RangeChange.
const (
	ChangeSplit ChangeKind = "split"
	ChangeMerge ChangeKind = "merge"
	ChangeMove  ChangeKind = "move"
)

// RangeChange is a finished split, merge or move, as the range's leader recorded it for operators.
type RangeChange struct {
	// DeduplicationTime increases with each change that one node records.
	DeduplicationTime kv.DeduplicationTime `cbor:"1,keyasint"`
	Kind              ChangeKind           `cbor:"2,keyasint"`
	RangeID           keyspace.RangeID     `cbor:"3,keyasint"`
	// Reason is that of the request.
	Reason string `cbor:"4,keyasint,omitempty"`
	// Boundary is the key that a split added or a merge removed.
	Boundary keyspace.Key `cbor:"5,keyasint,omitempty"`
	// Nodes holds the range after a move, and RemovedNodes no longer do.
	Nodes        []keyspace.NodeID `cbor:"6,keyasint,omitempty"`
	RemovedNodes []keyspace.NodeID `cbor:"7,keyasint,omitempty"`
}
