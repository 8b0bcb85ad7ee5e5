// Package telemetry measures one node for operators: request counts and latencies, the gauges of its replicas and disk,
// and the recent history from which the status page draws its charts.
package telemetry

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

const (
	// Interval is the resolution of the history and of the gauges.
	Interval = 5 * time.Second
	// HistoryLength is the number of intervals that a node keeps.
	HistoryLength = 180
)

// IntervalIndex counts intervals from the Unix epoch, so the samples of different nodes line up as well as their clocks do.
type IntervalIndex int64

// FindInterval returns the interval that contains t.
func FindInterval(t time.Time) IntervalIndex { return IntervalIndex(t.UnixNano() / int64(Interval)) }

// GetEndTime returns the start of the next interval.
func (i IntervalIndex) GetEndTime() time.Time { return time.Unix(0, int64(i+1)*int64(Interval)) }

// Sample is the activity of a node, or of several, in one interval.
type Sample struct {
	Index          IntervalIndex          `cbor:"1,keyasint"`
	Latencies      [ClassCount]Histogram  `cbor:"2,keyasint,omitzero"`
	FailureCount   uint64                 `cbor:"3,keyasint,omitempty"`
	ObjectRequests objstore.RequestCounts `cbor:"4,keyasint,omitzero"`
	// BacklogShare is the backlog at the end of the interval as a fraction of its limit; of several nodes, the highest.
	BacklogShare float64 `cbor:"5,keyasint,omitempty"`
	// MemberCount is the number of nodes that should have a sample of this interval; of several nodes, the highest.
	MemberCount int `cbor:"6,keyasint,omitempty"`
}

// AddSample merges another node's sample of the same interval.
func (s *Sample) AddSample(other *Sample) {
	s.combineCounts(other, func(a, b uint64) uint64 { return a + b })
	s.BacklogShare = max(s.BacklogShare, other.BacklogShare)
	s.MemberCount = max(s.MemberCount, other.MemberCount)
}

func (s *Sample) combineCounts(other *Sample, combine func(a, b uint64) uint64) {
	for class := range s.Latencies {
		for i, count := range &other.Latencies[class] {
			s.Latencies[class][i] = combine(s.Latencies[class][i], count)
		}
	}
	for i, count := range other.ObjectRequests {
		s.ObjectRequests[i] = combine(s.ObjectRequests[i], count)
	}
	s.FailureCount = combine(s.FailureCount, other.FailureCount)
}

// GetActivity is the node method that returns what happened on a node after an interval.
var GetActivity = kv.NewQuery[ActivityRequest, Activity]("telemetry.get_activity", kv.ForNodes, kv.MetadataMemory)

// ActivityRequest names the last sample and the last change that the caller has.
type ActivityRequest struct {
	AfterInterval IntervalIndex        `cbor:"1,keyasint"`
	AfterChange   kv.DeduplicationTime `cbor:"2,keyasint"`
}

// Activity is the response of GetActivity. Both lists are oldest first.
type Activity struct {
	Samples []Sample              `cbor:"1,keyasint,omitempty"`
	Changes []nodeapi.RangeChange `cbor:"2,keyasint,omitempty"`
	// StartTime is the start of the node's process in Unix milliseconds, or zero from release 0.3. The node has no earlier changes.
	StartTime int64 `cbor:"3,keyasint,omitempty"`
}

type service struct {
	*nodeapi.Services
	startTime   time.Time
	requests    *RequestRecorder
	measurement atomic.Pointer[nodeMeasurement]

	mutex   sync.Mutex
	samples []Sample
}

// Start registers the metrics and GetActivity, and starts the task that measures the node. The node passes its calls to the returned recorder.
func Start(services *nodeapi.Services) *RequestRecorder {
	s := &service{Services: services, startTime: services.Scheduler.Now(), requests: NewRequestRecorder(services.Scheduler)}
	s.measurement.Store(measureNode(services))
	registerGauges(services, &s.measurement)
	services.Metrics.MustRegister(s.requests)
	nodeapi.RegisterNodeMethod(services.Methods, GetActivity, s.getActivity)
	services.Scheduler.Go(s.runLoop)
	return s.requests
}

func (s *service) runLoop() {
	for previous := s.readTotals(); ; {
		now := s.Scheduler.Now()
		index := FindInterval(now)
		s.Scheduler.Sleep(index.GetEndTime().Sub(now))
		s.requests.resetPeriods()
		totals, measurement := s.readTotals(), measureNode(s.Services)
		s.measurement.Store(measurement)
		sample := totals
		sample.combineCounts(&previous, func(total, earlier uint64) uint64 { return total - earlier })
		sample.Index, sample.BacklogShare, previous = index, measurement.GetBacklogShare(), totals
		sample.MemberCount = s.countMembers()
		s.appendSample(&sample)
	}
}

// countMembers leaves out decommissioned and replaced nodes, which are not expected to answer.
func (s *service) countMembers() (memberCount int) {
	for _, node := range s.Host.GetSystemState().Nodes {
		if node.HasAddress() {
			memberCount++
		}
	}
	return memberCount
}

func (s *service) readTotals() Sample {
	totals := Sample{FailureCount: s.requests.countFailures(), ObjectRequests: s.Objects.GetRequestCounts()}
	for class := range ClassCount {
		totals.Latencies[class] = s.requests.getHistogram(class)
	}
	return totals
}

// appendSample keeps the indexes ascending even if the clock was set back.
func (s *service) appendSample(sample *Sample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples = slices.DeleteFunc(s.samples, func(old Sample) bool { return old.Index <= sample.Index-HistoryLength || old.Index > sample.Index })
	if last := len(s.samples) - 1; last >= 0 && s.samples[last].Index == sample.Index {
		s.samples[last].AddSample(sample)
	} else {
		s.samples = append(s.samples, *sample)
	}
}

func (s *service) getActivity(request ActivityRequest) (Activity, error) {
	changes := slices.DeleteFunc(s.Host.ListRangeChanges(), func(change nodeapi.RangeChange) bool { return change.DeduplicationTime <= request.AfterChange })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first := len(s.samples)
	for first > 0 && s.samples[first-1].Index > request.AfterInterval {
		first--
	}
	return Activity{Samples: slices.Clone(s.samples[first:]), Changes: changes, StartTime: s.startTime.UnixMilli()}, nil
}
