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
// its client to read values, and keeps its steps meanwhile. It also reserves in mixed or prompt, and so cannot exhaust total.
// The last quarter of its share is for clients that read promptly; see writeReservation.promptSize.
type writeBudget struct {
	total, mixed, prompt memorybudget.Semaphore
	totalSize            int64
}

func newWriteBudget(mixedSize int64) *writeBudget {
	totalSize := mixedSize + mixedSize/4
	return &writeBudget{
		total: semaphore.NewWeighted(totalSize), totalSize: totalSize,
		mixed: semaphore.NewWeighted(mixedSize - mixedSize/4), prompt: semaphore.NewWeighted(mixedSize / 4),
	}
}

// writeReservation covers the writes of one batch. Without a budget, it never refuses.
type writeReservation struct {
	budget       *writeBudget
	writeCount   int
	reservedSize int64
	isMixed      bool
	// promptSize is the part of reservedSize from writeBudget.prompt, and at most promptLimit.
	// That doubles after each batch that was refused memory, and is zero after one that has waited for its client.
	promptSize, promptLimit        int64
	wasRefused, hasWaitedForClient bool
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
		} else if r.isMixed && !r.tryReserveMixed(chunkSize) {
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
	r.isMixed = r.isMixed || r.reservedSize == 0 || r.tryReserveMixed(r.reservedSize)
	return r.isMixed
}

func (r *writeReservation) tryReserveMixed(size int64) bool {
	if r.budget.mixed.TryAcquire(size) {
		return true
	} else if r.wasRefused = r.promptSize+size > r.promptLimit || !r.budget.prompt.TryAcquire(size); !r.wasRefused {
		r.promptSize += size
	}
	return !r.wasRefused
}

func (r *writeReservation) releaseMemory() {
	if r.reservedSize > 0 {
		if r.budget.total.Release(r.reservedSize); r.isMixed {
			r.budget.mixed.Release(r.reservedSize - r.promptSize)
			r.budget.prompt.Release(r.promptSize)
		}
	}
	promptLimit := r.promptLimit
	if r.hasWaitedForClient {
		promptLimit = 0
	} else if r.wasRefused {
		promptLimit = max(promptLimit, 2*int64(r.writeCount)*writeMemorySize, responsebudget.MaxUnreservedKeyCount*writeMemorySize)
	}
	*r = writeReservation{budget: r.budget, isCompact: r.isCompact, promptLimit: promptLimit}
}
