package telemetry

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// sampleBudget is the number of calls of one kind that are timed in one Interval before the sampling period doubles.
const sampleBudget = 8192

// failureReasons gives the label of each status that counts as a failure. Redirects to a leader and invalid requests do not.
var failureReasons = [...]string{
	kv.StatusRetry: "unavailable", kv.StatusDiskLimit: "disk_limit", kv.StatusFailed: "failed",
	kv.StatusUnknown: "outcome_unknown", kv.StatusNotLeader: "no_leader",
}

// RequestRecorder counts a node's data requests and times a sample of them. A sampled call stands for as many calls as its sampling period,
// so the histograms estimate all requests, and an unsampled call costs no clock read, allocation or atomic operation. It is thread-safe.
type RequestRecorder struct {
	scheduler sched.Scheduler
	// samplers is indexed by kv.Kind, which starts at 1.
	samplers           [len(operationNames)]sampler
	bucketCounts       [ClassCount][len(Histogram{})]atomic.Uint64
	latencyNanoseconds [ClassCount]atomic.Uint64
	failureCounts      [len(failureReasons)]atomic.Uint64
	// batchedPutCount counts the puts of batches, all of which are timed.
	batchedPutCount atomic.Uint64
}

type sampler struct {
	callCount atomic.Uint64
	// periodMask is the sampling period, a power of two, minus one.
	periodMask  atomic.Uint64
	sampleCount atomic.Uint64
	// previousCallCount belongs to resetPeriods.
	previousCallCount uint64
}

// NewRequestRecorder returns a recorder that times every call until calls become frequent.
func NewRequestRecorder(scheduler sched.Scheduler) *RequestRecorder {
	return &RequestRecorder{scheduler: scheduler}
}

// ObserveCalls must precede the submission of calls, because it replaces the Completer of those that it samples.
func (r *RequestRecorder) ObserveCalls(calls []*kv.Call) {
	var cursors [len(r.samplers)]struct{ first, next, periodMask uint64 }
	for kind := range cursors {
		cursor, s := &cursors[kind], &r.samplers[kind]
		cursor.first, cursor.periodMask = s.callCount.Load(), s.periodMask.Load()
		cursor.next = cursor.first
	}
	for _, call := range calls {
		if batch := call.Batch; batch != nil {
			r.batchedPutCount.Add(uint64(len(batch.Puts)))
			batch.Completer = &timedPuts{recorder: r, completer: batch.Completer, startTime: r.scheduler.Now()}
		} else if int(call.Kind) < len(cursors) && operationNames[call.Kind] != "" {
			cursor := &cursors[call.Kind]
			if cursor.next++; cursor.next&cursor.periodMask == 0 {
				cursor.periodMask = r.sampleCall(call, cursor.periodMask)
			}
		}
	}
	for kind, cursor := range &cursors {
		if cursor.next != cursor.first {
			r.samplers[kind].callCount.Add(cursor.next - cursor.first)
		}
	}
}

// sampleCall returns the mask for the following calls.
func (r *RequestRecorder) sampleCall(call *kv.Call, periodMask uint64) uint64 {
	r.timeCall(call, r.scheduler.Now(), periodMask+1)
	if s := &r.samplers[call.Kind]; s.sampleCount.Add(1)%sampleBudget == 0 {
		periodMask = 2*periodMask + 1
		s.periodMask.Store(periodMask)
	}
	return periodMask
}

func (r *RequestRecorder) timeCall(call *kv.Call, startTime time.Time, weight uint64) {
	sampled := sampledCalls.Get().(*sampledCall)
	*sampled = sampledCall{recorder: r, completer: call.Completer, startTime: startTime, weight: weight}
	call.Completer = sampled
}

// resetPeriods starts an Interval with the periods that would have kept the previous one within sampleBudget.
func (r *RequestRecorder) resetPeriods() {
	for kind := range r.samplers {
		s := &r.samplers[kind]
		callCount := s.callCount.Load()
		s.periodMask.Store(1<<bits.Len64((callCount-s.previousCallCount)/sampleBudget) - 1)
		s.sampleCount.Store(0)
		s.previousCallCount = callCount
	}
}

// CountCalls returns the number of data requests so far.
func (r *RequestRecorder) CountCalls() (total uint64) {
	for kind := range r.samplers {
		total += r.samplers[kind].callCount.Load()
	}
	return total + r.batchedPutCount.Load()
}

func (r *RequestRecorder) getHistogram(class Class) (histogram Histogram) {
	for i := range histogram {
		histogram[i] = r.bucketCounts[class][i].Load()
	}
	return histogram
}

func (r *RequestRecorder) countFailures() (total uint64) {
	for i := range r.failureCounts {
		total += r.failureCounts[i].Load()
	}
	return total
}

type sampledCall struct {
	recorder  *RequestRecorder
	completer kv.Completer
	startTime time.Time
	weight    uint64
}

var sampledCalls = sync.Pool{New: func() any { return new(sampledCall) }}

func (s *sampledCall) CompleteCall(call *kv.Call) {
	// The leader counts a relayed call, and may have counted an earlier attempt of an ambiguous one.
	if !isServed(&call.Response) || !call.Response.IsRelayed && !call.IsAmbiguous {
		s.recorder.recordResponse(&call.Response, classifyCall(call), s.startTime, s.weight)
	}
	call.Completer = s.completer
	sampledCalls.Put(s)
	call.Completer.CompleteCall(call)
}

// timedPuts is the kv.PutCompleter of an observed batch.
type timedPuts struct {
	recorder  *RequestRecorder
	completer kv.PutCompleter
	startTime time.Time
}

func (t *timedPuts) CompletePuts(tags []uint32, dataSize int, response *kv.Response) {
	t.recorder.recordResponse(response, ClassWrite, t.startTime, uint64(len(tags)))
	t.completer.CompletePuts(tags, dataSize, response)
}

func (t *timedPuts) DetachPut(tag uint32, dataSize int, request *kv.Request) *kv.Call {
	call := t.completer.DetachPut(tag, dataSize, request)
	t.recorder.timeCall(call, t.startTime, 1)
	return call
}

func isServed(response *kv.Response) bool { return response.Status <= kv.StatusConditionFailed }

// recordResponse counts weight requests.
func (r *RequestRecorder) recordResponse(response *kv.Response, class Class, startTime time.Time, weight uint64) {
	switch status := response.Status; {
	case isServed(response):
		latency := max(r.scheduler.Now().Sub(startTime), 0)
		r.bucketCounts[class][findBucket(latency)].Add(weight)
		r.latencyNanoseconds[class].Add(weight * uint64(latency))
	case status == kv.StatusNotLeader && (response.Route == nil || response.Route.Leader != 0):
	case response.NeedsBucket():
	case int(status) < len(failureReasons) && failureReasons[status] != "":
		r.failureCounts[status].Add(weight)
	}
}

func classifyCall(call *kv.Call) Class {
	switch {
	case call.Kind.IsWrite():
		return ClassWrite
	case call.Kind == kv.KindScan:
		return ClassScan
	case call.Response.IsCold:
		return ClassColdGet
	default:
		return ClassHotGet
	}
}
