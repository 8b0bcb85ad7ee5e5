package peer

import (
	"slices"
	"testing"
)

func TestConnectionsToWrongNodesAreReplaced(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		cluster.killNodes(a, b, c)
		for _, node := range cluster.nodes {
			node.staleConnections = map[string]string{a.address: b.address, b.address: c.address, c.address: a.address}
		}
		cluster.startNodes(a, b, c)
		for _, node := range cluster.nodes {
			cluster.requireTrue(len(node.ListLivePeers()) == 2, "node %d reaches only nodes %v", node.id, node.ListLivePeers())
		}
	})
}

func TestConnectionThatDiscardsFramesIsReplaced(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		a.staleConnections = map[string]string{b.address: "proxy"}
		cluster.process.Sleep((oneWayRedialTimeouts + 2) * DefaultSuspicionTimeout)
		cluster.requireTrue(a.IsAlive(b.id) && b.IsAlive(a.id), "the link has not recovered")
		cluster.requireTrue(len(b.redialedAddresses) == 0, "node %d replaced its working connections to %v", b.id, b.redialedAddresses)
	})
}

func TestSearchForSilentNodeKeepsWorkingConnection(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		cluster.killNodes(b, c)
		b.address, c.address = c.address, b.address
		cluster.startNodes(b)
		a.redialedAddresses = nil
		cluster.process.Sleep(settleTime)
		cluster.requireTrue(!slices.Contains(a.redialedAddresses, b.address), "node %d replaced its working connection to %s", a.id, b.address)
	})
}
