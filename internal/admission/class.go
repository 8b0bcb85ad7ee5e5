package admission

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/sched"
)

// Class is a kind of background job. All its tasks on a node share one allowance.
type Class int

// The classes.
const (
	// Flush writes memtables to hot tables.
	Flush Class = iota
	Upload
	// Compaction rewrites hot or cold tables.
	Compaction
	// Scan reads the pages of clients' scans.
	Scan
	// Maintenance covers cache warming, backups and verification.
	Maintenance
	// RangeDeletion applies clients' range deletions.
	RangeDeletion
	classCount
)

// policies gives the part of the node's cores that each class is guaranteed without a backlog, and with a full one.
var policies = [classCount]struct {
	name               string
	minShare, maxShare float64
}{
	Flush:         {"flush", 0.1, 1},
	Upload:        {"upload", 0.03, 0.5},
	Compaction:    {"compaction", 0.02, 0.25},
	Scan:          {"scan", 0.05, 0.05},
	Maintenance:   {"maintenance", 0.02, 0.02},
	RangeDeletion: {"range_deletion", 0.05, 0.05},
}

type classState struct {
	// turn is held by the one task that waits for the limiter, so that the others' waits follow later changes of the rate.
	turn                    *sched.Mutex
	limiter                 RateLimiter
	guaranteedCores         float64
	lastSliceEnd            time.Time
	runSeconds, waitSeconds prometheus.Counter
	// unpacedCount counts the calls of RunUnpaced in progress.
	unpacedCount atomic.Int32
}
