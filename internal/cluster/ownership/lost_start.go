package ownership

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// A run that ends before its cluster has stored a token leaves only claims. So only those show that all disks have
// returned to snapshots from before that run (I11). A copy at the same location leaves the same claims, which must not
// stop an original whose machine record proves that its disk is current (I14).

// startClaimListing runs beside the first election, so that it delays no lease.
// A directory without replicas needs no listing: it has no old value or vote, and no witness that would retire it instead.
func (g *Guard) startClaimListing(host nodeapi.Host) {
	g.earlierClaims = sched.NewFuture[[]claim](g.options.Scheduler)
	if g.options.IsNew || g.IsMoved() || host.GetNodeLoad().ReplicaCount == 0 {
		g.earlierClaims.Resolve(nil, nil)
		return
	}
	g.options.Scheduler.Go(func() {
		source := directSource{&g.options, recordTimeout, retryTimeout}
		g.earlierClaims.Resolve(listClaims(source, g.options.GetSystemState().ClusterID, fmt.Sprintf("%d-", g.options.NodeID)))
	})
}

// awaitEarlierClaims must precede any put of this process's claim, which has the same name as that of a first lost start.
// A failed or slow listing yields none, since it must not stop a restart in an outage (P5).
func (g *Guard) awaitEarlierClaims() []claim {
	_, _ = g.earlierClaims.Wait(g.options.Scheduler.Now().Add(tickInterval))
	g.earlierClaims.Resolve(nil, nil)
	claims, _ := g.earlierClaims.Wait(time.Time{})
	return claims
}

// checkEarlierClaims stops a directory that has not counted a start with a claim on the stored token. It is not
// retired, since it may be the original, and the claim that of an identical copy.
func (h *leaseHolder) checkEarlierClaims(tokenSequence system.OwnerSequence) error {
	var last claim
	for _, c := range h.awaitEarlierClaims() {
		if c.tokenSequence == tokenSequence && c.startCount > last.startCount {
			last = c
		}
	}
	if last.startCount < h.startCount || h.peers.HasMachineContinuity() {
		return nil
	}
	h.awaitWitnesses()
	if !h.isStaleCopy.Swap(true) {
		description := fmt.Sprintf("object %q records a start of node %d that this directory lacks, so the directory of that start counts "+
			"as the original. Either this disk was restored from a snapshot, or an identical copy of it has run",
			last.getObjectName(h.options.GetSystemState().ClusterID), last.nodeID)
		h.options.OnFork(h.recordStaleCopy(&originalEvidence{description: description, startCount: last.startCount}, h.buildLocationRecord()))
	}
	return errContested
}

// awaitWitnesses lets running peers retire an old disk first, since its node then rejoins without an operator.
func (h *leaseHolder) awaitWitnesses() {
	const timeout, pollInterval = 2 * time.Second, 10 * time.Millisecond
	for scheduler := h.options.Scheduler; !h.peers.IsUnopposed() && scheduler.Now().Sub(h.processStartTime).Abs() < timeout; {
		scheduler.Sleep(pollInterval)
	}
}
