package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

const (
	// recordInterval is the number of writes after which a generator records the queued results.
	recordInterval = 256
	// A write's tag holds its index in pendingWrites.writes and, with hasRegisterBit, its register index.
	hasRegisterBit     = 1 << 31
	registerIndexShift = 32
)

type pendingWrite struct {
	record       record
	ticket       writeTicket
	intendedTime time.Duration
	isSampled    bool
	role         reportRole
}

// writeResult is an outcome that the ledger has and the window's statistics do not.
type writeResult struct {
	window         *window
	finishTime     time.Duration
	writeIndex     uint32
	isAcknowledged bool
}

// pendingWrites holds one generator's writes until their results are recorded. One goroutine receives all results of
// a node, so it only updates the ledger and leaves the statistics to the generator (journal/client-path.md).
type pendingWrites struct {
	// writes is never reallocated. An element belongs to addPending, then finishWrite, then recordResults.
	writes []pendingWrite
	_      [64]byte // Each group of fields has its own cache line.

	addedCount   uint32 // Only the generator's goroutine uses it.
	mutex        sync.Mutex
	usedCount    uint32
	freeIndexes  []uint32
	spareResults []writeResult
	_            [64]byte

	resultMutex    sync.Mutex
	results        []writeResult
	completedCount atomic.Int64
	_              [64]byte
}

func (g *generator) addPending(write pendingWrite) (tag uint64) {
	p := &g.pending
	if p.addedCount++; p.addedCount%recordInterval == 0 {
		g.recordResults()
	}
	p.mutex.Lock()
	index := p.usedCount
	if last := len(p.freeIndexes) - 1; last >= 0 {
		index, p.freeIndexes = p.freeIndexes[last], p.freeIndexes[:last]
	} else {
		p.usedCount++
	}
	p.mutex.Unlock()
	if p.writes[index] = write; write.record.kind == kindHistory {
		return uint64(index)
	}
	return uint64(write.ticket.registerIndex)<<registerIndexShift | hasRegisterBit | uint64(index)
}

func (g *generator) finishWrite(result client.WriteResult) {
	p, index := &g.pending, uint32(result.Tag%hasRegisterBit)
	if result.Tag&hasRegisterBit != 0 {
		g.checker.ledger.prefetchRegister(uint32(result.Tag >> registerIndexShift))
		write := &p.writes[index]
		if write.role != 0 {
			*write = g.finishAtomicReport(*write, result)
		}
		if write.record.kind != kindHistory {
			g.checker.ledger.finishWrite(write.ticket, classifyWriteError(result.Err))
		}
	}
	if result.Err != nil {
		g.failedOperations.addFailure(g.checker.appendKey(nil, p.writes[index].record), result.Err)
	}
	finished := writeResult{g.window.Load(), g.getElapsed(), index, result.Err == nil}
	p.resultMutex.Lock()
	p.results = append(p.results, finished)
	p.resultMutex.Unlock()
	p.completedCount.Add(1)
}

// recordResults adds the queued results to their windows and to the read-back sample. It is thread-safe.
func (g *generator) recordResults() {
	p := &g.pending
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.resultMutex.Lock()
	results := p.results
	p.results, p.spareResults = p.spareResults[:0], results
	p.resultMutex.Unlock()
	for _, result := range results {
		if w := result.window; w != nil {
			prefetch.AcquireValue(&w.stalls[g.getRangeIndex(p.writes[result.writeIndex].record.meter)])
		}
	}
	for _, result := range results {
		write := &p.writes[result.writeIndex]
		if result.isAcknowledged && write.isSampled {
			g.addToSample(write.record)
		}
		if w := result.window; w != nil {
			w.recordPut(g.index, g.getRangeIndex(write.record.meter), write.intendedTime, result.finishTime, result.isAcknowledged)
		}
		p.freeIndexes = append(p.freeIndexes, result.writeIndex)
	}
}

// flushWrites waits for the results of all writes and records them.
func (g *generator) flushWrites(ctx context.Context) {
	_ = g.writer.Flush(ctx) // finishWrite has logged each failure.
	g.recordResults()
}
