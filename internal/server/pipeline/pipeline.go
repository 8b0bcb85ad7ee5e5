// Package pipeline runs the commands that a node forwards for one caller, and delivers their results in order.
//
// A command has one step for each key. A step waits only for the earlier steps of its key, so each has its own outcome.
// A value for which there is no memory is dropped and read again, so the later steps of its key wait until it is pinned or delivered.
// A read that would wait for its range or the bucket moves to a lane with its own window, so it delays no other.
// With an Output, a write also waits until that has space for the replies of all earlier commands.
package pipeline

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// maxPooledStepCount keeps the steps of a very long command out of the pool.
const maxPooledStepCount = 8192

// maxSpareStepCount replaces maxPooledStepCount while the heap is above its target.
const maxSpareStepCount = 8

// Options configures a Pipeline. Router, Account, Windows, BucketWindow, MaxValuesSize and Deliver are required.
type Options struct {
	Router  *router.Router
	Account *responsebudget.Account
	// Reservation, if set, covers the keys and values of the only command, and the caller releases it.
	Reservation *responsebudget.Reservation
	// PinBudget, if set, covers the values that are pinned, of which this pipeline may have MaxPinnedSize bytes.
	PinBudget     *semaphore.Weighted
	MaxPinnedSize int
	Windows       *Windows
	BucketWindow  *router.BucketWindow
	// MaxValuesSize bounds the values of one command. The steps from the first that exceeds it get OversizeResponse.
	MaxValuesSize    int
	OversizeResponse kv.Response
	// Timeout bounds each step from its start. The deadline of Run's context bounds all steps together.
	Timeout time.Duration
	// IsReadFailureShared skips the remaining reads of a command once one is unavailable. Each window would otherwise take one Timeout.
	IsReadFailureShared bool
	// UnknownKeys, if set, collects the keys of writes with an unknown outcome, whose writes later pipelines then refuse.
	UnknownKeys *KeySet
	// Failures, if set, collects the failures that the steps of later pipelines share.
	Failures *FailureSet
	// Stalls, if set, collects the ranges and objects that time out, for which the steps of later pipelines wait only briefly.
	Stalls *StallSet
	// GetStopDeadline returns zero until the node stops. Steps end by that time; see also IsStopGraceOver.
	GetStopDeadline func() time.Time
	// IsAbandoned, if set, reports whether the caller has stopped waiting. Authorize then refuses its steps.
	IsAbandoned func() bool
	// Authorize is called concurrently, for as long as a step lasts. A request that it has allowed may be denied later only
	// together with all other reads or all other writes, or after the result of GetRightsVersion has changed.
	Authorize        func(request *kv.Request) error
	GetRightsVersion func() uint64
	// Deliver gets the steps of each command in order. Flush is called when the next command is slow.
	Deliver func(steps []*Step)
	Flush   func()
	// Output, if set, receives the replies that Deliver writes.
	Output Output

	// skipsLaterLanes fails the reads that would wait.
	skipsLaterLanes bool
}

type stepState uint8

const (
	stateBlocked stepState = iota // by the previous step of its key
	stateReady
	stateDeferred // to a later lane
	stateInFlight
	stateDone
)

// Step is one operation of a command.
type Step struct {
	router.Operation
	// ValueSize is set even if the command keeps no values.
	ValueSize int
	// OmitsMessage is set in the first step of a command if Output has space only for the code of its failure.
	OmitsMessage bool

	command *command
	index   int
	keyHash uint64
	// next is the following step of the key.
	next *Step
	// source is the first get of the key in the command, which may be this step. copyCount steps within the limit have it as theirs.
	source    *Step
	copyCount int
	// keptSize is the size of the value that the step has or has dropped, and reservedSize the memory for all its copies.
	keptSize, reservedSize int
	failures               *keyFailures
	// startTime is set only in the later lanes.
	startTime time.Time
	object    *objectQueue
	startTick int32
	state     stepState
	lane      laneKind
	// hasResult is set once the first attempt has ended, isInWindow while the window counts a write, and isFinal once next may start.
	hasResult, isInWindow, isFinal bool
	// isLastAttempt is set for a read that has timed out in the queue of laneRetry, and gets one more attempt in laneFirst.
	isLastAttempt bool
	// isOverdue is set while an attempt in laneBucket has left the window.
	isOverdue bool
	// isPinned is set once the value is covered by PinBudget, and so is never dropped.
	isPinned bool
	// expectedSize, if hasExpectedSize is set, is the size of the key's value after the step unless another caller writes it.
	// With only followsWrite, it covers the key's conditional writes, but not the value that they may leave in place.
	hasExpectedSize, followsWrite bool
	expectedSize                  int
}

type command struct {
	pipeline    *Pipeline
	index       int
	steps       []*Step
	keepsValues bool
	// hasStarted is set once a step has been submitted.
	hasStarted  bool
	reservation *responsebudget.Reservation
	// readFailure, if set, is the response of the reads that have not started.
	readFailure *kv.Response
	pinnedSize  int
	// probedReads, in a command of addSizeProbe, has the read whose size each step estimates.
	probedReads []*Step
	// literalSize is the sum of AddLiteral, and admittedSize the space that the command has in Output.
	literalSize, admittedSize int
	// valuesSize is the known size of the values of the first limitIndex steps.
	valuesSize, limitIndex int
	// Of the steps that are their own source, pendingCount are not done, and unattemptedCount of those have had no result.
	pendingCount, unattemptedCount int
	// hasYielded is set once the pipeline has dropped its values because this command is slow.
	hasYielded, hasWaitFailed bool
	// isCold is set once a step of a long command has entered laneBucket. isBackpressured is set while such a command
	// waits for memory before it reads on, since it has dropped a value from the bucket.
	isCold, isBackpressured bool
	// progressTime is when a cold command last got a value from the bucket, or the memory to continue.
	progressTime time.Time
}

// Pipeline is used by one goroutine: New, AddCommand, Run and Close.
type Pipeline struct {
	options   Options
	commands  []*command // the elements beyond its length are reused, as are those of steps
	steps     []*Step
	lastSteps map[uint64]*Step // by the hash of the key; a collision only orders independent steps
	submitted []*router.Operation
	wakeup    chan struct{}
	timer     *time.Timer
	// addedReadCount excludes the gets that follow a get of their key.
	addedReadCount int
	hasWrites      bool
	// unsizedReads is the input of the next addSizeProbe.
	unsizedReads []*Step
	// atomicKeys has the hashes of all keys of the atomic writes, and atomicSize their bytes.
	atomicKeys map[uint64]bool
	atomicSize int

	// mutex guards the fields below, and the commands and steps during Run.
	mutex sync.Mutex
	ready stepHeap
	runState
}

var (
	hashSeed  = maphash.MakeSeed()
	pipelines sync.Pool
)

// New returns an empty Pipeline.
func New(options Options) *Pipeline {
	p, _ := pipelines.Get().(*Pipeline)
	if p == nil || p.hasExcessSteps(options.Account) {
		p = &Pipeline{lastSteps: map[uint64]*Step{}, wakeup: make(chan struct{}, 1)}
	}
	p.options, p.addedReadCount, p.unsizedReads = options, 0, nil
	p.atomicSize, p.hasWrites = 0, false
	clear(p.atomicKeys)
	return p
}

// hasExcessSteps reports whether p must not be reused. No budget counts the spare steps of a pooled pipeline, and each
// of 1,000 waiting connections could hold thousands.
func (p *Pipeline) hasExcessSteps(account *responsebudget.Account) bool {
	return cap(p.steps) > maxSpareStepCount && account.IsHeapAboveTarget()
}

// GetStepCount returns the number of steps of all commands.
func (p *Pipeline) GetStepCount() int { return len(p.steps) }

// HasWrites reports whether any command is a write.
func (p *Pipeline) HasWrites() bool { return p.hasWrites }

// extendSlice appends an element, and reuses the one beyond the slice's length if there is one.
func extendSlice[Element any](elements *[]*Element) *Element {
	index := len(*elements)
	if *elements = slices.Grow(*elements, 1)[:index+1]; (*elements)[index] == nil {
		(*elements)[index] = new(Element)
	}
	return (*elements)[index]
}

// AddCommand adds a command that sends request for each key. Unless keepsValues is set, its steps have only a ValueSize.
func (p *Pipeline) AddCommand(request kv.Request, keys [][]byte, keepsValues bool) {
	p.hasWrites = p.hasWrites || request.Kind.IsWrite()
	if len(p.unsizedReads) > 0 && request.Kind.IsWrite() {
		p.addSizeProbe()
	}
	if request.Kind == kv.KindAtomic {
		p.addAtomicKeys(&request)
	}
	c, firstIndex := p.appendCommand(len(keys), keepsValues), len(p.steps)
	for index, key := range keys {
		s := p.appendStep(c, index)
		s.Request = request
		s.Request.Key, s.keyHash = key, maphash.Bytes(hashSeed, key)
		last := p.lastSteps[s.keyHash]
		s.setExpectedSize(last)
		isRepeatedGet := last != nil && isSameGet(last, s)
		if !isRepeatedGet && !request.Kind.IsWrite() {
			p.addedReadCount++
		}
		if isRepeatedGet && last.command == c {
			s.source = last
		} else {
			if p.lastSteps[s.keyHash] = s; last != nil {
				last.next = s
				p.recordUnsizedRead(s)
			} else {
				p.markReady(s)
			}
			c.pendingCount++
		}
		s.source.copyCount++
	}
	c.steps, c.unattemptedCount = p.steps[firstIndex:], c.pendingCount
}

func (p *Pipeline) appendCommand(keyCount int, keepsValues bool) *command {
	c := extendSlice(&p.commands)
	*c = command{pipeline: p, index: len(p.commands) - 1, keepsValues: keepsValues, limitIndex: keyCount, reservation: p.options.Reservation}
	return c
}

func (p *Pipeline) appendStep(c *command, index int) *Step {
	s := extendSlice(&p.steps)
	s.command, s.index, s.source, s.Completer = c, index, s, (*stepCompleter)(s)
	return s
}

// AddLiteral counts size bytes that Deliver sends after the reply of the last command.
func (p *Pipeline) AddLiteral(size int) { p.commands[len(p.commands)-1].literalSize += size }

func isSameGet(x, y *Step) bool {
	return x.Request.Kind == kv.KindGet && y.Request.Kind == kv.KindGet && bytes.Equal(x.Request.Key, y.Request.Key)
}

// Close invalidates the pipeline and its steps. The values of the responses stay valid.
func (p *Pipeline) Close() {
	if len(p.steps) > maxPooledStepCount || p.hasExcessSteps(p.options.Account) {
		return
	}
	for _, s := range p.steps {
		delete(p.lastSteps, s.keyHash)
		*s = Step{}
	}
	p.options, p.commands, p.steps, p.ready = Options{}, p.commands[:0], p.steps[:0], p.ready[:0]
	pipelines.Put(p)
}

// stepHeap has the ready steps by command. Within a command, first attempts precede repeated reads.
type stepHeap []*Step

func (h *stepHeap) Len() int      { return len(*h) }
func (h *stepHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *stepHeap) Push(s any)    { *h = append(*h, s.(*Step)) }

func (h *stepHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h *stepHeap) Less(i, j int) bool {
	switch x, y := (*h)[i], (*h)[j]; {
	case x.command != y.command:
		return x.command.index < y.command.index
	case x.hasResult != y.hasResult:
		return y.hasResult
	default:
		return x.index < y.index
	}
}
