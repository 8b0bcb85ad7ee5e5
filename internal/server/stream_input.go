package server

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

const (
	// messagePrefixSize is that of a gRPC message's compression flag and length.
	messagePrefixSize = 5
	// unpooledInputSize bytes of a stream's messages never wait for a pool.
	unpooledInputSize = 8 << 10
)

// heldMessage has a nil pool if it is within unpooledInputSize.
type heldMessage struct {
	pool *inputPool
	size int64
}

// streamInput reserves the memory of each message of one router's stream, before gRPC reads it.
type streamInput struct {
	connection *grpcConnection
	pools      inputPools
	// waitContext ends with the stream or the connection. gRPC notices the latter only once its reader has stopped waiting.
	waitContext context.Context //nolint:containedctx // The connection's reader has none.
	cancelWait  context.CancelFunc
	// progress grows by the received bytes, and by minFastProgress for each decoded message.
	progress atomic.Int64
	// prefix is used only by the connection's reader.
	prefix []byte

	mutex sync.Mutex
	// messages is in the order of arrival.
	messages     []heldMessage
	unpooledSize int64
	// The last message has currentSize bytes, of which remainingSize have not arrived. It has had memory since startTime.
	currentSize, remainingSize int64
	startTime                  time.Time
	// needsSlowPool is set from leaveFastPool until the reader has moved that message. isSlow sends further large ones there.
	needsSlowPool, isSlow bool
	// isFast selects queueFast.
	isFast, isClosed bool
}

// recordPayload takes the stream's next bytes, and blocks until there is memory for each message that they belong to.
func (s *streamInput) recordPayload(payload []byte) {
	s.progress.Add(int64(len(payload)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(payload) > 0 && !s.isClosed {
		if s.needsSlowPool {
			s.enterSlowPool()
		}
		skippedSize := min(s.remainingSize, int64(len(payload)))
		s.remainingSize, payload = s.remainingSize-skippedSize, payload[skippedSize:]
		if s.remainingSize == 0 && s.currentSize > maxSmallMessageSize && skippedSize > 0 {
			s.isFast = time.Since(s.startTime) <= time.Duration(s.currentSize)*slowCheckCount*inputCheckInterval/minFastProgress
			s.isSlow = s.isSlow && !s.isFast
		}
		copiedSize := min(messagePrefixSize-len(s.prefix), len(payload))
		if s.prefix, payload = append(s.prefix, payload[:copiedSize]...), payload[copiedSize:]; len(s.prefix) == messagePrefixSize {
			s.beginMessage(int64(binary.BigEndian.Uint32(s.prefix[1:])))
			s.prefix = s.prefix[:0]
		}
	}
}

// beginMessage requires the mutex.
func (s *streamInput) beginMessage(payloadSize int64) {
	size, pool := messagePrefixSize+payloadSize, s.pools.large
	switch {
	case s.unpooledSize+size <= unpooledInputSize:
		s.messages, s.unpooledSize = append(s.messages, heldMessage{size: size}), s.unpooledSize+size
		s.currentSize, s.remainingSize = size, payloadSize
		return
	case size <= maxSmallMessageSize:
		pool = s.pools.small
	case s.isSlow:
		pool = s.pools.slow
	}
	if message, isAcquired := s.acquireMessage(pool, size); isAcquired {
		s.messages, s.currentSize, s.remainingSize = append(s.messages, message), size, payloadSize
	}
}

// acquireMessage requires the mutex, which it releases during a wait. After false, the stream is closed.
func (s *streamInput) acquireMessage(pool *inputPool, size int64) (_ heldMessage, isAcquired bool) {
	size = min(size, pool.capacity)
	queue := queueFast
	if pool == s.pools.large && !s.isFast {
		queue = selectSizeQueue(size)
	}
	s.mutex.Unlock()
	isAcquired = pool.acquireMemory(s, size, queue)
	if s.mutex.Lock(); !isAcquired {
		if s.isClosed = true; s.waitContext.Err() == nil {
			s.connection.Abort()
		}
	} else if s.isClosed {
		pool.releaseMemory(s, size)
	}
	if size > maxSmallMessageSize {
		s.startTime = time.Now()
	}
	return heldMessage{pool, size}, !s.isClosed
}

// leaveFastPool moves the received bytes of an incomplete message from pool to the slow one, without the first ones, which
// memoryPerClient covers. It returns false if they do not fit. The reader reserves the rest before it accepts more.
func (s *streamInput) leaveFastPool(pool *inputPool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pool == s.pools.slow || s.remainingSize == 0 || len(s.messages) == 0 || s.messages[len(s.messages)-1].pool != pool {
		return true
	}
	last := &s.messages[len(s.messages)-1]
	keptSize := min(max(s.currentSize-s.remainingSize-maxSmallMessageSize, 0), last.size)
	pool.releaseMemory(s, last.size-keptSize)
	last.size, s.needsSlowPool, s.isSlow = keptSize, true, true
	if keptSize > 0 && !s.pools.slow.tryAcquireMemory(s, keptSize) {
		return false
	}
	pool.releaseMemory(s, keptSize)
	last.pool = s.pools.slow
	return true
}

// enterSlowPool requires the mutex.
func (s *streamInput) enterSlowPool() {
	slow, missingSize := s.pools.slow, min(s.currentSize, s.pools.slow.capacity)
	if last := s.messages[len(s.messages)-1]; last.pool == slow {
		missingSize -= last.size
	}
	// An incomplete message is released only with its stream.
	if added, isAcquired := s.acquireMessage(slow, missingSize); isAcquired {
		last := &s.messages[len(s.messages)-1]
		if last.pool != slow {
			last.pool.releaseMemory(s, last.size)
			*last = heldMessage{pool: slow}
		}
		last.size += added.size
	}
	s.needsSlowPool = false
}

// releaseMessages releases the oldest count messages. It requires the mutex.
func (s *streamInput) releaseMessages(count int) {
	for _, message := range s.messages[:count] {
		if message.pool == nil {
			s.unpooledSize -= message.size
		} else {
			s.progress.Add(minFastProgress)
			message.pool.releaseMemory(s, message.size)
		}
	}
	s.messages = slices.Delete(s.messages, 0, count)
}

type streamInputKey struct{}

// openStreamInput runs in a tap. The stream's messages count until ctx ends.
func (c *grpcConnection) openStreamInput(ctx context.Context, pools inputPools) context.Context {
	input, streamID := &streamInput{connection: c, pools: pools}, c.frames.openedStreamID
	input.waitContext, input.cancelWait = context.WithCancel(ctx)
	c.inputs.Store(streamID, input)
	context.AfterFunc(ctx, func() {
		c.inputs.Delete(streamID)
		input.mutex.Lock()
		defer input.mutex.Unlock()
		input.isClosed = true
		input.releaseMessages(len(input.messages))
	})
	return context.WithValue(ctx, streamInputKey{}, input)
}

// budgetedStream releases a message when the next one is requested, as router.Stream allows.
type budgetedStream struct {
	grpc.ServerStream
	input      *streamInput
	hasMessage bool
}

func (s *budgetedStream) RecvMsg(message any) error {
	if s.hasMessage {
		s.input.mutex.Lock()
		s.input.releaseMessages(min(len(s.input.messages), 1))
		s.input.mutex.Unlock()
	}
	s.hasMessage = true
	return s.ServerStream.RecvMsg(message)
}
