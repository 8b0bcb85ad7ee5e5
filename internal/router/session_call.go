package router

import (
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/prefetch"
)

type sessionCall struct {
	kv.Call
	session *session
	weight  int64
	isWrite bool
	// buffer holds the key and value of a small unconditional write.
	buffer [inlineWriteSize]byte
}

var sessionCalls = sync.Pool{New: func() any { return new(sessionCall) }}

// callSupply takes calls from the pool ahead of their use. Other cores used them last, and loading one takes longer than decoding a request.
type callSupply struct {
	calls                  [prefetchDistance]*sessionCall
	loadedCount, usedCount int
}

// takeCall returns an empty call for the first request in the remainingBytes of a frame.
func (s *callSupply) takeCall(remainingBytes int) *sessionCall {
	for ; s.loadedCount-s.usedCount < min(1+remainingBytes/inlineWriteSize, len(s.calls)); s.loadedCount++ {
		call := sessionCalls.Get().(*sessionCall)
		prefetch.AcquireValue(call)
		s.calls[s.loadedCount%len(s.calls)] = call
	}
	s.usedCount++
	return s.calls[(s.usedCount-1)%len(s.calls)]
}

func (s *callSupply) returnUnused() {
	for ; s.usedCount < s.loadedCount; s.usedCount++ {
		sessionCalls.Put(s.calls[s.usedCount%len(s.calls)])
	}
}

func (c *sessionCall) CompleteCall(*kv.Call) {
	s := c.session
	s.mutex.Lock()
	s.completed = append(s.completed, c)
	needsSender := s.pacer.needsSender(len(s.completed))
	if c.isWrite {
		s.writeCount--
	} else if !s.hasCompletedRead {
		s.hasCompletedRead, needsSender = true, true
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
	buffer := c.buffer[:0]
	if isPlainWrite := (c.Kind == kv.KindPut || c.Kind == kv.KindDelete) && c.Condition == kv.ConditionNone; !isPlainWrite || size > cap(buffer) {
		buffer = make([]byte, 0, size)
	}
	for _, field := range [...]*[]byte{&c.Key, &c.Value, &c.Expected, &c.End} {
		if *field != nil {
			buffer = append(buffer, *field...)
			*field, buffer = slices.Clip(buffer), buffer[len(buffer):]
		}
	}
}
