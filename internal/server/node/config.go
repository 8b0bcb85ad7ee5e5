package node

import (
	"log/slog"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/cold"
)

// DefaultMemoryLimit replaces a zero Config.MemoryLimit.
const DefaultMemoryLimit = 4 << 30

// Config is what an operator chooses for one node.
type Config struct {
	// Address is where other nodes and clients reach this node.
	Address string
	Zone    string
	// DirectoryLocation names the host and the path of the data directory. A change marks a move or a copy (I14).
	DirectoryLocation string
	// AllowsMovedUpgrade lets the data directory of a release before 0.3 start at a new location.
	AllowsMovedUpgrade bool
	// Join lists nodes to ask for membership. It may include Address.
	Join        []string
	MemoryLimit int64
	// DiskLimit overrides the cluster's setting if it is not zero.
	DiskLimit int64
	// MaxOpenTableFiles bounds the hot table files that stay open, and so can be restored after a deletion. Zero selects a default.
	MaxOpenTableFiles int
	// WorkerCount is the number of Raft workers. Zero selects three per four usable cores, which leaves cores for flushes and the network.
	WorkerCount int
	Tuning      Tuning
}

// Tuning holds the timeouts and sizes that only tests and the simulator change. A zero field selects its default.
type Tuning struct {
	Raft                  multiraft.Tuning
	Cold                  cold.Options
	Tiering               tiering.Options
	Objects               objstore.ClientOptions
	HeartbeatInterval     time.Duration
	SuspicionTimeout      time.Duration
	CheckpointSegmentSize int64
}

// Environment is everything outside the process's memory that a node touches.
type Environment struct {
	Scheduler sched.Scheduler
	// FS is rooted at the data directory.
	FS vfs.FS
	// VolatileFS, which may be nil, belongs to the data directory's path. It outlives the process, but no reboot.
	VolatileFS  vfs.FS
	Network     transport.Network
	Dialer      router.Dialer
	ObjectStore objstore.Store
	// OpenBucket, which may be nil, is a backup.BucketOpener.
	OpenBucket func(bucket, storageClass, kmsKey string) (objstore.Store, error)
	Logger     *slog.Logger
	// RemoveVolatileFile, which may be nil, removes a file from the VolatileFS of an earlier Config.DirectoryLocation.
	RemoveVolatileFile func(directoryLocation, name string) error
	// MemoryBudget, which may be nil, counts the memory of all requests. It follows the heap of the process.
	MemoryBudget *memorybudget.Budget
	// IsStopRequested, if set, makes a Start that waits for the bucket return ownership.ErrStopRequested.
	IsStopRequested func() bool
	// NewWriteAuthorizer is auth.NewWriteAuthorizer, whose package uses the real clock and files. If it is nil, writes with credentials are refused.
	NewWriteAuthorizer func(*Node) func(*kv.Request) error
}
