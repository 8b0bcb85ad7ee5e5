package nodeapi

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// IdentifyProcess tells a node which process answers at an address. The request is the caller's own address.
var IdentifyProcess = kv.NewQuery[string, ProcessIdentity]("node.identify_process", kv.ForNodes, kv.MetadataMemory)

// ProcessIdentity is the response of IdentifyProcess.
type ProcessIdentity struct {
	Token system.Token `cbor:"1,keyasint"`
	// NodeID is zero until the node is a member. ClusterID is then that of the cluster that it is creating, if any.
	ClusterID keyspace.ClusterID `cbor:"2,keyasint"`
	NodeID    keyspace.NodeID    `cbor:"3,keyasint"`
	// JoinsCaller is set if the caller's address is one of the node's join addresses.
	JoinsCaller bool `cbor:"4,keyasint"`
	// HasRetiredFiles is set if the node was a member, and waits to rejoin.
	HasRetiredFiles bool `cbor:"5,keyasint"`
}
