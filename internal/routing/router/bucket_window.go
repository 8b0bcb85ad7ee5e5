package router

import (
	"sync"
	"time"
)

const (
	// MinBucketReadCount is the number of reads that a batch may always have in flight, so that it never waits for another batch.
	MinBucketReadCount = 4

	minBucketWindow, maxBucketWindow = 32, 512
	// maxBucketQueueDelay is the latency above the bucket's own that shrinks the window.
	maxBucketQueueDelay = time.Second
)

// BucketWindow bounds the reads that the batches of a forwarding node have waiting for the bucket, and divides them equally.
// It keeps the queue of a throttled bucket short, whatever the bucket's latency. It is thread-safe, and its zero value is ready.
type BucketWindow struct {
	mutex sync.Mutex
	// sizeOffset is the size minus minBucketWindow.
	sizeOffset, batchCount int
	// baseLatency is the lowest latency since the window last had its minimum size.
	baseLatency time.Duration
	successTime time.Time
}

// TryStartRead reports whether a batch with inFlightCount reads may start another. FinishRead must follow true.
func (w *BucketWindow) TryStartRead(inFlightCount int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if inFlightCount == 0 {
		w.batchCount++
	} else if inFlightCount >= max((minBucketWindow+w.sizeOffset)/w.batchCount, MinBucketReadCount) {
		return false
	}
	return true
}

// FinishRead follows a read of a batch that has remainingCount others in flight.
func (w *BucketWindow) FinishRead(remainingCount int, startTime time.Time, latency time.Duration, isSuccess bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if remainingCount == 0 {
		w.batchCount--
	}
	size := minBucketWindow + w.sizeOffset
	if isSuccess {
		w.successTime = startTime.Add(latency)
	}
	if isSuccess && (size == minBucketWindow || latency < w.baseLatency) {
		w.baseLatency = latency
	}
	if latency > w.baseLatency+maxBucketQueueDelay {
		size--
	} else if isSuccess {
		size++
	}
	w.sizeOffset = min(max(size, minBucketWindow), maxBucketWindow) - minBucketWindow
}

// GetSuccessTime returns when a read last succeeded, or zero.
func (w *BucketWindow) GetSuccessTime() time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.successTime
}
