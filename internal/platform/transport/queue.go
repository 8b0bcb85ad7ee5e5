package transport

import (
	"cmp"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
)

// maxQueueBytes bounds what waits for one address at one priority. One frame may exceed it. See also TCP.FitQueues.
const maxQueueBytes = 32 << 20

// fullWriteBytes fills the largest packet, so more records would save nothing.
const fullWriteBytes = writeChunkBytes / 2

type priority int

const (
	priorityNormal priority = iota
	priorityUrgent
	priorityCount
)

// sendQueue holds the uncompressed records for one address.
type sendQueue struct {
	// maxBytes, unless zero, replaces maxQueueBytes.
	maxBytes    int
	isReady     chan struct{}
	needsRedial chan struct{}
	mutex       sync.Mutex
	records     [priorityCount][]byte
	// queuedAt and takenQueuedAt are the arrival of the oldest normal record in the queue, and of the oldest that the
	// sender is writing. Zero means none.
	queuedAt, takenQueuedAt time.Time
	// isPaused is set while the sender lets normal records accumulate. That time is no queue delay.
	isPaused bool
}

// addFrame reports false if the frame or the queue is too large.
func (q *sendQueue) addFrame(p priority, header, payload []byte) bool {
	frameSize := len(header) + len(payload)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasEmpty := len(q.records[p]) == 0
	if frameSize > MaxFrameSize || !wasEmpty && len(q.records[p])+frameSize > cmp.Or(q.maxBytes, maxQueueBytes) {
		return false
	}
	q.records[p] = appendRecord(q.records[p], header, payload)
	if wasEmpty && p == priorityNormal && !q.isPaused {
		q.queuedAt = time.Now()
	}
	if q.isPaused && q.isDue() || !q.isPaused && wasEmpty {
		select {
		case q.isReady <- struct{}{}:
		default:
		}
	}
	return true
}

// isDue reports whether the records must not wait for a pause to end. It requires the mutex.
func (q *sendQueue) isDue() bool {
	return len(q.records[priorityUrgent]) > 0 || len(q.records[priorityNormal]) >= fullWriteBytes
}

// waitForRecords returns after duration, or once the queue is due. Other records do not wake the sender meanwhile.
func (q *sendQueue) waitForRecords(timer *time.Timer, duration time.Duration, isClosed <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	timer.Reset(duration)
	q.isPaused = true
	for hasExpired := false; !hasExpired && !q.isDue(); q.mutex.Lock() {
		q.queuedAt, q.takenQueuedAt = time.Time{}, time.Time{}
		q.mutex.Unlock()
		select {
		case <-q.isReady:
		case <-timer.C:
			hasExpired = true
		case <-isClosed:
			hasExpired = true
		}
	}
	q.isPaused = false
	if q.queuedAt.IsZero() && len(q.records[priorityNormal]) > 0 {
		q.queuedAt = time.Now()
	}
}

// takeRecords returns the queued records of one priority, and makes spare the new buffer.
func (q *sendQueue) takeRecords(p priority, spare []byte) []byte {
	spare = bytepool.Reset(spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	records := q.records[p]
	q.records[p] = spare
	if p == priorityNormal {
		q.queuedAt, q.takenQueuedAt = time.Time{}, q.queuedAt
	}
	return records
}

func (q *sendQueue) dropRecords() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.records, q.queuedAt, q.takenQueuedAt = [priorityCount][]byte{}, time.Time{}, time.Time{}
}

func (q *sendQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.records[priorityNormal])+len(q.records[priorityUrgent]) == 0
}

func (q *sendQueue) getDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if oldest := cmp.Or(q.takenQueuedAt, q.queuedAt); !oldest.IsZero() {
		return time.Since(oldest)
	}
	return 0
}
