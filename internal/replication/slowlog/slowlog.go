// Package slowlog logs the requests that take longer than the setting slow_request_threshold, with the time of each phase.
package slowlog

import (
	"log/slog"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// minInterval separates two lines about one kind of request.
const minInterval = time.Second

// Methods have no name, since many of them wait by design.
var operationNames = [...]string{
	kv.KindGet: "get", kv.KindPut: "put", kv.KindDelete: "delete", kv.KindScan: "scan", kv.KindDeleteRange: "delete_range", kv.KindAtomic: "atomic",
}

// Recorder is thread-safe.
type Recorder struct {
	logger *slog.Logger
	mutex  sync.Mutex
	kinds  [len(operationNames)]struct {
		loggedAt     time.Time
		omittedCount int
	}
}

// NewRecorder returns the recorder of one node.
func NewRecorder(logger *slog.Logger) *Recorder { return &Recorder{logger: logger} }

// RecordCall logs a slow call that has its response. walSync is the part of total in which the node awaited one sync of its own log.
func (r *Recorder) RecordCall(now time.Time, rangeID keyspace.RangeID, call *kv.Call, total, walSync time.Duration) {
	if operationNames[call.Kind] == "" {
		return
	}
	omittedCount, isAdmitted := r.admitLine(now, call.Kind)
	if !isAdmitted {
		return
	}
	queue, disk, bucket := call.Timing.Queue.GetDuration(), call.Timing.Reads.Disk.GetDuration(), call.Timing.Reads.Bucket.GetDuration()
	remainder := max(total-queue-disk-bucket, 0)
	walSync = min(walSync.Truncate(time.Millisecond), remainder)
	r.logger.Warn("slow request", "operation", operationNames[call.Kind], "range", rangeID, "status", call.Response.Status, "total", total,
		"queue", queue, "consensus", remainder-walSync, "disk", disk+walSync, "bucket", bucket, "omitted", omittedCount)
}

func (r *Recorder) admitLine(now time.Time, kind kv.Kind) (omittedCount int, isAdmitted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := &r.kinds[kind]
	if now.Sub(state.loggedAt) < minInterval {
		state.omittedCount++
		return 0, false
	}
	omittedCount, state.omittedCount, state.loggedAt = state.omittedCount, 0, now
	return omittedCount, true
}
