// Package parallelism runs a lightly loaded process on one of the runtime's processors, and a nearly saturated one on more than it has cores.
//
// With an idle processor, the runtime wakes a thread for nearly every goroutine that becomes runnable. That doubles
// the CPU time of a light load, and does not shorten its latency (journal/wake-ups.md).
package parallelism

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/cgroup"
	"github.com/curlew-grid/tierkv/internal/base/cputime"
)

const (
	// A reduced process is sampled every activeInterval while it uses at least minActiveUsage of a core.
	activeInterval = 20 * time.Millisecond
	idleInterval   = 100 * time.Millisecond
	minActiveUsage = 0.05
	// One sample above either limit restores all processors.
	maxReducedUsage = 0.75
	maxLateness     = 20 * time.Millisecond
	// So does this much input between two samples, at once. Each read also counts as readWeight bytes.
	maxReducedInput = 256 << 10
	readWeight      = 512
	// A process is reduced after quietSampleCount consecutive samples below both of these. The reduction itself
	// saves half of the usage or more, so the limit is above maxReducedUsage.
	maxQuietUsage    = 1.2
	maxQuietInput    = 2 * maxReducedInput
	quietSampleCount = 10
)

var (
	// defaultCount is the runtime's number of processors while the governor has set another, and otherwise zero.
	defaultCount atomic.Int64
	isReduced    atomic.Bool
	inputWeight  atomic.Int64
	readCount    atomic.Int64
	hasBurst     = make(chan struct{}, 1)
)

// GetCoreCount returns the number of processors that the process has without the governor. It replaces runtime.GOMAXPROCS(0).
// It reads defaultCount twice, since either change may be in progress.
func GetCoreCount() int {
	before, currentCount := int(defaultCount.Load()), runtime.GOMAXPROCS(0)
	return cmp.Or(before, int(defaultCount.Load()), currentCount)
}

// ObserveInput reports one read from a socket, so that a burst need not wait for the next sample.
func ObserveInput(byteCount int) {
	readCount.Add(1)
	if inputWeight.Add(int64(byteCount+readWeight)) > maxReducedInput && isReduced.Load() {
		select {
		case hasBurst <- struct{}{}:
		default:
		}
	}
}

// YieldIfSerial lets the other runnable goroutines go first, if there is only one processor. The runtime prefers the
// goroutine that was woken last, so a sender would otherwise write each producer's output by itself.
func YieldIfSerial() {
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.Gosched()
	}
}

// sample describes the time since the previous one.
type sample struct {
	// usage is in cores.
	usage       float64
	lateness    time.Duration
	inputWeight int64
	readCount   int64
	hasBurst    bool
}

// policy decides from the samples. Its zero value is a process with all processors.
type policy struct {
	isReduced  bool
	quietCount int
	// reducedCount counts the samples since the reduction. One that lasts for fewer than minReducedCount doubles the
	// next wait, by raising backoffShift.
	reducedCount, backoffShift int
}

const minReducedCount, maxBackoffShift = 10, 5

// addSample returns the time until the next sample.
func (p *policy) addSample(s sample) time.Duration {
	switch {
	case !p.isReduced && (s.usage >= maxQuietUsage || s.inputWeight >= maxQuietInput):
		p.quietCount = 0
	case !p.isReduced:
		p.quietCount++
		p.isReduced, p.reducedCount = p.quietCount >= quietSampleCount<<p.backoffShift, 0
	case s.hasBurst || s.usage > maxReducedUsage || s.lateness > maxLateness:
		p.isReduced, p.quietCount, p.backoffShift = false, 0, min(p.backoffShift+1, maxBackoffShift)
		if p.reducedCount >= minReducedCount {
			p.backoffShift = 0
		}
	default:
		p.reducedCount++
	}
	if p.isReduced && s.usage >= minActiveUsage {
		return activeInterval
	}
	return idleInterval
}

// RunGovernor sets the number of processors until ctx ends. It returns at once if the environment sets GOMAXPROCS.
func RunGovernor(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" || runtime.NumCPU() == 1 {
		return
	}
	defer setProcessorCount(0)
	var current policy
	var extra oversubscription
	timer := time.NewTimer(0)
	startTime, startCPU := time.Now(), cputime.GetTotal()
	for interval := idleInterval; ; {
		// Periodic tasks share their wake-ups at multiples of their intervals.
		duration := startTime.Add(interval).Round(interval).Sub(startTime)
		timer.Reset(duration)
		var latest sample
		select {
		case <-timer.C:
		case <-hasBurst:
			latest.hasBurst = true
		case <-ctx.Done():
			return
		}
		now, cpuTime := time.Now(), cputime.GetTotal()
		elapsed := now.Sub(startTime)
		latest.usage, latest.lateness = float64(cpuTime-startCPU)/float64(max(elapsed, 1)), elapsed-duration
		startTime, startCPU = now, cpuTime
		latest.inputWeight, latest.readCount = inputWeight.Swap(0), readCount.Swap(0)
		interval = current.addSample(latest)
		coreCount := GetCoreCount()
		switch extraCount := extra.addSample(latest, coreCount); {
		case current.isReduced:
			setProcessorCount(1)
		case extraCount > 0 && (runtime.GOMAXPROCS(0) > coreCount || mayOversubscribe(coreCount, cgroup.ReadLimits().CoreCount)):
			setProcessorCount(coreCount + extraCount)
		default:
			setProcessorCount(0)
		}
	}
}

// setProcessorCount returns to the runtime's default if count is zero.
func setProcessorCount(count int) {
	isReduced.Store(count == 1)
	if count == 0 && defaultCount.Load() != 0 {
		runtime.SetDefaultGOMAXPROCS()
		applyCoreLimit()
		defaultCount.Store(0)
	} else if count != 0 && (defaultCount.Load() == 0 || count != runtime.GOMAXPROCS(0)) {
		defaultCount.Store(int64(GetCoreCount()))
		runtime.GOMAXPROCS(count)
	}
}
