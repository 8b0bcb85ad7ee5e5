package sched

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
)

// The runtime promises no API for this, so a new release of Go could break it.
func TestMarkPhaseIsVisibleOnlyDuringCollections(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	scheduler := NewReal()
	var wasMarking atomic.Bool
	var collector sync.WaitGroup
	collector.Go(func() {
		for count := 0; count < 10_000 && !wasMarking.Load(); count++ {
			runtime.GC()
		}
		if !wasMarking.Swap(true) {
			t.Error("IsMarkingHeap was false throughout 10,000 collections")
		}
	})
	for !wasMarking.Load() && !scheduler.IsMarkingHeap() {
		runtime.Gosched()
	}
	wasMarking.Store(true)
	if collector.Wait(); scheduler.IsMarkingHeap() {
		t.Error("IsMarkingHeap is true after the last collection")
	}
}
