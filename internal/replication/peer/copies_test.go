package peer

import "testing"

// startCopy starts a second process on a copy of a running node's disk, at another address.
func (c *testCluster) startCopy(original *testNode) *testNode {
	copied := &testNode{cluster: c, id: original.id, address: "copy-of-" + original.address, disk: original.disk}
	c.nodes = append(c.nodes, copied)
	c.startNodes(copied)
	return copied
}

func TestCurrentCopyDoesNotReplaceRespondingNode(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		b.events = nil
		copied := cluster.startCopy(a)
		copied.acknowledgeWrite(b)
		cluster.requireConfirmed(a)
		cluster.requireTrue(b.GetAddress(a.id) == a.address, "node 1 has the address %q", b.GetAddress(a.id))
		cluster.requireTrue(b.events == nil && b.payloads == nil, "the copy caused %v and %q", b.events, b.payloads)
	})
}

func TestConfirmedNodeIgnoresEvidenceFromCopy(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		cluster.killNodes(b)
		// The copy of b has met a copy of a.
		state, err := decodeSavedState(b.disk.saved)
		cluster.requireTrue(err == nil && state.Peers[0].ID == a.id, "decoded %+v with error %v", state, err)
		state.Peers[0].Witnessed.Boot = boot{Number: a.boot.Number + 1, ID: 1}
		b.disk.saved = encodeSavedState(&state)
		cluster.startCopy(b)
		cluster.requireConfirmed(a)
	})
}
