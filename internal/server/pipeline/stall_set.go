package pipeline

import (
	"maps"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// timeoutMargin is how long before its deadline a step can end for lack of time.
const timeoutMargin = 250 * time.Millisecond

// StallSet has the causes for which the steps of a caller's earlier pipelines have timed out. Its commands that were already
// waiting then get only a short attempt, so that a long input takes one Timeout. The zero value is empty, and a nil set stays empty.
type StallSet struct {
	isBucketStalled bool
	ranges          map[keyspace.RangeID]bool
	// timeoutTime is that of the last timeout, or zero.
	timeoutTime time.Time
}

// IsEmpty reports whether no step has timed out.
func (f *StallSet) IsEmpty() bool { return f == nil || f.timeoutTime.IsZero() }

// RemoveExpired empties the set if its last timeout is older than lifetime. The set must not be nil.
func (f *StallSet) RemoveExpired(lifetime time.Duration) {
	if !f.IsEmpty() && time.Since(f.timeoutTime) >= lifetime {
		*f = StallSet{}
	}
}

// recordResult takes the final response of a step that was sent.
func (f *StallSet) recordResult(s *Step) {
	status := s.Response.Status
	switch {
	case f == nil:
	case status != kv.StatusRetry && status != kv.StatusUnknown:
		if len(f.ranges) > 0 {
			delete(f.ranges, s.Request.RangeID)
		}
	case !s.isLastAttempt && time.Until(s.Deadline) > timeoutMargin:
	case s.Request.Kind.IsWrite() || s.lane == laneRetry || s.lane == laneFirst && s.isLastAttempt:
		if f.ranges == nil {
			f.ranges = map[keyspace.RangeID]bool{}
		}
		f.ranges[s.Request.RangeID], f.timeoutTime = true, time.Now()
	default:
		f.isBucketStalled, f.timeoutTime = true, time.Now()
	}
}

// isInStalledRange reports whether write gets only one attempt.
func (p *Pipeline) isInStalledRange(write *kv.Request) bool {
	if len(p.earlierStalls.ranges) == 0 {
		return false
	}
	route := p.options.Router.GetDirectory().FindForRequest(write)
	return route != nil && p.isRangeStalled(route.Descriptor.ID)
}

// isRangeStalled reports whether the range has timed out in an earlier pipeline, and has had no success since.
func (p *Pipeline) isRangeStalled(rangeID keyspace.RangeID) bool {
	return p.earlierStalls.ranges[rangeID] && p.options.Stalls.ranges[rangeID]
}

// loadEarlierStalls precedes the first step. The pipeline's own timeouts apply only to later pipelines.
func (p *Pipeline) loadEarlierStalls() {
	if stalls := p.options.Stalls; !stalls.IsEmpty() {
		p.earlierStalls = *stalls
		p.earlierStalls.ranges = maps.Clone(stalls.ranges)
	}
}
