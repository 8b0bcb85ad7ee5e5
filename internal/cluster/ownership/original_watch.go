package ownership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// restartTakeover is a range method of the system range.
var restartTakeover = kv.NewCommand[kv.Empty, status](
	"ownership.restart_takeover", kv.ForNodes, kv.AuditName, kv.NoFence("it only prolongs a wait"),
	kv.OwnMemoryLimit("the bytes are those of one owner record"), kv.Repeatable)

// The values of renewer.takeoverPhase.
const (
	phaseWaiting int32 = iota
	phaseRestartRequested
	// phaseStoring lasts from the end of the wait until a read shows that the token was not stored.
	phaseStoring
)

// originalEvidence shows that the original of a moved node has run since the copy.
type originalEvidence struct {
	description string
	// startCount is the original's, or zero if it is unknown.
	startCount uint64
	// isClaimDue is set if the bucket may hold no evidence of that run.
	isClaimDue bool
	// isAbandoned is set if the run was that of a peer's original, which has won.
	isAbandoned bool
}

func describeRunningOriginal(view memberView) *originalEvidence {
	description := fmt.Sprintf("node %d is running at %q", view.NodeID, view.Address)
	return &originalEvidence{description: description, startCount: view.StartCount, isClaimDue: !view.IsOwner}
}

// probeFormerAddress returns nil unless the original answers.
func (g *Guard) probeFormerAddress() *originalEvidence {
	if g.formerAddress == g.options.Location.Address {
		return nil
	}
	view, err := g.probeAddress(g.formerAddress)
	if err != nil || view.ClusterID != g.options.GetSystemState().ClusterID || view.NodeID != g.options.NodeID || view.Address != g.formerAddress {
		return nil
	}
	return describeRunningOriginal(view)
}

// findUncountedClaim returns nil if the original has stored no claim since the copy.
func (g *Guard) findUncountedClaim(source directSource) (*originalEvidence, error) {
	clusterID := g.options.GetSystemState().ClusterID
	claims, err := listClaims(source, clusterID, fmt.Sprintf("%d-", g.options.NodeID))
	if claims = slices.DeleteFunc(claims, func(c claim) bool { return c.startCount <= g.startCount }); len(claims) == 0 {
		return nil, err
	}
	// Only the record shows whether a claim is void, so a failed read counts as a failed listing.
	record, readErr := readRecordOrSubstitute(directSource{&g.options, recordTimeout, announcementTimeout}, clusterID)
	if readErr != nil {
		return nil, readErr
	}
	claims = slices.DeleteFunc(claims, func(c claim) bool { return c.isVoid(&record) })
	if len(claims) == 0 {
		return nil, err
	}
	last := slices.MaxFunc(claims, func(a, b claim) int { return cmp.Compare(a.startCount, b.startCount) })
	description := fmt.Sprintf("node %d has run on its old directory since the copy, as object %q records", last.nodeID, last.getObjectName(clusterID))
	return &originalEvidence{description: description, startCount: last.startCount}, nil
}

// watchOriginal stops a moved node whose original starts before the node's first lease. An original without the bucket
// misses the announcement, and serves after recordTimeout. One on another network shows only by its claim.
func (g *Guard) watchOriginal() {
	scheduler := g.options.Scheduler
	scheduler.Go(func() {
		for ; g.mayLoseTakeover(); scheduler.Sleep(g.getPollInterval()) {
			// The next poll repeats a failed listing.
			evidence, _ := g.findUncountedClaim(directSource{&g.options, 0, retryTimeout})
			g.stopStaleCopy(evidence)
		}
	})
	for ; g.mayLoseTakeover(); scheduler.Sleep(tickInterval) {
		// A probe of a machine that is off ends only at its timeout, and must not delay the next one.
		scheduler.Go(func() { g.stopStaleCopy(g.probeFormerAddress()) })
	}
}

// stopStaleCopy does nothing without evidence, or once the token may be stored, since the original then exits.
func (g *Guard) stopStaleCopy(evidence *originalEvidence) {
	if evidence == nil {
		return
	}
	if response := g.requestStatus(restartTakeover); !response.IsOwner && !response.IsStoringToken && g.beginStaleCopyStop() {
		g.options.OnFork(g.recordStaleCopy(evidence, g.buildLocationRecord()))
	}
}

// recordStaleCopy returns the reason for which the node stops. saved is the current value of Options.Save.
func (g *Guard) recordStaleCopy(evidence *originalEvidence, saved locationRecord) error {
	if evidence.isAbandoned {
		// The bucket keeps this evidence, so the node needs no record of it.
		return fmt.Errorf("%w: %s. Keep this directory, which may hold the only copy of a write. "+
			"If that node's disk was restored from a snapshot, delete that object and start again; "+
			"otherwise see \"Abandoned copies\" in docs/copies.md", ErrCopy, evidence.description)
	}
	reason, err := g.options.OnOriginalFound(evidence.description)
	if evidence.startCount <= saved.StartCount {
		return errors.Join(reason, err)
	}
	if err == nil {
		// An operator who starts this directory again has given up the original's writes, and so its claims.
		saved.StartCount = evidence.startCount
		err = g.options.Save(codec.Marshal(saved))
	}
	if evidence.isClaimDue {
		// The claim keeps the other copies from taking over without this node. The original may have no bucket.
		err = errors.Join(err, directSource{&g.options, recordTimeout, announcementTimeout}.claimStoredToken(evidence.startCount, nil))
	}
	return errors.Join(reason, err)
}

// serveRestartTakeover leaves the caller time to stop. If the takeover ended meanwhile, the originals would stop too.
// It does not wait for mutex, which a slow bucket holds for longer than the caller's timeout.
func (r *renewer) serveRestartTakeover(target nodeapi.RangeTarget, _ kv.Empty) (status, error) {
	r.takeoverPhase.CompareAndSwap(phaseWaiting, phaseRestartRequested)
	response, err := r.serveGetStatus(target, kv.Empty{})
	response.IsStoringToken = r.takeoverPhase.Load() == phaseStoring
	return response, err
}

// beginStaleCopyStop returns true at most once, and only while the node's original may still win.
func (g *Guard) beginStaleCopyStop() bool {
	return !g.IsOwner() && g.mayLoseTakeover() && !g.isStaleCopy.Swap(true)
}
