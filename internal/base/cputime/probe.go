package cputime

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	probeLineCount = 2048
	// probeLineStride, in elements, puts 128 bytes between two loads, so that none prefetches another.
	probeLineStride = 32
)

// getProbeCycle returns one random cycle: each used element holds the index of the next.
var getProbeCycle = sync.OnceValue(func() []uint32 {
	order := rand.New(rand.NewPCG(1, 1)).Perm(probeLineCount)
	cycle := make([]uint32, probeLineCount*probeLineStride)
	for index, line := range order {
		cycle[line*probeLineStride] = uint32(order[(index+1)%probeLineCount] * probeLineStride)
	}
	return cycle
})

// MeasureFixedWork returns the thread's CPU time for 2,048 dependent loads and a sort of their results, a fraction of
// a millisecond. It excludes the wait for a core, so it grows only when the machine itself is slower.
func MeasureFixedWork() time.Duration {
	cycle, indexes := getProbeCycle(), make([]uint32, probeLineCount)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startTime := getThreadTime()
	for i := 1; i < len(indexes); i++ {
		indexes[i] = cycle[indexes[i-1]]
	}
	slices.Sort(indexes)
	return getThreadTime() - startTime
}

func getThreadTime() time.Duration {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &elapsed) // It fails only for an invalid argument.
	return time.Duration(elapsed.Nano())
}
