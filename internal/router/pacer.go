package router

import "time"

const (
	// batchDivisor sets the size that a batch waits for, as a fraction of the stream's outstanding requests.
	batchDivisor = 8
	// maxBatchDelay bounds that wait when the outstanding requests are slow ones.
	maxBatchDelay = 500 * time.Microsecond
)

// pacer decides when a sender has enough records for a frame, which costs as much CPU as dozens of records (journal/client-batching.md).
// The outstanding requests are the rate times the latency, so the wait is a fixed fraction of the latency, and none on a stream with few requests.
// The zero value is a batch that the sender has not seen yet.
type pacer struct {
	targetCount int
	sendTime    time.Time
}

// needsSender reports whether to wake the sender, now that the batch has grown to count records.
func (p *pacer) needsSender(count int) bool { return count == 1 || count == p.targetCount }

// getSendTime returns when to send a batch of count records.
func (p *pacer) getSendTime(count, outstandingCount int, now time.Time) time.Time {
	p.targetCount = outstandingCount / batchDivisor
	if count >= p.targetCount {
		return now
	}
	if p.sendTime.IsZero() {
		p.sendTime = now.Add(maxBatchDelay)
	}
	return p.sendTime
}
