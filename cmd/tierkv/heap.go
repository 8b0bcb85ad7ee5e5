package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	heapCheckInterval = 5 * time.Second
	// A node is idle while it uses less than one core divided by idleCPUDivisor.
	idleCPUDivisor = 8
	// maxIdleGarbageBytes is the most memory beyond its live heap that an idle node keeps.
	maxIdleGarbageBytes = 192 << 20
)

// manageHeap gives a busy node huge pages, and makes an idle one return its garbage to the system, until ctx ends.
// Left alone, the runtime keeps a multiple of the live heap, and the kernel fills every partly used huge page.
func manageHeap(ctx context.Context, region heapRegion) {
	ticker := time.NewTicker(heapCheckInterval)
	defer ticker.Stop()
	for previousCPU, wasIdle := getProcessCPU(), false; ; previousCPU = getProcessCPU() {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		isIdle := getProcessCPU()-previousCPU < heapCheckInterval/idleCPUDivisor
		// The first idle interval returns whatever the load left, since the live size is then out of date.
		if isIdle && (!wasIdle || measureGarbageBytes() > maxIdleGarbageBytes) {
			region.adviseHugePages(false)
			debug.FreeOSMemory()
		} else if !isIdle && wasIdle {
			region.adviseHugePages(true)
		}
		wasIdle = isIdle
	}
}

// measureGarbageBytes returns the resident heap that the last collection did not find live.
func measureGarbageBytes() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64() - samples[2].Value.Uint64())
}

func getProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
