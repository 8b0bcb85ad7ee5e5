package blockcache

import "time"

const (
	// A lender takes space back in steps of 1/reclaimStepDivisor of the shared limit.
	reclaimStepDivisor = 32
	// A lender keeps as many bytes as it has read and written in the last one or two usePeriods.
	usePeriod = 10 * time.Minute
)

// loan lets another cache use the space that this one leaves free. It requires the lender's writeMutex.
type loan struct {
	borrower *Cache
	// sharedLimit bounds the bytes of both caches. It is at least the lender's own limit.
	sharedLimit int64
	// periodStarts holds the lender's getUsedBytes at the starts of the previous and the current usePeriod.
	periodStarts    [2]int64
	periodStartTime time.Time
}

// LendSpace is SetLimit for c, and gives borrower the part of sharedLimit that c does not occupy. c takes that back as
// it grows. It evicts for borrower only what is read repeatedly there, and only its own bytes that have had no recent use.
// The caller repeats the call, with the same borrower, about once a second.
func (c *Cache) LendSpace(borrower *Cache, limit, sharedLimit int64) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	l, now := &c.loan, c.options.Scheduler.Now()
	if l.borrower == nil {
		l.periodStartTime = now
	} else if now.Sub(l.periodStartTime).Abs() >= usePeriod {
		l.periodStarts, l.periodStartTime = [2]int64{l.periodStarts[1], c.getUsedBytes()}, now
	}
	l.borrower, l.sharedLimit = borrower, sharedLimit
	c.limit.Store(limit)
	keptBytes := limit
	if demandBytes := borrower.repeatedBytes.Swap(0); demandBytes > 0 {
		// A hit on a record in the oldest quarter of the limit rewrites it, so the borrower needs that much more.
		keptBytes = min(keptBytes, max(c.getUsedBytes()-l.periodStarts[0], c.GetAllocatedBytes()-demandBytes*4/3))
	}
	if err := c.evictSegments(keptBytes); err != nil {
		c.options.OnError(err)
	}
	borrower.SetLimit(sharedLimit - c.GetAllocatedBytes())
}

// getUsedBytes counts a record for its write and for each hit.
func (c *Cache) getUsedBytes() int64 { return c.appendedBytes.Load() + c.hitBytes.Load() }

// reclaimSpace makes room for c to grow to byteCount, which is within its limit. It requires writeMutex.
func (c *Cache) reclaimSpace(byteCount int64) {
	l := &c.loan
	if l.borrower != nil && byteCount+l.borrower.limit.Load() > l.sharedLimit {
		l.borrower.SetLimit(l.sharedLimit - min(byteCount+l.sharedLimit/reclaimStepDivisor, c.limit.Load()))
	}
}
