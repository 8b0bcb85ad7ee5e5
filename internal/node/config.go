package node

import (
	"log/slog"
	"time"

	"github.com/curlew-grid/tierkv/internal/cold"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/multiraft"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/transport"
	"github.com/curlew-grid/tierkv/internal/vfs"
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
	// Join lists nodes to ask for membership. It may include Address.
	Join        []string
	MemoryLimit int64
	// DiskLimit overrides the cluster's setting if it is not zero.
	DiskLimit int64
	// MaxOpenTableFiles bounds the hot table files that stay open, and so can be restored after a deletion. Zero selects a default.
	MaxOpenTableFiles int
	// WorkerCount is the number of Raft workers. Zero selects three per four usable cores, which leaves cores for flushes and the network.
	WorkerCount int
	// IgnoresUsers is set if the listeners authenticate nobody, so that no change of the users affects a write.
	IgnoresUsers bool
	Tuning       Tuning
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
	OpenBucket func(bucket, storageClass string) (objstore.Store, error)
	Logger     *slog.Logger
	// RemoveVolatileFile, which may be nil, removes a file from the VolatileFS of an earlier Config.DirectoryLocation.
	RemoveVolatileFile func(directoryLocation, name string) error
	// IsStopRequested, if set, makes a Start that waits for the bucket return ownership.ErrStopRequested.
	IsStopRequested func() bool
	// NewWriteAuthorizer is auth.NewWriteAuthorizer, whose package uses the real clock and files. If it is nil, writes with credentials are refused.
	NewWriteAuthorizer func(*Node) func(*kv.Request) error
}
