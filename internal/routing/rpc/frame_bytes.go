package rpc

import (
	"sync"
	"sync/atomic"
)

// frameBytes maps an address to an *atomic.Int64, once CountFrameBytes has set it.
var frameBytes atomic.Pointer[sync.Map]

// CountFrameBytes makes the process count the frames of the streams that it opens from now on. It is for measurements.
func CountFrameBytes() { frameBytes.CompareAndSwap(nil, new(sync.Map)) }

// GetFrameBytes returns the bytes that were counted to and from address.
func GetFrameBytes(address string) int64 { return getFrameCounter(address).Load() }

func getFrameCounter(address string) *atomic.Int64 {
	counters := frameBytes.Load()
	if counters == nil {
		return new(atomic.Int64)
	}
	counter, _ := counters.LoadOrStore(address, new(atomic.Int64))
	return counter.(*atomic.Int64)
}
