package memorybudget

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// A soft limit of 100 MiB has a target of 55 MiB, a ceiling of 71 MiB and a largest capacity of 40 MiB.
const testSoftLimit, largeRequestSize = 100 << 20, 12 << 20

func countLargeRequests(budget *Budget, interval time.Duration) (admittedCount int) {
	for range 20 {
		if time.Sleep(interval); budget.NewAccount(1, 0).TryAdd(largeRequestSize) {
			admittedCount++
		}
	}
	return admittedCount
}

func TestLargeRequestsOfEmptyAccountsAreBounded(t *testing.T) {
	for _, step := range []struct {
		liveSize      int64
		interval      time.Duration
		expectedCount int
	}{{15 << 20, 0, 4}, {40 << 20, 0, 2}, {100 << 20, 0, 2}, {100 << 20, time.Minute, 3}} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			budget := New(sched.NewReal(), testSoftLimit)
			budget.FitHeap(testSoftLimit, step.liveSize)
			if count := countLargeRequests(budget, step.interval); count != step.expectedCount || !budget.NewAccount(1, 0).TryAdd(maxUnboundedSize) {
				t.Errorf("%+v: %d large requests were admitted, or no small one", step, count)
			}
		})
	}
}

func TestLargeRequestsAboveTheCeilingArePacedAndAccountsTakeTurns(t *testing.T) {
	for liveSize, interval := range map[int64]time.Duration{60 << 20: minLargeRequestInterval, 100 << 20: maxLargeRequestInterval} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			budget := New(sched.NewReal(), testSoftLimit)
			budget.NewAccount(1, 0).Add(unpacedSize)
			budget.FitHeap(testSoftLimit, liveSize)
			first, second := budget.NewAccount(1, 0), budget.NewAccount(1, 0)
			for index, step := range []struct {
				delay      time.Duration
				account    *Account
				isAdmitted bool
			}{{0, first, true}, {interval - 1, second, false}, {1, first, false}, {0, second, true}, {2 * interval, second, true}} {
				if time.Sleep(step.delay); step.account.TryAdmitLarge(largeRequestSize) != step.isAdmitted {
					t.Errorf("at a live size of %d, the step at index %d expected isAdmitted %t", liveSize, index, step.isAdmitted)
				}
			}
		})
	}
}

func TestFewCallersAreNotPacedWhileOtherMemoryFillsTheHeap(t *testing.T) {
	budget := New(sched.NewReal(), testSoftLimit)
	budget.FitHeap(testSoftLimit, testSoftLimit)
	serving, forwarding := budget.NewAccount(1, 0), budget.NewAccount(1, 0)
	for index := range 10 {
		if !serving.TryAdd(largeRequestSize) || !forwarding.TryAdd(largeRequestSize) {
			t.Fatalf("the read at index %d was refused", index)
		}
		serving.Add(-largeRequestSize)
		forwarding.Add(-largeRequestSize)
	}
}

func TestValuesOfOverdrawnBatchDoNotExcludeItsNextRead(t *testing.T) {
	budget := New(sched.NewReal(), testSoftLimit)
	budget.NewOverdraftAccount(3).Add(24 << 20)
	if budget.FitHeap(testSoftLimit, 60<<20); !budget.NewAccount(1, 0).TryAdd(largeRequestSize) {
		t.Error("the read was refused")
	}
}
