package responsebudget

import (
	"sync"
	"time"
)

// RefusalMessage explains the kv.StatusRetry of a read for whose response there was no memory in time.
const RefusalMessage = "the node's memory for responses is in use"

// Reservation is the memory of one response, or of one batch of them. AddValue may be called concurrently with itself.
type Reservation struct {
	account     *Account
	mutex       sync.Mutex
	holdings    [classCount]holding
	keys        keyHolding
	sendingSize int64
	// isCold puts all values of AddValue and TryAddValue in classCold.
	isCold bool
	// peakSize is the largest size that Reserve has granted or has waited for.
	peakSize int
}

// holding is a reservation's part of one class.
type holding struct {
	heldSize, usedSize, refusedSize int64
	// overdraftSize is the part of usedSize beyond heldSize.
	overdraftSize int64
	hasOverdraft  bool
}

// NewReservation returns an empty reservation, which may be used again after each Release.
func (a *Account) NewReservation() *Reservation { return &Reservation{account: a} }

// IsAbandoned implements kv.ResponseMemory.
func (r *Reservation) IsAbandoned() bool {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	return r.account.isClosed
}

// AddValue reserves memory for one more value without waiting. After false, the caller drops the value.
func (r *Reservation) AddValue(size int) bool {
	return size <= MaxUnreservedSize || r.addSize(r.selectValueClass(size), int64(size))
}

// TryAddValue is AddValue for a caller that will not wait for this size. The caller of AddValue or of an overdraft bounds the sum of its values.
func (r *Reservation) TryAddValue(size int, mayUseOverdraft bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return size <= MaxUnreservedSize || r.tryAddSize(r.selectValueClass(size), int64(size), mayUseOverdraft)
}

// Reserve is AddValue for a single read, whose memory is that of its largest block or of its result.
// isCold says that the read will wait for the bucket. A Reservation is used with only one of the two methods.
func (r *Reservation) Reserve(size int, isCold bool) bool {
	if size <= max(r.peakSize, MaxUnreservedSize) {
		return true
	}
	class := selectClass(size, isCold)
	if r.addSize(class, int64(size)-r.holdings[class].usedSize) {
		r.peakSize = size
		return true
	}
	r.holdings[class].refusedSize = int64(size)
	return false
}

// PrepareRepeat follows a read that failed because Reserve refused. It releases the memory, and returns a function
// that blocks until the refused size is reserved, or reports false at its deadline.
func (r *Reservation) PrepareRepeat() (waitForMemory func(deadline time.Time) bool) {
	refusedClass, size := classSmall, int64(0)
	for class := range classCount {
		if refusedSize := r.holdings[class].refusedSize; refusedSize > size {
			refusedClass, size = class, refusedSize
		}
	}
	if r.Release(); refusedClass != classSmall {
		// A scan reserves somewhat more for its page than for the block.
		size += MaxSmallSize
	}
	return func(deadline time.Time) bool {
		r.holdings[refusedClass].refusedSize, r.peakSize = size, int(size)
		return r.WaitForRefused(deadline) && r.addSize(refusedClass, size)
	}
}

// MarkCold releases the values of a batch that waits for the bucket. Its further values use memory for which no hot read waits.
func (r *Reservation) MarkCold() {
	r.ReleaseValues()
	r.isCold = true
}

func (r *Reservation) selectValueClass(size int) class {
	if r.isCold {
		return classCold
	}
	return selectClass(size, false)
}

func selectClass(size int, isCold bool) class {
	switch {
	case size <= MaxSmallSize:
		return classSmall
	case isCold:
		return classCold
	default:
		return classLarge
	}
}

func (r *Reservation) addSize(class class, size int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isAdded := r.tryAddSize(class, size, true)
	if !isAdded {
		r.holdings[class].refusedSize += size
	}
	return isAdded
}

func (r *Reservation) tryAddSize(class class, size int64, mayUseOverdraft bool) bool {
	h := &r.holdings[class]
	switch missingSize := h.usedSize + size - h.heldSize; {
	case missingSize <= 0 || h.hasOverdraft || r.holdings[classLarge].hasOverdraft:
	case r.account.tryAcquire(class, missingSize):
		h.heldSize += missingSize
	case mayUseOverdraft && h.heldSize > 0 && r.account.budget.tryAcquireOverdraft(class):
		h.hasOverdraft = true
	default:
		return false
	}
	h.usedSize += size
	if addedSize := h.usedSize - h.heldSize - h.overdraftSize; addedSize > 0 {
		r.account.budget.overdraftAccount.Add(addedSize)
		h.overdraftSize += addedSize
	}
	return true
}

// HasRefusals reports whether a size was refused since the last WaitForRefused.
func (r *Reservation) HasRefusals() bool {
	return r.holdings[classSmall].refusedSize+r.holdings[classLarge].refusedSize+r.holdings[classCold].refusedSize > 0
}

// WaitForRefused blocks until the refused sizes can be added, and reports false if deadline passes first.
func (r *Reservation) WaitForRefused(deadline time.Time) bool {
	isAcquired := true
	for class := range classCount {
		if h := &r.holdings[class]; h.refusedSize > 0 {
			isAcquired = isAcquired && r.extendHolding(class, deadline)
			h.refusedSize = 0
		}
	}
	return isAcquired
}

// extendHolding cannot deadlock: a holder of classLarge waits only for its overdraft, whose holder never waits.
func (r *Reservation) extendHolding(class class, deadline time.Time) bool {
	if r.holdings[classLarge].heldSize > 0 {
		return r.acquireOverdraft(classLarge, deadline)
	}
	h := &r.holdings[class]
	if h.heldSize == 0 {
		size := min(h.refusedSize, r.account.budget.accountCapacity)
		if !r.account.acquireSize(class, size, deadline) {
			return false
		}
		h.heldSize = size
	}
	return h.usedSize+h.refusedSize <= h.heldSize || r.acquireOverdraft(class, deadline)
}

func (r *Reservation) acquireOverdraft(class class, deadline time.Time) bool {
	h, b := &r.holdings[class], r.account.budget
	h.hasOverdraft = h.hasOverdraft || b.acquireOverdraft(class, deadline)
	return h.hasOverdraft
}

// beginSend records that the connection has accepted the response so far, and is given its next size bytes.
func (r *Reservation) beginSend(size int) {
	if !r.IsEmpty() {
		r.account.recordTransfer(r.sendingSize, int64(size))
		r.sendingSize = int64(size)
	}
}

// IsEmpty reports whether Release has nothing to do.
func (r *Reservation) IsEmpty() bool {
	return r.holdings == [classCount]holding{} && r.keys == keyHolding{}
}

// Release returns the memory to the budget.
func (r *Reservation) Release() {
	r.beginSend(0)
	r.releaseKeys()
	r.ReleaseValues()
	r.peakSize, r.isCold = 0, false
}

// ReleaseValues is Release for a batch that continues, and so keeps the memory of its keys.
func (r *Reservation) ReleaseValues() {
	for class := range classCount {
		h := &r.holdings[class]
		if h.heldSize > 0 {
			r.account.releaseSize(class, h.heldSize)
		}
		if h.hasOverdraft {
			r.account.budget.overdrafts[class].Release(1)
		}
		r.account.budget.overdraftAccount.Add(-h.overdraftSize)
		*h = holding{}
	}
}
