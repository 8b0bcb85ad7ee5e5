package resp

import (
	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

const (
	// writeMemorySize covers the state of a write of one key. Its key and value are in the input buffer.
	writeMemorySize = 1 << 10
	// maxWriteBudgetSize bounds that state for the mixed batches of all connections, as does 1/16 of the memory limit.
	maxWriteBudgetSize = 1 << 30
)

// writeBudget is separate from the pools for keys so that clients that only read cannot hold it.
// A mixed batch has a command other than an unconditional write of one key, so it can wait for the bucket or for
// its client to read values, and keeps its steps meanwhile. It reserves in both semaphores, and so cannot exhaust total.
type writeBudget struct {
	total, mixed memorybudget.Semaphore
	totalSize    int64
}

func newWriteBudget(mixedSize int64) *writeBudget {
	totalSize := mixedSize + mixedSize/4
	return &writeBudget{total: semaphore.NewWeighted(totalSize), totalSize: totalSize, mixed: semaphore.NewWeighted(mixedSize)}
}

// writeReservation covers the writes of one batch. Without a budget, it never refuses.
type writeReservation struct {
	budget       *writeBudget
	writeCount   int
	reservedSize int64
	isMixed      bool
	// isCompact lowers the number of unreserved writes to compactUnreservedCount.
	isCompact bool
}

// tryAddWrite always succeeds for the unreserved writes, so no write waits for another connection.
func (r *writeReservation) tryAddWrite() bool {
	const chunkLength = responsebudget.MaxUnreservedKeyCount
	const chunkSize = chunkLength * writeMemorySize
	unreservedCount := chunkLength
	if r.isCompact {
		unreservedCount = compactUnreservedCount
	}
	if r.budget != nil && r.writeCount >= unreservedCount && (r.writeCount-unreservedCount)%chunkLength == 0 {
		if !r.budget.total.TryAcquire(chunkSize) {
			return false
		} else if r.isMixed && !r.budget.mixed.TryAcquire(chunkSize) {
			r.budget.total.Release(chunkSize)
			return false
		}
		r.reservedSize += chunkSize
	}
	r.writeCount++
	return true
}

// tryMarkMixed always succeeds while reservedSize is zero.
func (r *writeReservation) tryMarkMixed() bool {
	r.isMixed = r.isMixed || r.reservedSize == 0 || r.budget.mixed.TryAcquire(r.reservedSize)
	return r.isMixed
}

func (r *writeReservation) releaseMemory() {
	if r.reservedSize > 0 {
		if r.budget.total.Release(r.reservedSize); r.isMixed {
			r.budget.mixed.Release(r.reservedSize)
		}
	}
	*r = writeReservation{budget: r.budget, isCompact: r.isCompact}
}
