package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// maxMergeAttemptCount bounds the attempts of a merge whose ranges someone else keeps moving apart.
	maxMergeAttemptCount = 5
	// mergeProbeTimeout outlasts the restart of a node.
	mergeProbeTimeout = 10 * time.Second
	mergeHoldTime     = time.Minute
)

// ListRanges returns the user ranges in key order, as their leaders report them now.
func ListRanges(r *router.Router, deadline time.Time) ([]RangeInfo, error) {
	return ListSpanRanges(r, keyspace.UserSpan, deadline)
}

// ListSpanRanges is ListRanges for the ranges that overlap span. Only keyspace.SystemSpan selects the system range.
func ListSpanRanges(r *router.Router, span keyspace.Span, deadline time.Time) ([]RangeInfo, error) {
	if span != keyspace.SystemSpan {
		span = span.Intersect(keyspace.UserSpan)
	}
	if span.IsEmpty() {
		return nil, nil
	}
	s, err := surveyRanges(r, span, deadline, func(s *survey) bool { return s.isFullyLed(span) })
	if err != nil {
		return nil, err
	}
	ranges := s.listRanges(span)
	if _, hasGap := findGap(ranges, span); hasGap {
		if ranges, err = s.addCachedRoutes(r, span, deadline); err != nil {
			return nil, err
		}
	}
	if key, hasGap := findGap(ranges, span); hasGap {
		return nil, kv.NewError(kv.StatusRetry, "no node that is up knows the range that holds key %q", key)
	}
	return ranges, nil
}

// addCachedRoutes fills in the ranges of which no replica answered, and returns the new list.
func (s *survey) addCachedRoutes(r *router.Router, span keyspace.Span, deadline time.Time) ([]RangeInfo, error) {
	cached, err := r.FetchRoutes(span, limitDeadline(r, deadline, memberTimeout))
	if err != nil {
		return nil, fmt.Errorf("read cached routes: %w", err)
	}
	for _, route := range cached.Routes {
		if s.routes.Update(route) && s.reports[route.Descriptor.ID] == nil {
			s.reports[route.Descriptor.ID] = &control.RangeReport{}
		}
	}
	return s.listRanges(span), nil
}

// ValidateBoundary returns an error unless key can be the boundary between two user ranges.
func ValidateBoundary(key keyspace.Key) error {
	if key <= keyspace.MinKey || len(key) > kv.MaxKeySize {
		return kv.NewError(kv.StatusInvalid, "a boundary has 1 to %d bytes and is above the smallest key %q; this one has %d bytes", kv.MaxKeySize, keyspace.MinKey, len(key))
	}
	return nil
}

// CheckMerge refuses a merge at key that would wait for a node that is down.
func CheckMerge(r *router.Router, key keyspace.Key, deadline time.Time) error {
	if err := ValidateBoundary(key); err != nil {
		return err
	}
	left, _, err := describeNeighbours(r, key, deadline)
	if err != nil {
		return fmt.Errorf("merge at %q: %w", key, err)
	}
	nodeIDs := left.ListNodes()
	return sched.RunParallel(r.GetScheduler(), len(nodeIDs), len(nodeIDs), func(i int) error {
		if _, err := router.CallNode(r, control.WaitSystemVersion, nodeIDs[i], 0, limitDeadline(r, deadline, mergeProbeTimeout)); err != nil {
			return fmt.Errorf("a merge needs every replica of range %d, and node %d does not answer: %w", left.ID, nodeIDs[i], err)
		}
		return nil
	})
}

// MergeAt removes the boundary at key. It first moves the right range to the left range's nodes if they differ.
func MergeAt(r *router.Router, key keyspace.Key, deadline time.Time) error {
	if err := ValidateBoundary(key); err != nil {
		return err
	}
	var err error
	for attempt, failureCount := 0, 0; failureCount < maxMergeAttemptCount; attempt++ {
		left, right, describeErr := describeNeighbours(r, key, deadline)
		isColocated := slices.Equal(left.ListNodes(), right.ListNodes())
		switch {
		case describeErr != nil:
			return fmt.Errorf("merge at %q: %w", key, describeErr)
		case right.Span.Start != key && attempt == 0:
			return kv.NewError(kv.StatusInvalid, "key %q is not a boundary: it is inside range %d %s", key, right.ID, right.Span)
		case right.Span.Start != key:
			return nil
		case !isColocated:
			holdRanges(r, mergeHoldTime, deadline, left.ID, right.ID)
			var moved kv.Route
			moved, err = router.CallRange(r, nodeapi.ChangeReplicas, key, nodeapi.NewChangeReplicasRequest(&right, left.ListNodes()), deadline)
			right = moved.Descriptor
		}
		if isColocated || err == nil {
			request := nodeapi.MergeRequest{Boundary: key, IsManual: true, RightEpoch: right.Epoch, RightConfigVersion: right.ConfigVersion}
			_, err = router.CallRange(r, nodeapi.MergeRange, getPrecedingKey(key), request, deadline)
		}
		if status := kv.GetStatus(err); status == kv.StatusFailed {
			failureCount++
		} else if status != kv.StatusConditionFailed {
			break
		}
		r.GetScheduler().Sleep(pollInterval)
	}
	if err != nil {
		return fmt.Errorf("merge at %q: %w", key, err)
	}
	return nil
}

// describeNeighbours returns the ranges that hold the key before key, and key.
func describeNeighbours(r *router.Router, key keyspace.Key, deadline time.Time) (left, right keyspace.Descriptor, err error) {
	leftRoute, err := router.CallRange(r, nodeapi.DescribeRange, getPrecedingKey(key), kv.Empty{}, deadline)
	if err != nil {
		return left, right, err
	}
	rightRoute, err := router.CallRange(r, nodeapi.DescribeRange, key, kv.Empty{}, deadline)
	return leftRoute.Descriptor, rightRoute.Descriptor, err
}

// getPrecedingKey returns the largest valid key below a valid boundary.
func getPrecedingKey(key keyspace.Key) keyspace.Key {
	prefix, last := key[:len(key)-1], key[len(key)-1]
	if last == 0 {
		return prefix
	}
	return prefix + keyspace.Key([]byte{last - 1}) + keyspace.Key(strings.Repeat("\xff", kv.MaxKeySize-len(key)))
}

// holdRanges asks the coordinator not to undo a move. The move itself does not need the system range, so a failure is ignored.
func holdRanges(r *router.Router, duration time.Duration, deadline time.Time, rangeIDs ...keyspace.RangeID) {
	request := control.HoldRequest{RangeIDs: rangeIDs, Duration: duration}
	_, _ = router.CallRange(r, control.HoldRanges, keyspace.SystemKey, request, limitDeadline(r, deadline, nodeTimeout))
}
