package peer

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/keyspace"
)

func TestUpgradeAssumesMoveAfterEarlierCrash(t *testing.T) {
	for _, hasCrashed := range []bool{false, true} {
		runThreeNodes(t, func(c *testCluster, upgraded, _, absent *testNode) {
			stopNode := func(isClean bool) {
				if isClean {
					c.requireTrue(upgraded.RecordShutdown(c.process.Now().Add(settleTime)) == nil, "RecordShutdown failed")
				}
				c.killNodes(upgraded)
			}
			stopNode(!hasCrashed)
			c.startNodes(upgraded)
			stopNode(true)
			state, err := decodeSavedState(upgraded.disk.saved)
			c.requireTrue(err == nil, "decode the saved state: %v", err)
			state.StaleRecords = staleRecords{}
			for i := range state.Peers {
				state.Peers[i].KnownBootNumber = 0
			}
			upgraded.disk.saved = encodeSavedState(&state)
			c.killNodes(absent)
			c.startNodes(upgraded)
			for nodeID, expected := range map[keyspace.NodeID]bool{absent.id: false, 4: hasCrashed} {
				mustAbstain := upgraded.HasQuorumWithoutWitness([]keyspace.Replica{{NodeID: 1}, {NodeID: 2}, {NodeID: nodeID}}) && upgraded.MayHaveStaleRecord()
				c.requireTrue(mustAbstain == expected, "hasCrashed=%v, third voter %d: mustAbstain=%v", hasCrashed, nodeID, mustAbstain)
			}
		})
	}
}
