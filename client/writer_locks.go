package client

import (
	"bytes"
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// lockedWrite is a conditional or atomic write of a Writer. It neither supersedes another write nor is superseded,
// and is sent once it holds a keyLock on each of its keys.
type lockedWrite struct {
	operation     router.Operation
	writer        *Writer
	buffer        []byte
	tag, sequence uint64
	size          int
	locks         []*pendingWrite
	// blockedCount is the number of locks that wait for an earlier write.
	blockedCount int
}

var lockedWrites = sync.Pool{New: func() any { return new(lockedWrite) }}

// keyLock is the part of a pendingWrite that stands for lockedWrites in the queue of one key. Newest-wins puts
// commute, so consecutive ones share a lock and do not wait for each other.
type keyLock struct {
	// holderCount is zero if the pendingWrite is a plain put or delete.
	holderCount int32
	// sharedCondition is zero in an exclusive lock.
	sharedCondition kv.Condition
	// blocked lists the holders while the lock has a predecessor.
	blocked *[]*lockedWrite
}

func (p *pendingWrite) isLock() bool { return p.lock.holderCount > 0 }

// PutIf is like Put, but only if condition holds. Otherwise its result has ErrConditionFailed, which Flush does not report.
func (w *Writer) PutIf(ctx context.Context, key, value []byte, condition Condition, tag uint64) error {
	request, err := (&Write{Key: key, Value: value, Condition: condition}).newRequest()
	if err == nil {
		err = request.Validate()
	}
	if err != nil {
		return newInvalidArgumentError(err)
	}
	write := lockedWrites.Get().(*lockedWrite)
	write.buffer = slices.Grow(write.buffer[:0], request.GetDataSize())
	for _, field := range [...]*[]byte{&request.Key, &request.Value, &request.Expected} {
		write.buffer = append(write.buffer, *field...)
		*field = write.buffer[len(write.buffer)-len(*field):]
	}
	return w.startLockedWrite(ctx, write, &request, tag)
}

// WriteAtomically is like Put, but starts what Client.WriteAtomically does. It counts as one pending write and gets
// one result, with the first key. That may have ErrConditionFailed, which Flush does not report.
func (w *Writer) WriteAtomically(ctx context.Context, writes []Write, tag uint64) error {
	write := lockedWrites.Get().(*lockedWrite)
	request, err := newAtomicRequest(write.buffer, writes)
	if err != nil {
		return newInvalidArgumentError(err)
	}
	write.buffer = request.Value
	return w.startLockedWrite(ctx, write, &request, tag)
}

func (w *Writer) startLockedWrite(ctx context.Context, write *lockedWrite, request *kv.Request, tag uint64) error {
	*write = lockedWrite{
		operation: router.Operation{Request: *request, Renewal: w.renewal, Completer: write},
		writer:    w, buffer: write.buffer, tag: tag, size: request.GetDataSize(), locks: write.locks[:0],
	}
	w.mutex.Lock()
	if err := w.waitForCapacity(ctx, write.size); err != nil {
		w.mutex.Unlock()
		return convertError(ctx, err)
	}
	write.sequence, write.operation.Deadline = w.addPending(write.size), time.Now().Add(w.options.Timeout)
	cursor := request.OpenMutations()
	for cursor.Next() {
		w.acquireLock(write, cursor.Key, findSharedCondition(request, &cursor.Mutation))
	}
	isBlocked := write.blockedCount > 0
	w.mutex.Unlock()
	if !isBlocked {
		w.router.Submit(&write.operation)
	}
	return nil
}

// findSharedCondition returns the newest-wins condition that all of request's writes to the key of mutation have, or zero.
func findSharedCondition(request *kv.Request, mutation *kv.Mutation) kv.Condition {
	if !mutation.Condition.IsNewer() {
		return kv.ConditionNone
	}
	cursor := request.OpenMutations()
	for cursor.Next() {
		if cursor.Condition != mutation.Condition && bytes.Equal(cursor.Key, mutation.Key) {
			return kv.ConditionNone
		}
	}
	return mutation.Condition
}

// acquireLock puts write at the end of the queue of key. It requires the mutex, under which a write joins all its
// queues, so two writes never wait for each other.
func (w *Writer) acquireLock(write *lockedWrite, key []byte, sharedCondition kv.Condition) {
	keyHash := maphash.Bytes(w.keySeed, key)
	entry := w.writes.takeUnused(keyHash)
	buffer := append(entry.buffer[:0], key...)
	*entry = pendingWrite{buffer: buffer, keyHash: keyHash, lock: keyLock{sharedCondition: sharedCondition}}
	entry.operation.Request.Key = buffer
	if previous := w.writes.replaceNewest(entry); previous != nil {
		isHeld := slices.Contains(write.locks, previous)
		if isHeld || sharedCondition != kv.ConditionNone && previous.lock.sharedCondition == sharedCondition {
			w.writes.replaceNewest(previous)
			w.writes.releaseWrite(entry)
			if entry = previous; isHeld {
				return
			}
		} else {
			entry.predecessor, previous.successor = previous, entry
		}
	}
	entry.lock.holderCount++
	write.locks = append(write.locks, entry)
	if entry.predecessor != nil {
		if entry.lock.blocked == nil {
			entry.lock.blocked = new([]*lockedWrite)
		}
		*entry.lock.blocked = append(*entry.lock.blocked, write)
		write.blockedCount++
	}
}

// unblockSuccessor appends the operations that may be sent now that p has ended with finished. It requires the mutex.
func (p *pendingWrite) unblockSuccessor(ready []*router.Operation, finished *router.Operation) []*router.Operation {
	successor := p.successor
	if successor == nil {
		return ready
	}
	if successor.predecessor = nil; !successor.isLock() {
		inheritDeadline(&successor.operation, finished)
		return append(ready, &successor.operation)
	}
	for _, write := range *successor.lock.blocked {
		inheritDeadline(&write.operation, finished)
		if write.blockedCount--; write.blockedCount == 0 {
			ready = append(ready, &write.operation)
		}
	}
	successor.lock.blocked = nil
	return ready
}

// inheritDeadline makes the timeout of a key's waiting writes run from its last result, so that only an outage fails them, and all at once.
// They likewise share its wait for disk space.
func inheritDeadline(successor, finished *router.Operation) {
	successor.FollowsDiskLimit = finished.Response.Status == kv.StatusDiskLimit
	deadline := finished.Deadline
	if finished.Response.Status <= kv.StatusConditionFailed {
		deadline = successor.Renewal.ComputeDeadline(time.Now())
	}
	if deadline.After(successor.Deadline) {
		successor.Deadline = deadline
	}
}

// CompleteOperation implements router.Completer.
func (l *lockedWrite) CompleteOperation(operation *router.Operation) {
	w, response := l.writer, &operation.Response
	err := convertWriteResponse(context.Background(), response)
	if w.options.OnResult != nil {
		w.options.OnResult(WriteResult{Key: operation.Request.Key, Tag: l.tag, Err: err, AtomicResult: AtomicResult{response.GetSkipped()}})
	}
	ready := make([]*router.Operation, 0, 2)
	w.mutex.Lock()
	for _, entry := range l.locks {
		if entry.lock.holderCount--; entry.lock.holderCount == 0 {
			ready = entry.unblockSuccessor(ready, operation)
			w.writes.releaseWrite(entry)
		}
	}
	if response.Status != kv.StatusConditionFailed {
		w.recordError(err)
	}
	w.removePending(l.sequence, l.size)
	if cap(l.buffer) <= maxReusedBufferSize {
		clear(l.locks)
		l.writer, *response = nil, kv.Response{}
		lockedWrites.Put(l)
	}
	w.unlockAndSubmit(ready)
}
