package recovery

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// Node 2 has applied changes of the range's bounds, which node 1 can hold only as unapplied entries.
func TestSourceHasTheLongestLogAcrossOneSplitOrMerge(t *testing.T) {
	for name, test := range map[string]struct {
		rightEpoch, appliedEpoch keyspace.Epoch
		appliedEnd               keyspace.Key
		logEnd                   consensus.Position
		expectedNodeID           keyspace.NodeID
	}{
		"split":           {0, 2, "c", consensus.Position{Term: 1, Index: 10}, 1},
		"merge":           {7, 8, "x", consensus.Position{Term: 1, Index: 10}, 1},
		"equal logs":      {0, 2, "c", consensus.Position{Term: 1, Index: 20}, 2},
		"later term":      {0, 2, "c", consensus.Position{Term: 2, Index: 10}, 2},
		"unreported log":  {0, 2, "c", consensus.Position{}, 2},
		"split and merge": {0, 3, "m", consensus.Position{Term: 1, Index: 10}, 2},
	} {
		first := knownReplica{
			Descriptor: keyspace.Descriptor{ID: 2, Epoch: 1, Span: keyspace.Span{Start: "a", End: "m"}},
			NodeID:     1, LogEnd: consensus.Position{Term: 1, Index: 20}, RightEpoch: test.rightEpoch,
		}
		second := knownReplica{
			Descriptor: keyspace.Descriptor{ID: 2, Epoch: test.appliedEpoch, Span: keyspace.Span{Start: "a", End: test.appliedEnd}},
			NodeID:     2, LogEnd: test.logEnd,
		}
		order := compareData(&first, &second)
		if order == 0 || (order > 0) != (test.expectedNodeID == 1) || compareData(&second, &first) != -order {
			t.Errorf("%s: compareData returns %d, expected node %d to be newer in both argument orders", name, order, test.expectedNodeID)
		}
	}
}
