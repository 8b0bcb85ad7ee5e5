// Package responsebudget bounds the memory of the responses to reads, from before a value is read until it is sent.
//
// A read learns its size late, so it reserves without waiting. If that is refused, it drops what it has read, waits
// for the refused size and runs again. Only a node that is short of memory therefore does any work twice.
package responsebudget

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// MaxUnreservedSize is the size up to which a value needs no reservation of its own: that of its key or the limits on requests bound their sum.
	MaxUnreservedSize = 1 << 10
	// MaxSmallSize is the size up to which a value never waits behind larger ones.
	MaxSmallSize = 64 << 10
	// responseCopyCount covers a value, its frame and the transport's copy of that.
	responseCopyCount = 3

	// While others wait, a connection must accept its responses within sendTimeout plus their size at minSendRate.
	sendTimeout        = 2 * time.Second
	minSendRate        = 2 << 20 // bytes per second
	stallCheckInterval = 250 * time.Millisecond
)

// class separates responses that must not wait for each other.
type class uint8

const (
	classSmall class = iota
	classLarge
	classCold // large, or of a batch, and reserved while the bucket is read
	classCount
)

// Budget is the memory for one stage of a node's responses. It is thread-safe.
type Budget struct {
	scheduler   sched.Scheduler
	memoryLimit int64
	nodeBudget  *memorybudget.Budget
	// accountCapacity is the half of a class that one connection may hold.
	accountCapacity int64
	available       [classCount]*memorybudget.Pool
	// overdrafts lets one response of each class exceed the capacity. Otherwise responses with several values could
	// each hold a part of the class and wait for more.
	overdrafts [classCount]*sched.Semaphore
	// overdraftAccount counts the bytes of those responses.
	overdraftAccount *memorybudget.Account
	keys             keyPools

	mutex    sync.Mutex
	accounts []*Account
	// waiterCount reads wait for the memory of values, and keyWaiterCount batches for that of keys.
	waiterCount, keyWaiterCount int
	isMonitoring                bool
}

// New returns a Budget in which each class has 1/32 of memoryLimit.
func New(scheduler sched.Scheduler, memoryLimit int64) *Budget {
	return NewWithin(nil, scheduler, memoryLimit)
}

// NewWithin is New for a Budget whose memory must also fit nodeBudget, unless that is nil.
func NewWithin(nodeBudget *memorybudget.Budget, scheduler sched.Scheduler, memoryLimit int64) *Budget {
	b := &Budget{scheduler: scheduler, memoryLimit: memoryLimit, accountCapacity: max(memoryLimit/64, kv.MaxValueSize) + 2*MaxSmallSize}
	b.nodeBudget, b.overdraftAccount = nodeBudget, nodeBudget.NewOverdraftAccount(responseCopyCount)
	for class := range classCount {
		b.available[class] = nodeBudget.NewPool(scheduler, responseCopyCount, 2*b.accountCapacity)
		b.overdrafts[class] = sched.NewSemaphore(scheduler, 1)
	}
	b.keys.initialize(nodeBudget, scheduler, memoryLimit)
	return b
}

// GetWriteMemoryLimit returns the base of a node's budgets for buffered writes. It equals memoryLimit from three times fixedMemoryBytes on.
func GetWriteMemoryLimit(memoryLimit int64) int64 {
	// fixedMemoryBytes covers the executable, the runtime and the copies of one largest value along the write path.
	const fixedMemoryBytes = 104 << 20
	return min(memoryLimit, max((memoryLimit-fixedMemoryBytes)*3/2, memoryLimit/4))
}

// GetMemoryLimit returns the argument of New.
func (b *Budget) GetMemoryLimit() int64 { return b.memoryLimit }

// GetNodeBudget returns the first argument of NewWithin. A nil Budget has none.
func (b *Budget) GetNodeBudget() *memorybudget.Budget {
	if b == nil {
		return nil
	}
	return b.nodeBudget
}

// sharedSemaphore is a sched.Semaphore or a memorybudget.Pool.
type sharedSemaphore interface {
	TryAcquire(count int64) bool
	Acquire(count int64, deadline time.Time) bool
}

// acquireShared waits for one of the budget's semaphores, and meanwhile has stalled connections closed.
func (b *Budget) acquireShared(semaphore sharedSemaphore, count int64, deadline time.Time) bool {
	if semaphore.TryAcquire(count) {
		return true
	}
	b.addWaiters(&b.waiterCount, 1)
	isAcquired := semaphore.Acquire(count, deadline)
	b.addWaiters(&b.waiterCount, -1)
	return isAcquired
}

// admitOverdraft reports whether the heap has room for as many values again as a class holds, which exist only once.
// The reads of further ones are large requests themselves.
func (b *Budget) admitOverdraft(class class) bool {
	return class == classSmall || b.overdraftAccount.TryAdmitLarge(min(kv.MaxBatchSize, b.accountCapacity*2)/responseCopyCount)
}

func (b *Budget) tryAcquireOverdraft(class class) bool {
	if !b.overdrafts[class].TryAcquire(1) {
		return false
	}
	isAdmitted := b.admitOverdraft(class)
	if !isAdmitted {
		b.overdrafts[class].Release(1)
	}
	return isAdmitted
}

// acquireOverdraft reports false if deadline passes first. A zero deadline never passes.
func (b *Budget) acquireOverdraft(class class, deadline time.Time) bool {
	if !b.acquireShared(b.overdrafts[class], 1, deadline) {
		return false
	}
	for !b.admitOverdraft(class) {
		if !deadline.IsZero() && !b.scheduler.Now().Before(deadline) {
			b.overdrafts[class].Release(1)
			return false
		}
		b.scheduler.Sleep(memorybudget.PollInterval)
	}
	return true
}

func (b *Budget) addWaiters(waiterCount *int, count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if *waiterCount += count; !b.isMonitoring {
		b.isMonitoring = true
		b.scheduler.Go(b.closeStalledConnections)
	}
}

// closeStalledConnections runs while any read waits.
func (b *Budget) closeStalledConnections() {
	for {
		b.scheduler.Sleep(stallCheckInterval)
		b.mutex.Lock()
		b.isMonitoring = b.waiterCount+b.keyWaiterCount > 0
		hasWaiters, hasValueWaiters, accounts := b.isMonitoring, b.waiterCount > 0, slices.Clone(b.accounts)
		b.mutex.Unlock()
		if !hasWaiters {
			return
		}
		for _, account := range accounts {
			if (hasValueWaiters && account.heldSize.Load() > 0 || account.IsBlockingKeyWaiters()) && account.isStalled() {
				account.closeConnection()
			}
		}
	}
}
