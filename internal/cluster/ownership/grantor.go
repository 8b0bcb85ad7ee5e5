package ownership

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

const (
	// maxRecordAge is the age of recordCheck at which the leader reads the owner record, since renewals are late.
	maxRecordAge = renewalInterval + 2*tickInterval
	// maxSlowRecordAge is the age at which even a bucket that answers counts as unavailable, so that no lease expires.
	maxSlowRecordAge = leaseDuration - 2*recordTimeout
	// slowReadTimeout bounds a read that continues after recordTimeout.
	slowReadTimeout = time.Minute
	// announcementTimeout replaces recordTimeout before the first lease, once the bucket has returned the record.
	// A lease that misses the announcement of a takeover loses its writes.
	announcementTimeout = 10 * time.Second
)

type leaseRequest struct {
	NodeID keyspace.NodeID `cbor:"1,keyasint"`
	// Position is the result of Peers.EncodePosition.
	Position []byte `cbor:"2,keyasint,omitempty"`
	IsMoved  bool   `cbor:"3,keyasint,omitempty"`
	// StartCount is that of the locationRecord.
	StartCount uint64 `cbor:"4,keyasint,omitempty"`
	// IsUnopposed and HasSilentPeer are the results of those methods of Peers.
	IsUnopposed   bool `cbor:"5,keyasint,omitempty"`
	HasSilentPeer bool `cbor:"6,keyasint,omitempty"`
}

type leaseGrant struct {
	// Age is the time since the leader began to replace the token, or found the bucket unavailable for that.
	// Unless IsOwner is set, a read of the token suffices, and the node must store a claim.
	Age      time.Duration `cbor:"1,keyasint,omitempty"`
	IsLost   bool          `cbor:"2,keyasint,omitempty"`
	IsForked bool          `cbor:"3,keyasint,omitempty"`
	// IsContested refuses the lease until the cluster has stored a token.
	IsContested bool `cbor:"4,keyasint,omitempty"`
	// ClaimBlockingReason describes the claims for which the takeover waits.
	ClaimBlockingReason *string `cbor:"5,keyasint,omitempty"`
	// IsOwner is set if the cluster has stored a token, so that the node needs no claim.
	IsOwner bool `cbor:"6,keyasint,omitempty"`
	// TokenSequence names the token to claim. It is 0 if the record is absent, and nil if the cluster's bucket is unavailable.
	TokenSequence *system.OwnerSequence `cbor:"7,keyasint,omitempty"`
	// IsBucketUnavailable is set if the grant rests on the system range's majority alone.
	IsBucketUnavailable bool `cbor:"8,keyasint,omitempty"`
}

func (r *renewer) getLastRequest(nodeID keyspace.NodeID) (leaseRequest, bool) {
	value, _ := r.lastRequests.Load(nodeID)
	request, isKnown := value.(leaseRequest)
	return request, isKnown
}

func (r *renewer) serveGrantLease(target nodeapi.RangeTarget, request leaseRequest) (leaseGrant, error) {
	if err := checkSystemRange(target); err != nil {
		return leaseGrant{}, err
	}
	state := target.State.System
	grant := leaseGrant{
		Age: r.recordCheck.getAge(r.Scheduler.Now()), IsLost: state.IsLost(request.NodeID),
		IsForked: state.Ownership.IsForked || r.foreign.Load() != nil, ClaimBlockingReason: r.claimBlockingReason.Load(),
		IsOwner: r.guard.IsOwner(), TokenSequence: r.tokenSequence.Load(),
		IsBucketUnavailable: r.isLastCheckFailed(),
	}
	r.lastRequests.Store(request.NodeID, request)
	grant.IsContested = !grant.IsOwner && (r.isContested.Load() || r.isClusterMoved(&target.State.Descriptor))
	if grant.Age >= maxRecordAge {
		r.checkSignal.Notify()
	}
	r.history.addRequest(request.NodeID, state.Ownership.GetNewestToken().Sequence)
	if excluded := r.excludedNodes.Load(); excluded != nil && slices.Contains(*excluded, request.NodeID) {
		return leaseGrant{}, kv.NewError(kv.StatusRetry, "`tierkv recover range` is removing node %d", request.NodeID)
	}
	if request.Position != nil {
		r.positions.addReport(request.NodeID, request.Position)
		if last := r.lastStored.Load(); last != nil {
			r.lastLeases.addReport(request.NodeID, lastLease{request.StartCount, last.Token.Sequence})
		}
	}
	return grant, nil
}

// runRecordChecks keeps leases available while renewals of the token fail or are slow. The majority of the system
// range is the only evidence during an outage of the bucket (P5).
func (r *renewer) runRecordChecks() {
	// lastSlowAnswer is the end of the last read that succeeded after recordTimeout.
	var lastSlowAnswer checkTime
	var silence silenceCounter
	for ; ; r.checkSignal.Wait(time.Time{}) {
		if r.recordCheck.getAge(r.Scheduler.Now()) < maxRecordAge {
			continue
		}
		// Leases that rest on an outage must end with it, so a failed check is repeated at once.
		for replica, isFound := r.Host.GetReplica(keyspace.SystemRangeID); isFound; {
			if r.awaitRecordCheck(replica.State.System, &lastSlowAnswer, &silence) == nil {
				silence = silenceCounter{}
				if r.guard.IsOwner() {
					r.Scheduler.Sleep(tickInterval)
				}
				break
			}
			r.Scheduler.Sleep(minRecordRetryDelay)
			replica, isFound = r.Host.GetReplica(keyspace.SystemRangeID)
			isFound = isFound && replica.IsLeader
		}
	}
}

// awaitRecordCheck fails if the bucket does, or is slow. The check outlives the call, since a slow bucket may hold a fence.
func (r *renewer) awaitRecordCheck(state *system.State, lastSlowAnswer *checkTime, silence *silenceCounter) error {
	start, read := r.beginRead(), sched.NewFuture[struct{}](r.Scheduler)
	var isRecordRead atomic.Bool
	r.Scheduler.Go(func() {
		err := r.checkRecord(state, start, &isRecordRead)
		if now := r.Scheduler.Now(); err == nil && now.Sub(start.time) > recordTimeout {
			lastSlowAnswer.Store(&now)
		}
		read.Resolve(struct{}{}, err)
	})
	// A node with a lease is not one that a recovery has removed yet.
	isSilenceProven := r.guard.CheckLease() == nil || silence.awaitRead(r.Scheduler, read)
	_, err := read.Wait(start.time.Add(recordTimeout))
	if err != nil {
		r.Scheduler.Go(func() { r.checkFences(state, start) })
	}
	if err != nil && isRecordRead.Load() && !r.guard.IsOwner() && r.guard.CheckLease() != nil {
		_, err = read.Wait(start.time.Add(announcementTimeout))
	}
	// While a slow bucket answers, leases rest on its answers, so that they expire within FenceDelay of a fence.
	now := r.Scheduler.Now()
	if err != nil && isSilenceProven && (lastSlowAnswer.getAge(now) >= leaseRenewalAge || r.recordCheck.getAge(now) >= maxSlowRecordAge) {
		r.tokenSequence.Store(nil)
		r.failedCheck.Store(&start.time)
		r.recordCheck.advanceTo(start.time, now)
	}
	return err
}

func (r *renewer) isLastCheckFailed() bool {
	failed, last := r.failedCheck.Load(), r.recordCheck.Load()
	return failed != nil && last != nil && failed.Equal(*last)
}

// checkFences stops a fenced cluster whose bucket answers listings, but does not return the record.
func (r *renewer) checkFences(state *system.State, start readStart) {
	fences, _ := readFences(directSource{&r.guard.options, 0, retryTimeout}, r.ClusterID)
	if fences.replacesHistory(state) {
		// The next failed check repeats a failed command.
		_ = r.checkForFork(&fences, state, start)
	}
}

// checkRecord advances recordCheck unless the record is foreign. It fails only if the bucket does.
func (r *renewer) checkRecord(state *system.State, start readStart, isRecordRead *atomic.Bool) error {
	source := directSource{&r.guard.options, recordTimeout, slowReadTimeout}
	record, err := readRecordOrSubstitute(source, r.ClusterID)
	isRecordRead.Store(err == nil)
	// If the comparison fails, the next request for a lease repeats the check.
	if err != nil || r.checkForFork(&record, state, start) != nil {
		return err
	}
	var tokenSequence *system.OwnerSequence
	if !record.isAbsent || !r.isBucketForeign() {
		tokenSequence, err = &record.Token.Sequence, r.guard.checkAnnouncement(source, record.Token.Sequence)
	}
	if err != nil && !errors.Is(err, errContested) {
		return err
	}
	r.isContested.Store(err != nil)
	r.tokenSequence.Store(tokenSequence)
	if r.guard.IsOwner() {
		r.Scheduler.Go(func() { r.advanceAfterRenewalTimeout(start.time) })
	} else {
		r.recordCheck.advanceTo(start.time, r.Scheduler.Now())
	}
	return nil
}

// isBucketForeign reports whether the bucket is known to lack the cluster's label, so that it must receive no claim.
func (r *renewer) isBucketForeign() bool {
	return errors.Is(r.Objects.CheckLabel(objstore.PriorityProbe, r.Scheduler.Now().Add(recordTimeout)), objstore.ErrMisconfigured)
}

// advanceAfterRenewalTimeout lets an owner's leases rest on the read at readTime only if the bucket accepts no token
// in time, which counts as an outage. The timeout is longer once the leases have expired, since a recovery may be running.
func (r *renewer) advanceAfterRenewalTimeout(readTime time.Time) {
	timeout := recordTimeout
	if r.guard.checkWriteLease() != nil {
		timeout = announcementTimeout
	}
	if r.recordCheck.getAge(r.Scheduler.Now()) >= leaseDuration {
		r.renewalSignal.Notify()
	}
	r.Scheduler.Sleep(timeout - r.Scheduler.Now().Sub(readTime).Abs())
	r.recordCheck.advanceTo(readTime, r.Scheduler.Now())
}

// reportTable holds what nodes have reported since the last record was built. It is thread-safe.
type reportTable[T any] struct {
	mutex    sync.Mutex
	reported map[keyspace.NodeID]T
}

func (t *reportTable[T]) addReport(nodeID keyspace.NodeID, report T) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reported == nil {
		t.reported = map[keyspace.NodeID]T{}
	}
	t.reported[nodeID] = report
}

// takeReports returns the newest report of each member of state.
func (t *reportTable[T]) takeReports(state *system.State, stored map[keyspace.NodeID]T) map[keyspace.NodeID]T {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reports := map[keyspace.NodeID]T{}
	for _, node := range state.Nodes {
		if report, isReported := t.reported[node.ID]; isReported {
			reports[node.ID] = report
		} else if report, isStored := stored[node.ID]; isStored {
			reports[node.ID] = report
		}
	}
	clear(t.reported)
	return reports
}
