package sim

import (
	"bytes"
	"path"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// bucket is the object store, with a record of its deletions.
type bucket struct {
	*objstore.Memory
	faults objstore.Faults
	// deletionNumbers gives each deleted object the value that deletionCount had after its deletion.
	deletionNumbers map[string]int
	deletionCount   int
	// dataObjects has the content of every table object that was ever sent, and coldTables the tables that were decoded.
	dataObjects map[string][]byte
	coldTables  map[manifest.Table][]tableEntry
	// afterVerification, if set, runs once, before the response to the next check of an uploaded table object.
	afterVerification func()
}

func newBucket(process *sched.Process, latency time.Duration) *bucket {
	b := &bucket{Memory: objstore.NewMemory(process), deletionNumbers: map[string]int{}}
	b.dataObjects, b.coldTables = map[string][]byte{}, map[manifest.Table][]tableEntry{}
	b.updateFaults(func(f *objstore.Faults) { f.LatencyP50, f.LatencyP99 = latency, 5*latency })
	return b
}

func (b *bucket) updateFaults(update func(*objstore.Faults)) {
	update(&b.faults)
	b.SetFaults(b.faults)
}

// bucketHandle is one process's access to the bucket.
type bucketHandle struct {
	objstore.Store
	bucket *bucket
}

// PutIfVersion implements objstore.Store.
func (h bucketHandle) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if strings.Contains(name, "/data/") {
		h.bucket.dataObjects[path.Base(name)] = bytes.Clone(data)
	}
	return h.Store.PutIfVersion(name, data, expected, deadline)
}

// Delete implements objstore.Store.
func (h bucketHandle) Delete(names []string, deadline time.Time) error {
	if err := h.Store.Delete(names, deadline); err != nil {
		return err
	}
	h.bucket.deletionCount++
	for _, name := range names {
		h.bucket.deletionNumbers[name] = h.bucket.deletionCount
	}
	return nil
}

// GetAttributes implements objstore.Store.
func (h bucketHandle) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	attributes, err := h.Store.GetAttributes(name, deadline)
	if delayResponse := h.bucket.afterVerification; delayResponse != nil && err == nil && strings.Contains(name, "/data/") {
		h.bucket.afterVerification = nil
		delayResponse()
	}
	return attributes, err
}
