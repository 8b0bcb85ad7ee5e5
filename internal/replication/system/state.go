// Package system is the replicated state machine of the system range: the
// cluster's nodes, ID counters, settings, users and garbage collection epoch. It does
// no I/O and reads no clock.
package system

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
)

// FirstNodeID is the ID of the node that initializes a cluster.
const FirstNodeID keyspace.NodeID = 1

// Token is chosen at random. That of a process makes its retried join idempotent.
type Token [16]byte

// NodeState is the membership state of a node. It is independent of whether the node is up.
type NodeState uint8

const (
	// NodeActive accepts replicas and leadership.
	NodeActive NodeState = iota
	// NodeDraining keeps its replicas but leads none and receives no new ones.
	NodeDraining
	// NodeDecommissioning is having its replicas moved away.
	NodeDecommissioning
	// NodeDecommissioned holds no replicas. The state is final, and the process must exit instead of rejoining.
	NodeDecommissioned
	// NodeReplaced has a successor at its address, so its replicas are rebuilt without delay.
	// It stays a member until they are, because its disk may return at another address.
	NodeReplaced
)

var nodeStateNames = [...]string{"active", "draining", "decommissioning", "decommissioned", "replaced"}

// String returns the state's name.
func (s NodeState) String() string {
	if int(s) < len(nodeStateNames) {
		return nodeStateNames[s]
	}
	return fmt.Sprintf("state %d", uint8(s))
}

// KeepsReplicas reports whether replicas may stay on a node in this state.
func (s NodeState) KeepsReplicas() bool { return s == NodeActive || s == NodeDraining }

// Node is one member of the cluster.
type Node struct {
	ID      keyspace.NodeID `cbor:"1,keyasint"`
	Address string          `cbor:"2,keyasint"`
	Zone    string          `cbor:"3,keyasint,omitempty"`
	Token   Token           `cbor:"4,keyasint"`
	State   NodeState       `cbor:"5,keyasint,omitempty"`
	// AddressEpoch is that of the system leader which recorded Address.
	AddressEpoch AddressEpoch `cbor:"30,keyasint,omitempty"`
}

// Version orders the copies of a State.
type Version uint64

// State is immutable: Apply returns a modified copy.
type State struct {
	ClusterID keyspace.ClusterID `cbor:"1,keyasint"`
	// Version counts the changes that nodes must learn. Allocating range IDs is not one, so splits do not broadcast the state.
	Version Version `cbor:"2,keyasint"`
	// Nodes is sorted by ID.
	Nodes       []Node            `cbor:"3,keyasint"`
	NextNodeID  keyspace.NodeID   `cbor:"4,keyasint"`
	NextRangeID keyspace.RangeID  `cbor:"5,keyasint"`
	Settings    settings.Settings `cbor:"6,keyasint"`
	GCEpoch     keyspace.GCEpoch  `cbor:"7,keyasint"`
	// GCEpochIssuedAt is the start of the last automatic cycle in Unix nanoseconds, and zero until the first IssueGCEpoch.
	GCEpochIssuedAt int64              `cbor:"8,keyasint"`
	Users           access.Users       `cbor:"9,keyasint,omitempty"`
	Restore         Restore            `cbor:"20,keyasint,omitzero"`
	Revocations     access.Revocations `cbor:"61,keyasint,omitempty"`
	// BucketLabel is explained at GetBucketLabelName.
	BucketLabel Token          `cbor:"21,keyasint,omitzero"`
	Bucket      BucketIdentity `cbor:"135,keyasint,omitzero" since:"4"`
	// Ownership has current tokens only in a replica of the system range.
	Ownership Ownership `cbor:"30,keyasint,omitzero"`
	// PinnedEpoch, unless zero, is the GC epoch at the takeover of a moved cluster. No data object up to it is collected.
	PinnedEpoch keyspace.GCEpoch `cbor:"31,keyasint,omitempty"`
	// PinnedTime is the time of that takeover, in Unix nanoseconds, or zero if an earlier cluster version did not record it.
	PinnedTime int64 `cbor:"165,keyasint,omitempty" since:"5"`
	// BucketFindings is replicated so that a restart or failover does not hide a loss until the next cycle.
	BucketFindings BucketFindings `cbor:"40,keyasint,omitzero"`
	BucketDamage   BucketDamage   `cbor:"41,keyasint,omitzero" since:"6"`
	Retention      Retention      `cbor:"90,keyasint,omitzero"`
	Recovery       Recovery       `cbor:"80,keyasint,omitzero"`
	// Commands and RangeHolds are current only in a replica of the system range.
	Commands   CommandHistory `cbor:"100,keyasint,omitzero"`
	RangeHolds []RangeHold    `cbor:"101,keyasint,omitempty"`
	KeyGroups  keygroup.Rules `cbor:"140,keyasint,omitempty" since:"4"`
	// ClusterVersion is zero until a version above 3 is active: use GetClusterVersion.
	ClusterVersion int `cbor:"110,keyasint,omitempty" since:"4"`

	Feeds Feeds `cbor:"160,keyasint,omitzero" since:"4"`

	Snapshots Snapshots `cbor:"120,keyasint,omitzero" since:"4"`

	// PastIntervals is sorted by epoch.
	PastIntervals []PastInterval `cbor:"151,keyasint,omitempty" since:"5"`

	Imports importmeta.Catalog `cbor:"150,keyasint,omitzero" since:"5"`
}

// NewState returns the state of a new cluster. A zero firstNode.ID means FirstNodeID.
func NewState(clusterID keyspace.ClusterID, firstNode Node, values settings.Settings) *State {
	firstNode.ID = cmp.Or(firstNode.ID, FirstNodeID)
	return &State{
		ClusterID:   clusterID,
		Version:     1,
		Nodes:       []Node{firstNode},
		NextNodeID:  firstNode.ID + 1,
		NextRangeID: keyspace.FirstUserRangeID + 1,
		Settings:    values,
		GCEpoch:     1,
	}
}

// FindNode returns the node with the given ID.
func (s *State) FindNode(id keyspace.NodeID) (Node, bool) {
	index, isFound := s.findNodeIndex(id)
	if !isFound {
		return Node{}, false
	}
	return s.Nodes[index], true
}

func (s *State) findNodeIndex(id keyspace.NodeID) (int, bool) {
	return slices.BinarySearchFunc(s.Nodes, id, func(node Node, id keyspace.NodeID) int { return cmp.Compare(node.ID, id) })
}

// IsRemoved reports whether the node was replaced and no range needs it any more. Its process may rejoin as a new node.
func (s *State) IsRemoved(id keyspace.NodeID) bool {
	_, isFound := s.findNodeIndex(id)
	return !isFound && id < s.NextNodeID
}

// IsDecommissioned reports whether an operator has permanently removed the node from the cluster.
func (s *State) IsDecommissioned(id keyspace.NodeID) bool {
	node, isFound := s.FindNode(id)
	return isFound && node.State == NodeDecommissioned
}

// GetAddresses returns a new map of the addresses of the nodes that are neither replaced nor decommissioned.
func (s *State) GetAddresses() map[keyspace.NodeID]string {
	addresses := make(map[keyspace.NodeID]string, len(s.Nodes))
	for _, node := range s.Nodes {
		if node.HasAddress() {
			addresses[node.ID] = node.Address
		}
	}
	return addresses
}

// HasAddress reports whether the node is still expected to answer at its address.
func (n Node) HasAddress() bool { return n.State != NodeReplaced && n.State != NodeDecommissioned }

func (s *State) countNodes(isCounted func(NodeState) bool) int {
	count := 0
	for _, node := range s.Nodes {
		if isCounted(node.State) {
			count++
		}
	}
	return count
}
