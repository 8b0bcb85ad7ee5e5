package ownership

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/sched"
)

// An original can serve during the takeover without replacing the token: without the bucket after recordTimeout, or
// without the system range until the announcement. So one running original ends the takeover on all moved nodes.

var cancelTakeover = kv.Method[cancelRequest, kv.Empty]{Name: "ownership.cancel_takeover", IsUrgent: true}

// restartTakeover is a range method of the system range.
var restartTakeover = kv.Method[kv.Empty, status]{Name: "ownership.restart_takeover", IsReadOnly: true}

type cancelRequest struct {
	ClusterID keyspace.ClusterID `cbor:"1,keyasint"`
	// Evidence is the argument of Options.OnOriginalFound.
	Evidence string `cbor:"2,keyasint"`
}

// watchFormerAddress stops a moved node whose original starts during the takeover.
func (g *Guard) watchFormerAddress(peers Peers) {
	for scheduler := g.options.Scheduler; g.mayLoseTakeover(); scheduler.Sleep(tickInterval) {
		// A probe of a machine that is off ends only at its timeout, and must not delay the next one.
		scheduler.Go(func() {
			view, err := g.probeAddress(g.formerAddress)
			isOriginal := err == nil && view.ClusterID == g.options.GetSystemState().ClusterID &&
				view.NodeID == g.options.NodeID && view.Address == g.formerAddress
			// The takeover may have ended since the last poll. The original then exits.
			if isOriginal && !g.requestStatus(restartTakeover).IsOwner && g.beginStaleCopyStop() {
				request := cancelRequest{view.ClusterID, g.describeOriginal(view.Address)}
				reason := g.options.OnOriginalFound(request.Evidence)
				g.broadcastCancel(peers, request)
				g.options.OnFork(reason)
			}
		})
	}
}

// serveRestartTakeover leaves the caller time to cancel an unfinished takeover. If that ended meanwhile, both the
// moved nodes and the originals would stop.
func (r *renewer) serveRestartTakeover(target nodeapi.RangeTarget, _ kv.Empty) (status, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unchangedCount = 0
	return r.serveGetStatus(target, kv.Empty{})
}

// beginStaleCopyStop returns true at most once, and only while the node's original may still win.
func (g *Guard) beginStaleCopyStop() bool {
	return !g.IsOwner() && g.mayLoseTakeover() && !g.isStaleCopy.Swap(true)
}

func (g *Guard) broadcastCancel(peers Peers, request cancelRequest) {
	view := g.buildView(peers, g.options.NodeID)
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(view.MemberAddresses, view.JoinAddresses))))
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == "" || address == view.Address })
	_ = sched.RunParallel(g.options.Scheduler, len(addresses), maxProbeCount, func(index int) error {
		// A node may stop before it answers.
		_, _ = callAddress(g, cancelTakeover, addresses[index], request)
		return nil
	})
}

func (g *Guard) serveCancelTakeover(request cancelRequest) (kv.Empty, error) {
	if request.ClusterID == g.options.GetSystemState().ClusterID && g.beginStaleCopyStop() {
		g.options.OnFork(g.options.OnOriginalFound(request.Evidence))
	}
	return kv.Empty{}, nil
}
