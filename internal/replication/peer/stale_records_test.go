package peer

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// convertToEarlierRelease removes the fields that releases before 0.3 lack from the saved state of a stopped node.
// With an assumedNumber of 1, the result is what release 0.3 made of such a state.
func (c *testCluster) convertToEarlierRelease(node *testNode, assumedNumber uint32) {
	state, err := decodeSavedState(node.disk.saved)
	c.requireTrue(err == nil, "decode the saved state: %v", err)
	state.StaleRecords = staleRecords{AfterMove: assumedNumber}
	for i := range state.Peers {
		state.Peers[i].KnownBootNumber = assumedNumber
	}
	node.disk.saved = encodeSavedState(&state)
}

// mustAbstainWith reports whether node 1 abstains in a range with node 2 and thirdID.
func (n *testNode) mustAbstainWith(thirdID keyspace.NodeID) bool {
	return n.MayHaveStaleRecord() && n.HasQuorumWithoutWitness([]keyspace.Replica{{NodeID: 1}, {NodeID: 2}, {NodeID: thirdID}})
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
			c.convertToEarlierRelease(upgraded, 0)
			c.killNodes(absent)
			c.startNodes(upgraded)
			for nodeID, expected := range map[keyspace.NodeID]bool{absent.id: hasCrashed, 4: hasCrashed} {
				mustAbstain := upgraded.mustAbstainWith(nodeID)
				c.requireTrue(mustAbstain == expected, "hasCrashed=%v, third voter %d: mustAbstain=%v", hasCrashed, nodeID, mustAbstain)
			}
		})
	}
}

func TestUpgradeAssumesNoWitnessOfMove(t *testing.T) {
	for assumedNumber := range uint32(assumedMoveNumber) {
		runThreeNodes(t, func(c *testCluster, upgraded, _, absent *testNode) {
			c.killNodes(absent)
			// An earlier release saves the same state after a move as after this crash.
			upgraded.process.Kill()
			c.startNodes(upgraded)
			c.requireTrue(upgraded.RecordShutdown(c.process.Now().Add(settleTime)) == nil, "RecordShutdown failed")
			c.killNodes(upgraded)
			c.convertToEarlierRelease(upgraded, assumedNumber)
			c.startNodes(upgraded)
			c.requireTrue(upgraded.mustAbstainWith(absent.id), "assumedNumber=%d: no abstention, although a voter has seen no boot since the move", assumedNumber)
			c.startNodes(absent)
			c.requireTrue(!upgraded.mustAbstainWith(absent.id), "assumedNumber=%d: the abstention outlasts the voter's return", assumedNumber)
		})
	}
}

// Release 0.3 saves the same fields as this one.
func TestUpgradeKeepsSavedWitnesses(t *testing.T) {
	runThreeNodes(t, func(c *testCluster, upgraded, _, absent *testNode) {
		c.killNodes(upgraded)
		c.startNodes(upgraded)
		c.killNodes(absent)
		upgraded.process.Kill()
		state, err := decodeSavedState(upgraded.disk.saved)
		c.requireTrue(err == nil, "decode the saved state: %v", err)
		state.StaleRecords.AfterMove = assumedMoveNumber - 1
		upgraded.disk.saved = encodeSavedState(&state)
		c.startNodes(upgraded)
		c.requireTrue(upgraded.MayHaveStaleRecord() && !upgraded.mustAbstainWith(absent.id), "expected a stale record with two witnesses")
	})
}

// A process that fails before it has saved its first boot leaves a directory whose next start is boot 1, and may follow a move.
func TestCrashKeepsWitnessesOfFirstBoot(t *testing.T) {
	for hasLostPower, expected := range map[bool]bool{false: false, true: true} {
		runCluster(t, 1, 3, func(c *testCluster) {
			restarted, absent := c.nodes[0], c.nodes[2]
			restarted.hasJoined = true
			c.startNodes(c.nodes...)
			c.requireTrue(restarted.MayHaveStaleRecord() && !restarted.mustAbstainWith(absent.id), "expected a stale record with two witnesses")
			c.killNodes(absent)
			for restartCount := 1; restartCount <= 2; restartCount++ {
				if restarted.process.Kill(); hasLostPower {
					restarted.volatile = nil
				}
				c.startNodes(restarted)
				mustAbstain := restarted.mustAbstainWith(absent.id)
				c.requireTrue(mustAbstain == expected, "hasLostPower=%v, restart %d: mustAbstain=%v", hasLostPower, restartCount, mustAbstain)
			}
		})
	}
}
