package router

import "time"

const (
	// The period of a connection is a power of two between these.
	minDeferralPeriod = time.Millisecond
	maxDeferralPeriod = 8 * time.Millisecond
	// The period doubles while its product with the size of a batch is below the first, and halves above the second.
	// It therefore falls with the square root of the rate, which balances the delay against the cost of a frame.
	minDeferralProduct = 64 * time.Millisecond
	maxDeferralProduct = 400 * time.Millisecond
	// maxDeferredCount operations leave at once.
	maxDeferredCount = 1024
)

// deferral holds a connection's deferrable operations until the clock reaches a multiple of its period.
// All connections, and clients with synchronized clocks, then send together. So one wake-up and one sync of a node
// serve its own writes and those that it follows (journal/wake-ups.md).
type deferral struct {
	operations []*Operation
	period     time.Duration
	// dueTime is zero until the sender has seen the operations.
	dueTime time.Time
}

// addOperation reports whether to wake the sender.
func (d *deferral) addOperation(operation *Operation) bool {
	d.operations = append(d.operations, operation)
	return len(d.operations) == 1 || len(d.operations) == maxDeferredCount
}

// getDueTime returns when to release the operations, or zero if there are none.
func (d *deferral) getDueTime(now time.Time) time.Time {
	switch {
	case len(d.operations) == 0:
		return time.Time{}
	case len(d.operations) >= maxDeferredCount:
		return now
	case d.dueTime.IsZero():
		d.period = max(d.period, minDeferralPeriod)
		// Adding the difference keeps the monotonic clock reading.
		d.dueTime = now.Add(d.period - now.Sub(now.Truncate(d.period)))
	}
	return d.dueTime
}

// adaptPeriod precedes the release of operations that are due.
func (d *deferral) adaptPeriod() {
	if product := d.period * time.Duration(len(d.operations)); product < minDeferralProduct {
		d.period = min(2*d.period, maxDeferralPeriod)
	} else if product > maxDeferralProduct {
		d.period /= 2
	}
}

// releaseOperations appends the operations to released.
func (d *deferral) releaseOperations(released []*Operation) []*Operation {
	released = append(released, d.operations...)
	clear(d.operations)
	d.operations, d.dueTime = d.operations[:0], time.Time{}
	return released
}

// SendDeferred ends the wait of all operations that were submitted with IsDeferrable.
func (r *Router) SendDeferred() {
	for _, connection := range r.listConnections() {
		if connection.intake.releaseDeferred() {
			connection.sendable.Notify()
		}
	}
}
