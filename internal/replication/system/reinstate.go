package system

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// ReinstateNode makes a replaced node active again, and replaces its successor.
// The proposer has found the node at its address, as happens when a disk that failed to mount returns.
type ReinstateNode struct {
	ID keyspace.NodeID `cbor:"1,keyasint"`
	// NextNodeID is State.NextNodeID from before that check. It has the same purpose as in JoinNode.
	NextNodeID keyspace.NodeID `cbor:"2,keyasint"`
}

func (s *State) reinstateNode(command *ReinstateNode) error {
	node, err := s.editNode(command.ID)
	if err != nil {
		return err
	}
	if node.State != NodeReplaced {
		return fmt.Errorf("node %d is %s and cannot be reinstated", node.ID, node.State)
	}
	if err := s.replaceNodesAt(node.Address, command.NextNodeID); err != nil {
		return err
	}
	node.State = NodeActive
	return nil
}

// replaceNodesAt edits s.Nodes, which must be a private copy. It fails if a member at address is not below nextNodeID.
func (s *State) replaceNodesAt(address string, nextNodeID keyspace.NodeID) error {
	for i, node := range s.Nodes {
		if node.Address != address || !node.HasAddress() {
			continue
		}
		if node.ID >= nextNodeID {
			return fmt.Errorf("node %d has joined at %s since the request was made", node.ID, node.Address)
		}
		s.Nodes[i].State = NodeReplaced
	}
	return nil
}
