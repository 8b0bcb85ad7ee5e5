package multiraft

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/ballast"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// Options is what a Manager needs from its node.
type Options struct {
	// ActiveVersion says which formats the node may write.
	ActiveVersion *version.Active

	NodeID      keyspace.NodeID
	WorkerCount int
	MemoryLimit int64
	// MemoryBudget, if set, counts the values of lookups, and shrinks memtables, logs and caches while the heap is too large.
	MemoryBudget *memorybudget.Budget
	// DiskLimit overrides the cluster's setting if it is not zero.
	DiskLimit int64
	// MaxOpenTableFiles is engine.Options.MaxOpenFiles.
	MaxOpenTableFiles int
	// RetiredBytes is the initial value for SetRetiredBytes.
	RetiredBytes int64
	Tuning       Tuning

	Scheduler sched.Scheduler
	Admission *admission.Controller
	FS        vfs.FS
	// Ballast is FS for the WAL, which must keep writing on a full disk.
	Ballast     *ballast.FS
	Checkpoints *checkpoint.Store
	Overflow    engine.OverflowStore
	Router      *router.Router
	Directory   *directory.Directory
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
	System      SystemCache
	// AllocateRangeIDs reserves count consecutive IDs.
	AllocateRangeIDs func(count int, deadline time.Time) (keyspace.RangeID, error)
	// RevokeAnswers, if set, may replace the responses of calls just before they are delivered. It must not block.
	RevokeAnswers func([]*kv.Call)
	// ReauthorizeWrite implements the method of replica.Host. It must not block.
	ReauthorizeWrite func(*kv.Request) error
	// RecordLostWrites, if set, durably reports proof that a range has lost acknowledged writes.
	// lostState is that of the replica which is discarded next.
	RecordLostWrites func(proof error, lostState *rangestate.State) error
	// IsBucketHealthy, if set, allows snapshots without the uploaded tables. It must not block.
	IsBucketHealthy func() bool
	// ProbeBucket, if set, needs IsBucketHealthy. It sends one request, and fails unless the bucket answers it soon.
	ProbeBucket func() error
	// OnFailure reports an error after which the node must stop.
	OnFailure func(error)
}

// SystemCache holds the node's copy of the system state. Its methods never block.
type SystemCache interface {
	GetSystemState() *system.State
	SetSystemState(state *system.State)
}

// Tuning holds the timeouts and sizes that only tests and the simulator change. A zero field selects its default.
type Tuning struct {
	TickInterval        time.Duration
	ElectionStagger     time.Duration
	SplitWait           time.Duration
	TransferTimeout     time.Duration
	DeduplicationWindow time.Duration
	// MergeTimeout is how long the right range may take to freeze on every replica.
	MergeTimeout time.Duration
	// LearnerTimeout is how long learners outlive the last request for their membership change.
	LearnerTimeout time.Duration
	// StallTimeout is how long one WAL sync may take before the node gives up its leaderships.
	StallTimeout time.Duration
	// ColdReadTimeout is below the 4 s after which a router abandons an attempt, so that the bucket's error reaches the caller.
	ColdReadTimeout time.Duration
	// IdleFlushAge is how long a memtable stays in memory after its last write.
	IdleFlushAge        time.Duration
	MaintenanceInterval time.Duration

	// MemtableBudget, LogBudget and WALSegmentSize are derived from the memory and disk limits by default.
	MemtableBudget int64
	LogBudget      int64
	WALSegmentSize int64
	// MaxMemtableSize is the size at which a replica is flushed, unless it has many deduplication records.
	MaxMemtableSize int64
	// CompactionInputCount is the fewest hot tables that one compaction joins. Under disk pressure a range is uploaded after
	// 12 to 20 flushes, so a lower count would rewrite most data on every replica shortly before its upload.
	CompactionInputCount int
	// HotBlockSize overrides the block size of hot tables.
	HotBlockSize int
	// Version1Share is as in engine.Options.
	Version1Share float64
	// SnapshotChunkSize is the most table data in one snapshot message.
	SnapshotChunkSize int64
	// CachedReplicaCount is the number of replicas that fit in the cache of a worker's core. None does if it is negative.
	CachedReplicaCount int
	// FrequentWriteCount and InspectView are as in replica.Options.
	FrequentWriteCount int
	InspectView        func(replica.View, consensus.Position)
}

func (t Tuning) addDefaults() Tuning {
	t.TickInterval = cmp.Or(t.TickInterval, 50*time.Millisecond)
	t.ElectionStagger = cmp.Or(t.ElectionStagger, 150*time.Millisecond)
	t.SplitWait = cmp.Or(t.SplitWait, 2*time.Second)
	t.TransferTimeout = cmp.Or(t.TransferTimeout, 500*time.Millisecond)
	t.DeduplicationWindow = cmp.Or(t.DeduplicationWindow, 10*time.Second)
	t.MergeTimeout = cmp.Or(t.MergeTimeout, 2*time.Second)
	t.LearnerTimeout = cmp.Or(t.LearnerTimeout, 15*time.Second)
	t.StallTimeout = cmp.Or(t.StallTimeout, 3*time.Second)
	t.ColdReadTimeout = cmp.Or(t.ColdReadTimeout, 3500*time.Millisecond)
	t.IdleFlushAge = cmp.Or(t.IdleFlushAge, time.Minute)
	t.MaintenanceInterval = cmp.Or(t.MaintenanceInterval, time.Second)
	t.MaxMemtableSize = cmp.Or(t.MaxMemtableSize, 16<<20)
	t.CompactionInputCount = cmp.Or(t.CompactionInputCount, 28)
	t.SnapshotChunkSize = cmp.Or(t.SnapshotChunkSize, 1<<20)
	t.CachedReplicaCount = cmp.Or(t.CachedReplicaCount, 256)
	return t
}
