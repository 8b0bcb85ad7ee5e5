package parallelism

import (
	"math"
	"runtime"
	"testing"
	"time"
)

func countSamplesUntilReduced(p *policy) (sampleCount int) {
	for ; !p.isReduced; sampleCount++ {
		p.addSample(sample{usage: 0.2})
	}
	return sampleCount
}

func TestOneBusySampleRestoresProcessors(t *testing.T) {
	for _, busy := range []sample{{usage: 0.9}, {lateness: 50 * time.Millisecond}, {hasBurst: true}} {
		var p policy
		countSamplesUntilReduced(&p)
		if p.addSample(busy); p.isReduced {
			t.Errorf("the process is still reduced after %+v", busy)
		}
	}
}

func TestPeriodicLoadKeepsProcessors(t *testing.T) {
	for _, busy := range []sample{{usage: 1.5}, {usage: 0.5, inputWeight: 1 << 20}} {
		var p policy
		for index := range 100 {
			if p.addSample([]sample{4: busy}[index%5]); p.isReduced {
				t.Fatalf("the process is reduced at sample %d, despite %+v", index, busy)
			}
		}
	}
}

func TestShortReductionDoublesNextWait(t *testing.T) {
	var p policy
	for _, step := range []struct{ expectedCount, reducedCount int }{{10, 0}, {20, 0}, {40, minReducedCount}, {10, 0}} {
		if count := countSamplesUntilReduced(&p); count != step.expectedCount {
			t.Fatalf("reduced after %d samples, expected %d", count, step.expectedCount)
		}
		for range step.reducedCount {
			p.addSample(sample{})
		}
		p.addSample(sample{hasBurst: true})
	}
}

func TestReducedProcessReportsCoresAndBursts(t *testing.T) {
	expectedCount := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(expectedCount)
	setProcessorCount(1)
	defer setProcessorCount(0)
	if runtime.GOMAXPROCS(0) != 1 || GetCoreCount() != expectedCount {
		t.Errorf("%d processors and %d cores, expected 1 and %d", runtime.GOMAXPROCS(0), GetCoreCount(), expectedCount)
	}
	ObserveInput(maxReducedInput)
	select {
	case <-hasBurst:
	default:
		t.Error("a large read is not reported as a burst")
	}
}

func TestExtraProcessorsAreNoCores(t *testing.T) {
	expectedCount := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(expectedCount)
	defer setProcessorCount(0)
	for _, count := range []int{expectedCount + 2, 1, expectedCount + 2} {
		if setProcessorCount(count); runtime.GOMAXPROCS(0) != count || GetCoreCount() != expectedCount {
			t.Errorf("%d processors and %d cores, expected %d and %d", runtime.GOMAXPROCS(0), GetCoreCount(), count, expectedCount)
		}
	}
}

func TestCoreLimitOutlastsTheGovernorsChanges(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer maxCoreCount.Store(0)
	LimitCores(1)
	for _, count := range []int{0, 3, 0} {
		if setProcessorCount(count); GetCoreCount() != 1 || runtime.GOMAXPROCS(0) != max(count, 1) {
			t.Errorf("a count of %d gave %d processors and %d cores, expected 1 core", count, runtime.GOMAXPROCS(0), GetCoreCount())
		}
	}
}

func TestOnlyLastingRequestsNearSaturationGetExtraProcessors(t *testing.T) {
	const coreCount, heavyInput = 4, 8 << 20
	var o oversubscription
	for _, step := range []struct {
		name                       string
		sample                     sample
		sampleCount, expectedCount int
	}{
		{"a moderate load", sample{usage: 2.4, inputWeight: heavyInput}, 100, 0},
		{"a garbage collection", sample{usage: 4, inputWeight: heavyInput}, 3, 0},
		{"a background job", sample{usage: 4}, 100, 0},
		{"many connections", sample{usage: 3.5, inputWeight: heavyInput, readCount: heavyInput / (readWeight + 400)}, 100, 0},
		{"a heavy load", sample{usage: 3.3, inputWeight: heavyInput, readCount: 1000}, 100, 2},
		{"a short pause", sample{}, 10, 2},
		{"a long pause", sample{}, retentionSampleCount, 0},
	} {
		var count int
		for range step.sampleCount {
			count = o.addSample(step.sample, coreCount)
		}
		if count != step.expectedCount {
			t.Errorf("%d extra processors after %s, expected %d", count, step.name, step.expectedCount)
		}
	}
}

func TestCPUQuotaForbidsExtraProcessors(t *testing.T) {
	coreCount := runtime.NumCPU()
	if !mayOversubscribe(coreCount, math.Inf(1)) || mayOversubscribe(coreCount, float64(coreCount)-0.5) {
		t.Errorf("expected extra processors for %d CPUs without a quota, and none with half a core less", coreCount)
	}
}
