package namedsnapshot

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

const (
	// MaxHoldDuration is the longest time for which a node holds its writes.
	MaxHoldDuration = 150 * time.Millisecond
	// pauseDuration outlasts a round of the coordinator, which renews the pause with each.
	pauseDuration = 2 * time.Second
	// captureWait bounds one call of collectMethod, so that the coordinator can tell a slow upload from a lost quorum.
	captureWait         = 2 * time.Second
	capturePollInterval = 20 * time.Millisecond
	// idleScanInterval is how soon a new leader finds the barrier of an attempt that ended earlier.
	idleScanInterval = 10 * time.Second
	// releaseChunkLength is the number of releases that are proposed in one millisecond.
	releaseChunkLength = 8
	// maxDeletionDelay is how long the range deletions of a node wait for an attempt that may be preempted.
	maxDeletionDelay  = time.Second
	preemptionMessage = "a range deletion has preempted the attempt"
)

var (
	// pauseMethod pauses the node's range changes, and returns Replicas.ListStableSpans.
	pauseMethod = kv.NewCommand[keyspace.Span, []keyspace.Span](
		"snapshot.pause_changes", kv.ForNodes, kv.AuditName, kv.NoFence("a pause expires"), kv.MetadataMemory,
		kv.Repeatable)
	holdMethod = kv.NewCommand[keyspace.Span, holdToken](
		"snapshot.hold_writes", kv.ForNodes, kv.AuditName, kv.NoFence("a hold expires"), kv.MetadataMemory,
		kv.Repeatable, kv.Urgent)
	// releaseMethod returns the spans in which it has proposed the barrier.
	releaseMethod = kv.NewCommand[releaseRequest, []keyspace.Span](
		"snapshot.release_writes", kv.ForNodes, kv.AuditName, kv.FenceByField("Token"), kv.MetadataMemory, kv.Urgent)
	// collectMethod is a range method.
	collectMethod = kv.NewQuery[collectRequest, capturedRange]("snapshot.get_capture", kv.ForNodes, kv.MetadataMemory)
)

// holdToken is random. A release must name it, so that a delayed one cannot end a hold that began after the instant.
type holdToken uint64

type releaseRequest struct {
	Token holdToken `cbor:"1,keyasint"`
	// Barrier is nil if another node has not confirmed its hold.
	Barrier *rangestate.SnapshotBarrier `cbor:"2,keyasint,omitempty"`
	// IsPreemptible lets a range release its barrier for a range deletion.
	IsPreemptible bool `cbor:"3,keyasint,omitempty"`
}

type collectRequest struct {
	ID   snapshotmeta.ID `cbor:"1,keyasint"`
	Span keyspace.Span   `cbor:"2,keyasint"`
}

// capturedRange has an empty span while the range's upload is in progress, which makes a walk call it again.
type capturedRange struct {
	Entry   snapshotstore.Entry   `cbor:"1,keyasint"`
	Content snapshotstore.Content `cbor:"2,keyasint"`
}

func (r capturedRange) GetSpan() keyspace.Span { return r.Entry.Span }

// participant is the part of an attempt that runs on the leaders of the user ranges.
type participant struct {
	*nodeapi.Services
	replicas    Replicas
	holdSeconds prometheus.Counter

	holdMutex *sched.Mutex
	hold      *activeHold

	// These are the snapshotmeta.ID of the last attempt that may be preempted, and of the last that this node has preempted.
	preemptibleID, preemptedID atomic.Uint64
	// blockedSince is when monitorBarriers first found the range deletions that still wait, or zero.
	blockedSince time.Time
}

type activeHold struct {
	token     holdToken
	startTime time.Time
	release   func(*rangestate.SnapshotBarrier) []keyspace.Span
}

func startParticipant(services *nodeapi.Services, replicas Replicas) {
	p := &participant{Services: services, replicas: replicas, holdMutex: sched.NewMutex(services.Scheduler)}
	p.holdSeconds = promauto.With(p.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tierkv_named_snapshot_hold_seconds_total", Help: "Time for which the node has held its writes for named snapshots.",
	})
	nodeapi.RegisterNodeMethod(p.Methods, pauseMethod, p.servePause)
	nodeapi.RegisterNodeMethod(p.Methods, holdMethod, p.serveHold)
	nodeapi.RegisterNodeMethod(p.Methods, releaseMethod, p.serveRelease)
	nodeapi.RegisterRangeMethod(p.Methods, collectMethod, p.serveCollect)
	p.Scheduler.Go(p.monitorBarriers)
}

func (p *participant) servePause(span keyspace.Span) ([]keyspace.Span, error) {
	p.replicas.PauseRangeChanges(pauseDuration)
	p.liftRestoreFences(span)
	return p.replicas.ListStableSpans(span), nil
}

// liftRestoreFences logs the end of a restore in the ranges that have had no request since. They would refuse the barrier.
func (p *participant) liftRestoreFences(span keyspace.Span) {
	ended, replicas := rangestate.NewRestoreFence(p.Host.GetSystemState()), p.Host.ListNonFollowers()
	defer nodeapi.StatusPool.ClearAndRecycle(replicas)
	for i := range replicas {
		state := replicas[i].State
		if replicas[i].IsLeader && state.RestoreFence.IsActive && !state.RestoreFence.SelectNewer(ended).IsActive && state.Descriptor.Span.Overlaps(span) {
			p.Host.Propose(state.Descriptor.ID, &rangestate.Command{Fence: &rangestate.Fence{Restore: ended}})
		}
	}
}

func (p *participant) serveHold(span keyspace.Span) (holdToken, error) {
	p.holdMutex.Lock()
	defer p.holdMutex.Unlock()
	if p.hold != nil {
		return 0, errors.New("the node is holding its writes for an earlier request")
	}
	hold := &activeHold{token: holdToken(p.Scheduler.Random().Uint64() | 1), startTime: p.Scheduler.Now()}
	p.hold, hold.release = hold, p.replicas.HoldWrites(span.Intersect(keyspace.UserSpan))
	p.Scheduler.Go(func() {
		p.Scheduler.Sleep(min(MaxHoldDuration, hold.startTime.Add(MaxHoldDuration).Sub(p.Scheduler.Now())))
		_, _ = p.serveRelease(releaseRequest{Token: hold.token})
	})
	return hold.token, nil
}

func (p *participant) serveRelease(request releaseRequest) ([]keyspace.Span, error) {
	p.holdMutex.Lock()
	defer p.holdMutex.Unlock()
	hold := p.hold
	if hold == nil || hold.token != request.Token {
		return nil, errors.New("the hold has timed out")
	}
	p.hold = nil
	spans := hold.release(request.Barrier)
	p.holdSeconds.Add(p.Scheduler.Now().Sub(hold.startTime).Abs().Seconds())
	if request.Barrier != nil {
		p.replicas.PauseRangeChanges(0)
		if request.IsPreemptible {
			p.preemptibleID.Store(uint64(request.Barrier.ID))
		}
	}
	return spans, nil
}

func (p *participant) serveCollect(target nodeapi.RangeTarget, request collectRequest) (captured capturedRange, _ error) {
	state, rangeID := target.State, target.State.Descriptor.ID
	for deadline := p.Scheduler.Now().Add(captureWait); ; {
		if p.preemptedID.Load() == uint64(request.ID) {
			return captured, kv.NewError(kv.StatusFailed, preemptionMessage)
		} else if state.Snapshot == nil || state.Snapshot.Barrier.ID != request.ID {
			return captured, kv.NewError(kv.StatusFailed, "range %d has no barrier: its leader has changed, or cannot upload", rangeID)
		} else if !state.IsAwaitingCapture() {
			break
		} else if p.Scheduler.Now().After(deadline) {
			captured.Entry.Span = keyspace.Span{Start: keyspace.MinKey, End: keyspace.MinKey}
			return captured, nil
		}
		p.Scheduler.Sleep(capturePollInterval)
		replica, isFound := p.Host.GetReplica(rangeID)
		if !isFound || !replica.IsLeader {
			return captured, kv.NewError(kv.StatusRetry, "node %d no longer leads range %d", p.NodeID, rangeID)
		}
		state = replica.State
	}
	span := state.Descriptor.Span.Intersect(request.Span)
	captured.Entry = snapshotstore.Entry{Span: span, IsManualBoundary: state.Descriptor.IsManualBoundary && span.Start == state.Descriptor.Span.Start}
	captured.Entry.NextGeneration, captured.Entry.FeedEpoch = state.Snapshot.NextGeneration, state.Snapshot.FeedEpoch
	if !span.IsEmpty() {
		captured.Content = snapshotstore.Content{Manifest: state.Snapshot.Manifest.Clip(span), Purges: state.Snapshot.Purges}
	}
	return captured, nil
}

// monitorBarriers scans the node's leaders often only while they may have barriers.
func (p *participant) monitorBarriers() {
	var seenVersion system.Version
	for scanTime, hasBarriers := p.Scheduler.Now(), false; ; p.Scheduler.Sleep(maintenanceInterval) {
		state, now := p.Host.GetSystemState(), p.Scheduler.Now()
		if hasBarriers || state.Snapshots.AttemptID != 0 || state.Snapshots.ChangeVersion != seenVersion || now.Sub(scanTime).Abs() >= idleScanInterval {
			seenVersion, scanTime, hasBarriers = state.Snapshots.ChangeVersion, now, p.releaseBarriers(state)
		}
	}
}

// releaseBarriers releases those of ended attempts, and those that would block range deletions during an outage of the
// bucket or a long upload.
func (p *participant) releaseBarriers(state *system.State) (hasBarriers bool) {
	replicas, releaseCount := p.Host.ListNonFollowers(), 0
	defer nodeapi.StatusPool.ClearAndRecycle(replicas)
	p.updatePreemption(replicas)
	for i := range replicas {
		rangeState := replicas[i].State
		if rangeState.Snapshot == nil {
			continue
		}
		hasBarriers = true
		barrier := rangeState.Snapshot.Barrier
		hasEnded := state.Version >= barrier.SystemVersion && state.Snapshots.AttemptID != barrier.ID || p.preemptedID.Load() == uint64(barrier.ID)
		if replicas[i].IsLeader && (hasEnded || rangeState.IsAwaitingCapture() && p.Objects.IsUnavailable()) {
			p.Host.Propose(rangeState.Descriptor.ID, &rangestate.Command{ReleaseSnapshot: &rangestate.ReleaseSnapshot{ID: barrier.ID}})
			if releaseCount++; releaseCount%releaseChunkLength == 0 {
				p.Scheduler.Sleep(time.Millisecond)
			}
		}
	}
	return hasBarriers
}

// updatePreemption gives up a preemptible attempt once range deletions have waited for it for maxDeletionDelay.
func (p *participant) updatePreemption(replicas []nodeapi.ReplicaStatus) {
	id, now := p.preemptibleID.Load(), p.Scheduler.Now()
	isBlocked := func(replica nodeapi.ReplicaStatus) bool {
		return replica.HasBlockedDeletion && uint64(replica.State.Snapshot.Barrier.ID) == id
	}
	switch {
	case !slices.ContainsFunc(replicas, isBlocked):
		p.blockedSince = time.Time{}
	case p.blockedSince.IsZero():
		p.blockedSince = now
	case now.Sub(p.blockedSince).Abs() >= maxDeletionDelay:
		p.preemptedID.Store(id)
	}
}
