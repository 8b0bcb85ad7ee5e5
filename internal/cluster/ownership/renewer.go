package ownership

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/tiering/deletion"
)

// Delays count ticks, so that neither a pause nor a clock jump ends them.
const (
	tickInterval    = 500 * time.Millisecond
	renewalInterval = 2 * time.Second
	renewalTicks    = int(renewalInterval / tickInterval)
	// takeoverTicks is how long a cluster that has just started must see no renewal before it stores a token.
	takeoverTicks = 3 * renewalTicks
	// movedTakeoverTicks replaces it in a moved cluster, so that an original that starts soon after its copy still wins.
	movedTakeoverTicks = 15 * renewalTicks

	// firstTimeout reports an outage early, and retryTimeout lets the next renewal succeed on a slow bucket.
	firstTimeout = 3 * time.Second
	retryTimeout = 15 * time.Second
	// maxConflictCount consecutive conflicts mean that the store mishandles If-Match. Fewer are ordinary races.
	maxConflictCount = 5
)

var errTakeoverPending = errors.New("the cluster has not confirmed since its start that it owns its objects")

// renewer runs on the system leader. It compares the stored token with this history, and replaces it.
type renewer struct {
	*nodeapi.Services
	guard *Guard
	peers Peers
	// foreign is the last record that this process read, if that was foreign. Each read stores another pointer.
	foreign atomic.Pointer[ownerRecord]
	// lostToken is the last token for which findLostToken has succeeded.
	lostToken atomic.Pointer[system.OwnerToken]
	// isContested is set if the last check of the record found the announcement of a takeover.
	isContested atomic.Bool
	// lastRequests maps a node's ID to its last leaseRequest.
	lastRequests sync.Map
	history      leaderHistory
	// excludedNodes get no lease, since FenceLostNodes is running.
	excludedNodes atomic.Pointer[[]keyspace.NodeID]
	// claimBlockingReason and tokenSequence are the sources of those fields of leaseGrant.
	claimBlockingReason atomic.Pointer[string]
	tokenSequence       atomic.Pointer[system.OwnerSequence]
	takeoverPhase       atomic.Int32
	// recordCheck is the source of leaseGrant.Age. checkSignal wakes runRecordChecks.
	recordCheck checkTime
	checkSignal sched.Signal
	// failedCheck is the last value of recordCheck that rested on an outage.
	failedCheck checkTime
	// renewalSignal makes runLoop renew the token at once.
	renewalSignal sched.Signal
	positions     reportTable[[]byte]
	lastLeases    reportTable[lastLease]
	// lastStored is the last record that the bucket accepted from this process. backupSignal follows each.
	lastStored   atomic.Pointer[ownerRecord]
	backupSignal sched.Signal
	rollback     rollbackDetector

	// mutex is held during a renewal, and guards the rest.
	mutex *sched.Mutex
	// written is the last record that this process tried to store.
	written ownerRecord
	// issueTime precedes the commit of this process's last token.
	issueTime checkTime
	series    tokenSeries
	// storedFenceNames are known to be in the bucket.
	storedFenceNames []string
	// unchangedCount is the number of ticks until lastCountTime in which all reads found seenVersion, or seenRecord.
	seenVersion    objstore.Version
	seenRecord     ownerRecord
	unchangedCount int
	lastCountTime  time.Time
	failureCount   int
	// wasRenewalSlow is set if the last renewal succeeded, but needed retryTimeout.
	wasRenewalSlow bool
}

func (r *renewer) runLoop() {
	for remainingTicks, isRequested := 0, false; ; isRequested = r.renewalSignal.Wait(r.Scheduler.Now().Add(tickInterval)) {
		if replica := r.observeSystemReplica(); !replica.IsLeader {
			remainingTicks = 0
			r.mutex.Lock()
			r.unchangedCount = 0
			r.recordProbe(nil)
			r.mutex.Unlock()
		} else if remainingTicks--; (remainingTicks <= 0 || isRequested) && r.renewToken(replica.State) == nil {
			remainingTicks = renewalTicks
		}
	}
}

// observeSystemReplica returns the status of the local replica, or zero, and records the term of a leader.
func (r *renewer) observeSystemReplica() nodeapi.ReplicaStatus {
	replica, isFound := r.Host.GetReplica(keyspace.SystemRangeID)
	if !isFound {
		return nodeapi.ReplicaStatus{}
	}
	if replica.IsLeader {
		r.history.addTerm(replica.Term)
	}
	return replica
}

func (r *renewer) serveRenewToken(target nodeapi.RangeTarget, _ kv.Empty) (renewal, error) {
	if err := checkSystemRange(target); err != nil {
		return renewal{}, err
	}
	// Only runLoop may count towards a takeover.
	err := errTakeoverPending
	if r.guard.IsOwner() {
		err = r.renewToken(target.State)
	}
	switch {
	case err == nil:
		// The settings and the pin may have changed during a slow renewal.
		replica, isFound := r.Host.GetReplica(keyspace.SystemRangeID)
		if !isFound {
			return renewal{}, kv.NewError(kv.StatusRetry, "the system range has left node %d", r.NodeID)
		}
		state := replica.State.System
		return renewal{IsGCPaused: state.Settings.GCPaused, DeletionRules: new(deletion.GetRules(state))}, nil
	// foreign may be the verdict on a replica that a rebuild has replaced since.
	case r.foreign.Load() != nil && (target.State.System.Ownership.IsForked || errors.Is(err, system.ErrForked)):
		return renewal{}, kv.NewError(kv.StatusFailed, "%v", system.ErrForked)
	default:
		return renewal{}, kv.NewError(kv.StatusRetry, "%v", err)
	}
}

func (r *renewer) serveGetStatus(target nodeapi.RangeTarget, _ kv.Empty) (status, error) {
	if err := checkSystemRange(target); err != nil {
		return status{}, err
	}
	term := r.observeSystemReplica().Term
	if term == 0 {
		return status{}, kv.NewError(kv.StatusRetry, "the system range has left node %d", r.NodeID)
	} else if !target.State.System.Ownership.IsForked {
		return status{IsOwner: r.guard.IsOwner(), Term: term}, nil
	}
	// IsForked alone stops no node: the operator may have deleted the record since.
	return status{Foreign: r.foreign.Load(), Term: term}, nil
}

func serveGetHistory(target nodeapi.RangeTarget, _ kv.Empty) (system.Ownership, error) {
	if err := checkSystemRange(target); err != nil {
		return system.Ownership{}, err
	}
	return target.State.System.Ownership, nil
}

func checkSystemRange(target nodeapi.RangeTarget) error {
	if target.State.System == nil {
		return kv.NewError(kv.StatusInvalid, "range %d is not the system range", target.State.Descriptor.ID)
	}
	return nil
}

// renewToken returns nil if it has stored a new token in place of one that is not foreign. current may be stale.
func (r *renewer) renewToken(current *rangestate.State) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	start := r.beginRead()
	stored, storedVersion, err := r.readForRenewal()
	// A record that this process has stored shows that the bucket is the same as at the last check of its label.
	if last := r.lastStored.Load(); err == nil && (last == nil || stored.Token != last.Token) {
		r.storedFenceNames = nil
		r.rollback.observeRecord(&stored, r.written.Token)
		err = r.Objects.CheckLabel(objstore.PriorityProbe, r.getDeadline())
	}
	if err != nil {
		r.recordProbe(err)
		return err
	}
	if err := r.checkForFork(&stored, current.System, start); err != nil {
		r.unchangedCount = 0
		r.recordProbe(nil)
		return err
	}
	// A history that a rebuild has replaced cannot postpone the takeover.
	if storedVersion != r.seenVersion && (stored.isSubstitute || stored.RebuildCount >= current.System.CountRebuilds()) {
		r.unchangedCount = 0
	}
	r.seenVersion, r.seenRecord = storedVersion, stored
	// A process that a memory snapshot has resumed was the owner, and must take over from the lost history too.
	if r.isKnownLostToken(stored.Token) {
		r.guard.isOwner.Store(false)
	}
	if !r.guard.IsOwner() {
		if err := r.advanceTakeover(&stored, current); err != nil {
			return err
		}
	}
	// The fence of a rebuild precedes the first token of the new history, as isSuperseded requires.
	if err := r.storeNewFences(current.System); err != nil {
		return err
	}
	if len(current.System.Ownership.LastTokens) == 0 {
		if err := r.setFirstRecordPending(current.System, true); err != nil {
			return err
		}
	}
	state, err := r.issueToken()
	if err == nil {
		err = r.storeNewFences(state)
	}
	if err != nil {
		return err
	}
	r.written = ownerRecord{
		Token: state.Ownership.GetNewestToken(), NodeID: r.NodeID, Address: r.Address,
		LostNodes: state.Recovery.LostNodes, RebuildCount: state.CountRebuilds(),
		Positions: r.positions.takeReports(state, stored.Positions), LastLeases: r.lastLeases.takeReports(state, stored.LastLeases),
		IsRepair: stored.isSubstitute && !stored.isAbsent,
	}
	name, putTime := GetObjectName(r.ClusterID), r.Scheduler.Now()
	err = r.Objects.PutIfVersion(objstore.PriorityProbe, name, encodeRecord(r.written), storedVersion, r.getDeadline())
	// The time of the read does not count, since it may include the end of an outage.
	isSlow := r.failureCount > 0 && r.Scheduler.Now().Sub(putTime) >= firstTimeout/2
	if r.recordTimedProbe(err, isSlow); err == nil {
		r.guard.isOwner.Store(true)
		r.recordCheck.advanceTo(start.time, r.Scheduler.Now())
		r.lastStored.Store(new(r.written))
		r.backupSignal.Notify()
		// The next renewal repeats a failed command.
		_ = r.setFirstRecordPending(state, false)
	}
	return err
}

// advanceTakeover returns nil once a cluster that has just started may replace stored.
func (r *renewer) advanceTakeover(stored *ownerRecord, current *rangestate.State) error {
	isMoved := r.isClusterMoved(&current.Descriptor)
	if err := r.countTakeoverTick(stored, current.System, isMoved); err != nil {
		return err
	}
	if err := r.pinDisplacedObjects(stored, current.System, isMoved); err != nil {
		return err
	}
	err := r.recordSnapshotReturn(stored, current.System)
	if err != nil {
		r.recordProbe(err)
	}
	return err
}

// issueToken skips maxDelayedTokenCount sequence numbers if this process has issued none for maxIssueGap. So the direct
// successors of a token that `recover range` has watched support no write lease, however late their puts arrive.
func (r *renewer) issueToken() (state *system.State, err error) {
	tokenCount, startTime := 1, r.Scheduler.Now()
	if r.issueTime.Load() != nil && r.issueTime.getAge(startTime) >= maxIssueGap {
		tokenCount += maxDelayedTokenCount
	}
	for range tokenCount {
		if state, err = r.commitCommand(system.Command{IssueOwnerToken: r.guard.writer.Load()}); err != nil {
			return nil, err
		}
		r.series.addToken(state.Ownership.GetNewestToken().Sequence, r.Scheduler.Now())
	}
	r.issueTime.Store(&startTime)
	return state, nil
}

func (r *renewer) newSource() clientSource {
	return clientSource{r.Objects, objstore.PriorityProbe, r.getDeadline}
}

func (r *renewer) storeNewFences(state *system.State) error {
	fences := ownerRecord{LostNodes: state.Recovery.LostNodes, RebuildCount: state.CountRebuilds()}
	names := fences.listFenceNames()
	if slices.Equal(names, r.storedFenceNames) {
		return nil
	}
	if err := r.newSource().storeFences(r.ClusterID, fences); err != nil {
		r.recordProbe(err)
		return err
	}
	r.storedFenceNames = names
	return nil
}

// readForRenewal reads the version first, so a record that is replaced in between fails the conditional put.
// The record that this process has written costs no GET. Neither does, in the middle of a moved cluster's takeover,
// one that was damaged throughout an ordinary takeover, since the retries of each read would quadruple the wait.
func (r *renewer) readForRenewal() (ownerRecord, objstore.Version, error) {
	attributes, err := r.Objects.GetAttributes(objstore.PriorityProbe, GetObjectName(r.ClusterID), r.getDeadline())
	isWaiting := !r.guard.IsOwner() && r.unchangedCount > takeoverTicks && r.unchangedCount < movedTakeoverTicks
	switch {
	case err != nil && !errors.Is(err, objstore.ErrNotFound):
		return ownerRecord{}, "", err
	case err != nil:
		stored, err := readSubstitute(r.newSource(), r.ClusterID, true)
		return stored, objstore.VersionAbsent, err
	case attributes.HasChecksum && attributes.Checksum == codec.ComputeChecksum(encodeRecord(r.written)):
		return r.written, attributes.Version, nil
	case isWaiting && r.seenRecord.isSubstitute && attributes.Version == r.seenVersion && r.foreign.Load() == nil:
		return r.seenRecord, r.seenVersion, nil
	}
	stored, err := readRecordOrSubstitute(r.newSource(), r.ClusterID)
	return stored, attributes.Version, err
}

func (r *renewer) commitCommand(command system.Command) (*system.State, error) {
	result, err := r.CommitCommand(keyspace.SystemRangeID, &rangestate.Command{System: &command})
	if err != nil {
		return nil, err
	}
	return result.State.System, nil
}

// recordProbe publishes the bucket's health. A failure restarts a takeover, since it may have delayed the owner too.
func (r *renewer) recordProbe(err error) { r.recordTimedProbe(err, false) }

// recordTimedProbe publishes objstore.ErrSlow throughout, while attempts fail with firstTimeout and succeed with retryTimeout.
func (r *renewer) recordTimedProbe(err error, isSlow bool) {
	if err == nil {
		r.failureCount = 0
	} else {
		r.failureCount, r.unchangedCount = r.failureCount+1, 0
	}
	switch isRace := errors.Is(err, objstore.ErrConflict) && r.failureCount < maxConflictCount; {
	case isSlow && (err == nil || isRace):
		r.Objects.SetProbeFailure(fmt.Errorf("%w: renewals of the ownership token exceed their timeout of %v", objstore.ErrSlow, firstTimeout))
	case isRace:
	case err != nil && r.wasRenewalSlow:
		r.Objects.SetProbeFailure(fmt.Errorf("%w: %w", objstore.ErrSlow, err))
	default:
		r.Objects.SetProbeFailure(err)
	}
	r.wasRenewalSlow = isSlow && err == nil
}

func (r *renewer) getDeadline() time.Time {
	if r.failureCount > 0 {
		return r.Scheduler.Now().Add(retryTimeout)
	}
	return r.Scheduler.Now().Add(firstTimeout)
}
