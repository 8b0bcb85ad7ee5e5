package node

import "github.com/curlew-grid/tierkv/internal/base/kv"

func (n *Node) getRecoveries() *kv.Recoveries {
	if m := n.member.Load(); m != nil {
		return m.getRecoveries()
	}
	return nil
}

// getRecoveries returns nil unless `recover range` has removed a node.
func (m *member) getRecoveries() *kv.Recoveries {
	state := m.GetSystemState()
	if len(state.Recovery.LostNodes) == 0 {
		return nil
	}
	recoveries := &kv.Recoveries{LostNodes: state.Recovery.LostNodes, RebuildCount: state.CountRebuilds(), NextNodeID: state.NextNodeID}
	for _, node := range state.Nodes {
		recoveries.Members = append(recoveries.Members, node.ID)
	}
	return recoveries
}
