package bench

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/client"
)

const testReportCount = 10_000

var testOptions = Options{Rate: 1000, Duration: 200 * time.Millisecond, MeterCount: 500, RangeCount: 10, TieredMeterCount: 2, Seed: 7}

// runReports preloads the store, sends a fixed number of reports without pacing, and reads every write back.
// It waits for each read, so that the outcome depends on the seed alone.
func runReports(t *testing.T, store Store) *job {
	t.Helper()
	j := newJob(store, testOptions.fillDefaults())
	if err := j.preloadHistory(t.Context()); err != nil {
		t.Fatal(err)
	}
	l := j.newLoad(testOptions.Rate)
	for range testReportCount {
		l.generators[0].sendReport(t.Context(), 0)
		l.generators[0].sendAccompanyingOperation(t.Context(), 0)
		l.running.Wait()
	}
	l.generators[0].flushWrites(t.Context())
	j.readSampleBack(t.Context())
	return j
}

// selectOccurrence returns a function that reports true for exactly one of the calls whose argument is true.
func selectOccurrence(occurrence int) func(isCounted bool) bool {
	return func(isCounted bool) bool {
		if isCounted {
			occurrence--
		}
		return isCounted && occurrence == 0
	}
}

func isStateKey(key string) bool   { return strings.HasSuffix(key, "/state") }
func isHistoryKey(key string) bool { return strings.Contains(key, "/h/2026") }

func TestCheckerCatchesDefects(t *testing.T) {
	type selector = func(isCounted bool) bool
	tests := []struct {
		name            string
		newDefects      func(isSelected selector) storeDefects
		expectedMessage string
	}{
		{"one lost history write", func(isSelected selector) storeDefects {
			return storeDefects{interceptWrite: func(key string, _ []byte) (bool, error) { return !isSelected(isHistoryKey(key)), nil }}
		}, "lost write"},
		{"one lost delete", func(isSelected selector) storeDefects {
			return storeDefects{interceptWrite: func(_ string, value []byte) (bool, error) { return !isSelected(value == nil), nil }}
		}, "stale read"},
		{"one stale state read", func(isSelected selector) storeDefects {
			return storeDefects{interceptGet: func(key string, current, previous []byte) []byte {
				if isSelected(isStateKey(key) && previous != nil) {
					return previous
				}
				return current
			}}
		}, "stale read"},
		{"one flipped bit", func(isSelected selector) storeDefects {
			return storeDefects{interceptGet: func(_ string, current, _ []byte) []byte {
				if isSelected(current != nil) {
					current = bytes.Clone(current)
					current[valueSize-1] ^= 1
				}
				return current
			}}
		}, "corrupt"},
		{"refused state writes that take effect", func(selector) storeDefects {
			return storeDefects{interceptWrite: func(key string, _ []byte) (bool, error) {
				if isStateKey(key) {
					return true, client.ErrDiskLimit
				}
				return true, nil
			}}
		}, "refused"},
		{"one scan that skips a reading", func(isSelected selector) storeDefects {
			return storeDefects{interceptScan: func(entries []client.Entry) []client.Entry {
				if isSelected(true) {
					return entries[1:]
				}
				return entries
			}}
		}, "lost write"},
		{"one scan that repeats a reading", func(isSelected selector) storeDefects {
			return storeDefects{interceptScan: func(entries []client.Entry) []client.Entry {
				if isSelected(true) {
					return append(entries, entries[0])
				}
				return entries
			}}
		}, "repeated"},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			j := runReports(t, newMemoryStore(test.newDefects(selectOccurrence(2))))
			count, examples := j.wrongAnswers.getFailures()
			if count == 0 || !strings.Contains(examples[0], test.expectedMessage) {
				t.Fatalf("%d wrong answers %q, expected one that mentions %q", count, examples, test.expectedMessage)
			}
		})
	}
}

func TestCheckerAcceptsFailedWrites(t *testing.T) {
	writeCount := 0
	j := runReports(t, newMemoryStore(storeDefects{interceptWrite: func(key string, _ []byte) (bool, error) {
		if writeCount++; writeCount <= testOptions.TieredMeterCount*int(readingsPerDay) {
			return true, nil
		}
		switch writeCount % 7 {
		case 0:
			return false, client.ErrUnavailable
		case 1:
			return false, client.ErrOutcomeUnknown
		case 2:
			return true, client.ErrOutcomeUnknown
		}
		return true, nil
	}}))
	if count, examples := j.wrongAnswers.getFailures(); count != 0 {
		t.Errorf("%d wrong answers, expected none: %q", count, examples)
	}
	if count, _ := j.failedOperations.getFailures(); count < testReportCount/2 {
		t.Errorf("%d errors, expected 3 of every 7 writes", count)
	}
}

func TestCheckerSeparatesRunsWithOneSeed(t *testing.T) {
	store := newMemoryStore(storeDefects{})
	runReports(t, store)
	if count, examples := runReports(t, store).wrongAnswers.getFailures(); count != 0 {
		t.Fatalf("second run has %d wrong answers, expected none: %q", count, examples)
	}
	isSelected := selectOccurrence(2)
	store.defects.interceptWrite = func(key string, _ []byte) (bool, error) { return !isSelected(isHistoryKey(key)), nil }
	if count, examples := runReports(t, store).wrongAnswers.getFailures(); count != 1 {
		t.Fatalf("%d wrong answers %q, expected the one write that left an earlier run's value", count, examples)
	}
}

func TestRunFollowsTheJob(t *testing.T) {
	store := newMemoryStore(storeDefects{})
	options := testOptions
	hookCallCount := 0
	options.DuringWindow = func(context.Context) error { hookCallCount++; return nil }
	report, err := Run(t.Context(), store, options)
	if err != nil {
		t.Fatal(err)
	}
	if report.WrongAnswerCount != 0 || report.ErrorCount != 0 || report.ReadBackCount == 0 || report.IsSteadyState {
		t.Errorf("expected a clean run with a read-back and no steady state:\n%v", report)
	}
	if len(store.boundaries) != options.RangeCount-1 {
		t.Errorf("%d boundaries remain, expected %d", len(store.boundaries), options.RangeCount-1)
	}
	if !slices.Equal(store.tierCalls, []bool{false, false, true}) {
		t.Errorf("shouldEvict of the tier calls is %v, expected three uploads and then one eviction", store.tierCalls)
	}
	if hookCallCount != 1 {
		t.Errorf("DuringWindow ran %d times, expected once", hookCallCount)
	}
}

func TestAgedRunReportsEveryWindowAndCountsTheWorstAgedOne(t *testing.T) {
	options := testOptions
	options.Age, options.WindowCount = 500, 2
	report, err := Run(t.Context(), newMemoryStore(storeDefects{}), options)
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Windows) != 5 || report.WrongAnswerCount != 0 || report.Windows[4].Age <= report.Windows[0].Age {
		t.Fatalf("expected three aging windows of 200 puts, two aged ones and no wrong answer:\n%v", report)
	}
	for index, p99 := range []float64{1, 50, 1, 9, 3} {
		report.Windows[index].PutP99 = p99
	}
	if result := newReport(options, report.Windows); result.PutP99 != 9 {
		t.Errorf("the result has put p99 %v ms, expected 9", result.PutP99)
	}
}

func TestRunStopsOnFailure(t *testing.T) {
	refusingStore := newMemoryStore(storeDefects{interceptWrite: func(string, []byte) (bool, error) { return false, client.ErrDiskLimit }})
	if _, err := Run(t.Context(), refusingStore, testOptions); !errors.Is(err, client.ErrDiskLimit) {
		t.Errorf("a refused preload returned %v, expected %v", err, client.ErrDiskLimit)
	}

	options, hookError := testOptions, errors.New("hook failed")
	options.Duration, options.DuringWindow = time.Hour, func(context.Context) error { return hookError }
	if _, err := Run(t.Context(), newMemoryStore(storeDefects{}), options); !errors.Is(err, hookError) {
		t.Errorf("a failed hook returned %v, expected %v", err, hookError)
	}

	options.RangeCount = options.MeterCount + 1
	if _, err := Run(t.Context(), refusingStore, options); !errors.Is(err, ErrInvalidOptions) {
		t.Errorf("more ranges than meters returned %v, expected %v", err, ErrInvalidOptions)
	}
}

// discardingStore acknowledges writes without storing them, which leaves only the generator's own cost.
type discardingStore struct{ Store }

type discardingWriter struct{ memoryWriter }

func (discardingStore) NewWriter(options client.WriterOptions) Writer {
	return discardingWriter{memoryWriter{onResult: options.OnResult}}
}

func (w discardingWriter) Put(_ context.Context, _, _ []byte, tag uint64) error {
	w.onResult(client.WriteResult{Tag: tag})
	return nil
}

// BenchmarkReport measures generating, tracking and recording one report, which is two puts, at the job's full size.
func BenchmarkReport(b *testing.B) {
	options := Options{Rate: 1_000_000, Duration: 2 * time.Minute, MeterCount: DefaultMeterCount}.fillDefaults()
	l := newJob(discardingStore{}, options).newLoad(options.Rate)
	clear(l.checker.ledger.registers) // Page faults happen once, early in the warm-up.
	l.openWindow("", true)
	for b.Loop() {
		l.generators[0].sendReport(b.Context(), 0)
	}
	b.ReportMetric(math.Round(float64(b.Elapsed())/float64(b.N*putsPerReport)), "ns/put")
}
