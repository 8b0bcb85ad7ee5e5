package router

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
)

// maxRunCount bounds the calls that one hold of a session's mutex completes, and the loads that a short run wastes.
const maxRunCount = 32

type sessionCall struct {
	kv.Call
	session *session
	weight  int64
	// sharedAccount, unless nil, counts the call instead of the session's account of memoryClass.
	sharedAccount *memorybudget.Account
	memoryClass   memoryClass
	isWrite       bool
	// isInline is set if buffer holds the key and value, which is so for a small unconditional write.
	isInline bool
	buffer   [inlineWriteSize]byte
}

// responseBatch holds the completed calls of a session.
type responseBatch struct {
	calls []*sessionCall
	// acknowledgements has the encoded responses of inline writes. Their calls are free, so the sender's core never loads them.
	acknowledgements                         []byte
	acknowledgementCount, acknowledgedWeight int64
	// heldWeights is what all responses hold of the session's accounts.
	heldWeights classWeights
}

func (b *responseBatch) getCount() int { return len(b.calls) + int(b.acknowledgementCount) }

// CompleteCall implements kv.Completer.
func (c *sessionCall) CompleteCall(*kv.Call) {
	s := c.session
	s.mutex.Lock()
	s.unlockAndNotify(s.addCompleted(c))
}

// CompleteRun implements kv.RunCompleter.
func (c *sessionCall) CompleteRun(calls []*kv.Call) (count int) {
	// A worker has loaded each kv.Call, but not the fields that follow it.
	for _, call := range calls[:min(len(calls), maxRunCount)] {
		next, isDirect := call.Completer.(*sessionCall)
		if !isDirect {
			break
		}
		prefetch.LoadValue(&next.session)
	}
	s, needsSender := c.session, false
	s.mutex.Lock()
	for ; count < min(len(calls), maxRunCount); count++ {
		call, isDirect := calls[count].Completer.(*sessionCall)
		if !isDirect || call.session != s {
			break
		}
		needsSender = s.addCompleted(call) || needsSender
	}
	s.unlockAndNotify(needsSender)
	return count
}

// addCompleted reports whether to wake the sender. It requires the mutex.
func (s *session) addCompleted(call *sessionCall) (needsSender bool) {
	if call.isWrite {
		s.writeCount--
	} else if !s.hasCompletedRead {
		s.hasCompletedRead, needsSender = true, true
	}
	if call.sharedAccount != nil {
		// A client that reads no responses must not hold the memory of other streams.
		call.Value, call.Expected, call.Key, call.End = nil, nil, nil, nil
		call.releaseSharedAccount()
	} else {
		s.completed.heldWeights[call.memoryClass] += call.weight
	}
	if batch, response := &s.completed, &call.Response; call.isInline && response.Status == kv.StatusOK && response.Route == nil {
		batch.acknowledgements = kv.AppendResponse(batch.acknowledgements, call.Tag, response)
		batch.acknowledgementCount++
		batch.acknowledgedWeight += call.weight
		s.acknowledgedCalls.addCall(call)
	} else {
		batch.calls = append(batch.calls, call)
	}
	count := s.completed.getCount()
	return needsSender || s.pacer.needsSender(count-1, count)
}

func (s *session) unlockAndNotify(needsSender bool) {
	if s.isClosed {
		s.memory.releaseBatch(&s.completed)
	}
	s.mutex.Unlock()
	if needsSender {
		s.sendable.Notify()
	}
}

// detachFromFrame copies the request's bytes. Only an unconditional write uses the call's own memory:
// the others start lookups, which may read the key after the call has completed.
func (c *sessionCall) detachFromFrame() {
	size := len(c.Key) + len(c.Value) + len(c.Expected) + len(c.End)
	isPlainWrite := (c.Kind == kv.KindPut || c.Kind == kv.KindDelete) && c.Condition == kv.ConditionNone
	buffer := c.buffer[:0]
	if c.isInline = isPlainWrite && size <= cap(buffer); !c.isInline {
		buffer = make([]byte, 0, size)
	}
	for _, field := range [...]*[]byte{&c.Key, &c.Value, &c.Expected, &c.End} {
		if *field != nil {
			buffer = append(buffer, *field...)
			*field, buffer = slices.Clip(buffer), buffer[len(buffer):]
		}
	}
}
