package node

import (
	"github.com/curlew-grid/tierkv/internal/ownership"
	"github.com/curlew-grid/tierkv/internal/peer"
)

// locationKey is the checkpoint record of the ownership.Guard.
const locationKey = "location"

// openGuard fails if the data directory is a copy of a running node's (I14).
func (n *Node) openGuard(m *member, records map[string][]byte, isNew bool) (err error) {
	environment := &n.environment
	m.guard, err = ownership.Open(ownership.Options{
		Scheduler: environment.Scheduler, Dialer: environment.Dialer, Router: n.router, ObjectStore: environment.ObjectStore,
		Logger: environment.Logger.With("node", m.identity.NodeID),
		NodeID: m.identity.NodeID, IsNew: isNew, ProcessToken: n.token, JoinAddresses: n.config.Join, DirectoryIdentity: n.config.DirectoryIdentity,
		Location:       ownership.Location{Address: n.config.Address, Directory: n.config.DirectoryLocation},
		GetSystemState: m.GetSystemState, OnFork: n.reportFailure, OnLost: n.retireIdentity,
		OnMove: func(previous ownership.Location) error { return n.revokeMachineRecord(m.identity, previous) },
		Saved:  records[locationKey], Save: func(value []byte) error { return n.saveRecord(locationKey, value) },
	})
	return err
}

// revokeMachineRecord keeps the machine from confirming the directory that a move has left behind (I13).
func (n *Node) revokeMachineRecord(id identity, previous ownership.Location) error {
	if n.environment.RemoveVolatileFile == nil {
		return nil
	}
	return n.environment.RemoveVolatileFile(previous.Directory, peer.FormatRecordName(id.ClusterID, id.NodeID))
}
