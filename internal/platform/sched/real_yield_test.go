package sched

import (
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// With runtime.Gosched in place of the Yielder, a round trip takes the 10 ms after which the runtime polls by itself.
func TestYielderLetsNetworkEventsPassOnOneProcessor(t *testing.T) {
	const maxLatency = 4 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var isDone, needsByte atomic.Bool
	var background sync.WaitGroup
	background.Go(func() {
		for yielder := NewReal().NewYielder(); !isDone.Load(); yielder.YieldIfDue() {
			if needsByte.Swap(false) {
				_, _ = writer.Write([]byte{0})
			}
		}
	})
	latencies := make([]time.Duration, 50)
	for i := range latencies {
		start := time.Now()
		needsByte.Store(true)
		if _, err := io.ReadFull(reader, make([]byte, 1)); err != nil {
			t.Error(err)
		}
		latencies[i] = time.Since(start)
	}
	isDone.Store(true)
	background.Wait()
	slices.Sort(latencies)
	if quartile := latencies[len(latencies)/4]; quartile > maxLatency {
		t.Errorf("three quarters of the round trips took at least %v, expected at most %v", quartile, maxLatency)
	}
}
