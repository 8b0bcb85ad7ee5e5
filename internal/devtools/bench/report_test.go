package bench

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestWindowMeasuresFromIntendedTimes(t *testing.T) {
	const millisecond = time.Millisecond
	w := newWindow(10*time.Second, 3*time.Second, time.Second, 2, 2)
	// Range 0 answers each put after 2 ms. Range 1 answers nothing from 11.2 s to 11.7 s.
	for intendedTime := w.start; intendedTime < w.end; intendedTime += 10 * millisecond {
		now := intendedTime + 2*millisecond
		w.recordPut(0, 0, intendedTime, now, true)
		if intendedTime >= 11200*millisecond {
			now = max(now, 11700*millisecond)
		}
		w.recordPut(1, 1, intendedTime, now, true)
	}
	w.recordPut(0, 0, w.end-millisecond, w.end+millisecond, true)
	w.recordPut(0, 0, w.end-millisecond, w.end, false)

	report := w.summarizeLatency()
	if report.PutsPerSecond != 200 {
		t.Errorf("%v puts/s, expected 200: late and failed puts do not count", report.PutsPerSecond)
	}
	if math.Abs(report.PutP50-2) > 0.05 || math.Abs(report.PutMax-500) > 5 {
		t.Errorf("put p50 %v ms and max %v ms, expected 2 and 500", report.PutP50, report.PutMax)
	}
	if report.WorstSecond != 1 || report.WorstRangeStall != 500 {
		t.Errorf("worst second %d and stall %v ms, expected 1 and 500", report.WorstSecond, report.WorstRangeStall)
	}
}

func TestServerSummarySurvivesRestarts(t *testing.T) {
	const uploads, reads = `tierkv_object_requests_total{operation="put",priority="upload"}`, `tierkv_object_requests_total{operation="get",priority="read"}`
	before := ClusterMetrics{1: {metricUploadBytes: 100, uploads: 10, reads: 5}, 2: {metricUploadBytes: 500}, 3: {metricUploadBytes: 7}}
	after := ClusterMetrics{1: {metricUploadBytes: 150, uploads: 30, reads: 105}, 2: {metricUploadBytes: 20}, 4: {metricUploadBytes: 900}}
	report := summarizeServers(before, after, 10*time.Second)
	expected := ServerReport{NodeCount: 3, UploadBytes: 70, ObjectPutRate: 2, ObjectReadRate: 10, BackgroundRequestRate: 2}
	if report != expected {
		t.Fatalf("summary is %+v, expected %+v", report, expected)
	}
}

func TestSteadyStateNeedsEveryJobAndNoBacklog(t *testing.T) {
	steady := WindowReport{
		OfferedRate: 1000, DurationSeconds: 120, LatencyReport: LatencyReport{PutsPerSecond: 990},
		ServerReport:       ServerReport{NodeCount: 3, FlushBytes: 600, UploadBytes: 200, EvictedBytes: 1, ColdCompactionBytes: 50, EndMaxColdRuns: 16},
		SecondHalfBacklogs: Backlogs{Flush: 10, Upload: 10, Eviction: 10, ColdCompaction: 10},
	}
	if steady.deriveRatios(Options{}); !steady.IsSteadyState {
		t.Fatalf("a window at every limit is not steady: %q", steady.UnsteadyReasons)
	}
	for index, change := range []func(r *WindowReport){
		func(r *WindowReport) { r.DurationSeconds-- },
		func(r *WindowReport) { r.PutsPerSecond-- },
		func(r *WindowReport) { r.UnsentPutCount++ },
		func(r *WindowReport) { r.EvictedBytes-- },
		func(r *WindowReport) { r.UploadBytes = 0 },
		func(r *WindowReport) { r.ColdCompactionBytes-- },
		func(r *WindowReport) { r.EndMaxColdRuns++ },
		func(r *WindowReport) { r.SecondHalfBacklogs.Flush++ },
		func(r *WindowReport) { r.SecondHalfBacklogs.Upload++ },
		func(r *WindowReport) { r.SecondHalfBacklogs.Eviction++ },
		func(r *WindowReport) { r.SecondHalfBacklogs.ColdCompaction++ },
	} {
		report := steady
		change(&report)
		if report.deriveRatios(Options{}); report.IsSteadyState {
			t.Errorf("the window is steady after change %d", index)
		}
	}
}

func TestReportSelectsTheFastestSustainedWindow(t *testing.T) {
	newStep := func(offeredRate int, rate, p99 float64) WindowReport {
		return WindowReport{OfferedRate: offeredRate, LatencyReport: LatencyReport{PutsPerSecond: rate, PutP99: p99}}
	}
	report := newReport(Options{}, []WindowReport{newStep(100, 100, 5), newStep(200, 200, 20), newStep(300, 300, 90), newStep(400, 350, 10)})
	if report.RateAtRelaxedP99 != 300 {
		t.Errorf("rate at p99 <= 100 ms is %v, expected 300", report.RateAtRelaxedP99)
	}
	if expected := "200 puts/s, put p99 20.0 ms, 0 wrong answers, 0 errors\n"; !strings.HasSuffix(report.String(), expected) {
		t.Errorf("report does not end with %q:\n%v", expected, report)
	}
}
