package bench

import (
	"math"
	"testing"
	"time"
)

func TestFaultSummaryFindsStallRecoveryAndSlowReturn(t *testing.T) {
	w := newWindow(0, 12*time.Second, faultTimelineInterval, 1, 1)
	for due := time.Duration(0); due < w.end; due += time.Millisecond {
		latency := 5 * time.Millisecond
		switch {
		case due >= 3*time.Second && due < 3400*time.Millisecond:
			latency += 3400*time.Millisecond - due
		case due >= 9*time.Second && due < 9100*time.Millisecond:
			latency = 60 * time.Millisecond
		}
		w.recordPut(0, 0, due, due+latency, true)
	}
	report := w.mergeTimeline().summarizeFault(FaultEvents{FailedSecond: 3, ReturnSecond: 8})
	actual := [...]float64{report.FailoverStall, report.RecoveryTime, math.Round(report.Before.PutP99), math.Round(report.Down.PutP99), math.Round(report.Back.WorstSecondPutP99)}
	if expected := [...]float64{401, 400, 5, 5, 60}; actual != expected || len(report.Timeline) != 120 {
		t.Errorf("stall, recovery and the periods' p99 are %v in %d points, expected %v in 120", actual, len(report.Timeline), expected)
	}
}
