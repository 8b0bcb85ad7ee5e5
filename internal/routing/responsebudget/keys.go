package responsebudget

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// MaxUnreservedKeyCount is the number of keys that a batch may have without a reservation.
	MaxUnreservedKeyCount = 32
	// keyMemorySize covers the state of one key of a batch, a value of MaxUnreservedSize and its encoded copy.
	keyMemorySize = 2 << 10
	// keyStateSize is the part of keyMemorySize that a key needs whatever its value.
	keyStateSize = 640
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

// GetKeyMemorySize returns the memory of a key whose value has valueSize bytes. A larger value than MaxUnreservedSize has its own reservation.
func GetKeyMemorySize(valueSize int) int64 {
	return int64(keyStateSize + min(valueSize, MaxUnreservedSize))
}

// GetBatchMemorySize returns the memory of keyCount keys whose values are unknown.
func GetBatchMemorySize(keyCount int) int64 { return int64(keyCount) * keyMemorySize }

// keyPools is the memory for the keys of batches. A batch that finds no room in the immediate pool, for which nobody
// waits, queues for the fast pool. If it then has to wait for the bucket, a range or its client, it leaves that for another pool.
type keyPools struct {
	immediateCapacity, queueCapacity int64
	immediateSize                    atomic.Int64
	immediateAccount                 *memorybudget.Account
	fast, slow                       keyQueue
	stallTimes                       [stallCauseCount]atomic.Pointer[time.Time]
}

type keyQueue struct {
	available   *memorybudget.Pool
	waiterCount atomic.Int64
	// index selects one of Account.keyHolderCounts.
	index int
}

func (p *keyPools) initialize(nodeBudget *memorybudget.Budget, scheduler sched.Scheduler, memoryLimit int64) {
	memoryLimit = max(memoryLimit, minKeyMemoryLimit)
	p.immediateCapacity, p.queueCapacity = memoryLimit/8, memoryLimit/16
	p.slow.index = 1
	p.fast.available, p.slow.available = nodeBudget.NewPool(scheduler, 1, p.queueCapacity), nodeBudget.NewPool(scheduler, 1, p.queueCapacity)
	p.immediateAccount = nodeBudget.NewPoolAccount(1, p.immediateCapacity)
}

func (p *keyPools) releaseImmediate(size int64) {
	p.immediateSize.Add(-size)
	p.immediateAccount.Add(-size)
}

// keyHolding is a reservation's part of the keyPools.
type keyHolding struct {
	// neededSize exceeds queuedSize if the batch exceeds its pool.
	immediateSize, queuedSize, neededSize int64
	queue                                 *keyQueue
}

// TryAddKeys reserves for keyCount more keys of a batch without waiting.
func (r *Reservation) TryAddKeys(keyCount int) bool {
	return r.TryAddKeyMemory(GetBatchMemorySize(keyCount))
}

// TryAddKeyMemory is TryAddKeys for size bytes.
func (r *Reservation) TryAddKeyMemory(size int64) bool {
	pools := &r.account.budget.keys
	capacity := pools.immediateCapacity
	if r.keys.immediateSize+size > maxShortBatchKeyCount*keyMemorySize {
		capacity /= 2
	}
	for {
		usedSize := pools.immediateSize.Load()
		if usedSize+size > capacity || !pools.immediateAccount.CanAddAfter(0, size) {
			return false
		} else if pools.immediateSize.CompareAndSwap(usedSize, usedSize+size) {
			pools.immediateAccount.Add(size)
			r.keys.immediateSize += size
			return true
		}
	}
}

// WaitForKeys reserves neededSize bytes for the keys of a batch, and reports false if deadline passes first. The reservation must be empty.
// A batch that exceeds its pool takes all of it.
func (r *Reservation) WaitForKeys(neededSize int64, isSlow bool, deadline time.Time) bool {
	b := r.account.budget
	queue, size := &b.keys.fast, min(neededSize, b.keys.queueCapacity)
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
	r.keys.neededSize = neededSize
	r.setKeyQueue(queue, size)
	return true
}

// setKeyQueue releases the memory of the previous queue. The caller has acquired size bytes of queue, unless that is nil.
func (r *Reservation) setKeyQueue(queue *keyQueue, size int64) {
	if r.keys.queue != nil {
		r.account.keyHolderCounts[r.keys.queue.index].Add(-1)
		r.keys.queue.available.Release(r.keys.queuedSize)
	}
	if r.keys.queue, r.keys.queuedSize = queue, size; queue != nil {
		r.account.keyHolderCounts[queue.index].Add(1)
	}
}

// ShrinkKeys releases the memory of keys above neededSize.
func (r *Reservation) ShrinkKeys(neededSize int64) {
	h := &r.keys
	if h.neededSize = min(h.neededSize, neededSize); h.queuedSize > neededSize {
		h.queue.available.Release(h.queuedSize - neededSize)
		h.queuedSize = neededSize
	}
	if h.immediateSize > neededSize {
		r.account.budget.keys.releaseImmediate(h.immediateSize - neededSize)
		h.immediateSize = neededSize
	}
}

// IsBlockingKeyWaiters reports whether the connection holds memory of a pool for which a batch queues.
func (a *Account) IsBlockingKeyWaiters() bool {
	pools := &a.budget.keys
	return slices.ContainsFunc([]*keyQueue{&pools.fast, &pools.slow}, func(queue *keyQueue) bool {
		return queue.waiterCount.Load() > 0 && a.keyHolderCounts[queue.index].Load() > 0
	})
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

// TryLeaveFastPool moves the keys to the immediate or the slow pool, and reports whether they are outside the fast one.
func (r *Reservation) TryLeaveFastPool() bool {
	pools := &r.account.budget.keys
	switch {
	case r.keys.queue != &pools.fast:
	case r.TryAddKeyMemory(r.keys.neededSize):
		r.setKeyQueue(nil, 0)
	case pools.slow.available.TryAcquire(r.keys.queuedSize):
		r.setKeyQueue(&pools.slow, r.keys.queuedSize)
	default:
		return false
	}
	return true
}

func (r *Reservation) releaseKeys() {
	if r.keys.immediateSize > 0 {
		r.account.budget.keys.releaseImmediate(r.keys.immediateSize)
	}
	r.setKeyQueue(nil, 0)
	r.keys = keyHolding{}
}
