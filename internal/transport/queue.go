package transport

import (
	"cmp"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/bytepool"
)

// maxQueueBytes bounds what waits for one address at one priority. One frame may exceed it.
const maxQueueBytes = 32 << 20

type priority int

const (
	priorityNormal priority = iota
	priorityUrgent
	priorityCount
)

// sendQueue holds the uncompressed records for one address.
type sendQueue struct {
	isReady chan struct{}
	mutex   sync.Mutex
	records [priorityCount][]byte
	// queuedAt and takenQueuedAt are the arrival of the oldest normal record in the queue, and of the oldest that the
	// sender is writing. Zero means none.
	queuedAt, takenQueuedAt time.Time
}

// addFrame reports false if the frame or the queue is too large.
func (q *sendQueue) addFrame(p priority, header, payload []byte) bool {
	frameSize := len(header) + len(payload)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasEmpty := len(q.records[p]) == 0
	if frameSize > MaxFrameSize || !wasEmpty && len(q.records[p])+frameSize > maxQueueBytes {
		return false
	}
	q.records[p] = appendRecord(q.records[p], header, payload)
	if wasEmpty {
		if p == priorityNormal {
			q.queuedAt = time.Now()
		}
		select {
		case q.isReady <- struct{}{}:
		default:
		}
	}
	return true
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
