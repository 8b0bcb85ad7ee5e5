package router

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// ErrIncompatible is wrapped by the error of a stream whose node does not read this release's frames.
var ErrIncompatible = errors.New("the node runs an incompatible release")

// Stream carries frames in order and without duplicates, in both directions, until it breaks. One task sends and one task receives.
type Stream interface {
	// Send keeps no reference to frame. It may block.
	Send(frame []byte) error
	// Receive blocks until a frame arrives, which the caller then owns. ServeStream uses a frame only until its next call, so the node's end may reuse it.
	Receive() ([]byte, error)
	// Close makes current and later calls of Send and Receive fail. It never blocks and may be called repeatedly.
	Close()
}

// abortStream closes a stream, and discards what it has not sent if its Close would not.
func abortStream(stream Stream) {
	if aborter, canAbort := stream.(interface{ Abort() }); canAbort {
		aborter.Abort()
	}
	stream.Close()
}

// Dialer opens streams to nodes. The node's end of a stream is served by ServeStream.
type Dialer interface {
	// Dial may block for a bounded time, or leave connection errors to the stream. An error with kv.StatusUnauthenticated or ErrIncompatible ends a client's retries unless another node is usable.
	Dial(address string) (Stream, error)
}

// frameBuffer is the memory of one outgoing frame. They are pooled, since most of a node's 10,000 streams may be idle.
type frameBuffer struct{ data []byte }

var frameBuffers = sync.Pool{New: func() any { return new(frameBuffer) }}

// beginFrame returns a frame with room for size bytes of records.
func beginFrame(now time.Time, size int) *frameBuffer {
	frame := frameBuffers.Get().(*frameBuffer)
	frame.data = bytepool.Grow(kv.BeginFrame(frame.data, kv.NewDeduplicationTime(now)), size)
	return frame
}

// sendAndRelease finishes the frame, which the caller must not use again.
func (f *frameBuffer) sendAndRelease(stream Stream, shouldCompress bool) error {
	message := kv.FinishFrame(f.data)
	if shouldCompress {
		if compressed := kv.CompressFrame(message); compressed != nil {
			defer bytepool.Recycle(compressed)
			message = compressed
		}
	}
	err := stream.Send(message)
	f.data = bytepool.Reset(f.data)
	frameBuffers.Put(f)
	return err
}

// DialLocal returns an in-memory stream that handler serves on a new task.
func DialLocal(scheduler sched.Scheduler, handler kv.Handler) Stream {
	requests, responses, isClosed := sched.NewQueue[[]byte](scheduler), sched.NewQueue[[]byte](scheduler), new(atomic.Bool)
	scheduler.Go(func() {
		// The dialer's end reports the failure, as io.ErrClosedPipe.
		_ = ServeStream(scheduler, &pipeEnd{inbound: requests, outbound: responses, isClosed: isClosed}, handler)
	})
	return &pipeEnd{inbound: responses, outbound: requests, isClosed: isClosed}
}

// pipeEnd is one end of an in-memory stream. The limit on requests in flight bounds its queues.
type pipeEnd struct {
	inbound, outbound *sched.Queue[[]byte]
	isClosed          *atomic.Bool
	received          [][]byte
	nextIndex         int
}

func (p *pipeEnd) Send(frame []byte) error {
	if p.isClosed.Load() {
		return io.ErrClosedPipe
	}
	p.outbound.Push(bytes.Clone(frame))
	return nil
}

func (p *pipeEnd) Receive() ([]byte, error) {
	if p.nextIndex == len(p.received) && !p.isClosed.Load() {
		p.received, p.nextIndex = p.inbound.TakeAll(p.received, time.Time{}), 0
	}
	if p.isClosed.Load() {
		return nil, io.ErrClosedPipe
	}
	p.nextIndex++
	return p.received[p.nextIndex-1], nil
}

func (p *pipeEnd) Close() {
	if !p.isClosed.Swap(true) {
		p.inbound.Push(nil)
		p.outbound.Push(nil)
	}
}
