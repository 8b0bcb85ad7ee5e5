package router

import (
	"sync"
	"time"
)

// intake takes the operations for a ready connection. It has its own mutex, so that submitters do not wait while frames are encoded and decoded.
type intake struct {
	mutex      sync.Mutex
	operations []*Operation
	deferred   deferral
	isOpen     bool
	// wakeCount is the length at which the sender is due, or zero if something else wakes it.
	wakeCount int
}

// addOperation reports whether the intake is open, and whether to wake the sender.
func (i *intake) addOperation(operation *Operation) (isAdded, needsSender bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isDeferrable := operation.IsDeferrable
	switch operation.IsDeferrable = false; {
	case !i.isOpen:
		return false, false
	case isDeferrable:
		return true, i.deferred.addOperation(operation)
	}
	i.operations = append(i.operations, operation)
	return true, len(i.operations) == i.wakeCount
}

// releaseDeferred moves the deferred operations to the others, and reports whether there were any.
func (i *intake) releaseDeferred() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	previousCount := len(i.operations)
	i.operations = i.deferred.releaseOperations(i.operations)
	return len(i.operations) > previousCount
}

// releaseIfDue returns when the deferred operations that remain are due, or zero.
func (i *intake) releaseIfDue(now time.Time) time.Time {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if dueTime := i.deferred.getDueTime(now); dueTime.IsZero() || now.Before(dueTime) && dueTime.Sub(now) <= maxDeferralPeriod {
		return dueTime
	}
	i.deferred.adaptPeriod()
	i.operations = i.deferred.releaseOperations(i.operations)
	return time.Time{}
}

// exchangeBuffer returns the added operations and keeps spare. It also opens or closes the intake.
// Closing releases the deferred operations.
func (i *intake) exchangeBuffer(spare []*Operation, isOpen bool) []*Operation {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	operations := i.operations
	if !isOpen {
		operations = i.deferred.releaseOperations(operations)
	}
	i.operations, i.isOpen = spare, isOpen
	return operations
}

// requestWakeup asks for a wake-up at count operations, and reports whether there already are that many.
func (i *intake) requestWakeup(count int) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.wakeCount = count
	return len(i.operations) >= count
}

func (i *intake) isAccepting() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.isOpen
}
