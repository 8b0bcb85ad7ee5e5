package node

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// CheckServing fails unless this node does its own part. The failure of a minority of the others does not affect it,
// and if it succeeds on all nodes, any one of them may be stopped.
func (n *Node) CheckServing() error {
	m := n.member.Load()
	if m == nil {
		return errors.New("the node is not in a cluster")
	}
	for _, member := range m.GetSystemState().Nodes {
		// A replaced node stays a member until no range has a replica on it.
		if member.State == system.NodeReplaced && member.Address == n.config.Address {
			return fmt.Errorf("the replicas of node %d, which had this address, are not rebuilt yet", member.ID)
		}
	}
	// The node's own blocking reasons precede the coordinator's verdict.
	return cmp.Or(m.CheckServing(), m.guard.CheckLease(), m.readiness.CheckNode())
}

// CheckReady fails unless this node can serve every key, and has seen since its start that the next may be stopped.
func (n *Node) CheckReady() error {
	if err := n.CheckServing(); err != nil {
		return err
	}
	return n.member.Load().readiness.CheckCluster()
}

// IsReady reports whether CheckReady succeeds.
func (n *Node) IsReady() bool { return n.CheckReady() == nil }
