package recoverypoint

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

// LogHistory identifies the committed entries of a range's recent terms. Points of release 0.4 and before have none.
type LogHistory struct {
	RangeID keyspace.RangeID   `cbor:"1,keyasint,omitempty"`
	GroupID rangestate.GroupID `cbor:"2,keyasint,omitempty"`
	Last    consensus.Position `cbor:"3,keyasint,omitzero"`
	// TermStarts is as in replica.Checkpoint.
	TermStarts []consensus.Position `cbor:"4,keyasint,omitempty"`
}

// NewLogHistory returns the history of the entries that view has applied.
func NewLogHistory(view replica.View) LogHistory {
	return LogHistory{RangeID: view.State.Descriptor.ID, GroupID: view.State.Lineage.GetGroupID(), Last: view.Applied, TermStarts: view.TermStarts}
}

// TrimLog takes a replica's checkpoint, and returns its entries up to the first that a later leader has replaced.
// It also returns the highest index that is known to be committed. The history of another range proves nothing.
func (h LogHistory) TrimLog(checkpoint *replica.Checkpoint) (_ []consensus.Entry, commitIndex keyspace.LogIndex) {
	entries, commitIndex := checkpoint.Entries, checkpoint.HardState.Commit
	if state := checkpoint.State; state.Descriptor.ID != h.RangeID || state.Lineage.GetGroupID() != h.GroupID {
		return entries, commitIndex
	}
	for index, entry := range entries {
		isCovered := entry.Index >= h.Last.Index || len(h.TermStarts) > 0 && entry.Index >= h.TermStarts[0].Index
		switch {
		case entry.Index <= commitIndex:
		case replica.PrecedesPosition(consensus.Position{Index: entry.Index, Term: entry.Term}, h.Last, h.TermStarts):
			commitIndex = entry.Index
		case isCovered && entry.Term < h.Last.Term:
			return entries[:index], commitIndex
		}
	}
	return entries, commitIndex
}
