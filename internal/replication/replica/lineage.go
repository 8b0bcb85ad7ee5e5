package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// IsInOtherGroup reports whether the replica has the data of another Raft group than groupID, under the same range ID.
func (r *Replica) IsInOtherGroup(groupID rangestate.GroupID) bool {
	return r.groupID != groupID && r.state != nil
}

// setGroupID drops the held append of any other group.
func (r *Replica) setGroupID(groupID rangestate.GroupID) {
	if r.groupID != groupID {
		r.groupID, r.held.message = groupID, nil
	}
}

// ContradictsSplit reports whether the applied log excludes a split of this range that another replica has applied.
func (r *Replica) ContradictsSplit(split rangestate.SplitRecord) bool {
	hasMissedSplit := r.state != nil && r.applied.Index >= split.Index && r.state.Descriptor.Epoch <= split.ParentEpoch
	return hasMissedSplit || IsSplitExcludedBy(r.termStarts, split)
}

// IsSplitExcludedBy reports whether no log can hold both split and the entries at positions, since its terms ascend.
func IsSplitExcludedBy(positions []consensus.Position, split rangestate.SplitRecord) bool {
	return slices.ContainsFunc(positions, func(position consensus.Position) bool {
		return position.Index <= split.Index && position.Term > split.Term || position.Index >= split.Index && position.Term < split.Term
	})
}
