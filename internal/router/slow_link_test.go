package router

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
)

// slowDialer gives all streams one link whose requests take byteDelay for each byte.
type slowDialer struct {
	*fixture
	byteDelay time.Duration
	sentSize  atomic.Int64
}

func (d *slowDialer) Dial(address string) (Stream, error) {
	stream, err := d.fixture.Dial(address)
	return slowStream{stream, d}, err
}

type slowStream struct {
	Stream
	dialer *slowDialer
}

func (s slowStream) Send(frame []byte) error {
	s.dialer.sentSize.Add(int64(len(frame)))
	s.dialer.scheduler.Sleep(s.dialer.byteDelay * time.Duration(len(frame)))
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
