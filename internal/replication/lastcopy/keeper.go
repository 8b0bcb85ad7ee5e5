// Package lastcopy owns the data on a node's disk that may exist nowhere else (I15): removed, detached and unverified
// copies, and the exports of lost writes. README.md describes each kind.
//
// The package sees replicas only through Host and Replica, whose methods return statuses and captures. It cannot reach
// a worker's mutex or a checkpoint lock.
package lastcopy

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

const (
	// callTimeout bounds one call to another node. The caller then tries again.
	callTimeout           = 2 * time.Second
	rangeQueryConcurrency = 32
)

// Host is the node that stores the copies. Its methods are thread-safe.
type Host interface {
	// FindReplica returns the local replica of a range.
	FindReplica(rangeID keyspace.RangeID) (Replica, bool)
	// ListOverlapping returns the replicas that have keys of span.
	ListOverlapping(span keyspace.Span) []Replica
	// SelectReplicas returns the replicas with data whose status isSelected accepts. isSelected must not block.
	SelectReplicas(isSelected func(ReplicaStatus) bool) []Replica
	// CommitRecords changes checkpoint records durably and atomically.
	CommitRecords(changes ...checkpoint.Change)
	// StorePendingTables returns the hot list of view without its evictable tables, and with its memtables as tables.
	// The caller calls closeFile once a version holds them.
	StorePendingTables(view replica.View) (hot replicarecord.Hot, closeFile func(), err error)
	// MoveTablesToOverflow copies some local tables of version to the bucket, and passes the copies to relocate.
	// hasMoved is false if version has no local table.
	MoveTablesToOverflow(version *engine.Version, relocate func(replicarecord.TableCopies)) (hasMoved bool, err error)
	// AnnounceUncompared replaces the ranges whose leaders must avoid this node, since its replicas await a comparison.
	AnnounceUncompared(rangeIDs []keyspace.RangeID)
	// RefreshDiskLimit makes the disk limit count the latest exports. It calls Keeper.SetDiskLimits.
	RefreshDiskLimit()
	GetAllocatedBytes() int64
	GetSystemState() *system.State
	IsNodeAlive(nodeID keyspace.NodeID) bool
	// HasVerifiedDisk reports whether a peer has excluded a rollback of its disk.
	HasVerifiedDisk(nodeID keyspace.NodeID) bool
}

// Replica is a local replica. It is comparable, and stays valid after the replica's removal.
type Replica interface {
	// GetStatus returns false if the replica has no data.
	GetStatus() (ReplicaStatus, bool)
	// CaptureData returns nil unless the replica has data, and isUsable accepts its status at that instant.
	// isUsable may be nil, and must not block. The caller releases the view.
	CaptureData(isUsable func(ReplicaStatus) bool) *replica.Capture
	// Flush writes the memtables to hot tables. It fails only if the disk is full.
	Flush() error
	// AcquireSealed is nodeapi.Host.AcquireSealed for this replica.
	AcquireSealed() (nodeapi.View, error)
	// EditHotList durably applies edit, unless the list was replaced after loadCount or edit returns false.
	// edit must not block.
	EditHotList(loadCount uint32, edit func(*replicarecord.Hot) bool)
}

// ReplicaStatus describes a replica at one instant. Only the descriptive methods of Hot.Version may be called.
type ReplicaStatus struct {
	State *rangestate.State
	Hot   replica.HotTier
	// LoadCount increases whenever a snapshot or a boundary change replaces the hot list.
	LoadCount     uint32
	MemtableBytes int64
	IsFollower    bool
	IsDamaged     bool
	// CanCombineTables is as in replica.Replica.
	CanCombineTables bool
}

// Options is what a Keeper needs from its node.
type Options struct {
	NodeID keyspace.NodeID
	// ActiveVersion says which records the node may store.
	ActiveVersion       *version.Active
	MaintenanceInterval time.Duration

	Host      Host
	Scheduler sched.Scheduler
	FS        vfs.FS
	Disk      *diskbudget.Budget
	Router    *router.Router
	Logger    *slog.Logger
	// IsBucketHealthy may be nil. It must not block.
	IsBucketHealthy func() bool
}

// Keeper holds the last copies of one node. Its methods are thread-safe once Open has returned.
type Keeper struct {
	Options
	engine  *engine.Store
	inspect Inspector

	damage       damageRegistry
	removed      removedCopies
	detached     detachedCopies
	verification hotVerification
	exports      pendingExports
	damageReport atomic.Pointer[damageReport]
}

// New returns a Keeper without copies. Open must follow.
func New(options Options) *Keeper {
	k := &Keeper{
		Options:  options,
		damage:   damageRegistry{commitMutex: sched.NewMutex(options.Scheduler), byTable: map[tableID]damageRecord{}},
		removed:  removedCopies{signal: options.Scheduler.NewSignal(), byKey: map[string]*RemovedCopy{}},
		detached: detachedCopies{mutex: sched.NewMutex(options.Scheduler), byKey: map[string]*detachedCopy{}},
		exports: pendingExports{
			fileMutex:       sched.NewMutex(options.Scheduler),
			comparisonMutex: sched.NewMutex(options.Scheduler),
		},
	}
	k.verification.requestCount.Store(1)
	return k
}

// OpenStore opens the store of hot tables, which must keep those of hotLists, and returns a version for each list.
type OpenStore func(hotLists [][]engine.Reference) (*engine.Store, []*engine.Version, error)

// Open loads the copies from the checkpoint records, and calls openStore with their tables.
func (k *Keeper) Open(records map[string][]byte, openStore OpenStore) error {
	if err := k.damage.loadRecords(records); err != nil {
		return err
	}
	detachedCopies, err := k.detached.loadRecords(records)
	if err != nil {
		return err
	}
	removedCopies, err := k.removed.loadRecords(records)
	if err != nil {
		return err
	}
	var hotLists [][]engine.Reference
	for _, detached := range detachedCopies {
		hotLists = append(hotLists, detached.Hot.References)
	}
	for _, removed := range removedCopies {
		hotLists = append(hotLists, removed.record.Hot.References)
	}
	store, versions, err := openStore(hotLists)
	if err != nil {
		return err
	}
	k.engine = store
	for index, detached := range detachedCopies {
		detached.version = versions[index]
	}
	for index, removed := range removedCopies {
		removed.version = versions[len(detachedCopies)+index]
		removed.hasDamage = k.hasKnownDamage(&removed.record)
	}
	return nil
}

// SetInspector must be called before Start. Without an inspector, every uploaded table may be dropped.
func (k *Keeper) SetInspector(inspect Inspector) { k.inspect = inspect }

// Start registers the methods of the package, and starts its tasks.
func (k *Keeper) Start(methods *nodeapi.Registry) {
	nodeapi.RegisterNodeMethod(methods, getHeldGenerationsMethod, k.getHeldGenerations)
	nodeapi.RegisterNodeMethod(methods, mustDelayRemovalMethod, k.mustDelayRemoval)
	nodeapi.RegisterNodeMethod(methods, nodeapi.HasUncheckedCopies, func(kv.Empty) (bool, error) {
		return k.HasUncheckedCopies(), nil
	})
	nodeapi.RegisterNodeMethod(methods, reportRebuildMethod, k.serveRebuildReport)
	k.resumeDetachedRemovals()
	k.startDamagePruner()
	k.Scheduler.Go(k.runRemovedCopyChecker)
}

// AddToLoad sets the fields of load that concern last copies.
func (k *Keeper) AddToLoad(load *nodeapi.NodeLoad) {
	load.DifferingReplicaCount = int(k.verification.differingCount.Load())
	load.PendingComparisonCount = int(k.verification.pendingCount.Load())
	load.UnrebuiltObject = k.getUnrebuiltObject()
	load.HasPendingExport = k.hasPendingExport()
	load.HasBlockedExport = k.exports.blockedCount.Load() > 0
	load.ExportBytes = k.exports.byteCount.Load()
}

// CheckServed fails unless a leader with a majority answers for each key of span.
func (k *Keeper) CheckServed(span keyspace.Span) error {
	_, err := listRoutes(k.Router, span)
	return err
}

func listRoutes(r *router.Router, span keyspace.Span) (routes []kv.Route, err error) {
	options := rangewalk.Options{Span: span, Concurrency: rangeQueryConcurrency, CallTimeout: callTimeout}
	err = rangewalk.CallAll(r, nodeapi.DescribeRange, kv.Empty{}, options, func(route kv.Route) {
		routes = append(routes, route)
	})
	return routes, err
}

func (k *Keeper) getDeadline(timeout time.Duration) time.Time { return k.Scheduler.Now().Add(timeout) }

func (k *Keeper) isBucketHealthy() bool { return k.IsBucketHealthy != nil && k.IsBucketHealthy() }
