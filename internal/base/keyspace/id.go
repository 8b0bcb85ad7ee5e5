// Package keyspace defines keys, spans, range descriptors and the typed identifiers that all other packages share.
package keyspace

import "encoding/hex"

// ClusterID is chosen at random when a cluster is initialized.
type ClusterID [16]byte

// String returns the ID in hexadecimal.
func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// NodeID identifies one data directory. It is never reused; zero means no node.
type NodeID uint32

// RangeID identifies a range and its Raft group. It is never reused; zero means no range.
type RangeID uint64

// ReplicaID identifies a member within one range. It is never reused in that range; zero means no replica.
type ReplicaID uint32

// Epoch counts changes of a range's bounds. Of two overlapping descriptors, the one with the higher Epoch is newer.
type Epoch uint64

// ConfigVersion counts changes of a range's membership, aborted merges, and manual splits at its start.
type ConfigVersion uint64

// Generation numbers the writes of a range between two Seal entries.
type Generation uint64

// GCEpoch numbers garbage collection cycles.
type GCEpoch uint64

// Term is a Raft term.
type Term uint64

// LogIndex is a position in one range's Raft log.
type LogIndex uint64

// The two ranges that initialization creates.
const (
	SystemRangeID    RangeID = 1
	FirstUserRangeID RangeID = 2
)
