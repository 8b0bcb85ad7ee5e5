package main

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// maxShortageDuration is how long requests may lack memory because of one measurement. Refused requests make little garbage, and so start no cycle.
const maxShortageDuration = 2 * time.Second

// fitBudgetToHeap tells budget of each collection cycle and each change of the soft limit, until ctx ends.
func fitBudgetToHeap(ctx context.Context, budget *memorybudget.Budget) {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/gomemlimit:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
		{Name: "/memory/classes/metadata/mspan/inuse:bytes"}, {Name: "/memory/classes/other:bytes"},
	}
	cycles, timer := make(chan struct{}, 1), time.NewTimer(0)
	defer timer.Stop()
	signalCycles(ctx, cycles)
	var fittedCycleCount, fittedLimit uint64
	for fitTime := time.Now(); ctx.Err() == nil; waitForCycle(cycles, timer) {
		if budget.NeedsMeasurement() && time.Since(fitTime) > maxShortageDuration {
			runtime.GC()
		}
		metrics.Read(samples)
		cycleCount, softLimit := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if cycleCount == fittedCycleCount && softLimit == fittedLimit {
			continue
		}
		var liveSize uint64
		for _, sample := range samples[2:] {
			liveSize += sample.Value.Uint64()
		}
		budget.FitHeap(int64(softLimit), int64(liveSize))
		fittedCycleCount, fittedLimit, fitTime = cycleCount, softLimit, time.Now()
	}
}

// signalCycles sends to cycles after each collection cycle, until ctx ends. A small heap under load has several in each populateInterval.
func signalCycles(ctx context.Context, cycles chan<- struct{}) {
	select {
	case cycles <- struct{}{}:
	default:
	}
	if ctx.Err() == nil {
		runtime.AddCleanup(new(*byte), func(struct{}) { signalCycles(ctx, cycles) }, struct{}{})
	}
}

// waitForCycle also returns at the next multiple of populateInterval.
func waitForCycle(cycles <-chan struct{}, timer *time.Timer) {
	timer.Reset(time.Until(sched.AlignTick(time.Now(), populateInterval)))
	select {
	case <-cycles:
	case <-timer.C:
	}
}
