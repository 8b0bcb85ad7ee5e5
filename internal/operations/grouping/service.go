package grouping

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/zoneplan"
)

const (
	// scanInterval applies while no command waits, which finds the split of a leader with an old copy of the rules.
	scanInterval = 15 * time.Second
	// minScanInterval bounds the rate of the scans that waiting commands request.
	minScanInterval    = 250 * time.Millisecond
	realignConcurrency = 16
	realignTimeout     = time.Minute
	// After readRulesTimeout, the caller tries another node.
	readRulesTimeout = time.Second
)

// service realigns the start of each range that the node leads.
type service struct {
	*nodeapi.Services
	scanRequest   sched.Signal
	lastFailure   atomic.Pointer[error]
	dividedGroups prometheus.Gauge
}

// Start registers the methods and starts the task that realigns boundaries.
func Start(services *nodeapi.Services) {
	s := &service{Services: services, scanRequest: services.Scheduler.NewSignal()}
	s.dividedGroups = promauto.With(s.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "tierkv_key_groups_divided", Help: "Led ranges that start inside a key group, whose atomic writes may be refused.",
	})
	nodeapi.RegisterNodeMethod(s.Methods, getRules, s.serveGetRules)
	nodeapi.RegisterRangeMethod(s.Methods, getLeaderRules, func(nodeapi.RangeTarget, kv.Empty) (keygroup.Rules, error) {
		return s.Host.GetSystemState().KeyGroups, nil
	})
	nodeapi.RegisterRangeMethod(s.Methods, changeRules, s.serveChange)
	nodeapi.RegisterRangeMethod(s.Methods, checkRange, s.serveCheck)
	s.Scheduler.Go(s.runScans)
}

// serveGetRules never answers from the node's copy, by which a client would divide an atomic write.
func (s *service) serveGetRules(kv.Empty) (keygroup.Rules, error) {
	return GetRules(s.Router, s.Scheduler.Now().Add(readRulesTimeout))
}

func (s *service) serveChange(_ nodeapi.RangeTarget, request fencing.Request[system.ChangeKeyGroups]) (*system.State, error) {
	request.Change.RetireTime = s.Scheduler.Now().UnixNano()
	state, err := fencing.CommitCommand(s.Services, request.Ticket, system.Command{ChangeKeyGroups: &request.Change})
	if errors.Is(err, rangestate.ErrRefused) && !errors.Is(err, system.ErrTicketUnknown) {
		err = kv.NewError(kv.StatusInvalid, "%v", err)
	}
	return state, err
}

func (s *service) serveCheck(target nodeapi.RangeTarget, minVersion system.Version) (kv.Route, error) {
	state := s.Host.GetSystemState()
	if state.Version < minVersion {
		return kv.Route{}, kv.NewError(kv.StatusRetry, "node %d has not received the rule yet", s.NodeID)
	}
	if err := s.checkSpan(state.KeyGroups, target.State.Descriptor.Span); err != nil {
		return kv.Route{}, err
	}
	// The entry follows every split that was proposed under earlier rules.
	result, err := s.CommitCommand(target.State.Descriptor.ID, &rangestate.Command{Fence: &rangestate.Fence{}})
	if err != nil {
		return kv.Route{}, err
	}
	return kv.Route{Descriptor: result.State.Descriptor}, s.checkSpan(state.KeyGroups, result.State.Descriptor.Span)
}

func (s *service) checkSpan(rules keygroup.Rules, span keyspace.Span) error {
	err := cmp.Or(rules.CheckBoundary(span.Start), rules.CheckBoundary(span.End))
	if err == nil {
		return nil
	}
	s.scanRequest.Notify()
	if failure := s.lastFailure.Load(); failure != nil && *failure != nil {
		return kv.NewError(kv.StatusRetry, "%v; node %d last failed to %v", err, s.NodeID, *failure)
	}
	return kv.NewError(kv.StatusRetry, "%v", err)
}

func (s *service) runScans() {
	for isAligned := true; ; s.Scheduler.Sleep(minScanInterval) {
		if isAligned {
			s.scanRequest.Wait(s.Scheduler.Now().Add(scanInterval))
		}
		state := s.Host.GetSystemState()
		boundaries := s.listDividingBoundaries(state.KeyGroups)
		s.dividedGroups.Set(float64(len(boundaries)))
		if isAligned = len(boundaries) == 0 || state.Restore.IsActive(); isAligned {
			continue
		}
		errs := make([]error, len(boundaries))
		_ = sched.RunParallel(s.Scheduler, len(boundaries), realignConcurrency, func(index int) error {
			errs[index] = s.realignBoundary(boundaries[index])
			return nil
		})
		err := cmp.Or(errs...)
		if s.lastFailure.Store(&err); err != nil {
			s.Logger.Warn("a boundary still divides a key group", "error", err)
			s.Scheduler.Sleep(time.Second)
		}
	}
}

func (s *service) listDividingBoundaries(rules keygroup.Rules) (boundaries []keyspace.Key) {
	if len(rules) == 0 {
		return nil
	}
	replicas := s.Host.ListNonFollowers()
	defer nodeapi.StatusPool.ClearAndRecycle(replicas)
	for index := range replicas {
		if start := replicas[index].State.Descriptor.Span.Start; replicas[index].IsLeader && rules.AlignBoundary(start) != start {
			boundaries = append(boundaries, start)
		}
	}
	return boundaries
}

// realignBoundary splits at the start of the group and merges at boundary. It can be repeated after any step.
func (s *service) realignBoundary(boundary keyspace.Key) error {
	r, deadline := s.Router, s.Scheduler.Now().Add(realignTimeout)
	// The node's copy may still have a rule whose deletion allowed this boundary.
	rules, err := GetRules(r, deadline)
	groupStart := rules.AlignBoundary(boundary)
	if err != nil || groupStart == boundary {
		return err
	}
	right, err := router.CallRange(r, nodeapi.DescribeRange, boundary, kv.Empty{}, deadline)
	if err != nil || right.Descriptor.Span.Start != boundary {
		return err
	}
	left, err := router.CallRange(r, nodeapi.DescribeRange, groupStart, kv.Empty{}, deadline)
	if err == nil {
		request := nodeapi.SplitRequest{IsManual: right.Descriptor.IsManualBoundary, Epoch: left.Descriptor.Epoch, Reason: "key_group"}
		_, err = router.CallRange(r, nodeapi.SplitRange, groupStart, request, deadline)
	}
	if kv.GetStatus(err) == kv.StatusConditionFailed {
		// The realignment of a neighbour came first.
		return nil
	} else if err == nil {
		left, err = router.CallRange(r, nodeapi.DescribeRange, groupStart, kv.Empty{}, deadline)
	}
	if err != nil {
		return fmt.Errorf("split at %q: %w", groupStart, err)
	}
	// MergeAt would move the right range, which is far larger.
	if nodeIDs := right.Descriptor.ListNodes(); left.GetSpan().End == boundary && !slices.Equal(left.Descriptor.ListNodes(), nodeIDs) {
		request := nodeapi.NewChangeReplicasRequest(&left.Descriptor, nodeIDs)
		if _, err := router.CallRange(r, nodeapi.ChangeReplicas, groupStart, request, deadline); err != nil {
			return fmt.Errorf("move range %d: %w", left.Descriptor.ID, err)
		}
	}
	if err := clearLeaderZones(r, keyspace.Span{Start: groupStart, End: boundary}, deadline); err != nil {
		return fmt.Errorf("clear the leader zone at %q: %w", groupStart, err)
	}
	return admin.MergeAt(r, boundary, deadline)
}

// clearLeaderZones makes the ranges inside span take the leader zone of the range with which they merge on their right.
func clearLeaderZones(r *router.Router, span keyspace.Span, deadline time.Time) error {
	for key := span.Start; span.ContainsKey(key); {
		described, err := router.CallRange(r, zoneplan.DescribeMethod, key, zoneplan.Request{Span: span}, deadline)
		if err != nil || !span.ContainsSpan(described.Span) {
			return err
		} else if described.LeaderZone == "" {
			key = described.Span.End
		} else if _, err := router.CallRange(r, zoneplan.SetMethod, key, zoneplan.Request{Span: span, NextVersion: described.NextVersion}, deadline); err != nil {
			return err
		}
	}
	return nil
}
