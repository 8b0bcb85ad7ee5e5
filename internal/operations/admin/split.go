package admin

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	splitConcurrency = 256
	// minStripedKeyCount is the fewest keys for which striping is used. Balancing spreads fewer ranges within seconds.
	minStripedKeyCount = 128
	// maxPassCount bounds the segments of one copyset, and with them the moves. A segment is the adjacent ranges that move as one.
	maxPassCount = 16
	// stripeCallTimeout bounds each call that only improves the placement. Balancing corrects what a failure leaves.
	stripeCallTimeout = 15 * time.Second
	// balancingPause outlasts the reports of the last splits.
	balancingPause = 3 * time.Second
)

// SplitKeys makes every key a boundary that automatic merges keep. If many keys lie in one empty range, it also spreads the new ranges over the cluster.
func SplitKeys(r *router.Router, keys []keyspace.Key, deadline time.Time) error {
	return splitKeys(r, keys, deadline, nodeapi.RestoreCondition{})
}

// SplitKeysForRestore is SplitKeys for the restore in state, after whose end no range accepts these splits.
// It calls checkCurrent before each split, once it has read the epoch that the split depends on.
func SplitKeysForRestore(r *router.Router, keys []keyspace.Key, deadline time.Time, state *system.State, checkCurrent fencing.Condition) error {
	return splitKeys(r, keys, deadline, nodeapi.RestoreCondition{Sequence: state.Restore.Sequence, SystemVersion: state.Version}, checkCurrent)
}

func splitKeys(r *router.Router, keys []keyspace.Key, deadline time.Time, restore nodeapi.RestoreCondition, conditions ...fencing.Condition) error {
	for _, key := range keys {
		if err := ValidateBoundary(key); err != nil {
			return err
		}
	}
	s := &splitter{
		router: r, deadline: deadline, keys: slices.Compact(slices.Sorted(slices.Values(keys))),
		slots: sched.NewSemaphore(r.GetScheduler(), splitConcurrency), conditions: conditions, restore: restore,
	}
	if s.stripes = s.requestStripes(); len(s.stripes) == 0 {
		return s.bisectKeys(s.keys)
	}
	defer pauseBalancing(r, deadline)()
	s.segmentCount = min(len(s.keys)+1, len(s.stripes)*maxPassCount)
	s.moveRange(s.keys[0], s.stripes[0])
	return s.stripeSegments(0, s.segmentCount)
}

// splitter runs one call of SplitKeys. A range splits once at a time, so it bisects: each split doubles the ranges that work in parallel.
type splitter struct {
	router   *router.Router
	deadline time.Time
	keys     []keyspace.Key
	slots    *sched.Semaphore
	// conditions are checked before each split.
	conditions []fencing.Condition
	restore    nodeapi.RestoreCondition
	// Segment i belongs on the nodes stripes[i%len(stripes)].
	stripes      [][]keyspace.NodeID
	segmentCount int
}

// requestStripes returns nil unless the coordinator has a plan and the caller may move ranges.
func (s *splitter) requestStripes() [][]keyspace.NodeID {
	if len(s.keys) < minStripedKeyCount {
		return nil
	}
	request := control.StripeRequest{First: s.keys[0], Last: s.keys[len(s.keys)-1], RangeCount: len(s.keys) + 1}
	stripes, _ := router.CallRange(s.router, control.PlanStripes, keyspace.SystemKey, request, limitDeadline(s.router, s.deadline, stripeCallTimeout))
	return stripes
}

// pauseBalancing keeps the coordinator from correcting intermediate states, until shortly after resume is called or this process ends.
func pauseBalancing(r *router.Router, deadline time.Time) (resume func()) {
	extendPause := func() {
		// Without the pause, the result is the same and takes more moves.
		_, _ = router.CallRange(r, control.PauseBalancing, keyspace.SystemKey, balancingPause, limitDeadline(r, deadline, nodeTimeout))
	}
	extendPause()
	scheduler := r.GetScheduler()
	isResumed := scheduler.NewSignal()
	scheduler.Go(func() {
		for !isResumed.Wait(scheduler.Now().Add(balancingPause / 3)) {
			extendPause()
		}
	})
	return isResumed.Notify
}

// stripeSegments divides the range that holds the segments from first up to end, and is on the first one's nodes.
// Every pass over the stripes moves ranges along the same binomial tree, so no node sends more than a few, and each meets few others.
func (s *splitter) stripeSegments(first, end int) error {
	getRangeIndex := func(segment int) int { return segment * (len(s.keys) + 1) / s.segmentCount }
	if end-first == 1 {
		return s.bisectKeys(s.keys[getRangeIndex(first) : getRangeIndex(end)-1])
	}
	middle := first + 1<<(bits.Len(uint(end-first-1))-1)
	if passCount := (end - first + len(s.stripes) - 1) / len(s.stripes); passCount > 1 {
		middle = first + passCount/2*len(s.stripes)
	}
	key := s.keys[getRangeIndex(middle)-1]
	return s.splitAndContinue(key, func() error { return s.stripeSegments(first, middle) }, func() error {
		if stripe := middle % len(s.stripes); stripe != 0 {
			s.moveRange(key, s.stripes[stripe])
		}
		return s.stripeSegments(middle, end)
	})
}

func (s *splitter) bisectKeys(keys []keyspace.Key) error {
	if len(keys) == 0 {
		return nil
	}
	middle := len(keys) / 2
	return s.splitAndContinue(keys[middle], func() error { return s.bisectKeys(keys[:middle]) }, func() error { return s.bisectKeys(keys[middle+1:]) })
}

// splitAndContinue splits at key, and then runs divideLeft and divideRight in parallel.
func (s *splitter) splitAndContinue(key keyspace.Key, divideLeft, divideRight func() error) error {
	s.slots.Acquire(1, time.Time{})
	err := s.splitAt(key)
	s.slots.Release(1)
	if err != nil {
		return fmt.Errorf("split at %q: %w", key, err)
	}
	scheduler := s.router.GetScheduler()
	right := sched.NewFuture[struct{}](scheduler)
	scheduler.Go(func() { right.Resolve(struct{}{}, divideRight()) })
	leftErr := divideLeft()
	_, rightErr := right.Wait(time.Time{})
	return cmp.Or(leftErr, rightErr)
}

// splitAt repeats the split for as long as other boundary changes come first.
func (s *splitter) splitAt(key keyspace.Key) error {
	for {
		route, err := router.CallRange(s.router, nodeapi.DescribeRange, key, kv.Empty{}, s.deadline)
		if err != nil {
			return err
		}
		if err := fencing.CheckConditions(s.conditions); err != nil {
			return err
		}
		request := nodeapi.SplitRequest{IsManual: true, Restore: s.restore, Epoch: route.Descriptor.Epoch}
		if _, err := router.CallRange(s.router, nodeapi.SplitRange, key, request, s.deadline); kv.GetStatus(err) != kv.StatusConditionFailed {
			return err
		}
	}
}

// moveRange tries to move the range that owns key.
func (s *splitter) moveRange(key keyspace.Key, nodeIDs []keyspace.NodeID) {
	s.slots.Acquire(1, time.Time{})
	defer s.slots.Release(1)
	deadline := limitDeadline(s.router, s.deadline, stripeCallTimeout)
	route, err := router.CallRange(s.router, nodeapi.DescribeRange, key, kv.Empty{}, deadline)
	if err == nil {
		route, err = router.CallRange(s.router, nodeapi.ChangeReplicas, key, nodeapi.NewChangeReplicasRequest(&route.Descriptor, nodeIDs), deadline)
	}
	if err == nil {
		s.router.GetDirectory().Update(route)
	}
}
