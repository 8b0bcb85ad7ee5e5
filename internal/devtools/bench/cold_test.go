package bench

import (
	"errors"
	"math"
	"testing"
	"time"
)

func TestFailoverSummaryFindsStampedeAndSlowSecond(t *testing.T) {
	// 1,000 reads a second, half of them on a node that fails at 4 s and whose ranges answer again at 4.5 s.
	raw := failoverRecord{rate: 1000, failureTime: 4 * time.Second, duration: 3 * time.Second}
	for index := range 7000 {
		latency, wasOnFailedNode := 10*time.Millisecond, index%2 == 0
		if wasOnFailedNode && index >= 4000 && index < 4490 {
			latency = time.Duration(4500-index) * time.Millisecond
		} else if index >= 6000 && index < 6050 {
			latency = 40 * time.Millisecond
		}
		raw.latencies, raw.wasOnFailedNode = append(raw.latencies, latency), append(raw.wasOnFailedNode, wasOnFailedNode)
	}
	// 100 GETs a second, and a burst of 200 that straddles two whole seconds.
	count := int64(0)
	for sample := range 61 {
		if count += 10; sample == 40 || sample == 41 {
			count += 100
		}
		raw.getCounts = append(raw.getCounts, count)
	}
	report, err := raw.summarizeFailover()
	if err != nil || report.GetRateBefore != 100 || report.WorstSecondGetRate != 200 || report.WorstWindowGetRate != 300 || report.FirstAnswer != 500 ||
		math.Round(report.P99Before) != 10 || math.Round(report.WorstSecondP99) != 40 {
		t.Errorf("report is %+v with error %v", report, err)
	}
}

func TestColdOptionsAreValidatedBeforeAnythingStarts(t *testing.T) {
	for name, change := range map[string]func(*ColdOptions){
		"Zipf exponent of 1":         func(o *ColdOptions) { o.ZipfExponent = 1 },
		"warm-up without a baseline": func(o *ColdOptions) { o.Warmup = time.Second },
		"rate without scans":         func(o *ColdOptions) { o.Rate = 1 },
	} {
		options := ColdOptions{Options: Options{Rate: 100, Duration: 2 * time.Second, Warmup: time.Minute, MeterCount: 100}, ZipfExponent: 1.1}
		change(&options)
		if _, err := RunCold(t.Context(), options); !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("%s: error is %v, expected ErrInvalidOptions", name, err)
		}
	}
}

func TestAdoptedHistoryAcceptsCorrectionsAndDetectsLaterChanges(t *testing.T) {
	store := newMemoryStore(storeDefects{})
	j := newJob(store, testOptions.fillDefaults())
	if err := j.adoptHistory(t.Context()); !errors.Is(err, ErrInvalidOptions) {
		t.Fatalf("error for an empty store is %v, expected ErrInvalidOptions", err)
	}
	earlier := runReports(t, store).checker
	deleted, corrected, correctedVersion := record{kindTiered, 0, 0}, record{kindTiered, 0, 1}, version(1)
	for earlier.isDelete(corrected, correctedVersion) {
		correctedVersion++
	}
	writeValue := func(r record, value []byte) { store.values[string(earlier.appendKey(nil, r))] = value }
	writeValue(deleted, nil)
	writeValue(corrected, earlier.appendValue(nil, corrected, correctedVersion))
	if err := j.adoptHistory(t.Context()); err != nil {
		t.Fatal(err)
	}
	for tieredIndex := range j.checker.tieredMeterCount {
		j.scanAndCheck(t.Context(), store, j.checker.getTieredMeter(tieredIndex))
	}
	if failures := j.summarizeFailures(); failures.WrongAnswerCount > 0 {
		t.Fatalf("the unchanged history gave %+v", failures)
	}
	for _, r := range []record{deleted, corrected} {
		writeValue(r, earlier.appendValue(nil, r, 0))
		j.getAndCheck(t.Context(), r)
	}
	if failures := j.summarizeFailures(); failures.WrongAnswerCount != 2 {
		t.Errorf("two revived values gave %+v, expected 2 wrong answers", failures)
	}
}
