package ownership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// leaseDuration outlasts a failover of the system range during an outage of the bucket.
	leaseDuration = 15 * time.Second
	// FenceDelay is the time after a fence was stored by which all earlier leases have expired, despite clock drift.
	FenceDelay      = leaseDuration + time.Second
	leaseRenewalAge = leaseDuration / 3

	// The timeout of a renewal doubles while no lease results, so that a slow link or bucket yields one.
	minRenewalTimeout, maxRenewalTimeout = 2 * time.Second, 8 * time.Second
	urgentRetryDelay                     = 60 * time.Millisecond
	// A damaged record without a backup counts as missing after minDamagedFetchCount fetches, which are a tick apart.
	// A running owner, whose record may show that this disk is old, replaces it sooner.
	minDamagedFetchCount = takeoverTicks
)

var errNoLease = errors.New("neither the system range nor the bucket has recently confirmed that this node is " +
	"no copy, and that no recovery has replaced it")

// checkTime is the time at which the last successful check began. It is thread-safe.
type checkTime struct{ atomic.Pointer[time.Time] }

// getAge returns leaseDuration if there was no check. It uses the wall clock too, since the monotonic one stops while
// a machine is suspended. A step of the wall clock only causes another check.
func (c *checkTime) getAge(now time.Time) time.Duration {
	last := c.Load()
	if last == nil {
		return leaseDuration
	}
	return max(now.Sub(*last), now.Round(0).Sub(*last).Abs())
}

// advanceTo ignores a slow check that began before the last one.
func (c *checkTime) advanceTo(startTime, now time.Time) {
	if now.Sub(startTime) <= c.getAge(now) {
		c.Store(&startTime)
	}
}

// RequiresLease reports whether a node must pass CheckLease before it serves request.
func RequiresLease(request *kv.Request) bool {
	if request.Kind != kv.KindRangeMethod {
		return request.Kind != kv.KindNodeMethod
	}
	return !slices.Contains([]string{grantLease.Name, getHistory.Name, getStatus.Name, renewToken.Name, restartTakeover.Name}, request.Method)
}

// CheckLease fails unless the node has recent evidence that it is neither fenced nor part of a fork.
func (g *Guard) CheckLease() error {
	if g.leaseStart.getAge(g.options.Scheduler.Now()) >= leaseDuration {
		return errNoLease
	}
	return nil
}

// RevokeAnswers makes the outcomes of calls unknown unless the node has a write lease. A process that was paused after
// it accepted a write may commit it among nodes that a recovery has replaced since.
func (g *Guard) RevokeAnswers(calls []*kv.Call) {
	err := g.checkWriteLease()
	if err == nil {
		return
	}
	g.claimSignal.Notify()
	for _, call := range calls {
		mayHaveEffect := call.Kind.IsWrite() || call.Kind == kv.KindRangeMethod && RequiresLease(&call.Request)
		if mayHaveEffect && call.Response.Status <= kv.StatusConditionFailed {
			call.Response = kv.Response{Status: kv.StatusUnknown, Message: "the answer was revoked after execution: " + err.Error()}
		}
	}
}

// DescribeLeaseFailure tells an operator why CheckLease fails. It returns "" if the node has a lease.
func (g *Guard) DescribeLeaseFailure() string {
	if g.CheckLease() == nil {
		return ""
	}
	if err := cmp.Or(g.bucketFailure.Load(), g.leaderFailure.Load()); err != nil {
		return (*err).Error()
	}
	return "the system leader has not answered yet"
}

// leaseHolder renews the lease of one node. Each source has its own task, so that a slow one never delays the other.
type leaseHolder struct {
	*Guard
	peers   Peers
	objects *objstore.Client
	// processStartTime precedes the first put of this process's claim.
	processStartTime time.Time
	// isLeaderUnreachable is set if the last call failed. fallbackSignal follows each such call.
	isLeaderUnreachable atomic.Bool
	fallbackSignal      sched.Signal
	// damagedFetchCount counts the damaged records since the last intact one. It belongs to runBucketRenewals.
	damagedFetchCount int
	// isClaimSettled is set once storeClaim has succeeded, or a leader that has replaced the token has granted a lease.
	isClaimSettled atomic.Bool
}

func (h *leaseHolder) isRenewalDue() bool {
	return h.leaseStart.getAge(h.options.Scheduler.Now()) >= leaseRenewalAge
}

func (h *leaseHolder) runLeaderRenewals() {
	scheduler, timeout, isReported := h.options.Scheduler, minRenewalTimeout, false
	// failingSince is the time of the first attempt since the last success.
	var failingSince time.Time
	for {
		if !h.isRenewalDue() && !h.isLeaderUnreachable.Load() {
			scheduler.Sleep(tickInterval)
			continue
		}
		interval, startTime := h.getPollInterval(), scheduler.Now()
		err := h.renewLeaseFromLeader(timeout)
		if err == nil {
			h.leaderFailure.Store(nil)
			timeout, failingSince, isReported = minRenewalTimeout, time.Time{}, false
			scheduler.Sleep(interval)
			continue
		}
		if h.leaderFailure.Store(&err); failingSince.IsZero() {
			failingSince = startTime
		}
		if scheduler.Now().Sub(startTime) >= timeout {
			timeout = min(2*timeout, maxRenewalTimeout)
		}
		failureDuration := scheduler.Now().Sub(failingSince).Abs()
		if !isReported && failureDuration >= leaseDuration-leaseRenewalAge && h.CheckLease() != nil {
			h.options.Logger.Warn("this node has no lease, and refuses requests", "error", h.DescribeLeaseFailure())
			isReported = true
		}
		// A starting node waits for its first lease, so the delay is a fraction of the time that it has waited.
		scheduler.Sleep(min(max(failureDuration/8, interval/16), interval))
	}
}

// runBucketRenewals is only a fallback, since only the system leader can compare the stored token with the history.
func (h *leaseHolder) runBucketRenewals() {
	for scheduler := h.options.Scheduler; ; h.fallbackSignal.Wait(time.Time{}) {
		var pause time.Duration
		for timeout := minRenewalTimeout; h.isLeaderUnreachable.Load(); scheduler.Sleep(pause) {
			if pause = tickInterval; !h.isRenewalDue() {
				continue
			}
			startTime := scheduler.Now()
			err := h.renewLeaseFromBucket(timeout)
			if err == nil {
				h.bucketFailure.Store(nil)
				continue
			}
			h.bucketFailure.Store(new(fmt.Errorf("the system range does not answer; owner record: %w", err)))
			// An attempt that has used its retries has paused between them.
			pause -= min(scheduler.Now().Sub(startTime).Abs(), pause)
			if scheduler.Now().Sub(startTime) >= timeout {
				timeout = min(2*timeout, maxRenewalTimeout)
			}
		}
		h.damagedFetchCount = 0
		h.bucketFailure.Store(nil)
	}
}

func (h *leaseHolder) renewLeaseFromLeader(timeout time.Duration) error {
	startTime := h.options.Scheduler.Now()
	request := leaseRequest{
		NodeID: h.options.NodeID, Position: h.peers.EncodePosition(), IsMoved: h.IsMoved(),
		StartCount: h.startCount, IsUnopposed: h.peers.IsUnopposed(), HasSilentPeer: h.peers.HasSilentPeer(),
	}
	grant, err := router.CallRange(h.options.Router, grantLease, keyspace.SystemKey, request, startTime.Add(timeout))
	h.isLeaderUnreachable.Store(err != nil)
	switch {
	case err != nil:
		h.fallbackSignal.Notify()
		return fmt.Errorf("call the system range: %w", err)
	case grant.IsLost:
		h.stopLostNode("the system range")
	case grant.IsForked:
		h.leaseStart.Store(nil)
		h.isOwner.Store(false)
		h.isForked.Store(true)
		return system.ErrForked
	case grant.IsContested && grant.ClaimBlockingReason != nil:
		return errors.New(*grant.ClaimBlockingReason)
	case grant.IsContested:
		return errContested
	case grant.Age >= leaseDuration:
		return errors.New("the system leader has not read the owner record")
	default:
		if err := h.storeClaimForGrant(&grant); err != nil {
			return err
		}
		if grant.IsBucketUnavailable || grant.IsOwner {
			if err := h.options.RecordOutage(grant.IsBucketUnavailable); err != nil {
				return err
			}
		}
		h.isForked.Store(false)
		h.extendLease(startTime.Add(-grant.Age))
		if grant.IsOwner || grant.TokenSequence == nil {
			h.extendWriteLease(startTime.Add(-grant.Age))
		}
	}
	return nil
}

// getMaxRetryDelay gives a lease that is about to expire a larger share of a throttled bucket than the other requests.
func (h *leaseHolder) getMaxRetryDelay(now time.Time) time.Duration {
	if age := h.leaseStart.getAge(now); age >= leaseDuration/2 && age < leaseDuration {
		return urgentRetryDelay
	}
	return maxRecordRetryDelay
}

func (h *leaseHolder) renewLeaseFromBucket(timeout time.Duration) error {
	startTime := h.options.Scheduler.Now()
	source, state := directSource{&h.options, timeout, timeout}, h.options.GetSystemState()
	record, err := readRecordOrSubstitute(renewalSource{source, h.getMaxRetryDelay(startTime)}, state.ClusterID)
	switch {
	case err != nil:
		return err
	case slices.Contains(record.LostNodes, h.options.NodeID):
		h.stopLostNode(fmt.Sprintf("object %q", GetObjectName(state.ClusterID)))
		return nil
	case record.Successor != (keyspace.ClusterID{}):
		err = fmt.Errorf("%w: %s", ErrCopy, record.describeFork(state.ClusterID))
		h.options.OnFork(err)
	case h.isForked.Load() || state.Ownership.IsForked:
		err = system.ErrForked
	case record.RebuildCount > state.CountRebuilds():
		// The lease stays valid, since a survivor gets the rebuilt state only after the fence.
		return errors.New("`tierkv recover range` has rebuilt the system range without this node's knowledge")
	default:
		err = h.peers.VerifyPosition(record.Positions[h.options.NodeID], "the owner record")
	}
	if err != nil {
		h.leaseStart.Store(nil)
		return err
	}
	if err := h.checkRecordSuffices(source, &record); err != nil {
		return err
	}
	h.extendLease(startTime)
	return nil
}

// checkRecordSuffices fails unless record, which has no evidence against this node, is evidence for it.
func (h *leaseHolder) checkRecordSuffices(source directSource, record *ownerRecord) error {
	if record.hasToken() {
		h.damagedFetchCount = 0
	} else if h.damagedFetchCount++; !record.isAbsent && h.damagedFetchCount < minDamagedFetchCount {
		return errors.New("the stored object is damaged")
	} else if err := h.objects.CheckLabel(objstore.PriorityProbe, h.options.Scheduler.Now().Add(source.timeout)); err != nil {
		// The absence of a fence is evidence only in the cluster's own bucket (I13).
		return err
	}
	if h.IsMoved() {
		return errContested
	}
	checkCopies := func(source directSource) error {
		// A node that has served in an outage keeps its lease, and its claim follows.
		// An operator who has deleted the record has given up the copies.
		if !h.isClaimDue() || h.leaseStart.Load() != nil || record.isAbsent {
			return h.checkAnnouncement(source, record.Token.Sequence)
		}
		// The requests are concurrent, since the lease counts from the read of record.
		listing := sched.NewFuture[struct{}](h.options.Scheduler)
		h.options.Scheduler.Go(func() { listing.Resolve(struct{}{}, h.checkCopyMarkers(source, record)) })
		announcementErr := h.checkAnnouncement(source, record.Token.Sequence)
		_, markerErr := listing.Wait(time.Time{})
		return cmp.Or(announcementErr, markerErr)
	}
	if err := checkCopies(source); err != nil {
		return err
	}
	return h.storeClaim(source, record.Token.Sequence, checkCopies)
}

func (g *Guard) stopLostNode(source string) {
	g.leaseStart.Store(nil)
	g.options.OnLost(fmt.Errorf("%s records that `tierkv recover range` has removed node %d", source, g.options.NodeID))
}
