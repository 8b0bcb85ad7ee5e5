package responsebudget

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/sched"
)

const (
	// MaxUnreservedKeyCount is the number of keys that a batch may have without a reservation.
	MaxUnreservedKeyCount = 32
	// keyMemorySize covers the state of one key of a batch, a value of MaxUnreservedSize and its encoded copy.
	keyMemorySize = 2 << 10
	// maxShortBatchKeyCount is the number of keys above which a batch may use only the first half of the immediate pool.
	maxShortBatchKeyCount = 512
	minKeyMemoryLimit     = 128 << 20
	// stallLifetime is how long one batch's stall stands for the others. Cancelled reads cannot show that it has ended.
	stallLifetime = 3 * time.Second
)

// StallCause is what the reads of a batch wait for.
type StallCause uint8

// A read waits for a range without a leader, or for the bucket.
const (
	StallOfRange StallCause = iota
	StallOfBucket
	stallCauseCount
)

// keyPools is the memory for the keys of batches. A batch that finds no room in the immediate pool, for which nobody
// waits, queues for the fast pool. If it then has to wait for the bucket or a range, it leaves that for the slow pool.
type keyPools struct {
	immediateCapacity, queueCapacity int64
	immediateSize                    atomic.Int64
	fast, slow                       keyQueue
	stallTimes                       [stallCauseCount]atomic.Pointer[time.Time]
}

type keyQueue struct {
	available   *sched.Semaphore
	waiterCount atomic.Int64
}

func (p *keyPools) initialize(scheduler sched.Scheduler, memoryLimit int64) {
	memoryLimit = max(memoryLimit, minKeyMemoryLimit)
	p.immediateCapacity, p.queueCapacity = memoryLimit/8, memoryLimit/16
	p.fast.available, p.slow.available = sched.NewSemaphore(scheduler, p.queueCapacity), sched.NewSemaphore(scheduler, p.queueCapacity)
}

// keyHolding is a reservation's part of the keyPools.
type keyHolding struct {
	immediateSize, queuedSize int64
	queue                     *keyQueue
}

// TryAddKeys reserves for keyCount more keys of a batch without waiting.
func (r *Reservation) TryAddKeys(keyCount int) bool {
	pools, size := &r.account.budget.keys, int64(keyCount)*keyMemorySize
	capacity := pools.immediateCapacity
	if r.keys.immediateSize+size > maxShortBatchKeyCount*keyMemorySize {
		capacity /= 2
	}
	for {
		usedSize := pools.immediateSize.Load()
		if usedSize+size > capacity {
			return false
		} else if pools.immediateSize.CompareAndSwap(usedSize, usedSize+size) {
			r.keys.immediateSize += size
			return true
		}
	}
}

// WaitForKeys reserves for a batch of keyCount keys, and reports false if deadline passes first. The reservation must be empty.
// A batch that exceeds its pool takes all of it.
func (r *Reservation) WaitForKeys(keyCount int, isSlow bool, deadline time.Time) bool {
	b := r.account.budget
	queue, size := &b.keys.fast, min(int64(keyCount)*keyMemorySize, b.keys.queueCapacity)
	if isSlow {
		queue = &b.keys.slow
	}
	if !queue.available.TryAcquire(size) {
		queue.waiterCount.Add(1)
		defer queue.waiterCount.Add(-1)
		b.addWaiters(&b.keyWaiterCount, 1)
		defer b.addWaiters(&b.keyWaiterCount, -1)
		if !queue.available.Acquire(size, deadline) {
			return false
		}
	}
	r.keys.queue, r.keys.queuedSize = queue, size
	r.account.heldSize.Add(size)
	return true
}

// HasKeyWaiters reports whether another batch waits for the memory of this one's keys.
func (r *Reservation) HasKeyWaiters() bool {
	return r.keys.queue != nil && r.keys.queue.waiterCount.Load() > 0
}

// RecordStall spares the queued batches the time that it took this one to detect a stall.
func (r *Reservation) RecordStall(cause StallCause) {
	b := r.account.budget
	b.keys.stallTimes[cause].Store(new(b.scheduler.Now()))
}

// HasRecentStall reports whether any batch has called RecordStall within stallLifetime.
func (r *Reservation) HasRecentStall(cause StallCause) bool {
	b := r.account.budget
	stallTime := b.keys.stallTimes[cause].Load()
	return stallTime != nil && b.scheduler.Now().Sub(*stallTime) < stallLifetime
}

// TryLeaveFastPool moves the keys to the slow pool, and reports whether they are outside the fast one.
func (r *Reservation) TryLeaveFastPool() bool {
	pools := &r.account.budget.keys
	if r.keys.queue == &pools.fast && pools.slow.available.TryAcquire(r.keys.queuedSize) {
		pools.fast.available.Release(r.keys.queuedSize)
		r.keys.queue = &pools.slow
	}
	return r.keys.queue != &pools.fast
}

func (r *Reservation) releaseKeys() {
	if r.keys.immediateSize > 0 {
		r.account.budget.keys.immediateSize.Add(-r.keys.immediateSize)
	}
	if r.keys.queue != nil {
		r.account.heldSize.Add(-r.keys.queuedSize)
		r.keys.queue.available.Release(r.keys.queuedSize)
	}
	r.keys = keyHolding{}
}
