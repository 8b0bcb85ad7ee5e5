package server

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// messagePrefixSize is that of a gRPC message's compression flag and length.
	messagePrefixSize = 5
	// unpooledInputSize bytes of a stream's messages never wait for a pool.
	unpooledInputSize = 8 << 10
	// maxSmallMessageSize is the size up to which a message never waits behind larger ones.
	maxSmallMessageSize = 128 << 10
	// inputCopyCount covers the HTTP/2 frames of a message and their contiguous copy.
	inputCopyCount = 2
	// inputPoolDivisor sets the share of the memory limit of each inputPool.
	inputPoolDivisor = 32
	// While others wait for its pool, a stream must receive minInputProgress bytes or finish a message in every inputStallCheckCount checks.
	inputCheckInterval, inputStallCheckCount = 250 * time.Millisecond, 12
	minInputProgress                         = 256 << 10
)

// inputPool bounds the messages of routers' streams from the arrival of their length until they are decoded. That depends
// on no range or bucket, so a connection can wait for it. The session then admits or refuses each request.
type inputPool struct {
	memory   *memorybudget.Pool
	capacity int64

	mutex sync.Mutex
	// holders has the number of messages of each stream.
	holders      map[*streamInput]int
	waiterCount  int
	isMonitoring bool
}

// inputPools has a pool for small messages, and one for the others.
type inputPools [2]*inputPool

func newInputPools(budget *memorybudget.Budget, scheduler sched.Scheduler, memoryLimit int64) (pools inputPools) {
	capacity := max(memoryLimit/inputPoolDivisor, kv.MaxValueSize) + 2*maxSmallMessageSize
	for index := range pools {
		pools[index] = &inputPool{memory: budget.NewPool(scheduler, inputCopyCount, capacity), capacity: capacity, holders: map[*streamInput]int{}}
	}
	// Even a refusal needs the message.
	pools[1].memory.Guarantee(kv.MaxValueSize + maxSmallMessageSize)
	return pools
}

// acquireMemory blocks until size bytes are free, or reports false after transferTimeout.
func (p *inputPool) acquireMemory(input *streamInput, size int64) bool {
	isAcquired := p.memory.TryAcquire(size)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isAcquired {
		if p.waiterCount++; !p.isMonitoring {
			p.isMonitoring = true
			go p.abortStalledStreams()
		}
		p.mutex.Unlock()
		input.connection.isWaitingForMemory.Store(true)
		isAcquired = p.memory.Acquire(size, time.Now().Add(transferTimeout))
		input.connection.isWaitingForMemory.Store(false)
		p.mutex.Lock()
		p.waiterCount--
	}
	if isAcquired {
		p.holders[input]++
	}
	return isAcquired
}

func (p *inputPool) releaseMemory(input *streamInput, size int64) {
	p.memory.Release(size)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	input.progress.Add(minInputProgress)
	if p.holders[input]--; p.holders[input] == 0 {
		delete(p.holders, input)
	}
}

// abortStalledStreams runs while any stream waits. It counts checks instead of time, which also passes while the process is paused.
func (p *inputPool) abortStalledStreams() {
	type observation struct{ progress, checkCount int64 }
	for previous := map[*streamInput]observation{}; ; time.Sleep(inputCheckInterval) {
		p.mutex.Lock()
		p.isMonitoring = p.waiterCount > 0
		hasWaiters, holders := p.isMonitoring, slices.Collect(maps.Keys(p.holders))
		if p.mutex.Unlock(); !hasWaiters {
			return
		}
		current := map[*streamInput]observation{}
		for _, input := range holders {
			last, isKnown := previous[input]
			if progress := input.progress.Load(); !isKnown || progress-last.progress >= minInputProgress {
				last = observation{progress: progress}
			} else if last.checkCount++; last.checkCount >= inputStallCheckCount {
				input.connection.Abort()
			}
			current[input] = last
		}
		previous = current
	}
}

// heldMessage has a nil pool if it is within unpooledInputSize.
type heldMessage struct {
	pool *inputPool
	size int64
}

// streamInput reserves the memory of each message of one router's stream, before gRPC reads it.
type streamInput struct {
	connection *grpcConnection
	pools      inputPools
	// progress grows by the received bytes, and by minInputProgress for each release of a pool's memory.
	progress atomic.Int64

	// Only the connection's reader uses these. remainingSize is the part of the current message that has not arrived.
	prefix        []byte
	remainingSize int64

	mutex sync.Mutex
	// messages is in the order of arrival.
	messages     []heldMessage
	unpooledSize int64
	isClosed     bool
}

// recordPayload takes the stream's next bytes, and blocks until there is memory for each message that begins in them.
func (s *streamInput) recordPayload(payload []byte) {
	s.progress.Add(int64(len(payload)))
	for len(payload) > 0 {
		skippedSize := min(s.remainingSize, int64(len(payload)))
		s.remainingSize, payload = s.remainingSize-skippedSize, payload[skippedSize:]
		copiedSize := min(messagePrefixSize-len(s.prefix), len(payload))
		if s.prefix, payload = append(s.prefix, payload[:copiedSize]...), payload[copiedSize:]; len(s.prefix) == messagePrefixSize {
			s.remainingSize, s.prefix = int64(binary.BigEndian.Uint32(s.prefix[1:])), s.prefix[:0]
			s.reserveMessage(messagePrefixSize + s.remainingSize)
		}
	}
}

func (s *streamInput) reserveMessage(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	} else if s.unpooledSize+size <= unpooledInputSize {
		s.messages, s.unpooledSize = append(s.messages, heldMessage{size: size}), s.unpooledSize+size
		return
	}
	pool := s.pools[0]
	if size > maxSmallMessageSize {
		pool = s.pools[1]
	}
	size = min(size, pool.capacity)
	s.mutex.Unlock()
	isAcquired := pool.acquireMemory(s, size)
	switch s.mutex.Lock(); {
	case !isAcquired:
		s.connection.Abort()
	case s.isClosed:
		pool.releaseMemory(s, size)
	default:
		s.messages = append(s.messages, heldMessage{pool, size})
	}
}

// releaseMessages releases the oldest count messages. It requires the mutex.
func (s *streamInput) releaseMessages(count int) {
	for _, message := range s.messages[:count] {
		if message.pool == nil {
			s.unpooledSize -= message.size
		} else {
			message.pool.releaseMemory(s, message.size)
		}
	}
	s.messages = slices.Delete(s.messages, 0, count)
}

type streamInputKey struct{}

// openStreamInput runs in a tap. The stream's messages count until ctx ends.
func (c *grpcConnection) openStreamInput(ctx context.Context, pools inputPools) context.Context {
	input, streamID := &streamInput{connection: c, pools: pools}, c.frames.openedStreamID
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
