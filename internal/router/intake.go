package router

import "sync"

// intake takes the operations for a ready connection. It has its own mutex, so that submitters do not wait while frames are encoded and decoded.
type intake struct {
	mutex      sync.Mutex
	operations []*Operation
	isOpen     bool
	// wakeCount is the length at which the sender is due, or zero if something else wakes it.
	wakeCount int
}

// addOperation reports whether the intake is open, and whether to wake the sender.
func (i *intake) addOperation(operation *Operation) (isAdded, needsSender bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isOpen {
		i.operations = append(i.operations, operation)
	}
	return i.isOpen, len(i.operations) == i.wakeCount
}

// exchangeBuffer returns the added operations and keeps spare. It also opens or closes the intake.
func (i *intake) exchangeBuffer(spare []*Operation, isOpen bool) []*Operation {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	operations := i.operations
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
