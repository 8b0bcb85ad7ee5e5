package router

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// slowDialer gives all streams one link whose requests take byteDelay for each byte.
type slowDialer struct {
	*fixture
	byteDelay time.Duration
	sentSize  atomic.Int64
	// cutSize, if positive, is the number of bytes after which the first stream to reach it delivers no more.
	cutSize atomic.Int64
}

func (d *slowDialer) Dial(address string) (Stream, error) {
	requests, responses, isClosed := sched.NewQueue[[]byte](d.scheduler), sched.NewQueue[[]byte](d.scheduler), new(atomic.Bool)
	remote := &meteredStream{Stream: &pipeEnd{inbound: requests, outbound: responses, isClosed: isClosed}}
	d.scheduler.Go(func() { _ = ServeStream(d.scheduler, remote, d.handlers[address]) })
	return &slowStream{Stream: &pipeEnd{inbound: responses, outbound: requests, isClosed: isClosed}, dialer: d, remote: remote}, nil
}

type meteredStream struct {
	Stream
	receivedSize atomic.Int64
}

func (s *meteredStream) GetReceivedSize() int64 { return s.receivedSize.Load() }

type slowStream struct {
	Stream
	dialer *slowDialer
	remote *meteredStream
	isCut  bool
}

func (s *slowStream) Send(frame []byte) error {
	const packetSize = 16 << 10
	s.dialer.sentSize.Add(int64(len(frame)))
	for packet := range slices.Chunk(frame, packetSize) {
		if s.isCut {
			return nil
		}
		s.dialer.scheduler.Sleep(s.dialer.byteDelay * time.Duration(len(packet)))
		size, cutSize := s.remote.receivedSize.Add(int64(len(packet))), s.dialer.cutSize.Load()
		s.isCut = cutSize > 0 && size >= cutSize && s.dialer.cutSize.CompareAndSwap(cutSize, 0)
	}
	return s.Stream.Send(frame)
}

func newIncompressiblePut(f *fixture) kv.Request {
	put := newPut("k", strings.Repeat("v", kv.MaxValueSize))
	for index := range put.Value {
		put.Value[index] = byte(f.scheduler.Random().Uint32())
	}
	return put
}

func TestLargePutCrossesSlowLinkOnce(t *testing.T) {
	// These are 10 and 5 Mbit/s.
	for _, byteDelay := range []time.Duration{800 * time.Nanosecond, 1600 * time.Nanosecond} {
		runWithFixture(t, func(f *fixture) {
			dialer := &slowDialer{fixture: f, byteDelay: byteDelay}
			f.router = New(Options{Scheduler: f.scheduler, Dialer: dialer, Endpoints: []string{"n1"}})
			f.requireStatus(newPut("k", "v"), kv.StatusOK)
			f.requireStatus(newIncompressiblePut(f), kv.StatusOK)
			if size := dialer.sentSize.Load(); size > kv.MaxValueSize*11/10 {
				f.t.Errorf("at %s per byte, a put of %d bytes sent %d", byteDelay, kv.MaxValueSize, size)
			}
		})
	}
}

func TestStallInsideLargeFrameIsDetected(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		dialer := &slowDialer{fixture: f, byteDelay: time.Nanosecond}
		f.router = New(Options{Scheduler: f.scheduler, Dialer: dialer, Endpoints: []string{"n1"}})
		f.requireStatus(newPut("k", "v"), kv.StatusOK)
		dialer.cutSize.Store(64 << 10)
		for _, put := range []kv.Request{newIncompressiblePut(f), newPut("k", "v")} {
			if _, duration := f.requireStatus(put, kv.StatusOK); duration > 5*time.Second {
				f.t.Errorf("a put of %d bytes took %s, expected at most 5s", len(put.Value), duration)
			}
		}
	})
}
