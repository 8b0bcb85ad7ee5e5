package main

import (
	"io"
	"sync"
	"time"
)

// maxQueuedLogBytes bounds the records that wait for the output, beside those of the write in progress.
const maxQueuedLogBytes = 1 << 20

// logQueue is a writer that never blocks, so that a log reader that hangs cannot stop a node. It drops the records that do not fit.
type logQueue struct {
	output      io.Writer
	reportDrops func(recordCount int)

	mutex        sync.Mutex
	records      [][]byte
	queuedBytes  int
	droppedCount int
	// drained is closed when the writing goroutine ends. It is nil while there is none.
	drained chan struct{}
}

// newLogQueue returns a queue that calls reportDrops, which may block, at each gap in output.
func newLogQueue(output io.Writer, reportDrops func(recordCount int)) *logQueue {
	return &logQueue{output: output, reportDrops: reportDrops}
}

// Write queues one record.
func (q *logQueue) Write(record []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes >= maxQueuedLogBytes {
		q.droppedCount++
		return len(record), nil
	}
	q.records, q.queuedBytes = append(q.records, append([]byte(nil), record...)), q.queuedBytes+len(record)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeRecords()
	}
	return len(record), nil
}

func (q *logQueue) writeRecords() {
	for records, droppedCount := q.takeRecords(); len(records) > 0; records, droppedCount = q.takeRecords() {
		for _, record := range records {
			_, _ = q.output.Write(record)
		}
		if droppedCount > 0 {
			q.reportDrops(droppedCount)
		}
	}
}

// takeRecords marks the queue as drained if it is empty.
func (q *logQueue) takeRecords() (records [][]byte, droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	records, droppedCount = q.records, q.droppedCount
	q.records, q.queuedBytes, q.droppedCount = nil, 0, 0
	if len(records) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return records, droppedCount
}

// flushRecords waits until the queue is empty, or for timeout.
func (q *logQueue) flushRecords(timeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
