package router

import "time"

const (
	// batchDivisor sets the size that a batch waits for, as a fraction of the stream's outstanding requests.
	batchDivisor = 8
	// fullBatchCount records outweigh the cost of their frame. Waiting for more would prolong every spike of the latency.
	fullBatchCount = 512
	// maxBatchDelay bounds that wait when the outstanding requests are slow ones.
	maxBatchDelay = 500 * time.Microsecond
	// maxWriteBatchDelay replaces it when outstanding writes alone justify the wait. Unlike reads from the bucket, many writes are slow
	// only on a busy node, which larger frames relieve. With many clients, no stream fills a frame within maxBatchDelay (journal/scale-out.md).
	maxWriteBatchDelay = 16 * time.Millisecond
)

// pacer decides when a sender has enough records for a frame, which costs as much CPU as dozens of records (journal/client-batching.md).
// The outstanding requests are the rate times the latency, so the wait is a fixed fraction of the latency, and none on a stream with few requests.
// The zero value is a batch that the sender has not seen yet.
type pacer struct {
	targetCount int
	startTime   time.Time
}

// needsSender reports whether to wake the sender, now that the batch has grown from previousCount to count records.
func (p *pacer) needsSender(previousCount, count int) bool {
	return previousCount == 0 || previousCount < p.targetCount && count >= p.targetCount
}

// getSendTime returns when to send a batch of count records. outstandingCount includes writeCount.
func (p *pacer) getSendTime(count, outstandingCount, writeCount int, now time.Time) time.Time {
	p.targetCount = min(outstandingCount/batchDivisor, fullBatchCount)
	if count >= p.targetCount {
		return now
	}
	if p.startTime.IsZero() {
		p.startTime = now
	}
	if count < writeCount/batchDivisor {
		return p.startTime.Add(maxWriteBatchDelay)
	}
	return p.startTime.Add(maxBatchDelay)
}
