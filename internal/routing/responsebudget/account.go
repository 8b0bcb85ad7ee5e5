package responsebudget

import (
	"container/list"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// Account is one connection's share of a Budget. It is thread-safe.
type Account struct {
	budget          *Budget
	available       [classCount]*sched.Semaphore
	closeConnection func()
	// heldSize is the sum over all classes, and waiterCount the reads that wait for the connection's share or the budget.
	heldSize, waiterCount atomic.Int64
	// keyHolderCounts has the number of reservations in the fast and the slow pool.
	keyHolderCounts [2]atomic.Int64

	mutex sync.Mutex
	// sendingSize is the bytes that wait for the connection, which last accepted a response at progressTime.
	sendingSize  int64
	progressTime time.Time
	// deliveries holds the functions of BeginDelivery that have not been called.
	deliveries list.List
	isClosed   bool
}

// OpenAccount returns the account of a connection. closeConnection is called, possibly repeatedly, if the connection
// does not accept its responses while other reads wait. It must not block.
func (b *Budget) OpenAccount(closeConnection func()) *Account {
	a := &Account{budget: b, closeConnection: closeConnection}
	for class := range classCount {
		a.available[class] = sched.NewSemaphore(b.scheduler, b.accountCapacity)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.accounts = append(b.accounts, a)
	return a
}

// Close follows the end of the connection, and ends its deliveries.
func (a *Account) Close() {
	b := a.budget
	b.mutex.Lock()
	b.accounts = slices.DeleteFunc(b.accounts, func(other *Account) bool { return other == a })
	b.mutex.Unlock()

	var endDeliveries []func()
	a.mutex.Lock()
	a.isClosed = true
	for element := a.deliveries.Front(); element != nil; element = element.Next() {
		endDeliveries = append(endDeliveries, element.Value.(func()))
	}
	a.mutex.Unlock()
	for _, endDelivery := range endDeliveries {
		endDelivery()
	}
}

// BeginDelivery gives up the reservation of a response of size bytes that enters the connection's queue.
// It is released by endDelivery or by the account's Close, since a transport that fails forgets its queue.
func (r *Reservation) BeginDelivery(size int) (endDelivery func()) {
	r.beginSend(size)
	r.TryLeaveFastPool()
	a := r.account
	a.mutex.Lock()
	element := a.deliveries.PushBack(nil)
	endDelivery = sync.OnceFunc(func() {
		a.mutex.Lock()
		a.deliveries.Remove(element)
		a.mutex.Unlock()
		r.Release()
	})
	element.Value = endDelivery
	isClosed := a.isClosed
	a.mutex.Unlock()
	if isClosed {
		endDelivery()
	}
	return endDelivery
}

func (a *Account) tryAcquire(class class, size int64) bool {
	if !a.available[class].TryAcquire(size) {
		return false
	}
	isAcquired := a.budget.available[class].TryAcquire(size)
	if !isAcquired {
		a.available[class].Release(size)
		return false
	}
	a.heldSize.Add(size)
	return true
}

// IsHeapAboveTarget is memorybudget.Budget.IsAboveTarget for the node's budget.
func (a *Account) IsHeapAboveTarget() bool { return a.budget.nodeBudget.IsAboveTarget() }

// HasWaiters reports whether a read waits for memory that the connection may hold.
func (a *Account) HasWaiters() bool {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	return a.budget.waiterCount > 0 || a.waiterCount.Load() > 0
}

func (a *Account) acquireSize(class class, size int64, deadline time.Time) bool {
	a.waiterCount.Add(1)
	defer a.waiterCount.Add(-1)
	if !a.available[class].Acquire(size, deadline) {
		return false
	}
	isAcquired := a.budget.acquireShared(a.budget.available[class], size, deadline)
	if !isAcquired {
		a.available[class].Release(size)
		return false
	}
	a.heldSize.Add(size)
	return true
}

func (a *Account) releaseSize(class class, size int64) {
	a.heldSize.Add(-size)
	a.budget.available[class].Release(size)
	a.available[class].Release(size)
}

// SetSendingSize is for a connection with blocking writes and no deliveries. It precedes each write, and follows it with zero.
func (a *Account) SetSendingSize(size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sendingSize, a.progressTime = int64(size), a.budget.scheduler.Now()
}

// RecordInput postpones the closing of a connection whose client reads nothing because it is still sending.
func (a *Account) RecordInput() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.progressTime = a.budget.scheduler.Now()
}

// recordTransfer records that the connection has accepted sentSize bytes and has been given addedSize more.
func (a *Account) recordTransfer(sentSize, addedSize int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if sentSize > 0 || a.sendingSize == 0 {
		a.progressTime = a.budget.scheduler.Now()
	}
	a.sendingSize += addedSize - sentSize
}

func (a *Account) isStalled() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	timeout := sendTimeout + time.Duration(a.sendingSize)*time.Second/minSendRate
	return a.sendingSize > 0 && a.budget.scheduler.Now().Sub(a.progressTime) > timeout
}
