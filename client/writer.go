package client

import (
	"cmp"
	"container/list"
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	defaultMaxPending      = 1 << 18
	defaultMaxPendingBytes = 128 << 20
	defaultWriteTimeout    = 30 * time.Second
)

// WriterOptions configures a Writer. A field that is zero or negative has its default.
type WriterOptions struct {
	// OnResult is called once for each write that the Writer accepted. It runs concurrently on the goroutines that receive responses,
	// so it must be quick and must not call the Client or the Writer.
	OnResult func(WriteResult)
	// MaxPending bounds the writes without a result. The default is 262,144.
	MaxPending int
	// MaxPendingBytes bounds their keys and values. The default is 128 MiB.
	MaxPendingBytes int
	// Timeout bounds the retries of each write. The default is 30 seconds.
	// Until Close, it restarts while an unsent write waits behind others that succeed, as on a slow link or for a busy key, unless a node is overloaded.
	Timeout time.Duration
}

// WriteResult is the outcome of one asynchronous write.
type WriteResult struct {
	// Key is valid only until OnResult returns.
	Key []byte
	// Tag is the argument of the call.
	Tag uint64
	// Err is nil if the write is durable, and otherwise one of the errors of Client.Put.
	Err error
	// AtomicResult is zero unless the call was WriteAtomically.
	AtomicResult
}

// Writer sends writes without waiting for their results. It is safe for concurrent use.
//
// Writes of one key take effect in the order of the calls, unless one ends with ErrOutcomeUnknown. Writes of different keys have no order.
// While a key has a write in flight, its later writes wait; then only the newest is sent, and all of them get its result.
// Conditional and atomic writes are never left out in that way, and puts with one RequireNewer condition do not wait for each other.
//
// While many writes are pending, a small one may wait up to 8 ms to share a frame with others. Flush ends that wait.
type Writer struct {
	router  *router.Router
	options WriterOptions
	keySeed maphash.Seed
	renewal *router.DeadlineRenewal

	mutex        sync.Mutex
	writes       writeTable
	pendingCount int
	pendingBytes int
	sequence     uint64
	released     chan struct{} // not nil while a caller waits for capacity
	wakeCount    int           // the pendingCount at which released is closed
	wakeTimer    *time.Timer   // not nil once capacity is free for a waiting caller
	waitingSizes list.List     // of the callers that wait for capacity, oldest first
	flushes      []*flush
	firstErr     error // since the last Flush
	isClosed     bool
	// deferrableCount is the number of further writes that may wait for others. See shouldDefer.
	deferrableCount int
	// unsent holds the unblocked writes while isSubmitting is set.
	unsent       []*router.Operation
	isSubmitting bool
}

type pendingWrite struct {
	operation router.Operation
	writer    *Writer
	buffer    []byte // the key, then the value
	keyHash   uint64
	tag       uint64
	sequence  uint64
	// predecessor is the write that this one waits for, and successor the newest write that waits for this one.
	predecessor, successor *pendingWrite
	// superseded lists, newest first, the writes that this one overwrites before they are sent.
	superseded *pendingWrite
	isReleased bool
	lock       keyLock
}

// flush is a Flush call that waits for the writes up to a sequence.
type flush struct {
	sequence       uint64
	remainingCount int
	finished       chan struct{}
	// firstErr is the flush's own copy, since a concurrent Flush clears the Writer's.
	firstErr error
}

// wakeDivisor sets the fraction of the pending writes that must finish before a blocked caller continues.
const wakeDivisor = 64

// maxWakeDelay bounds how long a caller stays blocked below the limits, if the other pending writes are stalled.
const maxWakeDelay = 5 * time.Millisecond

// NewWriter returns a Writer that shares the client's connections.
func (c *Client) NewWriter(options WriterOptions) *Writer {
	options.MaxPending = cmp.Or(max(options.MaxPending, 0), defaultMaxPending)
	options.MaxPendingBytes = cmp.Or(max(options.MaxPendingBytes, 0), defaultMaxPendingBytes)
	options.Timeout = cmp.Or(max(options.Timeout, 0), defaultWriteTimeout)
	return &Writer{router: c.router, options: options, keySeed: maphash.MakeSeed(), renewal: &router.DeadlineRenewal{Timeout: options.Timeout}}
}

// Put starts to set the value of key, and copies both. It blocks only while the writer is at a limit, until ctx ends.
// If it returns an error, the write had no effect and gets no result. Otherwise the result carries tag.
func (w *Writer) Put(ctx context.Context, key, value []byte, tag uint64) error {
	return w.startWrite(ctx, kv.KindPut, key, value, tag)
}

// Delete is like Put, but removes key.
func (w *Writer) Delete(ctx context.Context, key []byte, tag uint64) error {
	return w.startWrite(ctx, kv.KindDelete, key, nil, tag)
}

func (w *Writer) startWrite(ctx context.Context, kind kv.Kind, key, value []byte, tag uint64) error {
	request := kv.Request{Kind: kind, Key: key, Value: value}
	if err := request.Validate(); err != nil {
		return newInvalidArgumentError(err)
	}
	keyHash, size := maphash.Bytes(w.keySeed, key), len(key)+len(value)

	w.mutex.Lock()
	if err := w.waitForCapacity(ctx, size); err != nil {
		w.mutex.Unlock()
		return convertError(ctx, err)
	}
	write := w.writes.takeUnused(keyHash)
	buffer := append(append(slices.Grow(write.buffer[:0], size), key...), value...)
	request.Key, request.Value = buffer[:len(key):len(key)], buffer[len(key):]
	*write = pendingWrite{
		operation: router.Operation{Request: request, Deadline: time.Now().Add(w.options.Timeout), Renewal: w.renewal, Completer: write},
		writer:    w, buffer: buffer, keyHash: keyHash, tag: tag, sequence: w.addPending(size),
	}
	previous := w.writes.replaceNewest(write)
	if previous != nil {
		if write.predecessor = previous; !previous.isLock() {
			write.predecessor = cmp.Or(previous.predecessor, previous)
		}
		write.superseded, write.predecessor.successor = write.predecessor.successor, write
	}
	write.operation.IsDeferrable = previous == nil && w.shouldDefer(size)
	w.mutex.Unlock()
	if previous == nil {
		w.router.Submit(&write.operation)
	}
	return nil
}

// shouldDefer reports whether the newest write may wait for others: the caller has recently had many writes pending,
// and the limits are far. It requires the mutex.
func (w *Writer) shouldDefer(size int) bool {
	const minPendingCount, memoryCount, maxSize = 16, 64, 4 << 10
	if w.deferrableCount = max(w.deferrableCount-1, 0); w.pendingCount >= minPendingCount {
		w.deferrableCount = memoryCount
	}
	return w.deferrableCount > 0 && size <= maxSize && w.pendingCount < w.options.MaxPending/2 && w.pendingBytes < w.options.MaxPendingBytes/2
}

// addPending returns the sequence of a new write. It requires the mutex.
func (w *Writer) addPending(size int) uint64 {
	w.sequence++
	w.pendingCount++
	w.pendingBytes += size
	return w.sequence
}

// waitForCapacity requires the mutex, which it releases while it waits.
func (w *Writer) waitForCapacity(ctx context.Context, size int) error {
	var waiter *list.Element
	for !w.isClosed && !w.hasCapacity(size, waiter) {
		if waiter == nil {
			waiter = w.waitingSizes.PushBack(size)
		}
		if ctx.Err() != nil {
			if waiter == w.waitingSizes.Front() {
				w.wakeCallers()
			}
			w.waitingSizes.Remove(waiter)
			return kv.NewError(kv.StatusRetry, "the writer has %d pending writes of %d bytes", w.pendingCount, w.pendingBytes)
		}
		if w.released == nil {
			w.released, w.wakeCount = make(chan struct{}), w.pendingCount-1-w.pendingCount/wakeDivisor
		}
		released := w.released
		w.mutex.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
		}
		w.mutex.Lock()
	}
	if waiter != nil {
		w.waitingSizes.Remove(waiter)
	}
	if w.isClosed {
		return kv.NewError(kv.StatusRetry, "the writer is closed")
	}
	return nil
}

// hasCapacity keeps room for the caller that has waited longest, since small writes would otherwise take each freed byte.
// waiter is the caller's own element of waitingSizes, or nil. It requires the mutex.
func (w *Writer) hasCapacity(size int, waiter *list.Element) bool {
	count, byteCount := w.pendingCount, w.pendingBytes
	if oldest := w.waitingSizes.Front(); oldest != nil && oldest != waiter {
		count, byteCount = count+1, byteCount+oldest.Value.(int)
	}
	return count == 0 || count < w.options.MaxPending && byteCount+size <= w.options.MaxPendingBytes
}

// CompleteOperation implements router.Completer.
func (p *pendingWrite) CompleteOperation(operation *router.Operation) {
	w, err := p.writer, convertError(context.Background(), operation.Response.GetError())
	oldest := p.reverseSuperseded()
	for write := oldest; write != nil && w.options.OnResult != nil; write = write.superseded {
		w.options.OnResult(WriteResult{Key: write.operation.Request.Key, Tag: write.tag, Err: err})
	}

	w.mutex.Lock()
	ready := p.unblockSuccessor(make([]*router.Operation, 0, 1), operation)
	w.recordError(err)
	for write := oldest; write != nil; write = write.superseded {
		w.removePending(write.sequence, len(write.buffer))
		w.writes.releaseWrite(write)
	}
	w.unlockAndSubmit(ready)
}

// recordError requires the mutex.
func (w *Writer) recordError(err error) {
	if err != nil {
		w.firstErr = cmp.Or(w.firstErr, err)
		for _, flush := range w.flushes {
			flush.firstErr = cmp.Or(flush.firstErr, err)
		}
	}
}

// unlockAndSubmit ends the completion of a write, which has unblocked those in ready. It releases the mutex.
func (w *Writer) unlockAndSubmit(ready []*router.Operation) {
	if w.pendingCount == 0 {
		w.writes.releaseExcessMemory()
	}
	// Waking a blocked caller for every single result would keep it and this goroutine contending for the mutex.
	if w.released != nil && w.pendingCount <= w.wakeCount {
		w.wakeCallers()
	} else if w.released != nil && w.wakeTimer == nil {
		w.wakeTimer = time.AfterFunc(maxWakeDelay, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.wakeCallers()
		})
	}
	// One goroutine submits at a time. Submit may complete a write, so a long queue of expired ones would otherwise recurse.
	if w.unsent = append(w.unsent, ready...); len(w.unsent) > 0 && !w.isSubmitting {
		for w.isSubmitting = true; len(w.unsent) > 0; {
			ready, w.unsent = append(ready[:0], w.unsent...), slices.Delete(w.unsent, 0, len(w.unsent))
			w.mutex.Unlock()
			for _, operation := range ready {
				w.router.Submit(operation)
			}
			w.mutex.Lock()
		}
		w.isSubmitting = false
	}
	w.mutex.Unlock()
}

// wakeCallers requires the mutex.
func (w *Writer) wakeCallers() {
	if w.released != nil {
		close(w.released)
	}
	if w.wakeTimer != nil {
		w.wakeTimer.Stop()
	}
	w.released, w.wakeTimer = nil, nil
}

// reverseSuperseded turns the list that starts at p into the order of the calls, and returns its new head.
func (p *pendingWrite) reverseSuperseded() (oldest *pendingWrite) {
	for write := p; write != nil; {
		next := write.superseded
		write.superseded, oldest = oldest, write
		write = next
	}
	return oldest
}

// removePending undoes addPending. It requires the mutex.
func (w *Writer) removePending(sequence uint64, size int) {
	w.pendingCount--
	w.pendingBytes -= size
	for _, flush := range w.flushes {
		if sequence <= flush.sequence {
			if flush.remainingCount--; flush.remainingCount == 0 {
				close(flush.finished)
			}
		}
	}
}

// Flush waits until every write that was accepted before the call has had its result, and returns the first error of any write
// since the last Flush that returned before this one began. If ctx ends first, it returns ErrOutcomeUnknown and the writes continue.
func (w *Writer) Flush(ctx context.Context) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	current := &flush{sequence: w.sequence, remainingCount: w.pendingCount, firstErr: w.firstErr}
	if w.pendingCount > 0 {
		current.finished = make(chan struct{})
		w.flushes, w.deferrableCount = append(w.flushes, current), 0
		w.mutex.Unlock()
		w.router.SendDeferred()
		select {
		case <-current.finished:
		case <-ctx.Done():
		}
		w.mutex.Lock()
		w.flushes = slices.DeleteFunc(w.flushes, func(f *flush) bool { return f == current })
		if current.remainingCount > 0 {
			return convertError(ctx, kv.NewError(kv.StatusUnknown, "%d writes are still pending", current.remainingCount))
		}
	}
	w.firstErr = nil
	return current.firstErr
}

// Close refuses further writes and then flushes, which WriterOptions.Timeout bounds.
// Writes that are still queued then fail, so call Flush first to wait for a longer backlog.
func (w *Writer) Close() error {
	w.mutex.Lock()
	w.isClosed = true
	w.renewal.StopRenewals(time.Now())
	w.wakeCallers()
	w.mutex.Unlock()
	return w.Flush(context.Background())
}
