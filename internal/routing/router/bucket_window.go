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
	// A success with backlogDelay above the bucket's own latency takes 1/delayPenaltyDivisor of the window.
	backlogDelay, delayPenaltyDivisor = 2 * maxBucketQueueDelay, 16
	// Up to maxOverdueCount overdue reads do not count toward the window, since the bucket may be silent for only their objects.
	maxOverdueCount = 256
	minOverdueDelay = 250 * time.Millisecond
	// minPeakLifetime is the least time for which the latency of a success counts for GetOverdueDelay.
	minPeakLifetime = 5 * time.Second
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
	// peakLatency is the highest latency of a recent success, which ended at peakTime.
	peakLatency time.Duration
	peakTime    time.Time
}

// TryStartRead reports whether a batch with inFlightCount reads, of which overdueCount are overdue, may start another.
// FinishRead must follow true.
func (w *BucketWindow) TryStartRead(inFlightCount, overdueCount int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if inFlightCount == 0 {
		w.batchCount++
	} else if inFlightCount-min(overdueCount, maxOverdueCount/w.batchCount) >= max((minBucketWindow+w.sizeOffset)/w.batchCount, MinBucketReadCount) {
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
		if w.successTime = startTime.Add(latency); latency >= w.peakLatency || w.isPeakExpired(w.successTime) {
			w.peakLatency, w.peakTime = latency, w.successTime
		}
	}
	if isSuccess && (size == minBucketWindow || latency < w.baseLatency) {
		w.baseLatency = latency
	}
	switch {
	case isSuccess && latency > w.baseLatency+backlogDelay:
		// A leader serves half of its reads out of turn, so even a long queue has as many prompt successes as delayed ones.
		size -= size / delayPenaltyDivisor
	case latency > w.baseLatency+maxBucketQueueDelay:
		size--
	case isSuccess:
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

// GetOverdueDelay returns the age from which a read is overdue. A bucket that is merely slow or throttled raises it.
func (w *BucketWindow) GetOverdueDelay(now time.Time) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isPeakExpired(now) {
		return minOverdueDelay
	}
	return max(2*w.peakLatency, minOverdueDelay)
}

// GetPeakLatency returns the highest latency of the last successes, however long ago they were, or zero.
func (w *BucketWindow) GetPeakLatency() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.peakLatency
}

// IsServingBacklog reports whether a read has succeeded within maxAge, and a recent success has taken at least minLatency.
func (w *BucketWindow) IsServingBacklog(now time.Time, maxAge, minLatency time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return now.Sub(w.successTime) < maxAge && w.peakLatency >= minLatency && !w.isPeakExpired(now)
}

func (w *BucketWindow) isPeakExpired(now time.Time) bool {
	return now.Sub(w.peakTime) > max(minPeakLifetime, 2*w.peakLatency)
}
