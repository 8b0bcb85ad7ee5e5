package pipeline

import (
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// timeoutMargin is how long before its deadline a step can end for lack of time.
	timeoutMargin = 250 * time.Millisecond
	// minOutageObjectCount objects that time out, while none of the node's reads succeeds, stand for the whole bucket.
	minOutageObjectCount = 8
	// A read of a stalled object gets minStalledTimeout, or twice the bucket's last latency.
	minStalledTimeout = time.Second
)

// StallSet has the ranges and objects for which the reads of a caller's earlier pipelines have timed out, each with the time of
// its first timeout. The reads that were already waiting then get only a short attempt there, so that a long input takes
// one Timeout. A success removes the entry. The zero value is empty, and a nil set stays empty.
type StallSet struct {
	ranges map[keyspace.RangeID]time.Time
	// objects has the key in place of an object that the leader has not named.
	objects map[string]time.Time
}

// IsEmpty reports whether the set has no entry.
func (f *StallSet) IsEmpty() bool { return f == nil || len(f.ranges)+len(f.objects) == 0 }

// RemoveExpired removes the entries that are older than lifetime, whose steps then get a whole Timeout again. The set must not be nil.
func (f *StallSet) RemoveExpired(lifetime time.Duration) {
	if !f.IsEmpty() {
		maps.DeleteFunc(f.ranges, func(_ keyspace.RangeID, timeoutTime time.Time) bool { return time.Since(timeoutTime) >= lifetime })
		maps.DeleteFunc(f.objects, func(_ string, timeoutTime time.Time) bool { return time.Since(timeoutTime) >= lifetime })
	}
}

func addFirstTimeout[Cause comparable](timeoutTimes *map[Cause]time.Time, cause Cause) {
	if *timeoutTimes == nil {
		*timeoutTimes = map[Cause]time.Time{}
	}
	if _, isFound := (*timeoutTimes)[cause]; !isFound {
		(*timeoutTimes)[cause] = time.Now()
	}
}

func (s *Step) getObjectID() string {
	if s.object == nil {
		return string(s.Request.Key)
	}
	return s.object.id
}

// recordStall takes the final response of a step that was sent.
func (p *Pipeline) recordStall(s *Step) {
	stalls, status := p.options.Stalls, s.Response.Status
	switch {
	case stalls == nil:
	case status != kv.StatusRetry && status != kv.StatusUnknown:
		if stalls.IsEmpty() {
			return
		} else if delete(stalls.ranges, s.Request.RangeID); s.lane == laneBucket {
			delete(stalls.objects, s.getObjectID())
		}
	case s.lane == laneBucket:
		if time.Until(s.Deadline) <= timeoutMargin && !p.isObjectStalled(s) {
			addFirstTimeout(&stalls.objects, s.getObjectID())
		}
	case s.isLastAttempt, s.lane == laneRetry && time.Until(s.Deadline) <= timeoutMargin:
		addFirstTimeout(&stalls.ranges, s.Request.RangeID)
	}
}

// earlierStalls is Options.Stalls at the start of Run, since a pipeline's own timeouts apply only to later ones.
type earlierStalls struct {
	StallSet
	// outageTime is that of the first timeout if the set has minOutageObjectCount objects, and otherwise zero.
	outageTime time.Time
}

func (p *Pipeline) loadEarlierStalls() {
	stalls := p.options.Stalls
	if stalls.IsEmpty() {
		return
	}
	p.earlierStalls.StallSet = StallSet{maps.Clone(stalls.ranges), maps.Clone(stalls.objects)}
	if len(stalls.objects) >= minOutageObjectCount {
		p.earlierStalls.outageTime = slices.MinFunc(slices.Collect(maps.Values(stalls.objects)), time.Time.Compare)
	}
}

// isRangeStalled reports whether the range has timed out in an earlier pipeline, and has had no success since.
func (p *Pipeline) isRangeStalled(rangeID keyspace.RangeID) bool {
	return !p.earlierStalls.ranges[rangeID].IsZero() && !p.options.Stalls.ranges[rangeID].IsZero()
}

// isObjectStalled is isRangeStalled for the object of a read, or for the whole bucket.
func (p *Pipeline) isObjectStalled(s *Step) bool {
	if len(p.earlierStalls.objects) == 0 {
		return false
	} else if objectID := s.getObjectID(); !p.earlierStalls.objects[objectID].IsZero() && !p.options.Stalls.objects[objectID].IsZero() {
		return true
	}
	outageTime := p.earlierStalls.outageTime
	return !outageTime.IsZero() && p.options.BucketWindow.GetSuccessTime().Before(outageTime.Add(-p.options.Timeout+timeoutMargin))
}
