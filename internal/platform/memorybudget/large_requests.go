package memorybudget

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxUnboundedSize is the memory of the largest request that an empty account can take whatever the heap's size.
	maxUnboundedSize = 1 << 20
	// The ceiling of the live heap lies ceilingPercent of the way from the target to the soft limit. The rest is for the
	// copies that admitted requests have yet to make, and for garbage.
	ceilingPercent = 25
	// A small limit has minCeilingDistance instead, up to half of the way, so that one large request fits above the target.
	minCeilingDistance = 16 << 20
	// Requests may hold unpacedSize whatever the heap's size, so a few callers are served at full speed even if other
	// memory keeps the heap above the ceiling. It fits one largest read with its reservations for serving and forwarding.
	unpacedSize = 26 << 20
	// The interval between the large requests above the ceiling grows between these as the heap nears the soft limit.
	minLargeRequestInterval, maxLargeRequestInterval = 200 * time.Millisecond, 2 * time.Second
	// It is doubled for an account that has had one within priorityInterval, so that those that poll do not exclude those that refuse.
	priorityInterval = 3 * time.Second
)

// largeRequestLimiter bounds the requests that exceed the limits of their accounts. A node has about 20 accounts that
// could each take a value of the largest size.
type largeRequestLimiter struct {
	// capacity is the Budget's used size at which the heap would reach the ceiling.
	capacity, interval atomic.Int64
	// overdraftSize is the memory of the accounts from NewOverdraftAccount.
	overdraftSize atomic.Int64

	mutex         sync.Mutex
	admissionTime time.Time
}

// fitHeap takes the usedSize of the Budget at the measurement.
func (l *largeRequestLimiter) fitHeap(softLimit, targetSize, liveSize, usedSize int64) {
	distance := softLimit - targetSize
	ceiling := targetSize + max(distance/100*ceilingPercent, min(minCeilingDistance, distance/2))
	l.capacity.Store(max(ceiling-liveSize+usedSize, unpacedSize))
	excessPercent := min(max(liveSize-ceiling, 0)*100/(softLimit-ceiling), 100)
	l.interval.Store(int64(minLargeRequestInterval) + int64(maxLargeRequestInterval-minLargeRequestInterval)/100*excessPercent)
}

// GetLargeRequestInterval returns the least time between two large requests above the heap's ceiling.
func (b *Budget) GetLargeRequestInterval() time.Duration {
	return time.Duration(b.largeRequests.interval.Load())
}

// NewOverdraftAccount returns an account for Add, whose holders have passed TryAdmitLarge and need further large requests
// to finish. Its bytes can delay those, but never exclude them.
func (b *Budget) NewOverdraftAccount(copyCount int64) *Account {
	account := b.NewAccount(copyCount, 0)
	if account != nil {
		account.isOverdraft = true
	}
	return account
}

// allowsSingleRequest reports whether an empty account may exceed its limit.
func (a *Account) allowsSingleRequest(size int64) bool {
	b, memorySize := a.budget, size*a.copyCount
	usedSize := b.usedSize.Load() - b.largeRequests.overdraftSize.Load()
	return memorySize <= maxUnboundedSize ||
		(!b.IsAboveTarget() || usedSize+min(memorySize, usedSize) <= b.maxCapacity.Load()) && a.TryAdmitLarge(size)
}

// TryAdmitLarge reports whether a request of size bytes may begin although it exceeds GetLimit. The caller adds them.
// Those above the heap's ceiling are paced instead of refused, since other memory may keep the heap there.
func (a *Account) TryAdmitLarge(size int64) bool {
	if a == nil {
		return true
	}
	limiter := &a.budget.largeRequests
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	now, interval := a.budget.scheduler.Now(), a.budget.GetLargeRequestInterval()
	if now.Sub(a.largeRequestTime) < priorityInterval {
		interval *= 2
	}
	if a.budget.usedSize.Load()+size*a.copyCount > limiter.capacity.Load() && now.Sub(limiter.admissionTime) < interval {
		a.RecordShortage()
		return false
	}
	limiter.admissionTime, a.largeRequestTime = now, now
	return true
}
