package control

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
)

// Range methods of the system range. Their routing key is keyspace.SystemKey.
var (
	// Join adds a node to the cluster.
	Join = kv.NewCommand[JoinRequest, JoinResponse](
		"control.join", kv.ForNodes, kv.AuditName, kv.FenceByField("Node.Token"), kv.MetadataMemory)
	// AllocateRangeIDs reserves the given number of consecutive range IDs and returns the first.
	AllocateRangeIDs = kv.NewCommand[int, keyspace.RangeID](
		"control.allocate_range_ids", kv.ForClusterAdmin, kv.AuditName, kv.NoFence("a repetition only skips IDs"),
		kv.MetadataMemory)
	// GetSystemState reads the system state linearizably.
	GetSystemState = kv.NewQuery[kv.Empty, *system.State](
		"control.get_system_state", kv.ForClusterAdmin, kv.MetadataMemory)
	// SetSettings changes settings and returns the new state.
	SetSettings = kv.NewCommand[fencing.Request[system.SetSettings], *system.State](
		"control.set_settings", kv.ForClusterAdmin, fencing.AuditChange(describeSettings), kv.FenceByTicket,
		kv.MetadataMemory)
	// SetNodeState starts or cancels a drain or decommission and returns the new state.
	SetNodeState = kv.NewCommand[fencing.Request[system.SetNodeState], *system.State](
		"control.set_node_state", kv.ForClusterAdmin, fencing.AuditChange(kv.FormatFields[system.SetNodeState]),
		kv.FenceByTicket, kv.MetadataMemory)
	// AbandonCopies finishes the decommission of a silent node that waits only because objects are lost.
	AbandonCopies = kv.NewCommand[system.RemoveNode, kv.Empty](
		"control.abandon_copies", kv.ForClusterAdmin, kv.AuditArguments(kv.FormatFields[system.RemoveNode]),
		kv.FenceByField("Version"), kv.MetadataMemory)
	// ChangeUser edits a user and returns the new state.
	ChangeUser = kv.NewCommand[fencing.Request[access.Change], *system.State](
		"control.change_user", kv.ForClusterAdmin, fencing.AuditChange(access.Change.Describe), kv.FenceByTicket,
		kv.MetadataMemory)
	// SetRestore begins, advances or ends a restore and returns the new state.
	SetRestore = kv.NewCommand[system.Restore, *system.State](
		"control.set_restore", kv.ForClusterAdmin, kv.AuditArguments(kv.FormatFields[system.Restore]),
		kv.FenceByField("Sequence"), kv.MetadataMemory)
	// DescribePlacement returns the coordinator's remaining work, in detail for the given nodes.
	DescribePlacement = kv.NewQuery[[]keyspace.NodeID, PlacementStatus](
		"control.describe_placement", kv.ForClusterAdmin, kv.MetadataMemory)
	// HoldRanges keeps the coordinator from moving ranges for the sake of balance, until the duration passes.
	// It changes no key, range or setting, so it counts as read-only.
	HoldRanges = kv.NewCommand[HoldRequest, kv.Empty](
		"control.hold_ranges", kv.ForClusterAdmin, kv.NoAudit("it accompanies a move, which is recorded"),
		kv.NoFence("a hold expires, and only delays balancing"), kv.MetadataMemory, kv.Repeatable)
	// PauseBalancing suspends auto_balance for a duration of at most a minute, or until the coordinator loses leadership.
	PauseBalancing = kv.NewCommand[time.Duration, kv.Empty](
		"control.pause_balancing", kv.ForClusterAdmin, kv.NoAudit("it accompanies splits, which are recorded"),
		kv.NoFence("a pause expires within a minute"), kv.MetadataMemory, kv.Repeatable)
	// PlanStripes returns the result of placement.PlanStripes.
	PlanStripes = kv.NewQuery[StripeRequest, [][]keyspace.NodeID](
		"control.plan_stripes", kv.ForClusterAdmin, kv.MetadataMemory)

	setBucketLabel = kv.NewCommand[system.Token, *system.State](
		"control.set_bucket_label", kv.ForNodes, kv.AuditName, kv.NoFence("only the first label takes effect"),
		kv.MetadataMemory)
	sendReport = kv.NewCommand[reportRequest, reportResponse](
		"control.report", kv.ForNodes, kv.AuditName, kv.NoFence("the next report replaces it"), kv.MetadataMemory,
		kv.Repeatable)
)

// Node methods. They need no quorum.
var (
	// DescribeNode returns a node's load and the ranges that it leads.
	DescribeNode = kv.NewQuery[DescribeNodeRequest, NodeDescription](
		"control.describe_node", kv.ForClusterAdmin, kv.MetadataMemory)
	// WaitSystemVersion returns once the node has the given version of the system state.
	WaitSystemVersion = kv.NewQuery[system.Version, kv.Empty](
		"control.wait_system_version", kv.ForClusterAdmin, kv.MetadataMemory)

	listRouteChanges = kv.NewQuery[routesRequest, routesResponse](
		"control.list_route_changes", kv.ForNodes, kv.MetadataMemory)
)

// JoinRequest is the request of Join.
type JoinRequest struct {
	Node system.JoinNode `cbor:"1,keyasint"`
	// PeerVersion and ClusterVersion let the cluster refuse a node whose Raft frames it would discard.
	PeerVersion    int `cbor:"2,keyasint"`
	ClusterVersion int `cbor:"3,keyasint"`
	// NewestClusterVersion is the sender's version.Cluster.
	NewestClusterVersion int `cbor:"110,keyasint"`
}

// JoinResponse is the response of Join.
type JoinResponse struct {
	NodeID keyspace.NodeID `cbor:"1,keyasint"`
	State  *system.State   `cbor:"2,keyasint"`
}

// HoldRequest is the request of HoldRanges.
type HoldRequest struct {
	RangeIDs []keyspace.RangeID `cbor:"1,keyasint"`
	Duration time.Duration      `cbor:"2,keyasint"`
}

// StripeRequest is the request of PlanStripes.
type StripeRequest struct {
	// First and Last are the lowest and the highest new boundary. There is no plan unless one range holds both.
	First      keyspace.Key `cbor:"1,keyasint"`
	Last       keyspace.Key `cbor:"2,keyasint"`
	RangeCount int          `cbor:"3,keyasint"`
}

// PlacementStatus is the response of DescribePlacement.
type PlacementStatus struct {
	// IsComplete is set if the coordinator knows every range; otherwise the counts in Nodes may be too low.
	IsComplete bool `cbor:"1,keyasint"`
	// IsSettled is set if every range has a leader, and no repair, move or leadership transfer is running or needed.
	IsSettled    bool                 `cbor:"2,keyasint"`
	RunningCount int                  `cbor:"3,keyasint"`
	Nodes        []placement.Progress `cbor:"4,keyasint"`
	RangeCount   int                  `cbor:"5,keyasint"`
	// LastCopyHolders are those of Nodes whose decommission waits for their return or for AbandonCopies, which takes
	// SystemVersion.
	LastCopyHolders []keyspace.NodeID `cbor:"6,keyasint,omitempty"`
	SystemVersion   system.Version    `cbor:"7,keyasint,omitempty"`
}

// DescribeNodeRequest is the request of DescribeNode.
type DescribeNodeRequest struct {
	// Span, if set, asks for the ranges that overlap it.
	Span *keyspace.Span `cbor:"1,keyasint,omitempty"`
	// SystemVersion is the version of the system state that the caller has.
	SystemVersion system.Version `cbor:"2,keyasint"`
	// IsPaged bounds the size of NodeDescription.Ranges.
	IsPaged bool `cbor:"3,keyasint,omitempty"`
}

// NodeDescription is the response of DescribeNode.
type NodeDescription struct {
	Load nodeapi.NodeLoad `cbor:"1,keyasint"`
	// BacklogGrowth is the smoothed change of Load.BacklogBytes per second.
	BacklogGrowth float64 `cbor:"2,keyasint"`
	// State is nil unless it is newer than the caller's.
	State  *system.State `cbor:"3,keyasint,omitempty"`
	Ranges []RangeReport `cbor:"4,keyasint,omitempty"`
	// ObjectStoreFailure is the latest error while the node's requests to the bucket keep failing.
	ObjectStoreFailure string `cbor:"5,keyasint,omitempty"`
	ClusterVersion     int    `cbor:"10,keyasint"`
	// NewestClusterVersion is the sender's version.Cluster.
	NewestClusterVersion int                  `cbor:"110,keyasint"`
	Divergences          []nodeapi.Divergence `cbor:"11,keyasint,omitempty"`
	// ReadinessBlockingReason is the error of Readiness.CheckNode or Readiness.CheckCluster, or names a pending comparison.
	ReadinessBlockingReason string `cbor:"12,keyasint,omitempty"`
	// LeaseFailure is set while the node refuses requests for lack of a lease.
	LeaseFailure string `cbor:"13,keyasint,omitempty"`
	// NextKey, unless empty, is the start of the span of the next page.
	NextKey keyspace.Key `cbor:"14,keyasint,omitempty"`
	// HasUnreadableKeys is set, with ObjectStoreFailure, if the node leads a range in Ranges that has keys only in the bucket.
	HasUnreadableKeys bool `cbor:"15,keyasint,omitempty"`
	// IsObjectStoreThrottled is set while the bucket keeps refusing some of the node's requests for their rate.
	IsObjectStoreThrottled bool `cbor:"134,keyasint,omitempty"`
	// AnnouncedExpiration is set while the node knows that a lifecycle rule will delete objects of the cluster.
	AnnouncedExpiration string `cbor:"210,keyasint,omitempty"`
	// NodeID tells a caller that knows only an address which node has answered.
	NodeID keyspace.NodeID `cbor:"80,keyasint,omitempty"`
}

// RangeReport comes from a range's leader. While a replica knows of no leader, it reports too, with a zero Route.Leader and only sizes in Stats.
type RangeReport struct {
	Route kv.Route             `cbor:"1,keyasint"`
	Stats placement.RangeStats `cbor:"2,keyasint"`
	// BacklogInflow is the growth of Stats.PendingBytes per second. Only DescribeNode sets it, once the leader has measured it.
	BacklogInflow *float64 `cbor:"170,keyasint,omitempty"`
	// HasOpenImport is set, only by DescribeNode, while an import holds some of the range's keys.
	HasOpenImport bool `cbor:"171,keyasint,omitempty"`
	// HasExactHotBytes and HasExactColdBytes are set, only by DescribeNode, if the range shares no such table with another.
	HasExactHotBytes  bool `cbor:"172,keyasint,omitempty"`
	HasExactColdBytes bool `cbor:"173,keyasint,omitempty"`
}

// reportRequest is a node's periodic message to the coordinator. It doubles as the node's heartbeat.
type reportRequest struct {
	NodeID  keyspace.NodeID  `cbor:"1,keyasint"`
	Address string           `cbor:"2,keyasint"`
	Zone    string           `cbor:"3,keyasint"`
	Load    nodeapi.NodeLoad `cbor:"4,keyasint"`
	// Ranges holds what has changed since the last report that the current coordinator acknowledged.
	Ranges        []RangeReport  `cbor:"5,keyasint,omitempty"`
	SystemVersion system.Version `cbor:"6,keyasint"`
	// IsStateAwaited exempts the response from maxStateRate.
	IsStateAwaited bool `cbor:"9,keyasint,omitempty"`
	ClusterVersion int  `cbor:"10,keyasint"`
	// NewestClusterVersion is the sender's version.Cluster.
	NewestClusterVersion int `cbor:"110,keyasint"`
	// ProcessID changes with each start of the node.
	ProcessID uint64 `cbor:"11,keyasint"`
	// HasNodeBlockingReason is set while Readiness.CheckNode fails.
	HasNodeBlockingReason bool `cbor:"12,keyasint,omitempty"`
}

type reportResponse struct {
	// State is nil unless it is newer than the node's, and within maxStateRate.
	State *system.State `cbor:"1,keyasint,omitempty"`
	// Term is the system range's term, which identifies the coordinator.
	Term keyspace.Term `cbor:"2,keyasint"`
	// RouteSource is the node from which to copy directory changes.
	RouteSource keyspace.NodeID `cbor:"3,keyasint"`
	Redundancy  *redundancy     `cbor:"10,keyasint,omitempty"`
	// IsVerdictConclusive lets Redundancy end the blocking reason of Readiness.CheckNode.
	IsVerdictConclusive bool `cbor:"11,keyasint,omitempty"`
}

type routesRequest struct {
	Cursor routeCursor `cbor:"1,keyasint"`
	// HasRecentRoutes is set if the node's directory was current within recentRoutesAge.
	HasRecentRoutes bool           `cbor:"2,keyasint"`
	SystemVersion   system.Version `cbor:"3,keyasint"`
}

type routesResponse struct {
	Routes kv.RouteList `cbor:"1,keyasint"`
	Cursor routeCursor  `cbor:"2,keyasint"`
	// Age is the time since the source's own directory was current.
	Age time.Duration `cbor:"3,keyasint"`
	// State is nil unless it is newer than the node's.
	State *system.State `cbor:"4,keyasint,omitempty"`
}

// routeCursor is a node's position in the stream of another process's directory changes.
type routeCursor struct {
	StreamID uint64            `cbor:"1,keyasint"`
	Version  directory.Version `cbor:"2,keyasint"`
	// ResumeKey is set between the pages of one batch of changes. NextVersion replaces Version after the last page.
	ResumeKey   keyspace.Key      `cbor:"3,keyasint,omitempty"`
	NextVersion directory.Version `cbor:"4,keyasint,omitempty"`
}

func describeSettings(change system.SetSettings) string { return kv.FormatFields(change.Assignments) }
