package degradation

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// monitorFixture is the monitor of a busy node with two healthy peers, in simulated time.
type monitorFixture struct {
	*sched.Process
	node *sched.Process
	// link describes both links.
	link         Link
	verdict      Verdict
	isCatchingUp bool
}

func runMonitorFixture(t *testing.T, test func(*monitorFixture)) {
	simulation := sched.NewSimulation(1)
	err := simulation.Run(func(process *sched.Process) {
		f, requestCount := &monitorFixture{Process: process, node: simulation.NewProcess("node")}, uint64(0)
		Start(Options{
			Scheduler: f.node, Logger: slog.New(slog.DiscardHandler),
			TakeSample: func() Sample {
				links := []Link{f.link, f.link}
				links[1].NodeID, requestCount = 1, requestCount+1000
				links[0].Report.RequestRate, links[1].Report.RequestRate = 10_000, 10_000
				return Sample{Links: links, RequestCount: requestCount, IsCatchingUp: f.isCatchingUp}
			},
			PublishReport:  func(report Report) { f.verdict = report.Verdict },
			ShedLeaders:    func() int { return 0 },
			GetLeaderShare: func() float32 { return usualLeaderShare },
		})
		f.Sleep(time.Second)
		test(f)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A CPU quota has the same period as the ticks.
func TestThrottlingBetweenTicksIsFound(t *testing.T) {
	runMonitorFixture(t, func(f *monitorFixture) {
		for range 12 {
			f.Sleep(10 * time.Millisecond)
			f.node.Pause()
			f.Sleep(80 * time.Millisecond)
			f.node.Resume()
			f.Sleep(10 * time.Millisecond)
		}
		if f.verdict.GetActiveCause() != CauseCPU {
			t.Errorf("the verdict is %+v, expected %v", f.verdict, CauseCPU)
		}
	})
}

func TestOwnStartIsNoDegradation(t *testing.T) {
	runMonitorFixture(t, func(f *monitorFixture) {
		requireHealthy := func(duration time.Duration) {
			for deadline := f.Now().Add(duration); f.Now().Before(deadline); f.Sleep(tickInterval) {
				if f.verdict != (Verdict{}) {
					t.Errorf("the verdict is %+v, expected none", f.verdict)
					return
				}
			}
		}
		f.isCatchingUp = true
		for range 3 {
			requireHealthy(time.Second)
			f.node.Pause()
			f.Sleep(600 * time.Millisecond)
			f.node.Resume()
		}
		f.isCatchingUp, f.link.Delay = false, 100*time.Millisecond
		requireHealthy(3 * time.Second)
		f.link.Delay = 0
		requireHealthy(10 * time.Second)
	})
}

func TestFaultsAreFoundDuringOrAfterTheStart(t *testing.T) {
	for delay, expected := range map[time.Duration]Cause{100 * time.Millisecond: CauseNone, time.Second: CauseNetwork} {
		runMonitorFixture(t, func(f *monitorFixture) {
			f.isCatchingUp, f.link.Delay = true, delay
			if f.Sleep(2 * time.Second); f.verdict.GetActiveCause() != expected {
				t.Errorf("with a delay of %s the verdict during the catch-up is %+v, expected %v", delay, f.verdict, expected)
			}
			f.isCatchingUp = false
			if f.Sleep(6 * time.Second); f.verdict.GetActiveCause() != CauseNetwork {
				t.Errorf("with a delay of %s the verdict after the start is %+v, expected %v", delay, f.verdict, CauseNetwork)
			}
		})
	}
}

func TestNetworkFindingLastsWhileSuspectedPeersAreHeard(t *testing.T) {
	runMonitorFixture(t, func(f *monitorFixture) {
		for _, step := range []struct {
			link     Link
			expected Cause
		}{
			{Link{Delay: time.Second}, CauseNetwork},
			{Link{Delay: time.Second, IsSuspected: true, Silence: time.Second}, CauseNetwork},
			{Link{Delay: time.Second, IsSuspected: true, Silence: maxCongestedSilence}, CauseNone},
		} {
			f.link = step.link
			if f.Sleep(time.Second); f.verdict.GetActiveCause() != step.expected {
				t.Errorf("with links %+v the verdict is %+v, expected %v", step.link, f.verdict, step.expected)
			}
		}
	})
}

func TestSporadicDelayNeedsRepeatedStallsOnMostLinks(t *testing.T) {
	for name, test := range map[string]struct {
		isStalled func(link, tick int) bool
		expected  Milliseconds
	}{
		"each link in turn":         {func(link, tick int) bool { return tick/2%5 == link }, 200},
		"two slow peers":            {func(link, _ int) bool { return link < 2 }, 0},
		"a slow peer and one pause": {func(link, tick int) bool { return link == 3 || tick < 4 }, 0},
	} {
		links := make([]*window, 5)
		for link := range links {
			links[link] = new(window)
			for tick := range 12 {
				if test.isStalled(link, tick) {
					links[link].samples[tick] = 200
				}
			}
		}
		if actual := summarizeSporadicDelay(links).Typical; actual != test.expected {
			t.Errorf("%s: the delay is %d ms, expected %d", name, actual, test.expected)
		}
	}
}
