package diskbudget

const (
	// unsharedShift sets the fraction of the limit that an Admitter may admit before it tells the others.
	unsharedShift = 14
	// tailDivisor gives the share of a member's limit that its leader's unapplied entries may take.
	tailDivisor = 16
)

// Admitter reserves space for the log entries of one worker, write by write, since one batch can be larger than the
// whole disk. It is not thread-safe.
type Admitter struct {
	budget *Budget
	// The current batch has admitted both, and the budget knows of sharedBytes.
	sharedBytes, unsharedBytes int64
}

// NewAdmitter returns an Admitter for one worker.
func (b *Budget) NewAdmitter() Admitter { return Admitter{budget: b} }

// AdmitProposal reserves space for a client's write, and reports whether there is any.
func (a *Admitter) AdmitProposal(byteCount int64) bool { return a.admitEntry(byteCount, peakLevel) }

// AdmitAppend reserves space for a leader's entry, and reports whether there is any.
func (a *Admitter) AdmitAppend(byteCount int64) bool {
	return a.admitEntry(byteCount, peakLevel+margin)
}

// AdmitInherited reserves space for an entry of an earlier term that AdmitAppend keeps refusing.
// followsUnapplied is set if the replica already holds entries that wait for this one.
func (a *Admitter) AdmitInherited(byteCount int64, followsUnapplied bool) bool {
	usage := a.budget.MeasureUsage()
	if canHold := followsUnapplied && usage.canHoldInherited(byteCount); !canHold && !usage.fitsBallast(a.unsharedBytes+byteCount) {
		return false
	}
	a.reserveEntry(byteCount)
	return true
}

func (a *Admitter) admitEntry(byteCount, level int64) bool {
	b := a.budget
	limit, admittedBytes := b.GetLimit(), b.admittedBytes.Load()+a.unsharedBytes
	peakBytes := b.fileBytes.Load() + sumPromisedBytes(b.reservedBytes.Load(), admittedBytes, b.unappliedBytes.Load())
	// Without the cap, the largest value would never fit a disk of a dozen MiB, and a range that needs it would stop.
	neededBytes := min(admittedCopyCount*byteCount, limit/3)
	expectedBytes := peakBytes - b.overlapBytes.Load()
	isAtLevel := 100*expectedBytes >= limit*level
	isTooLarge := 100*(expectedBytes+neededBytes) > limit*(peakLevel+margin)
	needsSpares := 100*(peakBytes+neededBytes) > limit*maxPeakLevel
	if isAtLevel || isTooLarge || needsSpares {
		b.refusedBytes.Store(max(neededBytes, 1))
		b.refusal.setDuration(b.shortageDuration)
		return false
	}
	a.reserveEntry(byteCount)
	return true
}

func (a *Admitter) reserveEntry(byteCount int64) {
	b := a.budget
	// Updating the sum that all workers share costs more than a small write.
	if a.unsharedBytes += byteCount; a.unsharedBytes > b.GetLimit()>>unsharedShift {
		b.admittedBytes.Add(a.unsharedBytes)
		a.sharedBytes, a.unsharedBytes = a.sharedBytes+a.unsharedBytes, 0
	}
}

// HasTailSpace reports whether a member with the given limit could store this node's unapplied entries and more.
// A limit of zero is unknown.
func (a *Admitter) HasTailSpace(memberLimit int64) bool {
	tailBytes := a.budget.unappliedBytes.Load() + a.budget.admittedBytes.Load() + a.unsharedBytes
	return memberLimit == 0 || tailBytes <= memberLimit/tailDivisor
}

// SettleBatch replaces the batch's reservations by the growth of the unapplied logs, once its entries are in the WAL.
func (a *Admitter) SettleBatch(logGrowth int64) {
	if b := a.budget; a.sharedBytes != 0 || logGrowth != 0 {
		b.recordFiles(b.measureFiles())
		b.unappliedBytes.Add(logGrowth)
		b.admittedBytes.Add(-a.sharedBytes)
	}
	a.sharedBytes, a.unsharedBytes = 0, 0
}
