package admission

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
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
	// RequestedUpload encodes the uploads that only a caller waits for, such as a backup. Uploads that become due wait
	// for such a job, so it must not queue behind Maintenance.
	RequestedUpload
	// Feed reads changes from the bucket. Its consumers must outpace the writes, or they never catch up.
	Feed
	classCount
)

// policies gives the part of the node's cores that each class is guaranteed without a backlog, and with a full one.
var policies = [classCount]struct {
	name               string
	minShare, maxShare float64
	// A batch job is not limited on a node without puts and gets, where all delay is its own.
	isBatchJob bool
}{
	Flush:           {"flush", 0.05, 1, false},
	Upload:          {"upload", 0.03, 0.5, false},
	Compaction:      {"compaction", 0.02, 0.25, false},
	Scan:            {"scan", 0.05, 0.05, true},
	Maintenance:     {"maintenance", 0.02, 0.02, true},
	RangeDeletion:   {"range_deletion", 0.05, 0.05, true},
	RequestedUpload: {"requested_upload", 0.05, 0.05, true},
	Feed:            {"feed", 0.15, 0.15, true},
}

type classState struct {
	// turn is held by the one task that waits for the limiter, so that the others' waits follow later changes of the rate.
	turn                    *sched.Semaphore
	limiter                 RateLimiter
	guaranteedCores         float64
	lastSliceEnd            time.Time
	runSeconds, waitSeconds prometheus.Counter
	isBatchJob              bool
	batchShare              *batchShare
	lastWaitTime            time.Time
	// stepTurn is held between BeginStep and EndStep.
	stepTurn *sched.Semaphore
	// unpacedCount counts the calls of RunUnpaced in progress.
	unpacedCount atomic.Int32
}
