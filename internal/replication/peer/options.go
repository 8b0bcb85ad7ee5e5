// Package peer connects a node to the nodes that share a range with it. It frames Raft messages, detects failures with heartbeats,
// and keeps invariant I11: a node whose disk is behind what other nodes or the bucket saw of it is retired and never confirmed.
// Only positive evidence confirms a disk (I13).
package peer

import (
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

// ErrRolledBack is wrapped by the reason given to Options.OnRetired.
var ErrRolledBack = errors.New("the data directory has lost durable state")

// ErrServedAfterRollback is also wrapped if the disk had been confirmed, while every witness was away.
var ErrServedAfterRollback = errors.New("the node has served since, so acknowledged writes may be lost")

// The values that replace a zero interval or timeout in Options.
const (
	DefaultHeartbeatInterval = 100 * time.Millisecond
	DefaultSuspicionTimeout  = 500 * time.Millisecond
)

// Health is what a node reports about itself in heartbeats.
type Health struct {
	// IsDiskStalled makes peers suspect the node.
	IsDiskStalled bool             `cbor:"1,keyasint,omitempty"`
	Disk          diskbudget.State `cbor:"2,keyasint,omitempty"`
	// IsLeaving is set while the node hands over its leaderships.
	IsLeaving bool `cbor:"3,keyasint,omitempty"`
	// DiskLimit bounds the uncommitted entries of the node's ranges.
	DiskLimit int64 `cbor:"20,keyasint,omitempty"`
	// IsFreeingSpace is set while uploads reduce the node's backlog.
	IsFreeingSpace bool `cbor:"21,keyasint,omitempty"`
	// LacksRangeSpace is set while the checkpoint of another replica could take the node above its disk limit.
	LacksRangeSpace bool `cbor:"23,keyasint,omitempty"`
	// HasErasedCheckpoints is set if the node reports a Disk of at least AtLimit because its checkpoints are damaged.
	HasErasedCheckpoints bool `cbor:"40,keyasint,omitempty"`
	// IsBacklogged asks leaders to hold back the entries that can wait.
	IsBacklogged bool                 `cbor:"4,keyasint,omitempty"`
	Report       degradation.Report   `cbor:"22,keyasint,omitzero"`
	QueueDelay   admission.DelayRange `cbor:"17,keyasint,omitzero"`
}

// Event is a change in what is known about a node.
type Event uint8

const (
	// Suspected reports that IsAlive became false.
	Suspected Event = iota
	// Alive reports that IsAlive became true. Frames sent before it may have been lost.
	Alive
	// Restarted reports that the node runs a new process, which leads no range yet.
	Restarted
	// Confirmed reports that IsConfirmed may have become true for voter sets that contain the node.
	// With the local NodeID it reports that IsConfirmed is true for all of them.
	Confirmed
)

// Options configures a Manager.
type Options struct {
	// ActiveVersion says which formats the node may write.
	ActiveVersion *version.Active

	Scheduler sched.Scheduler
	Network   transport.Network
	// ObjectStore holds the boot records. If it is nil, RecordShutdown must not be called.
	ObjectStore objstore.Store
	// VolatileFS, which may be nil, outlives the process but no reboot, and is part of no copy of the data directory.
	VolatileFS vfs.FS
	Logger     *slog.Logger
	Metrics    prometheus.Registerer

	ClusterID keyspace.ClusterID
	NodeID    keyspace.NodeID
	Address   string
	// JoinAddresses are also tried for a peer that has not been heard since this boot, so that nodes that all changed address find each other.
	JoinAddresses []string
	// IgnoresSavedAddresses is set if the peers' addresses in Saved may be those of another cluster (I14).
	IgnoresSavedAddresses bool
	// IsOwner, if set, delays records in the bucket until it returns true (I14). It must not block.
	IsOwner func() bool
	// IsMoved is set if the data directory runs at a new location.
	IsMoved bool
	// OnDisplaced, if set, replaces OnRetired for a directory that a move has left behind. Its data may be the only copy.
	OnDisplaced func(evidence error)
	// IsProvisional, if set, reports whether the node has moved, and has held no lease since. HasLease reports a current one.
	// They must not block.
	IsProvisional, HasLease func() bool
	// OnAbandoned stops a copy whose move was abandoned. IsProvisional requires it.
	OnAbandoned func(evidence string)
	// IsLost, if set, reports whether a recovery has removed a node. It must not block.
	IsLost func(keyspace.NodeID) bool

	HeartbeatInterval time.Duration
	SuspicionTimeout  time.Duration

	// IsNew is set if this process has just received the NodeID. Only then is the disk current without confirmation:
	// a directory without a saved value may be a copy from the moment of joining.
	IsNew bool
	// IsLoading is set if the node can receive no heartbeat before it calls FinishLoading.
	IsLoading bool
	// Saved is the last value given to Save, or nil if there is none.
	Saved []byte
	// Save durably replaces that value. It must not advance the WAL sequence, or idle nodes would keep each other saving.
	Save func([]byte) error
	// RecoveredSequence is the last WAL sequence found at this boot. It must be durable.
	RecoveredSequence uint64
	// GetSyncedSequence must not block. Every durable change that a peer relies on must advance it before the peer is told.
	GetSyncedSequence func() uint64
	// GetHealth must not block.
	GetHealth func() Health
	// AdoptFloors, if set, is called for each peer that has recorded this boot, until it succeeds. It blocks, and covers the
	// acknowledgements that came after the peer's record. If isRequired is set, the peer confirms the disk only afterwards.
	AdoptFloors func(peerID keyspace.NodeID, isRequired bool) error

	// OnMessages receives a payload that a peer gave to Send, which is valid only during the call. It is called concurrently and must not block.
	OnMessages func(from keyspace.NodeID, payload []byte)
	// OnChange and OnRetired are called in order from one task, possibly before Start returns.
	OnChange func(keyspace.NodeID, Event)
	// OnRetired reports proof that this NodeID must never be used again.
	// The caller must store it, since its witness may be down at the next boot.
	OnRetired func(reason error)
}
