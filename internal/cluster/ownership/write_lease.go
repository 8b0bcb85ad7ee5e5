package ownership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// A read of the owner record is invisible to `recover range`. So while the bucket accepts puts, a node acknowledges
// writes only within writeLeaseDuration of a put that the command observes: a replacement of the token or, while the
// cluster replaces none, a renewal of the node's claim.
const (
	// writeLeaseDuration is less than maxRenewalGap, for which the command observes the bucket.
	writeLeaseDuration = 2 * leaseDuration
	// claimRenewalAge exceeds the age of a lease after an ordinary failover of the system range.
	claimRenewalAge = 2 * leaseRenewalAge
)

var errNoWriteLease = errors.New("the cluster has not recently renewed its ownership token, " +
	"and this node has not renewed its claim in the bucket")

// checkWriteLease is CheckLease for the acknowledgement of a write.
func (g *Guard) checkWriteLease() error {
	now := g.options.Scheduler.Now()
	if g.leaseStart.getAge(now) >= leaseDuration {
		return errNoLease
	} else if g.writeLeaseStart.Load() == nil || g.writeLeaseStart.getAge(now) >= writeLeaseDuration {
		return errNoWriteLease
	}
	return nil
}

// extendLease does not continue the write lease of an expired lease. The first lease follows the node's claim.
func (h *leaseHolder) extendLease(startTime time.Time) {
	now := h.options.Scheduler.Now()
	if h.leaseStart.Load() == nil && !h.IsMoved() {
		h.extendWriteLease(h.processStartTime)
	}
	if h.CheckLease() != nil && h.writeLeaseStart.getAge(now) >= leaseDuration {
		h.writeLeaseStart.Store(nil)
	}
	h.leaseStart.advanceTo(startTime, now)
}

func (g *Guard) extendWriteLease(startTime time.Time) {
	g.writeLeaseStart.advanceTo(startTime, g.options.Scheduler.Now())
}

// claimRenewer extends the write lease while the system leader is unreachable, or has stored no token since its start.
type claimRenewer struct {
	*leaseHolder
	host nodeapi.Host
	// objectName is fixed at the first renewal, since claims are never deleted.
	objectName string
	// Each renewal adds a byte to the object, so that a listing shows it.
	renewalCount int
}

func (c *claimRenewer) runRenewals() {
	for scheduler := c.options.Scheduler; ; c.claimSignal.Wait(scheduler.Now().Add(tickInterval)) {
		startTime := scheduler.Now()
		if c.writeLeaseStart.getAge(startTime) < claimRenewalAge || c.CheckLease() != nil ||
			c.isLeaderUnreachable.Load() && (c.shouldYieldToLease(startTime) || !c.isLeaderOfAnyRange()) {
			continue
		}
		// In an outage of the bucket, a lease from the system range's majority suffices (P5).
		if err := c.renewClaim(); err == nil || !errors.Is(err, errContested) && c.leaderFailure.Load() == nil {
			c.extendWriteLease(startTime)
		} else {
			scheduler.Sleep(tickInterval)
		}
	}
}

// shouldYieldToLease leaves a throttled bucket to the renewal of the lease, for at most half of the write lease.
func (c *claimRenewer) shouldYieldToLease(now time.Time) bool {
	return c.isRenewalDue() && c.writeLeaseStart.getAge(now) < writeLeaseDuration/2
}

func (c *claimRenewer) isLeaderOfAnyRange() bool {
	replicas := c.host.ListNonFollowers()
	defer nodeapi.StatusPool.ClearAndRecycle(replicas)
	return slices.ContainsFunc(replicas, func(replica nodeapi.ReplicaStatus) bool { return replica.IsLeader })
}

// renewClaim looks for an announcement after its put. `recover range` lists the claims after its announcement, so at
// least one of them sees the other.
func (c *claimRenewer) renewClaim() error {
	source, state := directSource{&c.options, recordTimeout, maxRenewalTimeout}, c.options.GetSystemState()
	record, err := readRecordOrSubstitute(source, state.ClusterID)
	if err != nil {
		return err
	} else if record.replacesHistory(state) || slices.Contains(record.LostNodes, c.options.NodeID) {
		return errContested
	}
	// The claim of a moved node would count as one of its original, and that of an old copy would stop the original.
	if !c.IsMoved() && !c.isDiskSuperseded(&record) {
		if c.objectName == "" {
			c.awaitEarlierClaims()
			c.objectName = claim{c.options.NodeID, c.startCount, record.Token.Sequence}.getObjectName(state.ClusterID)
		}
		if err := c.putRenewal(source); err != nil {
			return fmt.Errorf("put object %q: %w", c.objectName, err)
		}
	}
	return source.checkNoAnnouncement(record.Token.Sequence)
}

func (c *claimRenewer) putRenewal(source directSource) error {
	c.renewalCount++
	body := make([]byte, 1+c.renewalCount)
	return source.retryRequest(func(deadline time.Time) (bool, error) {
		if err := source.ObjectStore.Put(c.objectName, body, deadline); err != nil {
			return false, err
		}
		// A failed HEAD is repeated without the put, which would compete with the lease for a throttled bucket.
		return false, source.retryRequest(func(deadline time.Time) (bool, error) {
			attributes, err := source.ObjectStore.GetAttributes(c.objectName, deadline)
			if err == nil && attributes.Size != int64(len(body)) {
				return true, fmt.Errorf("the stored object has %d bytes, expected %d", attributes.Size, len(body))
			}
			return false, err
		})
	})
}
