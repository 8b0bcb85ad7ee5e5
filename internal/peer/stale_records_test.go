package peer

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

// convertToEarlierRelease removes the fields that earlier releases lack from the saved state of a stopped node.
func (c *testCluster) convertToEarlierRelease(node *testNode) {
	state, err := decodeSavedState(node.disk.saved)
	c.requireTrue(err == nil, "decode the saved state: %v", err)
	state.StaleRecords = staleRecords{}
	for i := range state.Peers {
		state.Peers[i].KnownBootNumber = 0
	}
	node.disk.saved = encodeSavedState(&state)
}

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
			c.convertToEarlierRelease(upgraded)
			c.killNodes(absent)
			c.startNodes(upgraded)
			for nodeID, expected := range map[keyspace.NodeID]bool{absent.id: false, 4: hasCrashed} {
				mustAbstain := upgraded.HasQuorumWithoutWitness([]keyspace.Replica{{NodeID: 1}, {NodeID: 2}, {NodeID: nodeID}}) && upgraded.MayHaveStaleRecord()
				c.requireTrue(mustAbstain == expected, "hasCrashed=%v, third voter %d: mustAbstain=%v", hasCrashed, nodeID, mustAbstain)
			}
		})
	}
}

func TestKnownIssueUpgradeAssumesWitnessOfMove(t *testing.T) {
	const symptom = "a replica does not abstain, although a voter has seen no boot since its move"
	testcheck.ExpectTriggeredFailure(t, symptom, func(missesMove bool) (hasFailed bool) {
		runThreeNodes(t, func(c *testCluster, upgraded, _, absent *testNode) {
			if missesMove {
				c.killNodes(absent)
			}
			// An earlier release saves the same state after a move as after this crash.
			upgraded.process.Kill()
			c.startNodes(upgraded)
			hasSeenMove := upgraded.findPeer(absent.id).knownBootNumber.Load() == upgraded.boot.Number
			if !missesMove {
				c.killNodes(absent)
			}
			c.requireTrue(upgraded.RecordShutdown(c.process.Now().Add(settleTime)) == nil, "RecordShutdown failed")
			c.killNodes(upgraded)
			c.convertToEarlierRelease(upgraded)
			c.startNodes(upgraded)
			mustAbstain := upgraded.HasQuorumWithoutWitness([]keyspace.Replica{{NodeID: 1}, {NodeID: 2}, {NodeID: absent.id}}) && upgraded.MayHaveStaleRecord()
			hasFailed = !hasSeenMove && !mustAbstain
		})
		return hasFailed
	})
}
