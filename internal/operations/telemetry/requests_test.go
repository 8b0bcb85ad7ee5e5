package telemetry

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
)

type manualClock struct {
	sched.Scheduler
	now time.Time
}

func (c *manualClock) Now() time.Time { return c.now }

func TestSampledHistogramsEstimateAllCalls(t *testing.T) {
	const batchCount, batchSize = 4000, 101
	clock, random := &manualClock{}, rand.New(rand.NewPCG(1, 2))
	recorder, completedCount := NewRequestRecorder(clock), 0
	completer := kv.CompleterFunc(func(*kv.Call) { completedCount++ })
	var expected [ClassCount]float64
	var expectedFailureCount float64
	calls := make([]*kv.Call, batchSize)
	for batch := range batchCount {
		for i := range calls {
			calls[i] = &kv.Call{Request: kv.Request{Kind: []kv.Kind{kv.KindPut, kv.KindGet, kv.KindRangeMethod}[random.IntN(3)]}, Completer: completer}
		}
		recorder.ObserveCalls(calls)
		clock.now = clock.now.Add(4 * time.Millisecond)
		for _, call := range calls {
			response := kv.Response{Status: []kv.Status{kv.StatusOK, kv.StatusOK, kv.StatusNotLeader, kv.StatusDiskLimit}[random.IntN(4)], IsCold: random.IntN(2) == 0}
			call.Complete(response)
			switch {
			case call.Kind == kv.KindRangeMethod:
			case response.Status == kv.StatusDiskLimit:
				expectedFailureCount++
			case response.Status == kv.StatusOK:
				expected[classifyCall(call)]++
			}
		}
		if batch == batchCount/2 {
			recorder.resetPeriods()
		}
	}
	if completedCount != batchCount*batchSize || recorder.samplers[kv.KindPut].periodMask.Load() == 0 {
		t.Fatalf("%d of %d calls completed, with period mask %d", completedCount, batchCount*batchSize, recorder.samplers[kv.KindPut].periodMask.Load())
	}
	for _, class := range []Class{ClassWrite, ClassHotGet, ClassColdGet} {
		histogram := recorder.getHistogram(class)
		median, _ := histogram.EstimateQuantile(0.5)
		if actual := float64(histogram.CountRequests()); math.Abs(actual/expected[class]-1) > 0.05 || math.Abs(median-0.004) > 1e-9 {
			t.Errorf("%s: %.0f requests with median %g s, expected about %.0f with 0.004 s", class, actual, median, expected[class])
		}
	}
	if actual := float64(recorder.countFailures()); math.Abs(actual/expectedFailureCount-1) > 0.05 {
		t.Errorf("%.0f failures, expected about %.0f", actual, expectedFailureCount)
	}
}

func TestAmbiguousRetryIsNotCountedAgain(t *testing.T) {
	recorder := NewRequestRecorder(&manualClock{})
	for _, isAmbiguous := range []bool{false, true} {
		call := &kv.Call{Request: kv.Request{Kind: kv.KindPut, IsAmbiguous: isAmbiguous}, Completer: kv.CompleterFunc(func(*kv.Call) {})}
		recorder.ObserveCalls([]*kv.Call{call})
		call.Complete(kv.Response{Status: kv.StatusOK})
	}
	if histogram := recorder.getHistogram(ClassWrite); histogram.CountRequests() != 1 {
		t.Errorf("two attempts of a write count as %d writes, expected 1", histogram.CountRequests())
	}
}

// BenchmarkObserveCalls reports the time per call, in batches of 64.
func BenchmarkObserveCalls(b *testing.B) {
	recorder, calls := NewRequestRecorder(sched.NewReal()), make([]*kv.Call, 64)
	for i := range calls {
		calls[i] = &kv.Call{Request: kv.Request{Kind: kv.KindPut}, Completer: kv.CompleterFunc(func(*kv.Call) {})}
	}
	for count := 0; count < b.N; count += len(calls) {
		recorder.ObserveCalls(calls)
		for _, call := range calls {
			call.Completer.CompleteCall(call)
		}
		// One interval of a node that takes about 200,000 calls a second.
		if count%(1<<20) == 0 {
			recorder.resetPeriods()
		}
	}
}

func TestEveryPutOfABatchIsRecorded(t *testing.T) {
	clock, results := &manualClock{}, kvtest.PutRecorder{}
	recorder, batch := NewRequestRecorder(clock), results.NewBatch("a", "b", "c", "d", "e")
	recorder.ObserveCalls([]*kv.Call{&batch.Call})
	clock.now = clock.now.Add(4 * time.Millisecond)
	batch.Completer.CompletePuts([]uint32{0, 1}, 0, &kv.Response{})
	batch.Completer.CompletePuts([]uint32{2}, 0, &kv.OverloadedResponse)
	batch.Completer.DetachPut(3, 0, &batch.Call.Request).Complete(kv.Response{})
	batch.Completer.DetachPut(4, 0, &batch.Call.Request).Complete(kv.Response{Status: kv.StatusDiskLimit})
	histogram := recorder.getHistogram(ClassWrite)
	median, _ := histogram.EstimateQuantile(0.5)
	if len(results) != 5 || recorder.CountCalls() != 5 || histogram.CountRequests() != 3 || recorder.countFailures() != 2 || math.Abs(median-0.004) > 1e-9 {
		t.Errorf("%d results, %d calls, %d latencies with median %g s and %d failures, expected 5, 5, 3, 0.004 and 2",
			len(results), recorder.CountCalls(), histogram.CountRequests(), median, recorder.countFailures())
	}
}

func TestRequestMetricCountsBatchedPuts(t *testing.T) {
	recorder, results, registry := NewRequestRecorder(&manualClock{}), kvtest.PutRecorder{}, prometheus.NewRegistry()
	recorder.ObserveCalls([]*kv.Call{&results.NewBatch("a", "b", "c").Call})
	registry.MustRegister(recorder)
	families, err := registry.Gather()
	total := 0.0
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "tierkv_requests_total" && metric.GetLabel()[0].GetValue() == "put" {
				total += metric.GetCounter().GetValue()
			}
		}
	}
	if err != nil || total != 3 {
		t.Errorf("the metric counts %g puts with the error %v, expected 3", total, err)
	}
}
