package sched_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func runSimulation(t *testing.T, seed uint64, main func(*sched.Process)) {
	t.Helper()
	if err := sched.NewSimulation(seed).Run(main); err != nil {
		t.Fatal(err)
	}
}

func TestSeedDeterminesInterleaving(t *testing.T) {
	recordOrder := func(seed uint64) (order []int) {
		runSimulation(t, seed, func(p *sched.Process) {
			mutex := sched.NewMutex(p)
			_ = sched.RunParallel(p, 20, 20, func(index int) error {
				mutex.Lock()
				defer mutex.Unlock()
				p.Sleep(time.Duration(p.Random().IntN(3)))
				order = append(order, index)
				p.Go(func() { order = append(order, -index) })
				return nil
			})
		})
		return order
	}
	if first, second := recordOrder(1), recordOrder(1); !slices.Equal(first, second) {
		t.Errorf("seed 1 gave orders %v and %v", first, second)
	}
	if slices.Equal(recordOrder(1), recordOrder(2)) {
		t.Error("seeds 1 and 2 gave the same order")
	}
}

func TestSimulatedSignalReportsNotificationOrTimeout(t *testing.T) {
	runSimulation(t, 1, func(p *sched.Process) {
		signal, start := p.NewSignal(), p.Now()
		p.GoAfter(time.Hour, signal.Notify)
		if signal.Wait(start.Add(time.Minute)) || p.Now().Sub(start) != time.Minute {
			t.Errorf("the first wait ended after %v, expected a timeout after 1m", p.Now().Sub(start))
		}
		if !signal.Wait(start.Add(2*time.Hour)) || p.Now().Sub(start) != time.Hour {
			t.Errorf("the second wait ended after %v, expected a notification after 1h", p.Now().Sub(start))
		}
		if signal.Wait(p.Now()) {
			t.Error("the signal was not reset")
		}
	})
}

func TestKillRunsDeferredFunctionsAndEndsTasks(t *testing.T) {
	runSimulation(t, 1, func(p *sched.Process) {
		target := p.GetSimulation().NewProcess("target")
		hasUnwound := false
		target.Go(func() {
			defer func() {
				hasUnwound = true
				target.Sleep(time.Second)
				t.Error("a blocking call returned in a killed process")
			}()
			target.Sleep(time.Minute)
		})
		target.GoAfter(time.Minute, func() { t.Error("a task started in a killed process") })
		p.Sleep(time.Second)
		target.Kill()
		if !hasUnwound {
			t.Error("Kill returned before the deferred function ran")
		}
		p.Sleep(time.Hour)
	})
}

func TestPauseDelaysTasksAndClockOffsetShiftsTime(t *testing.T) {
	runSimulation(t, 1, func(p *sched.Process) {
		other, start := p.GetSimulation().NewProcess("other"), p.Now()
		other.SetClockOffset(time.Hour)
		wakeTime := sched.NewFuture[time.Time](p)
		other.GoAfter(time.Second, func() { wakeTime.Resolve(other.Now(), nil) })
		other.Pause()
		p.Sleep(time.Minute)
		other.Resume()
		if actual, _ := wakeTime.Wait(time.Time{}); actual.Sub(start) != time.Hour+time.Minute {
			t.Errorf("the task ran at %v, expected 1h1m", actual.Sub(start))
		}
	})
}

func TestRunReportsFailureWithStack(t *testing.T) {
	for expected, main := range map[string]func(*sched.Process){
		"deadlock": func(p *sched.Process) { p.NewSignal().Wait(time.Time{}) },
		"panic":    func(*sched.Process) { panic("broken invariant") },
	} {
		err := sched.NewSimulation(1).Run(main)
		if err == nil || !strings.HasPrefix(err.Error(), expected) || !strings.Contains(err.Error(), "simulation_test.go") {
			t.Errorf("Run returned %v, expected a %s with its stack", err, expected)
		}
	}
}
