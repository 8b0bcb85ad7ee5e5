package sched

import (
	"sync/atomic"
	_ "unsafe" // for go:linkname
)

// writeBarrier starts with a flag and its padding, which the runtime changes while the world is stopped.
// The runtime keeps it for use by other modules (go.dev/issue/67401), and has no API for the phase of a collection.
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled uint32
	_       uint64
}

// IsMarkingHeap implements Scheduler.
func (r *Real) IsMarkingHeap() bool { return atomic.LoadUint32(&writeBarrier.enabled) != 0 }
