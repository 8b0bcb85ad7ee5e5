package resp

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestInputWaitsForMemoryAsLongAsTheServersTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{DefaultTimeout / 2, 3 * DefaultTimeout} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			connection, startTime := &limitedConnection{ctx: t.Context(), shutdownTimeout: timeout, budget: semaphore.NewWeighted(0)}, time.Now()
			_, isRefused := errors.AsType[limitError](connection.reserveBuffer(1))
			if elapsed := time.Since(startTime); !isRefused || elapsed != timeout {
				t.Errorf("the wait took %s, and isRefused is %t; expected a refusal after %s", elapsed, isRefused, timeout)
			}
		})
	}
}

func TestCommandWaitsForItsBufferDuringTheGraceOfAStop(t *testing.T) {
	for releaseDelay, isBufferExpected := range map[time.Duration]bool{2 * time.Second: true, 9 * time.Second: true, 11 * time.Second: false} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			connection := &limitedConnection{ctx: ctx, shutdownTimeout: 10 * time.Second, budget: semaphore.NewWeighted(1)}
			connection.budget.TryAcquire(1)
			time.AfterFunc(time.Millisecond, stop)
			time.AfterFunc(releaseDelay, func() { connection.budget.Release(1) })
			if err := connection.reserveBuffer(1); (err == nil) != isBufferExpected {
				t.Errorf("with memory released after %s, reserveBuffer returned %v; success expected: %t", releaseDelay, err, isBufferExpected)
			}
		})
	}
}

func TestIdleCompactConnectionReturnsItsReadBuffer(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		socket, remote := net.Pipe()
		connection := &limitedConnection{Conn: socket, ctx: t.Context()}
		reader := commandReader{source: socket, limiter: connection, isCompact: true}
		go func() {
			_, _ = remote.Write(make([]byte, 4*idleBufferSize))
			time.Sleep(2 * pipelineBufferTimeout)
			_ = remote.Close()
		}()
		for reader.readMore() == nil {
			reader.unparsed = nil
		}
		if size := cap(reader.buffer); size != idleBufferSize {
			t.Errorf("the buffer has %d bytes, expected %d", size, idleBufferSize)
		}
	})
}
