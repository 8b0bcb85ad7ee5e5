package router

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// Node 4 has joined the old majority, and node 1004 the rebuilt cluster. Like release 0.3, no node reports a rebuild.
func TestLaterMemberOfPreviousReleaseIsNotReplaced(t *testing.T) {
	r := new(Router)
	r.recoveries.Store(&kv.Recoveries{LostNodes: []keyspace.NodeID{1, 2}, RebuildCount: 1, Members: []keyspace.NodeID{3}, NextNodeID: 1004})
	for nodeID, isReplaced := range map[uint32]bool{1: true, 3: false, 4: true, 1004: false} {
		c := new(connection)
		c.nodeID.Store(nodeID)
		if err := r.checkNotReplaced(c); (err != nil) != isReplaced {
			t.Errorf("node %d has error %v, expected isReplaced %t", nodeID, err, isReplaced)
		}
	}
}
