package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// bufferedLink delivers one byte of requests per microsecond, and has unlimited buffers.
type bufferedLink struct {
	*simulatedFixture
	idleTime, stallEndTime time.Time
	maxDelay               time.Duration
}

type bufferedStream struct {
	Stream
	link *bufferedLink
}

func (l *bufferedLink) Dial(address string) (Stream, error) {
	stream, err := l.simulatedFixture.Dial(address)
	return &bufferedStream{stream, l}, err
}

func (s *bufferedStream) Send(frame []byte) error {
	l, copied := s.link, append([]byte(nil), frame...)
	delay := max(0, l.idleTime.Sub(l.Now()), l.stallEndTime.Sub(l.Now())) + time.Duration(len(frame))*time.Microsecond
	l.idleTime, l.maxDelay = l.Now().Add(delay), max(l.maxDelay, delay)
	l.runAfter(delay, func() { _ = s.Stream.Send(copied) })
	return nil
}

func (f *simulatedFixture) startLargePuts(prefix string, putCount int, timeout time.Duration) *putResults {
	results := &putResults{pendingCount: putCount, statusCounts: map[kv.Status]int{}}
	completer := CompleterFunc(func(operation *Operation) {
		results.pendingCount--
		results.statusCounts[operation.Response.Status]++
	})
	for index := range putCount {
		value := make([]byte, 1000)
		for offset := range value {
			value[offset] = byte(f.Random().Uint32())
		}
		f.router.Submit(&Operation{Request: newPut(fmt.Sprint(prefix, index), string(value)), Deadline: f.Now().Add(timeout), Renewal: &DeadlineRenewal{Timeout: timeout}, Completer: completer})
	}
	return results
}

func TestSlowLinkStaysBusyWithShortQueue(t *testing.T) {
	const putCount = 20_000
	runSimulated(t, func(f *simulatedFixture) {
		link := &bufferedLink{simulatedFixture: f}
		f.router = New(Options{Scheduler: f.Process, Dialer: link, Endpoints: f.addresses[:1]})
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		startTime, results := f.Now(), f.startLargePuts("k", putCount, time.Minute)
		f.waitForResults(results)
		if duration := f.Now().Sub(startTime); results.statusCounts[kv.StatusOK] != putCount || link.maxDelay > 2500*time.Millisecond || duration > 22*time.Second {
			t.Errorf("results %v after %s, with a delay of up to %s; expected only successes within 22s, and at most 2.5s", results.statusCounts, duration, link.maxDelay)
		}
	})
}

func TestBacklogOutlastsStallOfSlowLink(t *testing.T) {
	const putCount, timeout = 20_000, 10 * time.Second
	runSimulated(t, func(f *simulatedFixture) {
		link := &bufferedLink{simulatedFixture: f}
		f.router = New(Options{Scheduler: f.Process, Dialer: link, Endpoints: f.addresses[:1]})
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		results := f.startLargePuts("k", putCount, timeout)
		f.Sleep(2 * time.Second)
		link.stallEndTime = f.Now().Add(1500 * time.Millisecond)
		if f.waitForResults(results); results.statusCounts[kv.StatusOK] != putCount {
			t.Errorf("results %v, expected only successes", results.statusCounts)
		}
	})
}

func TestUnansweredLargeWritesLeaveTransitWindow(t *testing.T) {
	runSimulated(t, func(f *simulatedFixture) {
		f.SplitRange("m", 1)
		f.requireStatus(newGet("z"), kv.StatusNotFound)
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			if call.Key[0] == 'z' {
				call.Complete(serve())
			}
		})
		f.startLargePuts("a", 4000, time.Minute)
		if duration := f.requireStatus(newPut("z", "v"), kv.StatusOK); duration > 250*time.Millisecond {
			t.Errorf("the put took %s, expected at most 250 ms", duration)
		}
	})
}
