package system

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// A rebuilt system range skips the IDs and versions that its lost majority may have issued without a survivor's
// knowledge.
const (
	rebuildVersionBits = 32
	skippedNodeIDCount = 100
	// skippedRangeIDCount covers over 900,000 allocations of MaxRangeIDCount, since one may include a random gap.
	skippedRangeIDCount = 1_000_000_000_000
)

// IsLost reports whether a recovery has removed the node. No member exchanges Raft messages with it.
func (s *State) IsLost(id keyspace.NodeID) bool {
	_, isFound := slices.BinarySearch(s.Recovery.LostNodes, id)
	return isFound
}

func (s *State) excludeNodes(ids []keyspace.NodeID) {
	s.Recovery.LostNodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Recovery.LostNodes, ids))))
	s.Nodes = slices.DeleteFunc(slices.Clone(s.Nodes), func(node Node) bool { return s.IsLost(node.ID) })
	// This supersedes a collection cycle that may have an answer from one of them.
	s.GCEpoch++
}

// CountRebuilds returns how often the system range has been rebuilt.
func (s *State) CountRebuilds() uint32 { return uint32(s.Version >> rebuildVersionBits) }

// RebuildWithout returns the first state of a system range that replaces one whose majority was on lostIDs.
func (s *State) RebuildWithout(lostIDs []keyspace.NodeID) *State {
	next := *s
	next.excludeNodes(lostIDs)
	next.Version = Version(s.CountRebuilds()+1) << rebuildVersionBits
	next.Commands = CommandHistory{Sequence: CommandSequence(next.Version)}
	next.NextNodeID, next.NextRangeID = s.NextNodeID+skippedNodeIDCount, s.NextRangeID+skippedRangeIDCount
	// A restore that still runs has named its objects with the former GC epoch, and may have loaded ranges that are lost.
	next.Restore.Sequence += 1 << rebuildVersionBits
	// Such a feed may have had consumers. Finishing its creation would hide the gaps of rebuilt ranges from them.
	next.Feeds.interruptFeeds(func(feed feedmeta.Descriptor) bool { return !feed.IsActive })
	// The lost majority may have lengthened or deleted a rule.
	next.Retention.IsPaused = len(s.Retention.Rules) > 0
	next.Retention.Sequence += 1 << rebuildVersionBits
	return &next
}
