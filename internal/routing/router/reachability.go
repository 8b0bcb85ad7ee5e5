package router

import "github.com/curlew-grid/tierkv/internal/base/keyspace"

// IsNodeUnreachable reports whether the connection to nodeID has failed or stalled. It connects if necessary,
// and waits up to comparisonTimeout for the handshake. It returns false if the node's address is unknown.
func (r *Router) IsNodeUnreachable(nodeID keyspace.NodeID) bool {
	address := r.findAddress(nodeID)
	if address == "" {
		return false
	}
	connections := r.awaitHandshakes([]string{address}, r.scheduler.Now().Add(comparisonTimeout))
	return len(connections) == 0 || !connections[0].isUsable()
}
