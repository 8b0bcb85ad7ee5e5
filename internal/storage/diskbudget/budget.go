package diskbudget

import (
	"sync/atomic"
	"time"
)

// maxPassingPeakDuration keeps a peak that does not pass from stopping a catch-up.
const maxPassingPeakDuration = 3 * time.Second

// countdown is the time for which an event still counts. It follows no clock, so a clock that jumps cannot prolong it.
type countdown struct{ remaining atomic.Int64 }

func (c *countdown) setDuration(duration time.Duration) { c.remaining.Store(int64(duration)) }

func (c *countdown) isRunning() bool { return c.remaining.Load() > 0 }

func (c *countdown) advanceTime(elapsed time.Duration) {
	if remaining := c.remaining.Load(); remaining > 0 {
		c.remaining.CompareAndSwap(remaining, remaining-int64(elapsed))
	}
}

// Budget holds a node's limit and reservations. Its methods are thread-safe.
type Budget struct {
	measureFiles     func() Files
	shortageDuration time.Duration

	// These are the fields of Usage.
	limit, capacity, backlogBytes, evictableBytes, overheadBytes atomic.Int64
	admittedBytes, unappliedBytes, reservedBytes, refusedBytes   atomic.Int64
	deniedBytes                                                  atomic.Int64
	// These are from the last MeasureUsage, which is too slow for each write.
	fileBytes, overlapBytes       atomic.Int64
	state                         atomic.Uint32
	hasReserve, isNearPassingPeak atomic.Bool

	shortages                                            [OutOfSpace + 1]countdown
	refusal, denial, upload, bucketResponse, passingPeak countdown
}

// New returns a budget without a limit yet. Refused work must be retried within shortageDuration.
func New(measureFiles func() Files, shortageDuration time.Duration) *Budget {
	return &Budget{measureFiles: measureFiles, shortageDuration: shortageDuration}
}

// SetLimit sets the effective disk limit.
func (b *Budget) SetLimit(byteCount int64) { b.limit.Store(byteCount) }

// SetCapacity sets the limit that the file system alone imposes.
func (b *Budget) SetCapacity(byteCount int64) { b.capacity.Store(byteCount) }

// GetLimit returns the effective disk limit.
func (b *Budget) GetLimit() int64 { return b.limit.Load() }

// SetTierUsage reports how the hot data divides, which takes a scan of all replicas.
func (b *Budget) SetTierUsage(backlogBytes, evictableBytes int64) {
	b.backlogBytes.Store(backlogBytes)
	b.evictableBytes.Store(evictableBytes)
	files := b.measureFiles()
	b.overheadBytes.Store(max(files.TableBytes+files.MemtableBytes-backlogBytes-evictableBytes, 0))
}

// MeasureUsage returns the current usage, and makes admission and GetState follow it.
func (b *Budget) MeasureUsage() Usage {
	usage := Usage{
		Limit: b.GetLimit(), BacklogBytes: b.backlogBytes.Load(), EvictableBytes: b.evictableBytes.Load(), OverheadBytes: b.overheadBytes.Load(),
		AdmittedBytes: b.admittedBytes.Load(), UnappliedBytes: b.unappliedBytes.Load(),
		ReservedBytes: b.reservedBytes.Load(), Capacity: b.capacity.Load(), Files: b.measureFiles(),
	}
	if b.refusal.isRunning() {
		usage.RefusedBytes = b.refusedBytes.Load()
	}
	if b.denial.isRunning() {
		usage.DeniedBytes = b.deniedBytes.Load()
	}
	for state := range b.shortages {
		if b.shortages[state].isRunning() {
			usage.Shortage = State(state)
		}
	}
	b.recordFiles(usage.Files)
	b.state.Store(uint32(usage.GetState()))
	b.hasReserve.Store(usage.hasReserve())
	if !usage.isNearPassingPeak() {
		b.isNearPassingPeak.Store(false)
	} else if !b.isNearPassingPeak.Swap(true) {
		b.passingPeak.setDuration(maxPassingPeakDuration)
	}
	return usage
}

func (b *Budget) recordFiles(files Files) {
	b.fileBytes.Store(files.getTotalBytes())
	b.overlapBytes.Store(files.getOverlapBytes(b.GetLimit()))
}

// IsNearPassingPeak reports whether entries that can wait should, as of the last MeasureUsage.
func (b *Budget) IsNearPassingPeak() bool {
	return b.isNearPassingPeak.Load() && b.passingPeak.isRunning()
}

// HasReserve reports whether the node could still store writes as of the last MeasureUsage, with or without headroom.
func (b *Budget) HasReserve() bool { return b.hasReserve.Load() }

// GetState returns the state as of the last MeasureUsage.
func (b *Budget) GetState() State { return State(b.state.Load()) }

// ReportShortage raises the node to at least state for a while, after work lacked space that the sums do not show.
func (b *Budget) ReportShortage(state State) { b.shortages[state].setDuration(b.shortageDuration) }

// AdvanceTime lets the reported events expire.
func (b *Budget) AdvanceTime(elapsed time.Duration) {
	b.refusal.advanceTime(elapsed)
	b.denial.advanceTime(elapsed)
	b.upload.advanceTime(elapsed)
	b.passingPeak.advanceTime(elapsed)
	b.bucketResponse.advanceTime(elapsed)
	for state := range b.shortages {
		b.shortages[state].advanceTime(elapsed)
	}
}

// ReserveOptional promises space to work that can wait, and so must not delay writes.
func (b *Budget) ReserveOptional(byteCount int64) bool {
	return b.reserveSpace(byteCount, (*Usage).canHoldOptionalWork)
}

// ReserveSnapshot promises space to a snapshot whose installation will free replacedBytes.
func (b *Budget) ReserveSnapshot(byteCount, replacedBytes int64) bool {
	isReserved := b.reserveSpace(byteCount, func(usage *Usage) bool { return usage.canHoldSnapshot(byteCount, replacedBytes) })
	if !isReserved {
		b.recordDenial(byteCount)
	}
	return isReserved
}

// recordDenial makes the spares give way to the next attempt of a reservation.
func (b *Budget) recordDenial(byteCount int64) {
	b.deniedBytes.Store(byteCount)
	b.denial.setDuration(b.shortageDuration)
}

// ReserveReplacement promises up to maxBytes to a file whose completion frees about as much, and returns the promised bytes.
func (b *Budget) ReserveReplacement(maxBytes int64) int64 {
	usage := b.MeasureUsage()
	byteCount := min(maxBytes, usage.getShare(peakLevel+margin)-usage.getPeakBytes())
	if byteCount < maxBytes {
		b.recordDenial(maxBytes)
	}
	if byteCount <= 0 || !b.ReserveSnapshot(byteCount, byteCount) {
		return 0
	}
	return byteCount
}

func (b *Budget) reserveSpace(byteCount int64, isAcceptable func(*Usage) bool) bool {
	b.reservedBytes.Add(byteCount)
	if usage := b.MeasureUsage(); byteCount > 0 && !isAcceptable(&usage) {
		b.ReleaseSpace(byteCount)
		return false
	}
	return true
}

// ReleaseSpace ends a reservation.
func (b *Budget) ReleaseSpace(byteCount int64) { b.reservedBytes.Add(-byteCount) }
