package diskbudget

import (
	"errors"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// A write at the limit should wait if uploads are only slower than the clients, but must fail within 5 s if the bucket
// is down (P5). Uploads commit too rarely to tell the two apart in that time, so a node under pressure probes the bucket.
const (
	// bucketTimeout is how long after its last response the bucket counts as up.
	bucketTimeout = 3 * time.Second
	// uploadTimeout is how long a node can be at its limit without an upload, whatever the probes say.
	uploadTimeout = 20 * time.Second
	probeInterval = 500 * time.Millisecond
)

// ReportUpload records that an upload has reduced the backlog, or has stored one of several objects.
func (b *Budget) ReportUpload() {
	b.upload.setDuration(uploadTimeout)
}

// IsFreeingSpace reports whether a write should wait for space instead of failing.
func (b *Budget) IsFreeingSpace() bool {
	return b.bucketResponse.isRunning() && b.upload.isRunning() && b.GetState() != OutOfSpace
}

// MonitorBucket probes store with requests for objectName, which need not exist. It never returns.
func (b *Budget) MonitorBucket(scheduler sched.Scheduler, store objstore.Store, objectName string) {
	// A node can start at its limit, fall below it and return before the next tick.
	b.upload.setDuration(uploadTimeout)
	for ; ; sched.SleepUntilTick(scheduler, probeInterval) {
		if b.GetState() < AtLimit {
			b.upload.setDuration(uploadTimeout)
		}
		if b.GetState() == Normal {
			// No probe is unanswered, and a node can reach its limit before the first returns.
			b.bucketResponse.setDuration(bucketTimeout)
			continue
		}
		scheduler.Go(func() {
			_, err := store.GetAttributes(objectName, scheduler.Now().Add(bucketTimeout))
			if err == nil || errors.Is(err, objstore.ErrNotFound) {
				b.bucketResponse.setDuration(bucketTimeout)
			}
		})
	}
}
