package server

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// maxSmallMessageSize is the size up to which a message never waits behind larger ones.
	maxSmallMessageSize = 128 << 10
	// inputCopyCount covers the HTTP/2 frames of a message and their contiguous copy.
	inputCopyCount = 2
	// These set the shares of the memory limit of the pools for fast streams, and of that for slow ones.
	inputPoolDivisor, slowInputPoolDivisor = 32, 4
	// slowInputTimeout bounds the wait for the slow pool, whose holders take as long as their links.
	slowInputTimeout = 10 * time.Minute

	inputCheckInterval = 25 * time.Millisecond
	// While others wait for its pool, a stream whose progress is below minFastProgress in slowCheckCount checks is slow.
	// One whose progress is below minInputProgress in stallCheckCount checks is closed.
	minFastProgress, slowCheckCount   = 256 << 10, 2
	minInputProgress, stallCheckCount = 32 << 10, 120
	// So is a slow one that keeps memory of a fast pool for overflowCheckCount checks, since the slow pool is full.
	overflowCheckCount = 10
)

// inputQueue separates the waiters of a pool. The queues take turns, since each slow sender keeps the pool until it is
// recognized, and is not recognized after it has connected again.
type inputQueue uint8

const (
	// queueFast is for a stream whose last message above maxSmallMessageSize has arrived quickly.
	queueFast inputQueue = iota
	// The other streams have a queue for each power of two of the message's size, up to that of kv.MaxValueSize.
	queueFirstSize
	inputQueueCount = queueFirstSize + 6
)

func selectSizeQueue(size int64) inputQueue {
	return min(queueFirstSize+inputQueue(bits.Len64(uint64(size/(2*maxSmallMessageSize)))), inputQueueCount-1)
}

// inputPool bounds the messages of routers' streams from the arrival of their length until they are decoded. That depends
// on no range or bucket, so a connection can wait for it. The session then admits or refuses each request.
type inputPool struct {
	memory   memorybudget.Semaphore
	capacity int64
	timeout  time.Duration
	// The holder of each turn waits for memory.
	turns [inputQueueCount]*semaphore.Weighted

	mutex sync.Mutex
	// heldSizes has the bytes of each stream.
	heldSizes    map[*streamInput]int64
	waiterCount  int
	isMonitoring bool
}

// inputPools keeps messages from waiting for larger ones, or for those on slow links.
type inputPools struct{ small, large, slow *inputPool }

func newInputPools(budget *memorybudget.Budget, scheduler sched.Scheduler, memoryLimit int64) inputPools {
	newPool := func(divisor, copyCount, guaranteedSize int64, timeout time.Duration) *inputPool {
		capacity := max(memoryLimit/divisor, kv.MaxValueSize) + 2*maxSmallMessageSize
		memory := budget.NewGuaranteedSemaphore(scheduler, copyCount, capacity, guaranteedSize)
		pool := &inputPool{memory: memory, capacity: capacity, timeout: timeout, heldSizes: map[*streamInput]int64{}}
		for queue := range pool.turns {
			pool.turns[queue] = semaphore.NewWeighted(1)
		}
		return pool
	}
	// Even a refusal needs the message.
	const guaranteedSize = kv.MaxValueSize + maxSmallMessageSize
	return inputPools{
		small: newPool(inputPoolDivisor, inputCopyCount, 0, transferTimeout),
		large: newPool(inputPoolDivisor, inputCopyCount, guaranteedSize, transferTimeout),
		// A slow message is only frames for nearly all of its time.
		slow: newPool(slowInputPoolDivisor, 1, guaranteedSize, slowInputTimeout),
	}
}

// waitForMemory reports false after the pool's timeout, or once ctx has ended.
func (p *inputPool) waitForMemory(ctx context.Context, size int64, queue inputQueue) bool {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	if p.turns[queue].Acquire(ctx, 1) != nil {
		return false
	}
	defer p.turns[queue].Release(1)
	return p.memory.Acquire(ctx, size) == nil
}

// acquireMemory blocks until size bytes are free, or reports false as waitForMemory does.
func (p *inputPool) acquireMemory(input *streamInput, size int64, queue inputQueue) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isAcquired := p.waiterCount == 0 && p.memory.TryAcquire(size)
	if !isAcquired {
		if p.waiterCount++; !p.isMonitoring {
			p.isMonitoring = true
			go p.monitorHolders()
		}
		p.mutex.Unlock()
		input.connection.isWaitingForMemory.Store(true)
		isAcquired = p.waitForMemory(input.waitContext, size, queue)
		input.connection.isWaitingForMemory.Store(false)
		p.mutex.Lock()
		p.waiterCount--
	}
	if isAcquired {
		p.heldSizes[input] += size
	}
	return isAcquired
}

func (p *inputPool) tryAcquireMemory(input *streamInput, size int64) bool {
	if !p.memory.TryAcquire(size) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.heldSizes[input] += size
	return true
}

func (p *inputPool) releaseMemory(input *streamInput, size int64) {
	p.memory.Release(size)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.heldSizes[input] -= size; p.heldSizes[input] == 0 {
		delete(p.heldSizes, input)
	}
}

// progressMeter counts checks instead of time, which also passes while the process is paused.
type progressMeter struct {
	progress   int64
	checkCount int
}

// countChecks returns the number of checks since progress last grew by minProgress.
func (m *progressMeter) countChecks(progress, minProgress int64) int {
	if m.checkCount++; progress-m.progress >= minProgress {
		*m = progressMeter{progress: progress}
	}
	return m.checkCount
}

// monitorHolders runs while any stream waits.
func (p *inputPool) monitorHolders() {
	type meters struct{ speed, stall progressMeter }
	for previous := map[*streamInput]meters{}; ; time.Sleep(inputCheckInterval) {
		p.mutex.Lock()
		p.isMonitoring = p.waiterCount > 0
		hasWaiters, holders := p.isMonitoring, slices.Collect(maps.Keys(p.heldSizes))
		if p.mutex.Unlock(); !hasWaiters {
			return
		}
		current := map[*streamInput]meters{}
		for _, input := range holders {
			progress := input.progress.Load()
			m, isKnown := previous[input]
			if !isKnown {
				m.speed.progress, m.stall.progress = progress, progress
			} else if m.stall.countChecks(progress, minInputProgress) == stallCheckCount {
				input.connection.Abort()
			} else if count := m.speed.countChecks(progress, minFastProgress); count >= slowCheckCount && !input.leaveFastPool(p) && count == overflowCheckCount {
				input.connection.Abort()
			}
			current[input] = m
		}
		previous = current
	}
}
