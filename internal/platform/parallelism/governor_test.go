package parallelism

import (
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
	setReduced(true)
	defer setReduced(false)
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
