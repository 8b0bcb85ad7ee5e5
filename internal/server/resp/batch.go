package resp

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/responsebudget"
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
	// round orders the steps: those of one round run concurrently, and no two of their operations have one key.
	round int
	// commandIndex is the position of the step's command in the batch.
	commandIndex int
	// isValueNeeded is not set for a get that only tests for presence.
	isValueNeeded bool
	// source is an earlier get of the key whose response this get shares. Run concurrently, the later one could return
	// the older value. Sharing is linearizable because every command of a batch arrives before any of them runs.
	source *step
	group  *rpc.Group
}

// CompleteOperation implements router.Completer.
func (s *step) CompleteOperation(operation *router.Operation) {
	if !s.isValueNeeded {
		operation.Response.Value = nil
	}
	s.group.CompleteOperation(operation)
}

// batch collects and runs the operations of pipelined commands.
type batch struct {
	rpc.Group
	timeout  time.Duration
	window   rpc.Window
	getCount int
	steps    []*step // in command order; the steps beyond its length are reused
	// lastSteps has the last step without a source for each hash of a key. A collision only orders independent steps.
	lastSteps map[uint64]*step
	seed      maphash.Seed
	ordered   []*step
	submitted []*router.Operation
	// getStopDeadline returns zero until the node stops.
	getStopDeadline func() time.Time
}

func newBatch(clusterRouter *router.Router, account *responsebudget.Account, timeout time.Duration) *batch {
	return &batch{
		Group:   rpc.Group{Router: clusterRouter, Reservation: account.NewReservation()},
		timeout: timeout, window: rpc.NewWindow(), lastSteps: map[uint64]*step{}, seed: maphash.MakeSeed(),
		getStopDeadline: func() time.Time { return time.Time{} },
	}
}

func (b *batch) isFull() bool { return b.getCount >= int(b.window) || len(b.steps) >= maxBatchLength }

func (b *batch) addStep(request kv.Request, commandIndex int, isValueNeeded bool) {
	if request.Kind == kv.KindGet {
		b.getCount++
	}
	index := len(b.steps)
	b.steps = slices.Grow(b.steps, 1)[:index+1]
	if b.steps[index] == nil {
		b.steps[index] = new(step)
	}
	added, hash := b.steps[index], maphash.Bytes(b.seed, request.Key)
	*added = step{
		operation: router.Operation{Request: request, Completer: added}, commandIndex: commandIndex, isValueNeeded: isValueNeeded, group: &b.Group,
	}
	if last := b.lastSteps[hash]; last != nil && isSameGet(&last.operation.Request, &request) {
		added.round, added.source = last.round, last
		last.isValueNeeded = last.isValueNeeded || isValueNeeded
		return
	} else if last != nil {
		added.round = last.round + 1
	}
	b.lastSteps[hash] = added
}

func isSameGet(x, y *kv.Request) bool {
	return x.Kind == kv.KindGet && y.Kind == kv.KindGet && bytes.Equal(x.Key, y.Key)
}

// stoppingResponse is the result of an operation that could not start before the stop deadline.
var stoppingResponse = kv.Response{Status: kv.StatusRetry, Message: "the node is stopping"}

// limitDeadline returns the earlier of deadline and the stop deadline, and whether an operation may still start.
func (b *batch) limitDeadline(deadline time.Time) (_ time.Time, mayStart bool) {
	stopDeadline := b.getStopDeadline()
	if stopDeadline.IsZero() {
		return deadline, true
	} else if stopDeadline.Before(deadline) {
		deadline = stopDeadline
	}
	return deadline, time.Now().Before(stopDeadline)
}

// runSteps gives a response to every step of the first startedCount commands. The others are not executed, which only a stop causes.
// Rounds ignore the order of commands, so the commands before a started one must still run, or be refused.
func (b *batch) runSteps() (startedCount int) {
	b.ordered = append(b.ordered[:0], b.steps...)
	slices.SortStableFunc(b.ordered, func(x, y *step) int { return cmp.Compare(x.round, y.round) })
	deadline, replySize := time.Now().Add(b.timeout), 0
	for remaining := b.ordered; len(remaining) > 0; {
		if !b.getStopDeadline().IsZero() {
			remaining = slices.DeleteFunc(remaining, func(s *step) bool { return s.commandIndex >= startedCount })
		}
		count, getCount := 0, 0
		for ; count < min(len(remaining), maxBatchLength) && getCount < int(b.window) && remaining[count].round == remaining[0].round; count++ {
			if remaining[count].operation.Request.Kind == kv.KindGet {
				getCount++
			}
			startedCount = max(startedCount, remaining[count].commandIndex+1)
		}
		size, hasFailed := b.runWindow(remaining[:count], getCount, deadline, replySize > maxReplySize)
		remaining, replySize = remaining[count:], replySize+size
		// Progress renews the timeout; an outage uses one timeout for the whole batch.
		if !hasFailed && len(remaining) > 0 {
			deadline = time.Now().Add(b.timeout)
		}
	}
	return startedCount
}

// runWindow runs steps concurrently and returns the size of the values that it keeps.
func (b *batch) runWindow(steps []*step, getCount int, deadline time.Time, isReplyFull bool) (replySize int, hasFailed bool) {
	b.submitted = b.submitted[:0]
	deadline, mayStart := b.limitDeadline(deadline)
	for _, step := range steps {
		if !mayStart {
			step.operation.Response = stoppingResponse
		} else if step.isValueNeeded && isReplyFull {
			step.operation.Response = kv.Response{Status: kv.StatusInvalid, Message: fmt.Sprintf("the replies have more than %d bytes", maxReplySize)}
			step.source = nil
		} else if step.source == nil {
			b.submitted = append(b.submitted, &step.operation)
		}
	}
	b.RunOperations(context.Background(), b.submitted, deadline)
	largestSize := 0
	for _, step := range steps {
		response := &step.operation.Response
		if step.source != nil {
			*response = step.source.operation.Response
		}
		largestSize, hasFailed = max(largestSize, len(response.Value)), hasFailed || isFailure(response.Status)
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
	b.Reservation.Release()
	if len(b.steps) > 2*maxBatchLength {
		b.steps, b.ordered, b.lastSteps = nil, nil, map[uint64]*step{}
	}
	b.steps, b.getCount = b.steps[:0], 0
	clear(b.lastSteps)
}
