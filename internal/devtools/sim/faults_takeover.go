package sim

import (
	"bytes"
	"time"

	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// maxAuthorizationAge bounds the time from a renewal to the deletion that it authorizes, in a copy without faults.
const maxAuthorizationAge = time.Second

// takeOwnershipDuringCollection gives the bucket to another history after a collection cycle has begun (I14).
// The loser stops permanently, so it is a copy with its own bucket, which receives the original's token.
func (c *cluster) takeOwnershipDuringCollection() {
	copied := c.copyDisks(true, true)
	copied.ownBucket = c.bucket.Clone()
	copied.takeover = &takeover{original: c, bucket: copied.ownBucket}
	copied.runNodes("takeover during a collection", 8*time.Second)
}

type takeover struct {
	original *cluster
	bucket   *objstore.Memory
	// record is the original's ownership record, once bucket has received it.
	record []byte
	// isComplete is set maxAuthorizationAge later.
	isComplete bool
}

// readRecord returns nil if bucket has no ownership record. It does not block, since a clone has no faults or latency.
func (t *takeover) readRecord(bucket *objstore.Memory) []byte {
	record, _ := bucket.Clone().Get(ownership.GetObjectName(t.original.clusterID), 0, -1, time.Time{})
	return record
}

// takeoverHandle is one process's access to the bucket of a takeover.
type takeoverHandle struct {
	objstore.Store
	*takeover
	process *sched.Process
}

// List implements objstore.Store. The takeover happens while the first cycle lists the tables.
func (h takeoverHandle) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	objects, nextToken, err := h.Store.List(prefix, token, deadline)
	c := h.original
	if h.record != nil || prefix != manifest.GetObjectPrefix(c.clusterID) {
		return objects, nextToken, err
	}
	if h.record = h.readRecord(c.bucket.Memory); h.record != nil {
		if err := h.Put(ownership.GetObjectName(c.clusterID), h.record, time.Time{}); err != nil {
			c.failRun("store the original's ownership record in the copy's bucket: %w", err)
		}
		h.process.Sleep(maxAuthorizationAge)
		h.isComplete = true
		c.coverage["state: a collection lost its ownership token"]++
	}
	return objects, nextToken, err
}

// Delete implements objstore.Store. The copy may replace a record that precedes the fork, and then delete again.
func (h takeoverHandle) Delete(names []string, deadline time.Time) error {
	if h.isComplete && bytes.Equal(h.readRecord(h.bucket), h.record) {
		h.original.failRun("a cluster deleted the objects %v while the bucket held another's token (I14)", names)
	}
	return h.Store.Delete(names, deadline)
}
