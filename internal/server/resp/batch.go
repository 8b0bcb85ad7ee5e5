package resp

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/rpc"
)

const (
	// maxReplySize bounds the values that one batch holds before it writes them.
	maxReplySize = 128 << 20
	// maxBatchLength ends a batch, and bounds the steps in flight. Only gets also count toward the window, since a write's response is small.
	maxBatchLength = 4096
)

// step is one operation of a batch.
type step struct {
	operation router.Operation
	// round orders the steps: those of one round run concurrently, and no two of them write one key, or read and write it.
	round int
	// isValueNeeded is not set for a get that only tests for presence.
	isValueNeeded bool
}

// keyHistory is the last round that uses a key, and whether it writes the key.
type keyHistory struct {
	round   int
	isWrite bool
}

// batch collects and runs the operations of pipelined commands.
type batch struct {
	router   *router.Router
	timeout  time.Duration
	window   rpc.Window
	getCount int
	steps    []*step // in command order; the steps beyond its length are reused
	// histories is indexed by the hash of a key. A collision only orders two independent steps.
	histories map[uint64]keyHistory
	seed      maphash.Seed
	ordered   []*step
	submitted []*router.Operation
	inFlight  sync.WaitGroup
}

func newBatch(clusterRouter *router.Router, timeout time.Duration) *batch {
	return &batch{router: clusterRouter, timeout: timeout, window: rpc.NewWindow(), histories: map[uint64]keyHistory{}, seed: maphash.MakeSeed()}
}

// CompleteOperation implements router.Completer.
func (b *batch) CompleteOperation(*router.Operation) { b.inFlight.Done() }

func (b *batch) isFull() bool { return b.getCount >= int(b.window) || len(b.steps) >= maxBatchLength }

func (b *batch) addStep(request kv.Request, isValueNeeded bool) {
	hash, isWrite := maphash.Bytes(b.seed, request.Key), request.Kind.IsWrite()
	history, isUsed := b.histories[hash]
	if isUsed && (isWrite || history.isWrite) {
		history.round++
	}
	b.histories[hash] = keyHistory{round: history.round, isWrite: isWrite}
	if !isWrite {
		b.getCount++
	}
	index := len(b.steps)
	b.steps = slices.Grow(b.steps, 1)[:index+1]
	if b.steps[index] == nil {
		b.steps[index] = new(step)
	}
	*b.steps[index] = step{operation: router.Operation{Request: request, Completer: b}, round: history.round, isValueNeeded: isValueNeeded}
}

// runSteps gives every step its response.
func (b *batch) runSteps() {
	b.ordered = append(b.ordered[:0], b.steps...)
	slices.SortStableFunc(b.ordered, func(x, y *step) int { return cmp.Compare(x.round, y.round) })
	deadline, replySize := time.Now().Add(b.timeout), 0
	for remaining := b.ordered; len(remaining) > 0; {
		count, getCount := 0, 0
		for ; count < min(len(remaining), maxBatchLength) && getCount < int(b.window) && remaining[count].round == remaining[0].round; count++ {
			if remaining[count].operation.Request.Kind == kv.KindGet {
				getCount++
			}
		}
		size, hasFailed := b.runWindow(remaining[:count], getCount, deadline, replySize > maxReplySize)
		remaining, replySize = remaining[count:], replySize+size
		// Progress renews the timeout; an outage uses one timeout for the whole batch.
		if !hasFailed && len(remaining) > 0 {
			deadline = time.Now().Add(b.timeout)
		}
	}
}

// runWindow runs steps concurrently and returns the size of the values that it keeps.
func (b *batch) runWindow(steps []*step, getCount int, deadline time.Time, isReplyFull bool) (replySize int, hasFailed bool) {
	b.submitted = b.submitted[:0]
	for _, step := range steps {
		if step.isValueNeeded && isReplyFull {
			step.operation.Response = kv.Response{Status: kv.StatusInvalid, Message: fmt.Sprintf("the replies have more than %d bytes", maxReplySize)}
			continue
		}
		step.operation.Deadline = deadline
		b.submitted = append(b.submitted, &step.operation)
	}
	b.inFlight.Add(len(b.submitted))
	b.router.Submit(b.submitted...)
	b.inFlight.Wait()
	largestSize := 0
	for _, step := range steps {
		response := &step.operation.Response
		largestSize, hasFailed = max(largestSize, len(response.Value)), hasFailed || isFailure(response.Status)
		if !step.isValueNeeded {
			response.Value = nil
		}
		replySize += len(response.Value)
	}
	b.window.Adjust(getCount, largestSize)
	return replySize, hasFailed
}

func isFailure(status kv.Status) bool { return status > kv.StatusConditionFailed }

// clearSteps drops the steps and their references to requests and responses.
func (b *batch) clearSteps() {
	for _, step := range b.steps {
		step.operation.Request, step.operation.Response = kv.Request{}, kv.Response{}
	}
	if len(b.steps) > 2*maxBatchLength {
		b.steps, b.ordered, b.histories = nil, nil, map[uint64]keyHistory{}
	}
	b.steps, b.getCount = b.steps[:0], 0
	clear(b.histories)
}
