package feedapi

import (
	"sync"

	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
)

const (
	// initialResponseSize is about that of a full page.
	initialResponseSize = 1 << 20
	// maxUndroppedSize is the size up to which a response is always kept.
	maxUndroppedSize = 16 << 10
)

// MemoryBudget bounds the responses that several consumers have requested or received ahead of their callers.
// One consumer gets at most half of it, and each can exceed it by one response. It is thread-safe.
type MemoryBudget struct {
	limit   int
	account *memorybudget.Account

	mutex sync.Mutex
	used  int
}

// NewMemoryBudget takes the limit in bytes.
func NewMemoryBudget(limit int) *MemoryBudget { return NewMemoryBudgetWithin(nil, limit) }

// NewMemoryBudgetWithin is NewMemoryBudget for responses that must also fit nodeBudget, unless that is nil.
func NewMemoryBudgetWithin(nodeBudget *memorybudget.Budget, limit int) *MemoryBudget {
	// A response exists as a frame, as changes and as a gRPC message.
	const copyCount = 3
	return &MemoryBudget{limit: limit, account: nodeBudget.NewPoolAccount(copyCount, int64(limit))}
}

// memoryAccount is one consumer's part of a budget, whose mutex guards it. A nil budget allows everything.
type memoryAccount struct {
	budget *MemoryBudget
	// expectedSize is reserved for each call. It follows the largest of the recent responses.
	used, expectedSize int
	// largeCount is the number of reservations with isLarge.
	largeCount int
}

// reservation is the memory of one call.
type reservation struct {
	size int
	// isLarge is set while a response above maxUndroppedSize is kept.
	isLarge, isReleased bool
}

func (a *memoryAccount) hasRoom(size int) bool {
	return a.budget.used+size <= a.budget.limit && a.used+size <= a.budget.limit/2 && a.budget.account.CanAddAfter(0, int64(size))
}

func (a *memoryAccount) resize(r *reservation, size int) {
	a.budget.account.Add(int64(size - r.size))
	a.budget.used, a.used, r.size = a.budget.used+size-r.size, a.used+size-r.size, size
}

// tryReserve precedes a call, and always succeeds if that isRequired for progress.
func (a *memoryAccount) tryReserve(r *reservation, isRequired bool) bool {
	if a.budget == nil {
		return true
	}
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if !isRequired && !a.hasRoom(a.expectedSize) {
		return false
	}
	a.resize(r, a.expectedSize)
	return true
}

// admitResponse returns false if the response must be dropped, and requested again.
func (a *memoryAccount) admitResponse(r *reservation, size int) bool {
	if a.budget == nil {
		return true
	}
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if size > 0 {
		a.expectedSize = max(size, a.expectedSize-a.expectedSize/16)
	}
	if a.resize(r, 0); r.isReleased || size > maxUndroppedSize && a.largeCount > 0 && !a.hasRoom(size) {
		return false
	}
	if r.isLarge = size > maxUndroppedSize; r.isLarge {
		a.largeCount++
	}
	a.resize(r, size)
	return true
}

// release may be repeated, and may precede the response.
func (a *memoryAccount) release(r *reservation) {
	if a.budget == nil {
		return
	}
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if r.isLarge {
		a.largeCount--
	}
	a.resize(r, 0)
	r.isLarge, r.isReleased = false, true
}
