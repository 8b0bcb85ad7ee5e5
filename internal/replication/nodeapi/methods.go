package nodeapi

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// Range methods. Each returns when its change has taken effect, and succeeds at once if it already has.
// A transient blocking reason, such as a merge in progress, is kv.StatusRetry; a lasting one is kv.StatusFailed.
// A request names the versions that its caller has read, so that a delayed attempt cannot undo a later change. A split
// or merge with obsolete versions is kv.StatusConditionFailed, and its caller reads them again.
var (
	// DescribeRange returns the route of the range that owns the key, linearizably.
	DescribeRange = kv.NewQuery[kv.Empty, kv.Route]("range.describe", kv.ForKeyAdmin, kv.MetadataMemory)
	// SplitRange makes the routing key a boundary.
	SplitRange = kv.NewCommand[SplitRequest, kv.Empty](
		"range.split", kv.ForKeyAdmin, kv.AuditArguments(kv.FormatFields[SplitRequest]), kv.FenceByField("Epoch"),
		kv.MetadataMemory)
	// MergeRange makes the range that owns the routing key absorb its right neighbour.
	MergeRange = kv.NewCommand[MergeRequest, kv.Empty](
		"range.merge", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("RightEpoch"), kv.MetadataMemory)
	// ChangeReplicas moves the range to a set of nodes through learners, snapshots and a joint configuration.
	// It blocks while snapshots are sent; a repeated call resumes. A leader that is not in the set hands over, and the router's retry continues there.
	// A change that its caller abandons is finished or rolled back by the leader.
	ChangeReplicas = kv.NewCommand[ChangeReplicasRequest, kv.Route](
		"range.change_replicas", kv.ForClusterAdmin, kv.AuditArguments(kv.FormatFields[ChangeReplicasRequest]),
		kv.FenceByField("VoterIDs"), kv.MetadataMemory)
	// TransferLeadership makes a voter the leader. It fails if that voter is suspected or far behind.
	TransferLeadership = kv.NewCommand[TransferRequest, kv.Empty](
		"range.transfer_leadership", kv.ForClusterAdmin, kv.AuditName,
		kv.NoFence("leadership is no setting, and can move at any time"), kv.MetadataMemory)
)

// Node methods. A node that has not joined a cluster serves only Initialize, IdentifyProcess and GetNodeStatus.
var (
	// Initialize creates a cluster on a node that has none. Package bootstrap has the conditions.
	Initialize = kv.NewCommand[InitializeRequest, InitializeResponse](
		"node.initialize", kv.ForClusterAdmin, kv.AuditName,
		kv.NoFence("each attempt needs evidence that no node has a cluster (I13)"), kv.MetadataMemory)
	// GetNodeStatus needs no quorum.
	GetNodeStatus = kv.NewQuery[kv.Empty, NodeStatus]("node.get_status", kv.ForClusterAdmin, kv.MetadataMemory)
	// EvictSpan drops this node's uploaded hot tables and cached blocks of the ranges that overlap the span.
	// It first waits until the replicas have applied the given indexes.
	EvictSpan = kv.NewCommand[EvictRequest, kv.Empty](
		"node.evict_span", kv.ForSpanAdmin, kv.AuditName,
		kv.NoFence("an eviction changes no value, and passes the eviction guard"), kv.MetadataMemory)
)

// SplitRequest is the request of SplitRange.
type SplitRequest struct {
	// IsManual protects the boundary from automatic merges, also if it already exists.
	IsManual bool `cbor:"1,keyasint"`
	// Reason is shown to operators. Empty means that one asked for the change.
	Reason string `cbor:"2,keyasint,omitempty"`
	// Epoch, unless zero, is the expected epoch of the range that owns the routing key.
	Epoch keyspace.Epoch `cbor:"3,keyasint,omitempty"`
	// Restore is set by a restore.
	Restore RestoreCondition `cbor:"4,keyasint,omitzero"`
}

// RestoreCondition names a restore that was in progress at SystemVersion. The zero value always holds.
type RestoreCondition struct {
	Sequence      uint64         `cbor:"1,keyasint"`
	SystemVersion system.Version `cbor:"2,keyasint"`
}

// MergeRequest is the request of MergeRange. Both ranges must already be on the same nodes.
type MergeRequest struct {
	// Boundary is the boundary to remove. The call fails if the range ends before it.
	Boundary keyspace.Key `cbor:"1,keyasint"`
	// IsManual allows the removal of a manual boundary.
	IsManual bool `cbor:"2,keyasint"`
	// Reason is as in SplitRequest.
	Reason string `cbor:"3,keyasint,omitempty"`
	// RightEpoch, unless zero, and RightConfigVersion are the expected versions of the range that starts at Boundary.
	RightEpoch         keyspace.Epoch         `cbor:"4,keyasint,omitempty"`
	RightConfigVersion keyspace.ConfigVersion `cbor:"5,keyasint,omitempty"`
}

// ChangeReplicasRequest is the request of ChangeReplicas.
type ChangeReplicasRequest struct {
	// RangeID makes the call fail if another range owns the routing key.
	RangeID keyspace.RangeID  `cbor:"1,keyasint"`
	Nodes   []keyspace.NodeID `cbor:"2,keyasint"`
	// Reason is as in SplitRequest.
	Reason string `cbor:"3,keyasint,omitempty"`
	// VoterIDs, unless empty, are the voters that the move starts from. It fails once the range has others, except Nodes.
	// A move changes ConfigVersion by its own steps, and node IDs can return, but replica IDs never do.
	VoterIDs []keyspace.ReplicaID `cbor:"4,keyasint,omitempty"`
}

// NewChangeReplicasRequest returns the request that moves a range from the voters of descriptor to nodeIDs.
func NewChangeReplicasRequest(descriptor *keyspace.Descriptor, nodeIDs []keyspace.NodeID) ChangeReplicasRequest {
	request := ChangeReplicasRequest{RangeID: descriptor.ID, Nodes: nodeIDs}
	for _, voter := range rangestate.ListVotersAfterJoint(descriptor.Replicas) {
		request.VoterIDs = append(request.VoterIDs, voter.ID)
	}
	return request
}

// TransferRequest is the request of TransferLeadership.
type TransferRequest struct {
	NodeID keyspace.NodeID `cbor:"1,keyasint"`
	// IsOptional makes the call fail if that node is too busy to take over promptly.
	IsOptional bool `cbor:"2,keyasint,omitempty"`
}

// InitializeRequest is the request of Initialize.
type InitializeRequest struct {
	// ClusterID is chosen by the caller, which makes a retry idempotent.
	ClusterID      keyspace.ClusterID `cbor:"1,keyasint"`
	Settings       settings.Settings  `cbor:"2,keyasint"`
	ClusterVersion int                `cbor:"3,keyasint"`
}

// InitializeResponse is the response of Initialize.
type InitializeResponse struct {
	// BlockingReason, if set, says why the call had no effect and should be repeated.
	BlockingReason string `cbor:"1,keyasint,omitempty"`
}

// EvictRequest is the request of EvictSpan.
type EvictRequest struct {
	Span           keyspace.Span                          `cbor:"1,keyasint"`
	AppliedIndexes map[keyspace.RangeID]keyspace.LogIndex `cbor:"2,keyasint"`
}

// NodeStatus is the response of GetNodeStatus. ClusterID and NodeID are zero until the node has joined.
type NodeStatus struct {
	ClusterID keyspace.ClusterID `cbor:"1,keyasint"`
	NodeID    keyspace.NodeID    `cbor:"2,keyasint"`
	Address   string             `cbor:"3,keyasint"`
	Zone      string             `cbor:"4,keyasint"`
	Load      NodeLoad           `cbor:"5,keyasint"`
	// Metrics holds every counter and gauge, under keys such as `tierkv_object_requests_total{operation="get"}`.
	Metrics map[string]float64 `cbor:"6,keyasint"`
	Build   version.Build      `cbor:"20,keyasint"`
	// ProcessID changes with each start of the node.
	ProcessID uint64 `cbor:"100,keyasint,omitempty"`
}
