// Package nodeapi is the boundary between a node and the services that run on it (tiering, collection, placement and the cold reader),
// and lists the methods that a node serves.
package nodeapi

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// Services is what a service gets from its node. Services start once the node has an identity, and register their methods before they return.
type Services struct {
	ClusterID keyspace.ClusterID
	NodeID    keyspace.NodeID
	Address   string
	Zone      string
	Scheduler sched.Scheduler
	Admission *admission.Controller
	FS        vfs.FS
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
	Objects   *objstore.Client
	Engine    *engine.Store
	Router    *router.Router
	// Directory is the node's route cache, which Router shares. The node adds the routes of its own replicas.
	Directory *directory.Directory
	Methods   *Registry
	Host      Host
	// ActiveVersion says which formats the node may write.
	ActiveVersion *version.Active
	// GetAddressEpoch returns this node's epoch in a state.
	GetAddressEpoch func(*system.State) system.AddressEpoch
}

// Host gives services the node's replicas. Its methods are thread-safe. Errors are *kv.Error values that a method handler can return as they are,
// except that a refusal at apply wraps rangestate.ErrRefused.
type Host interface {
	// ListReplicas returns the replicas that have data, sorted by range ID. It takes a few milliseconds for 12,000.
	// A periodic caller passes the result to StatusPool.ClearAndRecycle.
	ListReplicas() []ReplicaStatus
	// ListNonFollowers is ListReplicas without those that follow another replica, and costs that much less.
	ListNonFollowers() []ReplicaStatus
	// StartOptionalTransfers begins what TransferLeadership with IsOptional does for each range, and waits for none.
	StartOptionalTransfers(receivers map[keyspace.RangeID]keyspace.NodeID) (startedCount int)
	// CountSkippableScans returns how many rounds in a row a periodic scan may leave out. It is zero unless the node has many replicas,
	// and none has had an event for a while. Only time can then make work due.
	CountSkippableScans() int
	GetReplica(rangeID keyspace.RangeID) (ReplicaStatus, bool)
	// ListRangeChanges returns the latest changes that this process finished as leader, oldest first.
	ListRangeChanges() []RangeChange
	// Propose commits a command through the local leader and resolves when it is applied, or when leadership is lost. It never blocks.
	Propose(rangeID keyspace.RangeID, command *rangestate.Command) *sched.Future[rangestate.Result]
	// ProposeIf is Propose that fails with the error of check, which may be nil. No entry is logged between check and the command.
	ProposeIf(rangeID keyspace.RangeID, command *rangestate.Command, check func() error) *sched.Future[rangestate.Result]
	// CommitWithView is Propose for a command that keeps the range's bounds. It waits until deadline, and returns the data at the command's entry.
	// The caller releases the view unless there is an error.
	CommitWithView(rangeID keyspace.RangeID, command *rangestate.Command, deadline time.Time) (View, error)
	// HoldExpiry makes Propose refuse ExpireData and CommitImport for a range until release is called. It returns the replica's term, or zero.
	HoldExpiry(rangeID keyspace.RangeID) (term keyspace.Term, release func())
	// HoldBoundaries delays the splits and merges of a range until release is called, except while the bucket fails (I5).
	HoldBoundaries(rangeID keyspace.RangeID) (release func())
	// AcquireSealed returns, for each range, a state and a hot version that holds all the data of that state's pending pairs.
	// It first flushes sealed memtables, packed together. Ranges without a local replica are left out. The caller releases each version.
	// On a full disk it returns the views that need no flush, and an error.
	AcquireSealed(rangeIDs []keyspace.RangeID) ([]View, error)
	// AcquireRemovedCopy returns state with the uploaded tables of a removed replica that has all hot copies of damaged.
	// They lack the writes and range deletions since its removal. The caller releases the view.
	AcquireRemovedCopy(state *rangestate.State, damaged manifest.Reference) (View, bool)
	// SetDigestHandler names the function that each replica calls, on a new task, when it applies ComputeDigest. The handler releases the view.
	SetDigestHandler(handle func(id rangestate.DigestID, view View))
	// SampleKeys returns up to 32 keys, with repeats, drawn uniformly from the leader's operations since the previous call.
	SampleKeys(rangeID keyspace.RangeID) []keyspace.Key
	// AcquireView returns a replica's current data, without a ReadIndex. The caller releases it.
	AcquireView(rangeID keyspace.RangeID) (View, bool)
	// ReportHotError takes an error from reading a replica's hot tables. If it wraps codec.ErrCorrupt, the replica is repaired from another one.
	ReportHotError(rangeID keyspace.RangeID, err error)

	// GetSystemState returns the newest system state that this node knows. It is never nil, and survives restarts.
	GetSystemState() *system.State
	// SetSystemState offers a state; one with a lower Version is ignored. The node retires itself if the state has removed it.
	SetSystemState(state *system.State)
	GetNodeLoad() NodeLoad
	// GetCacheLimit returns the bytes of disk that the cold reader may use for blocks and for table metadata.
	GetCacheLimit() (blockBytes, metadataBytes int64)
	// IsNodeAlive reports the failure detector's verdict on a node that shares a range with this one.
	IsNodeAlive(nodeID keyspace.NodeID) bool
}

// ReplicaStatus describes a local replica at one instant.
type ReplicaStatus struct {
	State        *rangestate.State
	Leader       keyspace.NodeID
	Term         keyspace.Term
	AppliedIndex keyspace.LogIndex
	// IsLeader is set once this replica leads and has applied an entry of its own term.
	IsLeader bool
	// LaggingNodes are, on a leader, the members that are suspected or far behind.
	LaggingNodes []keyspace.NodeID
	// ColdNodes are, on a leader and only in lists, the other members that still lack the hot copies of uploaded data.
	ColdNodes []keyspace.NodeID
	// LacksMember is set, on a leader and only in lists, if a member is down and its node has been replaced or is being removed.
	LacksMember bool
	// HasDiskPressure is set, on a leader, if a live member's node needs uploads in order to free disk space.
	HasDiskPressure bool
	// HasLargeDeletionMap is set, only in lists, if the node's budget for range deletions needs the manifest's to be pruned.
	HasLargeDeletionMap bool
	// HasDenseTombstones is set if scans are slowed by tombstones that compaction can drop only after their upload.
	HasDenseTombstones bool
	// HasBlockedDeletion is set, on a leader, if a range deletion waits for the capture of a named snapshot.
	HasBlockedDeletion bool
	// HasEstimatedBytes is as in replica.Usage.
	HasEstimatedBytes bool
	// TombstoneSpan is where scans last met such tombstones, uploaded or not.
	TombstoneSpan *TombstoneSpan
	// HotBytes is all local data; it includes OpenBytes, of the open generation, and SealedBytes, of pending pairs.
	HotBytes, OpenBytes, SealedBytes int64
	// OldestWriteAt is the time of the oldest write in OpenBytes and SealedBytes, or zero if there is none.
	OldestWriteAt time.Time
	// OperationCount counts the reads and writes, weighted by size, that this replica served as leader since its last split or merge, or since the node started.
	OperationCount uint64
}

// StatusPool reuses the results of Host.ListReplicas and Host.ListNonFollowers.
var StatusPool bytepool.Sized[ReplicaStatus]

// View is a replica's data at one applied index. AcquireSealed leaves its Memtables empty.
type View = replica.View

// NodeLoad summarizes a node for placement and for operators.
type NodeLoad struct {
	ReplicaCount int   `cbor:"1,keyasint"`
	LeaderCount  int   `cbor:"2,keyasint"`
	DiskLimit    int64 `cbor:"3,keyasint"`
	DiskBytes    int64 `cbor:"4,keyasint"`
	// BacklogBytes is the local data that is not uploaded yet. Writes are refused when it reaches BacklogLimit.
	BacklogBytes  int64 `cbor:"5,keyasint"`
	BacklogLimit  int64 `cbor:"6,keyasint"`
	IsAtDiskLimit bool  `cbor:"7,keyasint"`
	IsDiskStalled bool  `cbor:"8,keyasint"`
	// IsFreeingSpace is set while uploads reduce the backlog of a node under disk pressure.
	IsFreeingSpace bool `cbor:"61,keyasint,omitempty"`
	// IsBucketMisconfigured is set, in reports and descriptions, while the bucket keeps rejecting the node's credentials or other settings.
	IsBucketMisconfigured bool `cbor:"71,keyasint,omitempty"`
	// IsLeaving is set once the node has begun to shut down.
	IsLeaving bool `cbor:"9,keyasint"`
	// IsUnconfirmed is set from a boot until there is evidence that the disk is current (I13). Some replicas may not vote yet.
	IsUnconfirmed bool `cbor:"10,keyasint"`
	// IsRolledBack is set, with IsUnconfirmed, if the machine has recorded a later position than the disk holds.
	IsRolledBack bool `cbor:"30,keyasint,omitempty"`
	// HasServedAfterRollback is set if an earlier node in this data directory was exposed as an old copy only after it had served.
	HasServedAfterRollback bool `cbor:"32,keyasint,omitempty"`
	// HasPendingExport is set while an export of lost writes needs objects that no range may reference.
	HasPendingExport bool `cbor:"33,keyasint,omitempty"`
	// ExportBytes is the size of the exports of lost writes.
	ExportBytes int64 `cbor:"34,keyasint,omitempty"`
	// HasBlockedExport is set while an obsolete replica stays because its export has failed.
	HasBlockedExport bool `cbor:"35,keyasint,omitempty"`
	// UnrebuiltObject names a damaged object whose last hot copies delay a move from the node, or remain of a removed replica.
	UnrebuiltObject string `cbor:"36,keyasint,omitempty"`
	// HasErasedCheckpoints is set if another process has emptied a checkpoint file, so a restart retires the node.
	HasErasedCheckpoints bool `cbor:"31,keyasint,omitempty"`
	// PendingComparisonCount counts the replicas whose hot tables of release 0.4 await their comparison with the bucket.
	PendingComparisonCount int `cbor:"73,keyasint,omitempty"`
	// DifferingReplicaCount counts the replicas for which that comparison has found a difference, until they evict those tables.
	DifferingReplicaCount int `cbor:"74,keyasint,omitempty"`
	// IsCatchingUp is set from a boot until the node holds the writes that it missed.
	IsCatchingUp bool `cbor:"20,keyasint,omitempty"`
	// Degradation is the node's verdict on itself.
	Degradation degradation.Verdict `cbor:"45,keyasint,omitzero"`
	// UnreachablePeers share a range with the node and do not answer it.
	UnreachablePeers []keyspace.NodeID `cbor:"46,keyasint,omitempty"`
	// OverloadedPeers answer the node, but lack CPU time.
	OverloadedPeers []keyspace.NodeID `cbor:"140,keyasint,omitempty"`
	// ShedShare is the part of its replicas that the node must not lead, because it was busier than its peers.
	ShedShare float32 `cbor:"17,keyasint,omitempty"`
}

// GetBacklogShare returns BacklogBytes as a fraction of BacklogLimit.
func (l *NodeLoad) GetBacklogShare() float64 {
	return float64(l.BacklogBytes) / float64(max(l.BacklogLimit, 1))
}
