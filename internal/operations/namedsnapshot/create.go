package namedsnapshot

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
)

const (
	collectConcurrency = 256
	// collectCallTimeout outlasts an election.
	collectCallTimeout = 15 * time.Second
	// collectTimeout bounds the upload of the backlog.
	collectTimeout = 30 * time.Minute
	// maxPreemptionCount keeps a stream of range deletions from preventing every snapshot.
	maxPreemptionCount = 2
)

// newAttemptError makes the caller begin another attempt.
func newAttemptError(cause error) error { return kv.NewError(kv.StatusConditionFailed, "%v", cause) }

func (s *service) serveCreate(target nodeapi.RangeTarget, request snapshotapi.CreateRequest) (descriptor snapshotmeta.Descriptor, err error) {
	if err := request.Options.Validate(); err != nil {
		return descriptor, err
	}
	if err := target.State.System.Restore.CheckInactive(); err != nil {
		return descriptor, err
	}
	if !s.attemptPermit.TryAcquire(1) {
		return descriptor, kv.NewError(kv.StatusConditionFailed, "another snapshot is being created")
	}
	defer s.attemptPermit.Release(1)
	s.isCreating.Store(true)
	defer s.isCreating.Store(false)
	// This also completes the publication of an earlier attempt, and spares the writes a hold during an outage of the bucket.
	recordTimeout := requestTimeout
	if request.Options.IsTemporary {
		recordTimeout = lookupTimeout
	}
	state, reconciled, err := s.reconcileCatalog(requestTimeout, recordTimeout)
	if err != nil {
		return descriptor, newAttemptError(err)
	}
	switch existing, isFound := state.Snapshots.FindByName(request.Options.Name); {
	case isFound && existing.RequestID == request.RequestID:
		if err := s.republishSnapshot(existing, requestTimeout); err != nil {
			return existing, kv.NewError(kv.StatusUnknown, "publish snapshot %q: %v", existing.Name, err)
		}
		return existing, s.confirmPublication()
	case isFound:
		return descriptor, kv.NewError(kv.StatusInvalid, "a snapshot named %q already exists", existing.Name)
	case reconciled.unreadErr != nil && !request.Options.IsTemporary:
		return descriptor, newAttemptError(reconciled.unreadErr)
	case len(state.Snapshots.Published) >= getSnapshotLimit(request.Options):
		return descriptor, fmt.Errorf("the cluster has %d snapshots, which is the limit; delete one first", len(state.Snapshots.Published))
	}
	readState := *state
	readState.Version = system.Version(request.SystemVersion)
	if state, err = s.beginAttempt(&readState); err != nil {
		return descriptor, newAttemptError(err)
	}
	if state, descriptor, err = s.repeatPreemptedAttempts(state, request); err != nil {
		err = newAttemptError(err)
	} else {
		err = s.publishSnapshot(target, state, descriptor)
	}
	if err != nil {
		s.attempts.WithLabelValues("failed").Inc()
		s.Logger.Info("a snapshot attempt failed", "name", request.Options.Name, "error", err)
		return descriptor, err
	}
	s.attempts.WithLabelValues("published").Inc()
	s.Logger.Info("published a snapshot", "name", descriptor.Name, "id", descriptor.ID, "range_count", descriptor.RangeCount)
	return descriptor, nil
}

func (s *service) beginAttempt(state *system.State) (*system.State, error) {
	return s.commitCommand(state, system.SnapshotCommand{SetAttempt: new(snapshotmeta.ID(s.Scheduler.Random().Uint64() | 1))})
}

// repeatPreemptedAttempts is storeContent, and ends an attempt that fails. After a range deletion has preempted one, it
// uploads the backlog without a barrier, so that the next has little to upload. It returns the state of the last attempt.
func (s *service) repeatPreemptedAttempts(state *system.State, request snapshotapi.CreateRequest) (*system.State, snapshotmeta.Descriptor, error) {
	for preemptionCount := 0; ; preemptionCount++ {
		descriptor, err := s.storeContent(state, request, preemptionCount < maxPreemptionCount)
		if err == nil {
			return state, descriptor, nil
		}
		// After a failure of this command, maintainCatalog ends the attempt.
		ended, endErr := s.commitCommand(state, system.SnapshotCommand{SetAttempt: new(snapshotmeta.ID)})
		if endErr != nil || !strings.Contains(err.Error(), preemptionMessage) {
			return nil, descriptor, err
		}
		s.attempts.WithLabelValues("failed").Inc()
		if err = s.uploadBacklog(request.Options.Prefix); err == nil {
			state, err = s.beginAttempt(ended)
		}
		if err != nil {
			return nil, descriptor, err
		}
	}
}

func (s *service) uploadBacklog(prefix keyspace.Key) error {
	_, err := tiering.TierSpan(s.Router, snapshotmeta.Descriptor{Prefix: prefix}.GetSpan(), false, s.Scheduler.Now().Add(collectTimeout))
	return err
}

// storeContent runs the attempt that began with state, up to its publication.
func (s *service) storeContent(state *system.State, request snapshotapi.CreateRequest, isPreemptible bool) (snapshotmeta.Descriptor, error) {
	descriptor := snapshotmeta.Descriptor{
		ID: state.Snapshots.AttemptID, Name: request.Options.Name, ClusterID: state.ClusterID, Prefix: request.Options.Prefix, RequestID: request.RequestID,
		IsTemporary: request.Options.IsTemporary,
		FeedIDs:     state.Feeds.ListActiveIDs(),
	}
	span := descriptor.GetSpan()
	// A copy of the cluster must store no content.
	if err := s.renewOwnership(); err != nil {
		return descriptor, err
	}
	barrier := &rangestate.SnapshotBarrier{ID: descriptor.ID, SystemVersion: state.Version, IsRecorded: true}
	if err := s.proposeBarriers(span, releaseRequest{Barrier: barrier, IsPreemptible: isPreemptible}); err != nil {
		return descriptor, err
	}
	descriptor.CreateTime = s.readClocks().Latest
	writer := s.store.NewWriter(descriptor, state)
	options := rangewalk.Options{Span: span, Concurrency: collectConcurrency, CallTimeout: collectCallTimeout, Deadline: s.Scheduler.Now().Add(collectTimeout)}
	err := rangewalk.CallAll(s.Router, collectMethod, collectRequest{ID: descriptor.ID, Span: span}, options, func(captured capturedRange) {
		if !captured.Entry.Span.IsEmpty() {
			writer.AddRange(captured.Entry, captured.Content)
		}
	})
	if err != nil {
		return descriptor, err
	}
	descriptor, err = writer.Finish()
	descriptor.ExpireTime = min(s.readClocks().Latest, math.MaxInt64-int64(request.Options.TTL)) + int64(request.Options.TTL)
	return descriptor, err
}

// readClocks returns the time of a majority of the system range's nodes. If they disagree, Earliest is zero and Latest
// is that of the clock that is furthest ahead, so no snapshot expires early.
func (s *service) readClocks() quorumclock.Interval {
	fallback := quorumclock.Interval{Latest: s.Scheduler.Now().UnixNano()}
	replica, isFound := s.Host.GetReplica(keyspace.SystemRangeID)
	if !isFound {
		return fallback
	}
	members := &replica.State.Descriptor
	readings := s.options.Clock.ReadClocks([]*keyspace.Descriptor{members})
	if agreed, isAgreed := readings.FindAgreement(members); isAgreed {
		return agreed
	}
	for _, nodeID := range members.ListNodes() {
		if latest := readings[nodeID].Latest; latest != math.MaxInt64 {
			fallback.Latest = max(fallback.Latest, latest)
		}
	}
	return fallback
}

// publishSnapshot commits first: a publication record of an attempt that has ended could name collected objects.
func (s *service) publishSnapshot(target nodeapi.RangeTarget, attemptState *system.State, descriptor snapshotmeta.Descriptor) error {
	s.catalogPermit.Acquire(1, time.Time{})
	defer s.catalogPermit.Release(1)
	// A deletion may have changed the snapshots meanwhile. A rebuilt system range may have forgotten the attempt's end.
	state := s.Host.GetSystemState()
	if state.CountRebuilds() != attemptState.CountRebuilds() {
		return kv.NewError(kv.StatusConditionFailed, "the system range was rebuilt during the attempt")
	}
	_, err := s.CommitForCaller(target, newRangeCommand(state, system.SnapshotCommand{Publish: &descriptor}))
	if status := kv.GetStatus(err); status == kv.StatusDenied || status == kv.StatusUnauthenticated {
		// maintainCatalog ends the attempt.
		return err
	} else if err == nil {
		err = s.store.PublishSnapshot(descriptor)
	}
	if err != nil {
		s.reconciled.Store(nil)
		return kv.NewError(kv.StatusUnknown, "publish snapshot %q: %v", descriptor.Name, err)
	}
	return s.confirmPublication()
}

// confirmPublication fails if another cluster has fenced this one, and so may have listed the catalog without the new record.
func (s *service) confirmPublication() error {
	if err := s.renewOwnership(); err != nil {
		return kv.NewError(kv.StatusUnknown, "%v", err)
	}
	return nil
}

// getSnapshotLimit reserves snapshots for backups, so that users' snapshots cannot keep them from being one instant.
func getSnapshotLimit(options snapshotapi.CreateOptions) int {
	const reservedCount = 16
	if options.IsTemporary {
		return system.MaxSnapshotCount + reservedCount
	}
	return system.MaxSnapshotCount
}
