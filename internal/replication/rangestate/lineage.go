package rangestate

import (
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// GroupID is a random number that distinguishes two Raft groups with one range ID, which the allocator can repeat after an
// undetected rollback. It is zero for a range that no split of cluster version 4 created.
type GroupID uint32

// MaxGroupID leaves the highest bit to the encoding of Raft messages.
const MaxGroupID GroupID = math.MaxInt32

// maxLineageLength bounds the size of a Lineage in each checkpoint.
const maxLineageLength = 8

// SplitRecord identifies the split that ended ParentEpoch of the range ParentID, at Index and Term of that range's log.
type SplitRecord struct {
	ParentID     keyspace.RangeID  `cbor:"1,keyasint"`
	ParentEpoch  keyspace.Epoch    `cbor:"2,keyasint"`
	Index        keyspace.LogIndex `cbor:"3,keyasint"`
	Term         keyspace.Term     `cbor:"4,keyasint"`
	ChildGroupID GroupID           `cbor:"5,keyasint"`
}

// Lineage lists the splits that created a range's nearest ancestors and, last, the range itself.
type Lineage []SplitRecord

// GetGroupID returns the identity of the range's Raft group.
func (l Lineage) GetGroupID() GroupID {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].ChildGroupID
}

// HasConflictWith reports whether the two ranges descend from different splits of one epoch of a range.
// Both can have committed only if a voter served from a disk that was rolled back.
func (l Lineage) HasConflictWith(other Lineage) bool {
	return slices.ContainsFunc(l, func(a SplitRecord) bool {
		return slices.ContainsFunc(other, func(b SplitRecord) bool {
			return a.ParentID == b.ParentID && a.ParentEpoch == b.ParentEpoch && a != b
		})
	})
}

// deriveChild returns the lineage of the child that split creates, which is empty if split.ChildGroupID is zero.
func (l Lineage) deriveChild(split SplitRecord) Lineage {
	if split.ChildGroupID == 0 {
		return nil
	}
	return slices.Concat(l[max(len(l)+1-maxLineageLength, 0):], Lineage{split})
}

// RaiseEpoch makes the range's epoch at least Epoch, so that its route replaces those of a split that a rollback has undone.
type RaiseEpoch struct {
	Epoch keyspace.Epoch `cbor:"1,keyasint"`
}

func (s *State) applyRaiseEpoch(command *RaiseEpoch) {
	s.Descriptor.Epoch = max(s.Descriptor.Epoch, command.Epoch)
}
