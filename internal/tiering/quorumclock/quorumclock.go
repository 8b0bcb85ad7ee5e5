// Package quorumclock reads the date from a majority of a range's nodes, so that no minority of wrong clocks decides it.
package quorumclock

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// MaxError is the width of the widest usable Interval. Callers use the safe end of a narrower one.
	MaxError    = 10 * time.Minute
	readTimeout = 500 * time.Millisecond
)

var readClock = kv.NewQuery[kv.Empty, Interval]("node.read_clock", kv.ForNodes, kv.MetadataMemory)

// Interval bounds the true time, in Unix nanoseconds.
type Interval struct {
	Earliest int64 `cbor:"1,keyasint"`
	Latest   int64 `cbor:"2,keyasint"`
}

func (i Interval) isUsable() bool { return time.Duration(i.Latest-i.Earliest) <= MaxError }

// AgreesWith reports whether both intervals lie within MaxError.
func (i Interval) AgreesWith(other Interval) bool {
	return Interval{min(i.Earliest, other.Earliest), max(i.Latest, other.Latest)}.isUsable()
}

// Clock is thread-safe.
type Clock struct {
	services  *nodeapi.Services
	startTime time.Time
	// bucketCorrection takes the unstepped clock to the bucket's. It is nil until the bucket has answered.
	bucketCorrection atomic.Pointer[time.Duration]
}

// Start serves the node's clock to the others. startTime is the start of the process: a step during the recovery
// or the wait for a cluster must be detected too.
func Start(services *nodeapi.Services, startTime time.Time) *Clock {
	c := &Clock{services: services, startTime: startTime}
	nodeapi.RegisterNodeMethod(services.Methods, readClock, func(kv.Empty) (Interval, error) { return c.readLocal(), nil })
	services.Scheduler.Go(c.compareWithBucket)
	return c
}

func (c *Clock) getUnsteppedTime(now time.Time) int64 {
	return c.startTime.UnixNano() + int64(now.Sub(c.startTime))
}

// readLocal encloses the wall clock with and without its steps since the start, and the bucket's, as any may be the right one.
// A step thus widens the interval even if it happens on all nodes at once.
func (c *Clock) readLocal() Interval {
	now, correction := c.services.Scheduler.Now(), c.bucketCorrection.Load()
	if correction == nil {
		return Interval{Latest: math.MaxInt64}
	}
	stepped, unstepped := now.UnixNano(), c.getUnsteppedTime(now)
	corrected := unstepped + int64(*correction)
	return Interval{min(stepped, unstepped, corrected), max(stepped, unstepped, corrected)}
}

// GetBucketTime estimates the bucket's clock, which no step of this node's changes. It fails until the bucket has answered.
func (c *Clock) GetBucketTime() (unixNanoseconds int64, isKnown bool) {
	if correction := c.bucketCorrection.Load(); correction != nil {
		return c.getUnsteppedTime(c.services.Scheduler.Now()) + int64(*correction), true
	}
	return 0, false
}

// Readings holds the clocks of the nodes that answered.
type Readings map[keyspace.NodeID]Interval

// ReadClocks asks each live member of the ranges once.
func (c *Clock) ReadClocks(descriptors []*keyspace.Descriptor) Readings {
	s, isAsked := c.services, map[keyspace.NodeID]bool{}
	for _, descriptor := range descriptors {
		for _, member := range descriptor.Replicas {
			isAsked[member.NodeID] = true
		}
	}
	nodeIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(isAsked)), func(id keyspace.NodeID) bool {
		return id == s.NodeID || !s.Host.IsNodeAlive(id)
	})
	intervals, errs := make([]Interval, len(nodeIDs)), make([]error, len(nodeIDs))
	deadline := s.Scheduler.Now().Add(readTimeout)
	_ = sched.RunParallel(s.Scheduler, len(nodeIDs), len(nodeIDs), func(i int) error {
		intervals[i], errs[i] = router.CallNode(s.Router, readClock, nodeIDs[i], kv.Empty{}, deadline)
		return nil
	})
	readings := Readings{s.NodeID: c.readLocal()}
	for i, id := range nodeIDs {
		if errs[i] == nil {
			readings[id] = intervals[i]
		}
	}
	return readings
}

// FindAgreement returns the narrowest interval of which a majority of the range confirms each end. If only a minority
// is wrong, Earliest precedes the end of ReadClocks and Latest follows its start.
func (r Readings) FindAgreement(descriptor *keyspace.Descriptor) (agreed Interval, isFound bool) {
	isConfirmed := func(confirms func(Interval) bool) bool {
		return descriptor.HasQuorum(func(member keyspace.Replica) bool {
			reading, hasAnswered := r[member.NodeID]
			return hasAnswered && confirms(reading)
		})
	}
	var lowerBounds, upperBounds []int64
	for _, member := range descriptor.Replicas {
		bound, hasAnswered := r[member.NodeID]
		if hasAnswered && isConfirmed(func(other Interval) bool { return other.Earliest >= bound.Earliest }) {
			lowerBounds = append(lowerBounds, bound.Earliest)
		}
		if hasAnswered && isConfirmed(func(other Interval) bool { return other.Latest <= bound.Latest }) {
			upperBounds = append(upperBounds, bound.Latest)
		}
	}
	if lowerBounds == nil || upperBounds == nil {
		return Interval{}, false
	}
	agreed = Interval{slices.Max(lowerBounds), slices.Min(upperBounds)}
	return agreed, agreed.isUsable()
}
