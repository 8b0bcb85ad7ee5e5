// Package retention removes expired data from the ranges that a node leads, and changes the rules for it.
// It only proposes manifest edits, and never reads or writes an object.
package retention

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
)

const (
	minCheckInterval, maxCheckInterval = 100 * time.Millisecond, time.Minute
	// batchRangeCount bounds the proposals in flight, and those that follow one reading of the rules.
	batchRangeCount = 128
	stepTimeout     = 2 * time.Second
)

type service struct {
	*nodeapi.Services
	clock         *quorumclock.Clock
	timeFloor     *WriteTimeFloor
	isOwner       func() bool
	expiredBytes  prometheus.Counter
	blockedRanges prometheus.Gauge
	// hasRefusedEdit makes the next check due at once. The fence after a change of the rules can also refuse an edit under the new ones.
	hasRefusedEdit bool
}

// Start registers the retention methods and starts the task that expires data. isOwner is ownership.Guard.IsOwner.
func Start(services *nodeapi.Services, clock *quorumclock.Clock, isOwner func() bool) {
	factory := promauto.With(services.Metrics)
	s := &service{
		Services: services, clock: clock, timeFloor: NewWriteTimeFloor(services, stepTimeout), isOwner: isOwner,
		expiredBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "tierkv_retention_expired_bytes_total", Help: "Estimated cold bytes that retention rules removed.",
		}),
		blockedRanges: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tierkv_retention_blocked_ranges",
			Help: "Led ranges in which retention waits because the node's clock agrees with no majority.",
		}),
	}
	registerMethods(services)
	s.Scheduler.Go(s.runChecks)
	s.Scheduler.Go((&timeRecorder{Services: services, clock: clock}).runChecks)
}

func getCheckInterval(state *system.State) time.Duration {
	interval := min(state.Settings.GCInterval/4, maxCheckInterval)
	for _, rule := range state.Retention.Rules {
		interval = min(interval, time.Duration(rule.Duration)/expiry.CheckCount)
	}
	return max(interval, minCheckInterval)
}

func (s *service) runChecks() {
	var checkedSequence system.RetentionSequence
	for checkedAt, wasBlocked := s.Scheduler.Now(), false; ; {
		s.Scheduler.Sleep(min(getCheckInterval(s.Host.GetSystemState()), time.Second))
		if !s.isOwner() {
			// The takeover pauses the rules if they come from snapshots.
			continue
		}
		state, now := s.Host.GetSystemState(), s.Scheduler.Now()
		if !s.hasRefusedEdit && state.Retention.Sequence == checkedSequence && now.Sub(checkedAt).Abs() < getCheckInterval(state) {
			continue
		}
		checkedAt, checkedSequence, s.hasRefusedEdit = now, state.Retention.Sequence, false
		blockedCount := s.checkRanges(state.Retention.Rules)
		if s.blockedRanges.Set(float64(blockedCount)); blockedCount > 0 && !wasBlocked {
			s.Logger.Warn("retention waits for a majority of clocks to agree with this node's; "+
				"restart any node whose clock was corrected by more than max_error",
				"range_count", blockedCount, "max_error", quorumclock.MaxError)
		}
		wasBlocked = blockedCount > 0
	}
}

// edit is a command for the range that had state.
type edit struct {
	state   *rangestate.State
	command *rangestate.Command
}

// checkRanges returns the number of ranges under a rule that have no agreed time.
func (s *service) checkRanges(rules expiry.Rules) (blockedCount int) {
	segments := rules.ListSegments()
	states := s.listCandidates(segments)
	descriptors := make([]*keyspace.Descriptor, len(states))
	for i, state := range states {
		descriptors[i] = &state.Descriptor
	}
	timeline := s.readTimeline(len(states) > 0 && len(segments) > 0)
	readings, yielder := s.clock.ReadClocks(descriptors), s.Scheduler.NewYielder()
	minWriteTime, isTimeKnown := s.timeFloor.ReadFloor(readings, descriptors)
	var edits []edit
	for _, state := range states {
		yielder.YieldIfDue()
		if now, isFound := readings.FindAgreement(&state.Descriptor); isFound && now.AgreesWith(readings[s.NodeID]) {
			now.Earliest, now.Latest = min(now.Earliest, timeline.Time), max(now.Latest, minWriteTime)
			if command := planCommand(state, segments, timeline, now); command != nil && isTimeKnown {
				edits = append(edits, edit{state, command})
			}
		} else if hasExpiringData(state, segments) {
			blockedCount++
		}
	}
	for batch := range slices.Chunk(edits, batchRangeCount) {
		// The node's copy of the rules may lack a change that has been acknowledged.
		current, err := GetRules(s.Router, s.Scheduler.Now().Add(stepTimeout))
		if err != nil || current.IsPaused || !slices.Equal(current.Rules, rules) {
			break
		}
		s.commitEdits(batch)
	}
	return blockedCount
}

// readTimeline asks the system range, since the node's copy of the system state lacks the latest time.
// It returns the zero timeline, under which nothing expires, after a failure or unless isNeeded is set.
func (s *service) readTimeline(isNeeded bool) expiry.Timeline {
	if !isNeeded {
		return expiry.Timeline{}
	}
	current, err := GetRules(s.Router, s.Scheduler.Now().Add(stepTimeout))
	if err != nil {
		return expiry.Timeline{}
	}
	return current.Timeline
}

func hasExpiringData(state *rangestate.State, segments expiry.Segments) bool {
	isFinite := func(segment expiry.Segment) bool { return segment.Duration != expiry.Forever }
	return len(state.Manifest.Runs) > 0 && slices.ContainsFunc(segments.SelectOverlapping(state.Descriptor.Span), isFinite)
}

func (s *service) listCandidates(segments expiry.Segments) (states []*rangestate.State) {
	replicas, yielder := s.Host.ListNonFollowers(), s.Scheduler.NewYielder()
	defer nodeapi.StatusPool.ClearAndRecycle(replicas)
	for i := range replicas {
		yielder.YieldIfDue()
		state := replicas[i].State
		if replicas[i].IsLeader && (hasExpiringData(state, segments) || state.Manifest.HasUnknownWriteTimes()) {
			states = append(states, state)
		}
	}
	return states
}

// planCommand returns nil if nothing is due. state must have been read before now.
func planCommand(state *rangestate.State, segments expiry.Segments, timeline expiry.Timeline, now quorumclock.Interval) *rangestate.Command {
	segments = segments.SelectOverlapping(state.Descriptor.Span)
	var cutoffs []manifest.Cutoff
	for _, span := range state.Import.ListSpansWithoutHolds(state.Descriptor.Span) {
		cutoffs = append(cutoffs, timeline.ListCutoffs(segments, span, time.Unix(0, now.Earliest))...)
	}
	cutoffs = slices.DeleteFunc(cutoffs, func(cutoff manifest.Cutoff) bool {
		_, removed := state.Manifest.ExpireReferences(cutoff)
		return len(removed) == 0
	})
	switch {
	case len(cutoffs) > 0:
		return &rangestate.Command{ExpireData: &rangestate.ExpireData{
			Cutoffs: cutoffs, Epoch: state.Descriptor.Epoch, RecoveryCount: state.RecoveryCount, HasFloorsBySpan: true,
		}}
	case state.Manifest.HasUnknownWriteTimes():
		return &rangestate.Command{FillWriteTimes: &rangestate.FillWriteTimes{
			OpenGeneration: state.OpenGeneration, Times: manifest.NewWriteTimes(time.Unix(0, now.Latest)),
		}}
	case !segments.IsAligned(state.Manifest):
		return &rangestate.Command{AlignRuns: &rangestate.AlignRuns{Segments: segments}}
	}
	return nil
}

// commitEdits leaves those that fail to the next check.
func (s *service) commitEdits(edits []edit) {
	futures := make([]*sched.Future[rangestate.Result], len(edits))
	for i, e := range edits {
		futures[i] = s.Host.Propose(e.state.Descriptor.ID, e.command)
	}
	deadline := s.Scheduler.Now().Add(stepTimeout)
	for i, e := range edits {
		if result, err := futures[i].Wait(deadline); errors.Is(err, rangestate.ErrRefused) {
			s.hasRefusedEdit = true
		} else if err == nil && e.command.ExpireData != nil {
			s.expiredBytes.Add(float64(max(0, e.state.Manifest.GetBytes()-result.State.Manifest.GetBytes())))
		}
	}
}
