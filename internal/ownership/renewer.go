package ownership

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/system"
)

// Delays count ticks, so that neither a pause nor a clock jump shortens them.
const (
	tickInterval    = 500 * time.Millisecond
	renewalInterval = 2 * time.Second
	renewalTicks    = int(renewalInterval / tickInterval)
	// takeoverTicks is how long a cluster that has just started must see no renewal before it stores a token.
	takeoverTicks = 3 * renewalTicks
	// movedTakeoverTicks replaces it on a moved node, so that an original that starts soon after its copy still wins.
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
	// foreign is the last record that this process read, if that was foreign.
	foreign atomic.Pointer[ownerRecord]
	// recordCheck is the source of leaseGrant.Age. checkSignal wakes runRecordChecks.
	recordCheck checkTime
	checkSignal sched.Signal
	positions   positionTable
	// lastStored is the last record that the bucket accepted from this process.
	lastStored atomic.Pointer[storedToken]

	// mutex is held during a renewal, and guards the rest.
	mutex *sched.Mutex
	// written is the last record that this process tried to store.
	written ownerRecord
	// unchangedCount is the number of consecutive ticks that found seenVersion.
	seenVersion    objstore.Version
	unchangedCount int
	// damagedCount is the number of consecutive reads that found no intact record.
	damagedCount int
	failureCount int
}

func (r *renewer) runLoop() {
	for remainingTicks := 0; ; r.Scheduler.Sleep(tickInterval) {
		if replica, isFound := r.Host.GetReplica(keyspace.SystemRangeID); !isFound || !replica.IsLeader {
			remainingTicks = 0
			r.mutex.Lock()
			r.unchangedCount = 0
			r.recordProbe(nil)
			r.mutex.Unlock()
		} else if remainingTicks--; remainingTicks <= 0 && r.renewToken(replica.State.System.Ownership) == nil {
			remainingTicks = renewalTicks
		}
	}
}

func (r *renewer) serveRenewToken(target nodeapi.RangeTarget, _ kv.Empty) (kv.Empty, error) {
	if err := checkSystemRange(target); err != nil {
		return kv.Empty{}, err
	}
	// Only runLoop may count towards a takeover.
	err := errTakeoverPending
	if r.guard.IsOwner() {
		err = r.renewToken(target.State.System.Ownership)
	}
	switch {
	case err == nil:
		return kv.Empty{}, nil
	case r.foreign.Load() != nil:
		return kv.Empty{}, kv.NewError(kv.StatusFailed, "%v", system.ErrForked)
	default:
		return kv.Empty{}, kv.NewError(kv.StatusRetry, "%v", err)
	}
}

func (r *renewer) serveGetStatus(target nodeapi.RangeTarget, _ kv.Empty) (status, error) {
	if err := checkSystemRange(target); err != nil {
		return status{}, err
	}
	if !target.State.System.Ownership.IsForked {
		return status{IsOwner: r.guard.IsOwner(), Stored: r.lastStored.Load()}, nil
	}
	// IsForked alone stops no node: the operator may have deleted the record since.
	return status{Foreign: r.foreign.Load()}, nil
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

// renewToken returns nil if it has stored a new token in place of one that is not foreign. history may be stale.
func (r *renewer) renewToken(history system.Ownership) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	startTime := r.Scheduler.Now()
	stored, storedVersion, err := r.readForRenewal()
	// A record that this process has stored shows that the bucket is the same as at the last check of its label.
	if last := r.lastStored.Load(); err == nil && (stored == nil || last == nil || stored.Token != last.Token) {
		err = r.Objects.CheckLabel(objstore.PriorityProbe, r.getDeadline())
	}
	if err != nil {
		r.recordProbe(err)
		return err
	}
	if err := r.checkForFork(stored, history, startTime); err != nil {
		r.unchangedCount = 0
		r.recordProbe(nil)
		return err
	}
	if storedVersion != r.seenVersion {
		r.seenVersion, r.unchangedCount = storedVersion, 0
	}
	r.unchangedCount++
	if !r.guard.IsOwner() && r.unchangedCount <= r.guard.getTakeoverTicks() {
		r.Objects.SetProbeFailure(nil)
		return errTakeoverPending
	}
	state, err := r.commitCommand(system.Command{IssueOwnerToken: &r.guard.options.ProcessToken})
	if err != nil {
		return err
	}
	r.written = ownerRecord{
		Token: state.Ownership.GetNewestToken(), NodeID: r.NodeID, Address: r.Address,
		LostNodes: state.Recovery.LostNodes, RebuildCount: state.CountRebuilds(),
		Positions: r.positions.takePositions(state, stored),
	}
	name := GetObjectName(r.ClusterID)
	err = r.Objects.PutIfVersion(objstore.PriorityProbe, name, encodeRecord(r.written), storedVersion, r.getDeadline())
	if r.recordProbe(err); err == nil {
		r.guard.isOwner.Store(true)
		r.lastStored.Store(&storedToken{Token: r.written.Token, NodeID: r.NodeID})
		r.Objects.SetUncompared(false)
	}
	return err
}

// readForRenewal is readRecord, except in the middle of a moved node's takeover. It does not read a version then that
// was damaged throughout an ordinary takeover, since the retries of each read would quadruple the wait.
func (r *renewer) readForRenewal() (*ownerRecord, objstore.Version, error) {
	isWaiting := !r.guard.IsOwner() && r.unchangedCount < r.guard.getTakeoverTicks()
	if isWaiting && min(r.damagedCount, r.unchangedCount) >= takeoverTicks {
		attributes, err := r.Objects.GetAttributes(objstore.PriorityProbe, GetObjectName(r.ClusterID), r.getDeadline())
		if err == nil && attributes.Version == r.seenVersion {
			return nil, r.seenVersion, nil
		}
	}
	stored, version, err := r.readRecord(r.written, r.getDeadline)
	if r.damagedCount++; stored != nil || err != nil {
		r.damagedCount = 0
	}
	return stored, version, err
}

// readRecord returns a nil record for an object that is absent or damaged, which is no evidence of another owner.
// The version is read first, so a record that is replaced in between fails the conditional put.
// If the object has the checksum of expected, it costs no GET.
func (r *renewer) readRecord(
	expected ownerRecord, getDeadline func() time.Time,
) (*ownerRecord, objstore.Version, error) {
	name, written := GetObjectName(r.ClusterID), encodeRecord(expected)
	attributes, err := r.Objects.GetAttributes(objstore.PriorityProbe, name, getDeadline())
	data := written
	if err == nil && (!attributes.HasChecksum || attributes.Checksum != codec.ComputeChecksum(written)) {
		request := objstore.ReadRequest{Priority: objstore.PriorityProbe, Name: name, Length: -1, Verify: verifyChecksum}
		data, err = r.Objects.Read(request, getDeadline())
	}
	if objstore.IsDamage(err) {
		return nil, attributes.Version, nil
	} else if err != nil {
		return nil, "", err
	}
	record, err := decodeRecord(data)
	return &record, attributes.Version, err
}

// compareWithHistory records whether stored, whose read began at readTime, is foreign. It returns the history that
// decided that.
func (r *renewer) compareWithHistory(
	stored *ownerRecord, history system.Ownership, readTime time.Time,
) (_ system.Ownership, err error) {
	if stored != nil && history.IsForeign(stored.Token) {
		// A later leader of this history may have stored the token.
		deadline := r.Scheduler.Now().Add(firstTimeout)
		if history, err = router.CallRange(r.Router, getHistory, keyspace.SystemKey, kv.Empty{}, deadline); err != nil {
			return history, err
		}
		if history.IsForeign(stored.Token) {
			r.guard.isOwner.Store(false)
			r.foreign.Store(stored)
			return history, nil
		}
	}
	r.foreign.Store(nil)
	r.recordCheck.advanceTo(readTime, r.Scheduler.Now())
	return history, nil
}

// checkForFork returns system.ErrForked if stored is foreign, and keeps Ownership.IsForked current.
func (r *renewer) checkForFork(stored *ownerRecord, history system.Ownership, readTime time.Time) error {
	history, err := r.compareWithHistory(stored, history, readTime)
	if err != nil {
		return err
	}
	isForked := stored != nil && history.IsForeign(stored.Token)
	if isForked != history.IsForked {
		if _, err := r.commitCommand(system.Command{SetForked: &isForked}); err != nil {
			return err
		}
	}
	if isForked {
		return system.ErrForked
	}
	return nil
}

func (r *renewer) commitCommand(command system.Command) (*system.State, error) {
	result, err := r.CommitCommand(keyspace.SystemRangeID, &rangestate.Command{System: &command})
	if err != nil {
		return nil, err
	}
	return result.State.System, nil
}

// recordProbe publishes the bucket's health. A failure restarts a takeover, since it may have delayed the owner too.
func (r *renewer) recordProbe(err error) {
	if err == nil {
		r.failureCount = 0
	} else {
		r.failureCount, r.unchangedCount = r.failureCount+1, 0
	}
	if !errors.Is(err, objstore.ErrConflict) || r.failureCount >= maxConflictCount {
		r.Objects.SetProbeFailure(err)
	}
}

func (r *renewer) getDeadline() time.Time {
	if r.failureCount > 0 {
		return r.Scheduler.Now().Add(retryTimeout)
	}
	return r.Scheduler.Now().Add(firstTimeout)
}
