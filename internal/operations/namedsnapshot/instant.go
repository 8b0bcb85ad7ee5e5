package namedsnapshot

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// instantTimeout bounds the rounds of one attempt, and so its pause of range changes.
	instantTimeout = 5 * time.Second
	pauseTimeout   = time.Second
	// roundInterval separates the checks of the nodes' spans.
	roundInterval = 50 * time.Millisecond
	// holdTimeout leaves the release a fifth of the hold.
	holdTimeout = MaxHoldDuration * 4 / 5
	// holdBackoff lets the writes that a failed round has delayed finish before the next.
	holdBackoff    = 500 * time.Millisecond
	releaseTimeout = 2 * time.Second
)

// proposeBarriers has the leaders of all ranges in span propose release.Barrier at one instant.
func (s *service) proposeBarriers(span keyspace.Span, release releaseRequest) error {
	for deadline := s.Scheduler.Now().Add(instantTimeout); ; {
		backoff := roundInterval
		nodeIDs, err := s.findLeaderNodes(span)
		if err == nil {
			var tokens []holdToken
			if tokens, err = s.holdWrites(nodeIDs, span); err == nil {
				// This is the snapshot's instant.
				return s.releaseWrites(nodeIDs, tokens, span, release)
			}
			_ = s.releaseWrites(nodeIDs, tokens, span, releaseRequest{})
			backoff = holdBackoff
		}
		if s.Scheduler.Now().After(deadline) {
			return err
		}
		s.Scheduler.Sleep(backoff)
	}
}

// findLeaderNodes pauses range changes, and returns nodes that together lead all of span. It does not wait for the others.
func (s *service) findLeaderNodes(span keyspace.Span) (leaderIDs []keyspace.NodeID, err error) {
	nodeIDs, deadline := slices.Sorted(maps.Keys(s.Host.GetSystemState().GetAddresses())), s.Scheduler.Now().Add(pauseTimeout)
	responses := make([]*sched.Future[[]keyspace.Span], len(nodeIDs))
	for i, nodeID := range nodeIDs {
		responses[i] = sched.NewFuture[[]keyspace.Span](s.Scheduler)
		s.Scheduler.Go(func() { responses[i].Resolve(router.CallNode(s.Router, pauseMethod, nodeID, span, deadline)) })
	}
	for isComplete := false; !isComplete; {
		var covered []keyspace.Span
		leaderIDs, isComplete = nil, true
		checkTime := s.Scheduler.Now().Add(roundInterval)
		for i, response := range responses {
			if spans, _ := response.Wait(checkTime); len(spans) > 0 {
				leaderIDs, covered = append(leaderIDs, nodeIDs[i]), append(covered, spans...)
			}
			isComplete = isComplete && response.IsResolved()
		}
		if err = checkCoverage(span, covered, "has no responsive leader, or is being split or merged"); err == nil {
			break
		}
	}
	return leaderIDs, err
}

// holdWrites returns a zero token for each node that has not confirmed its hold.
func (s *service) holdWrites(nodeIDs []keyspace.NodeID, span keyspace.Span) ([]holdToken, error) {
	tokens, deadline := make([]holdToken, len(nodeIDs)), s.Scheduler.Now().Add(holdTimeout)
	return tokens, s.callEachNode(nodeIDs, "did not hold its writes in time", func(i int) (err error) {
		tokens[i], err = router.CallNode(s.Router, holdMethod, nodeIDs[i], span, deadline)
		return err
	})
}

// releaseWrites fails early if the barriers cannot cover span. Only the collection of the manifests proves that they do.
func (s *service) releaseWrites(nodeIDs []keyspace.NodeID, tokens []holdToken, span keyspace.Span, release releaseRequest) error {
	covered, deadline := make([][]keyspace.Span, len(nodeIDs)), s.Scheduler.Now().Add(releaseTimeout)
	err := s.callEachNode(nodeIDs, "did not log its barriers", func(i int) (err error) {
		if request := release; tokens[i] != 0 {
			request.Token = tokens[i]
			covered[i], err = router.CallNode(s.Router, releaseMethod, nodeIDs[i], request, deadline)
		}
		return err
	})
	return cmp.Or(err, checkCoverage(span, slices.Concat(covered...), "changed its leader during the hold"))
}

// callEachNode runs all calls at once, even if one fails.
func (s *service) callEachNode(nodeIDs []keyspace.NodeID, failure string, call func(index int) error) error {
	errs := make([]error, len(nodeIDs))
	_ = sched.RunParallel(s.Scheduler, len(nodeIDs), len(nodeIDs), func(i int) error {
		if err := call(i); err != nil {
			errs[i] = fmt.Errorf("node %d %s: %w", nodeIDs[i], failure, err)
		}
		return nil
	})
	return cmp.Or(errs...)
}

func checkCoverage(span keyspace.Span, covered []keyspace.Span, failure string) error {
	if gaps := span.ListGaps(covered); len(gaps) > 0 {
		return fmt.Errorf("span %.200s %s", gaps[0], failure)
	}
	return nil
}
