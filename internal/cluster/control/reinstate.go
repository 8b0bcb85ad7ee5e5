package control

import (
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// reinstateNode handles the report of a replaced node from its own address. The report may be older than the successor,
// so only an answer at that address proves the node's return (I13). After a failure, the next report tries again.
func (s *service) reinstateNode(node system.Node, state *system.State) {
	deadline := s.Scheduler.Now().Add(addressProbeTimeout)
	owner, err := router.CallAddress(s.Router, nodeapi.IdentifyProcess, node.Address, s.Address, deadline)
	if err != nil || owner.ClusterID != s.ClusterID || owner.NodeID != node.ID {
		return
	}
	command := system.Command{ReinstateNode: &system.ReinstateNode{ID: node.ID, NextNodeID: state.NextNodeID}}
	if _, err := s.changeState(command); err == nil {
		s.Logger.Info("a replaced node has returned to its address", "member", node.ID)
	}
}
