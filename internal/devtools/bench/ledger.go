package bench

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

const ledgerStripeCount = 1024

// writeOutcome is what the client reported for a write.
type writeOutcome uint8

const (
	outcomeAcknowledged writeOutcome = iota
	outcomeRefused                   // The write had no effect.
	outcomeUnknown                   // The write may take effect at any later time.
)

// register summarizes all writes to one key in 12 bytes.
//
// Concurrent writes to a key may take effect in either order, so a read need not return the highest acknowledged
// version. A version is provably overwritten once it had completed before another write started, and that write has
// been acknowledged.
type register struct {
	// issued is the highest version sent.
	issued version
	// completed is the highest version such that it and all lower versions have an outcome.
	completed version
	// floor is the lowest version that is not provably overwritten. It is read without the stripe's mutex: a scan reads
	// hundreds, and would delay the writes that the generator times.
	floor atomic.Uint32
}

// writeTicket describes a write in flight.
type writeTicket struct {
	registerIndex uint32
	version       version
	// floor becomes the register's floor when the write is acknowledged.
	floor version
}

type writeID struct {
	registerIndex uint32
	version       version
}

// ledgerStripe guards every register whose index is congruent to its own, and holds their rare cases.
type ledgerStripe struct {
	mutex sync.Mutex
	// completedEarly holds the writes that completed while a lower version was in flight.
	completedEarly map[writeID]struct{}
	// failed holds the writes that were not acknowledged, by register.
	failed map[uint32]map[version]writeOutcome
	_      [40]byte // One stripe per cache line.
}

// ledger records what was sent and acknowledged for each mutable key. It is safe for concurrent use.
type ledger struct {
	registers []register
	stripes   [ledgerStripeCount]ledgerStripe
}

func newLedger(registerCount uint32) *ledger {
	l := &ledger{registers: make([]register, registerCount)}
	for index := range l.stripes {
		l.stripes[index].completedEarly = map[writeID]struct{}{}
		l.stripes[index].failed = map[uint32]map[version]writeOutcome{}
	}
	return l
}

func (l *ledger) lockRegister(registerIndex uint32) (*ledgerStripe, *register) {
	stripe := &l.stripes[registerIndex%ledgerStripeCount]
	stripe.mutex.Lock()
	return stripe, &l.registers[registerIndex]
}

func (l *ledger) prefetchRegister(registerIndex uint32) {
	prefetch.AcquireValue(&l.stripes[registerIndex%ledgerStripeCount].mutex)
	prefetch.AcquireValue(&l.registers[registerIndex])
}

// beginWrite allocates the next version. Call it before the write is sent.
func (l *ledger) beginWrite(registerIndex uint32) writeTicket {
	l.prefetchRegister(registerIndex)
	stripe, r := l.lockRegister(registerIndex)
	defer stripe.mutex.Unlock()
	r.issued++
	return writeTicket{registerIndex: registerIndex, version: r.issued, floor: r.completed + 1}
}

// finishWrite records a write's outcome. Call it after the client has returned that outcome.
func (l *ledger) finishWrite(ticket writeTicket, outcome writeOutcome) {
	stripe, r := l.lockRegister(ticket.registerIndex)
	defer stripe.mutex.Unlock()
	if outcome == outcomeAcknowledged {
		r.floor.Store(max(r.floor.Load(), uint32(ticket.floor)))
	} else {
		if stripe.failed[ticket.registerIndex] == nil {
			stripe.failed[ticket.registerIndex] = map[version]writeOutcome{}
		}
		stripe.failed[ticket.registerIndex][ticket.version] = outcome
	}

	if ticket.version != r.completed+1 {
		stripe.completedEarly[writeID{ticket.registerIndex, ticket.version}] = struct{}{}
		return
	}
	for r.completed++; r.completed < r.issued; r.completed++ {
		next := writeID{ticket.registerIndex, r.completed + 1}
		if _, isCompleted := stripe.completedEarly[next]; !isCompleted {
			break
		}
		delete(stripe.completedEarly, next)
	}
}

// getFloor returns the lowest version that a read may return. Call it before the read is sent.
func (l *ledger) getFloor(registerIndex uint32) version {
	return version(l.registers[registerIndex].floor.Load())
}

// checkVersion fails if a read that started at floor, and has now returned, may not observe the given version.
func (l *ledger) checkVersion(registerIndex uint32, floor, observed version) error {
	stripe, r := l.lockRegister(registerIndex)
	defer stripe.mutex.Unlock()
	outcome := stripe.failed[registerIndex][observed]
	switch {
	case observed > r.issued:
		return fmt.Errorf("read returned version %d, but the last version sent is %d", observed, r.issued)
	case outcome == outcomeRefused:
		return fmt.Errorf("read returned version %d, whose write was refused", observed)
	case observed < floor && outcome != outcomeUnknown:
		return fmt.Errorf("stale read: returned version %d, expected at least %d", observed, floor)
	}
	return nil
}

// isAnyVisible reports whether checkVersion would accept some version for which isMatch is true.
func (l *ledger) isAnyVisible(registerIndex uint32, floor version, isMatch func(version) bool) bool {
	stripe, r := l.lockRegister(registerIndex)
	defer stripe.mutex.Unlock()
	failed := stripe.failed[registerIndex]
	for candidate := floor; candidate <= r.issued; candidate++ {
		if failed[candidate] != outcomeRefused && isMatch(candidate) {
			return true
		}
	}
	for candidate, outcome := range failed {
		if outcome == outcomeUnknown && isMatch(candidate) {
			return true
		}
	}
	return false
}
