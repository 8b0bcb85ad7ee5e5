package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/control"
	"github.com/curlew-grid/tierkv/internal/ownership"
	"github.com/curlew-grid/tierkv/internal/peer"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/sched"
)

// locationKey is the checkpoint record of the ownership.Guard.
const locationKey = "location"

// removalQueryTimeout bounds the calls to the join addresses in stopForkedNode.
const removalQueryTimeout = 2 * time.Second

// openGuard fails if the data directory is a copy of a running node's (I14).
func (n *Node) openGuard(m *member, records map[string][]byte, isNew bool) (err error) {
	environment := &n.environment
	m.guard, err = ownership.Open(ownership.Options{
		Scheduler: environment.Scheduler, Dialer: environment.Dialer, Router: n.router,
		Logger: environment.Logger.With("node", m.identity.NodeID),
		NodeID: m.identity.NodeID, IsNew: isNew, ProcessToken: n.token, JoinAddresses: n.config.Join,
		Location:       ownership.Location{Address: n.config.Address, Directory: n.config.DirectoryLocation},
		GetSystemState: m.GetSystemState, OnFork: func(reason error) { n.stopForkedNode(m.identity, reason) },
		OnMove: func(previous ownership.Location) error { return n.revokeMachineRecord(m.identity, previous) },
		Saved:  records[locationKey], Save: func(value []byte) error { return n.saveRecord(locationKey, value) },
	})
	return err
}

// stopForkedNode retires the node if a range recovery has removed it, and otherwise stops it with reason.
// Removed nodes that share no range with a survivor send it no heartbeat, and so read the foreign token first.
// Only the join addresses are called: in a copy of a cluster, the recorded addresses are the original's (I14).
func (n *Node) stopForkedNode(id identity, reason error) {
	scheduler, addresses := n.environment.Scheduler, n.config.Join
	request, deadline := control.DescribeNodeRequest{}, scheduler.Now().Add(removalQueryTimeout)
	isLost := make([]bool, len(addresses))
	_ = sched.RunParallel(scheduler, len(addresses), len(addresses), func(index int) error {
		response, err := router.CallAddress(n.router, control.DescribeNode, addresses[index], request, deadline)
		if state := response.State; err == nil && state != nil && state.ClusterID == id.ClusterID {
			isLost[index] = state.IsLost(id.NodeID)
		}
		return nil
	})
	if index := slices.Index(isLost, true); index >= 0 {
		n.retireIdentity(fmt.Errorf("the node at %q reports that `tierkv recover range` has removed node %d",
			addresses[index], id.NodeID))
		return
	}
	n.reportFailure(reason)
}

// revokeMachineRecord keeps the machine from confirming the directory that a move has left behind (I13).
func (n *Node) revokeMachineRecord(id identity, previous ownership.Location) error {
	if n.environment.RemoveVolatileFile == nil {
		return nil
	}
	return n.environment.RemoveVolatileFile(previous.Directory, peer.FormatRecordName(id.ClusterID, id.NodeID))
}
