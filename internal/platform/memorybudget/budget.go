// Package memorybudget counts the memory of all requests of a node against one capacity (journal/memory-budget.md).
//
// Each connection, and each pool that isolates one kind of request, has an Account. An account may hold as much as
// remains free, so requests that wait for a long time cannot exhaust the budget, and an empty account can take one request.
// The capacity follows the measured heap, so it also covers caches, memtables and errors of the estimates.
package memorybudget

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// maxTargetPercent of Go's soft limit, less burstSize, may be live, but at least minTargetPercent. The rest is for garbage,
	// and for what one largest batch adds before the next measurement.
	minTargetPercent, maxTargetPercent, burstSize = 55, 70, 32 << 20
	// The capacity stays between these percentages of the soft limit.
	minCapacityPercent, maxCapacityPercent = 5, 40
	// Above largeSoftLimit, the fixed costs of a node are covered, and each byte adds extraCapacityPercent to the latter.
	largeSoftLimit, extraCapacityPercent = 512 << 20, 20
	// Above the target, caches and buffers shrink by a quarter for each measurement, down to minBufferPercent of their size.
	// They grow by as many percent as the live heap is below spareHeapPercent of the target.
	minBufferPercent, spareHeapPercent = 25, 90
)

// Budget is the memory for the requests of one node. It is thread-safe. A nil Budget has no limit.
type Budget struct {
	scheduler sched.Scheduler
	// spareSize is the capacity without its lower bound.
	capacity, spareSize, maxCapacity, usedSize atomic.Int64
	// isReduced is set while the heap limits the capacity, and hasShortage once a request has then not fitted.
	isReduced, hasShortage atomic.Bool
	isAboveTarget          atomic.Bool
	largeRequests          largeRequestLimiter
	// bufferPercent is the part of their size that caches and buffers may have.
	bufferPercent atomic.Int64
	// limitPercent is the part of initialLimit that the current soft limit is.
	limitPercent atomic.Int64
	// connectionSize is the sum of all ConnectionCounters.
	connectionSize atomic.Int64
	initialLimit   int64

	mutex sync.Mutex
	// resizers report false once their caches are gone.
	resizers []func() bool
}

// New returns the Budget of a process whose Go runtime has a soft limit of softLimit bytes.
func New(scheduler sched.Scheduler, softLimit int64) *Budget {
	b := &Budget{scheduler: scheduler, initialLimit: softLimit}
	b.bufferPercent.Store(100)
	b.FitHeap(softLimit, 0)
	return b
}

// FitHeap sets the capacity after a collection cycle has found liveSize bytes in use, including those of the requests.
func (b *Budget) FitHeap(softLimit, liveSize int64) {
	targetSize := max(softLimit/100*minTargetPercent, softLimit/100*maxTargetPercent-burstSize)
	capacity, maxCapacity := targetSize-liveSize+b.usedSize.Load(), softLimit/100*maxCapacityPercent+max(softLimit-largeSoftLimit, 0)/100*extraCapacityPercent
	b.capacity.Store(min(max(capacity, softLimit/100*minCapacityPercent), maxCapacity))
	b.maxCapacity.Store(maxCapacity)
	b.spareSize.Store(min(capacity, maxCapacity))
	b.largeRequests.fitHeap(softLimit, targetSize, liveSize, b.usedSize.Load())
	b.isReduced.Store(capacity < maxCapacity)
	b.hasShortage.Store(false)
	b.isAboveTarget.Store(liveSize > targetSize)
	b.fitBuffers(softLimit, max(spareHeapPercent-liveSize*100/targetSize, 0))
}

// IsAboveTarget reports whether the last FitHeap found more than the target live.
func (b *Budget) IsAboveTarget() bool { return b != nil && b.isAboveTarget.Load() }

func (b *Budget) fitBuffers(softLimit, addedPercent int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	percent, maxPercent := b.bufferPercent.Load(), max(min(softLimit, b.initialLimit)*100/b.initialLimit, 1)
	if b.limitPercent.Store(maxPercent); b.IsAboveTarget() {
		percent = percent * 3 / 4
	} else {
		percent += addedPercent
	}
	if percent = min(max(percent, maxPercent*minBufferPercent/100, 1), maxPercent); percent != b.bufferPercent.Swap(percent) {
		b.resizers = slices.DeleteFunc(b.resizers, func(resize func() bool) bool { return !resize() })
	}
}

// ScaleBuffer returns the part of a cache's or buffer's usual size that fits the heap and the current soft limit.
func (b *Budget) ScaleBuffer(size int64) int64 {
	if b == nil {
		return size
	}
	return size * b.bufferPercent.Load() / 100
}

// ScaleLimit lowers a share of the initial memory limit in proportion to the current one.
func (b *Budget) ScaleLimit(size int64) int64 {
	if b == nil {
		return size
	}
	return size * b.limitPercent.Load() / 100
}

// AddCache calls resize with ScaleBuffer(size) whenever that changes, for as long as cache is reachable.
func AddCache[Cache any](b *Budget, cache *Cache, size int64, resize func(cache *Cache, size int64)) {
	if b == nil {
		return
	}
	pointer := weak.Make(cache)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.resizers = append(b.resizers, func() bool {
		current := pointer.Value()
		if current != nil {
			resize(current, b.ScaleBuffer(size))
		}
		return current != nil
	})
}

// NeedsMeasurement reports whether the last FitHeap holds requests back, and so must be repeated in time.
func (b *Budget) NeedsMeasurement() bool { return b.hasShortage.Load() }

// GetCapacity returns the bytes that requests may hold.
func (b *Budget) GetCapacity() int64 { return b.capacity.Load() }

// GetUsedSize returns the bytes that requests hold.
func (b *Budget) GetUsedSize() int64 { return b.usedSize.Load() }

// Account is one holder's part of a Budget. It is thread-safe. A nil Account has no limit.
type Account struct {
	budget *Budget
	// copyCount converts the sizes of the account to those of the budget.
	copyCount, guaranteedSize int64
	usedSize                  atomic.Int64
	isOverdraft               bool
	// largeRequestTime is when TryAdmitLarge last returned true. It requires the mutex of the largeRequestLimiter.
	largeRequestTime time.Time
}

// NewAccount returns an account whose bytes each take copyCount bytes of memory. It may hold guaranteedSize even if the budget is exhausted.
func (b *Budget) NewAccount(copyCount, guaranteedSize int64) *Account {
	if b == nil {
		return nil
	}
	return &Account{budget: b, copyCount: copyCount, guaranteedSize: guaranteedSize}
}

// GetLimit returns the size up to which the account may grow now. At that size, it equals the free part of the budget.
func (a *Account) GetLimit() int64 {
	if a == nil {
		return math.MaxInt64
	}
	freeSize := (a.budget.capacity.Load() - a.budget.usedSize.Load()) / a.copyCount
	return max((freeSize+a.usedSize.Load())/2, a.guaranteedSize)
}

// CanAddAfter reports whether size bytes fit after pendingSize, which the caller has yet to add.
func (a *Account) CanAddAfter(pendingSize, size int64) bool {
	return a == nil || a.canAddTo(a.usedSize.Load()+pendingSize, size)
}

func (a *Account) canAddTo(usedSize, size int64) bool {
	if usedSize+size <= a.guaranteedSize || usedSize+size <= a.GetLimit() || usedSize == 0 && a.allowsSingleRequest(size) {
		return true
	}
	a.RecordShortage()
	return false
}

// CanOverdraw reports whether the other accounts leave half of the memory for requests free. One request may then exceed GetLimit.
func (a *Account) CanOverdraw() bool {
	return a == nil || a.budget.usedSize.Load()-a.usedSize.Load()*a.copyCount < a.budget.spareSize.Load()/2
}

// RecordShortage follows a refusal that GetLimit may have caused.
func (a *Account) RecordShortage() {
	if a != nil && a.budget.isReduced.Load() {
		a.budget.hasShortage.Store(true)
	}
}

// TryAdd adds size bytes if they fit.
func (a *Account) TryAdd(size int64) bool {
	if a == nil {
		return true
	}
	for {
		usedSize := a.usedSize.Load()
		if !a.canAddTo(usedSize, size) {
			return false
		} else if a.usedSize.CompareAndSwap(usedSize, usedSize+size) {
			a.budget.usedSize.Add(size * a.copyCount)
			return true
		}
	}
}

// Add counts size bytes whether or not they fit. A negative size releases them.
func (a *Account) Add(size int64) {
	if a != nil && size != 0 {
		a.usedSize.Add(size)
		if a.budget.usedSize.Add(size * a.copyCount); a.isOverdraft {
			a.budget.largeRequests.overdraftSize.Add(size * a.copyCount)
		}
	}
}
