package ownership

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// A restarted directory serves before its cluster has replaced the token, so nothing would show its copies that they
// are stale. So it stores a claim before its first lease, and then looks for an announcement. A takeover lists the
// claims after it has stored its announcement, so at least one of them sees the other. A moved directory lists those of
// its own node before it contacts a peer, since a move need not have a takeover.

// claim records that a directory has run, and may have acknowledged writes.
type claim struct {
	nodeID keyspace.NodeID
	// startCount is that of the directory's locationRecord.
	startCount uint64
	// tokenSequence is that of the owner record at the time.
	tokenSequence system.OwnerSequence
}

// lastLease describes a node's last request for a lease from the owner.
type lastLease struct {
	StartCount uint64 `cbor:"1,keyasint,omitempty"`
	// TokenSequence is that of a token that was stored before the request.
	TokenSequence system.OwnerSequence `cbor:"2,keyasint,omitempty"`
}

// isVoid reports whether a directory that lacks the claim has served the owner since, as after a copy with the same
// location has run beside its original.
func (c claim) isVoid(record *ownerRecord) bool {
	last := record.LastLeases[c.nodeID]
	return last.TokenSequence > c.tokenSequence && last.StartCount < c.startCount
}

const claimFormat = "%d-%d-%d"

// getClaimPrefix is beside the nodes' records, since a return to snapshots of all disks deletes both.
func getClaimPrefix(clusterID keyspace.ClusterID) string {
	return fmt.Sprintf("nodes/%s/claim-", clusterID)
}

func (c claim) getObjectName(clusterID keyspace.ClusterID) string {
	return getClaimPrefix(clusterID) + fmt.Sprintf(claimFormat, c.nodeID, c.startCount, c.tokenSequence)
}

// listClaims returns the claims whose names continue with filter after getClaimPrefix.
func listClaims(source recordSource, clusterID keyspace.ClusterID, filter string) (claims []claim, _ error) {
	suffixes, err := listNameSuffixes(source, getClaimPrefix(clusterID)+filter)
	for _, suffix := range suffixes {
		var c claim
		if _, err := fmt.Sscanf(filter+suffix, claimFormat, &c.nodeID, &c.startCount, &c.tokenSequence); err == nil {
			claims = append(claims, c)
		}
	}
	return claims, err
}

// putClaim stores a claim of the node's own ID.
func (s directSource) putClaim(startCount uint64, tokenSequence system.OwnerSequence) error {
	return s.putName(claim{s.NodeID, startCount, tokenSequence}.getObjectName(s.GetSystemState().ClusterID))
}

// putName stores an object whose name is its content.
func (s directSource) putName(name string) error {
	err := s.retryRequest(func(deadline time.Time) (bool, error) {
		return false, s.ObjectStore.Put(name, []byte{0}, deadline)
	})
	if err != nil {
		return fmt.Errorf("put object %q: %w", name, err)
	}
	return nil
}

// claimStoredToken is putClaim for a directory that may have served already. Without a record, no takeover waits.
// It stores nothing if isSuperseded holds, since that claim would stop the directory that has continued.
func (s directSource) claimStoredToken(startCount uint64, isSuperseded func(*ownerRecord) bool) error {
	record, err := readRecordOrSubstitute(s, s.GetSystemState().ClusterID)
	if err != nil || record.isAbsent || isSuperseded != nil && isSuperseded(&record) {
		return err
	}
	return s.putClaim(startCount, record.Token.Sequence)
}

func (h *leaseHolder) isClaimDue() bool {
	return !h.isClaimSettled.Load() && !h.IsOwner() && !h.IsMoved()
}

// storeClaim fails unless a takeover of the token will find this process's claim. checkCopies follows the put.
func (h *leaseHolder) storeClaim(source directSource, tokenSequence system.OwnerSequence, checkCopies func(directSource) error) error {
	if !h.isClaimDue() {
		return nil
	}
	if err := h.checkEarlierClaims(tokenSequence); err != nil {
		return err
	}
	if err := source.putClaim(h.startCount, tokenSequence); err != nil {
		return err
	}
	source.timeout = announcementTimeout
	if err := checkCopies(source); err != nil {
		return err
	}
	h.isClaimSettled.Store(true)
	return nil
}

// storeClaimForGrant precedes the first lease from the leader. It fails only with errContested, since a node must
// serve while its bucket is unavailable (P5).
func (h *leaseHolder) storeClaimForGrant(grant *leaseGrant) error {
	if grant.IsOwner {
		h.isClaimSettled.Store(true)
	}
	if grant.TokenSequence == nil || h.leaseStart.Load() != nil {
		return nil
	}
	checkCopies := func(source directSource) error { return h.checkAnnouncement(source, *grant.TokenSequence) }
	if err := h.storeClaim(directSource{&h.options, recordTimeout, recordTimeout}, *grant.TokenSequence, checkCopies); errors.Is(err, errContested) {
		return err
	}
	return nil
}

func (h *leaseHolder) isDiskSuperseded(record *ownerRecord) bool {
	return h.peers.VerifyPosition(record.Positions[h.options.NodeID], "the owner record") != nil
}

// runLateClaim stores the claim of a node that got its first lease in an outage, as soon as the bucket answers.
func (h *leaseHolder) runLateClaim() {
	for ; h.isClaimDue(); h.options.Scheduler.Sleep(h.getPollInterval()) {
		if h.leaseStart.Load() == nil {
			continue
		}
		h.awaitEarlierClaims()
		if (directSource{&h.options, 0, retryTimeout}).claimStoredToken(h.startCount, h.isDiskSuperseded) == nil {
			return
		}
	}
}

// checkClaims returns errTakeoverPending until each member with a claim on stored has shown a directory that has counted it.
func (r *renewer) checkClaims(stored *ownerRecord, state *system.State) error {
	claims, err := listClaims(r.newSource(), r.ClusterID, "")
	if err != nil {
		r.recordProbe(err)
		return err
	}
	var blockingReasons, objectNames []string
	for _, c := range claims {
		if _, isMember := state.FindNode(c.nodeID); c.tokenSequence != stored.Token.Sequence || !isMember || state.IsLost(c.nodeID) {
			continue
		}
		blockingReason, err := r.describeClaimBlockingReason(c)
		if err != nil {
			r.recordProbe(err)
			return err
		} else if blockingReason != "" {
			blockingReasons, objectNames = append(blockingReasons, blockingReason), append(objectNames, c.getObjectName(r.ClusterID))
		}
	}
	if len(blockingReasons) == 0 {
		r.claimBlockingReason.Store(nil)
		return nil
	}
	blockingReason := fmt.Sprintf("the takeover waits for nodes that may have acknowledged writes: %s. If a node's old directory has run "+
		"since it was copied, stop all moved nodes, and copy all directories again, to new paths. To discard the writes instead, "+
		"delete the objects %q. See \"Claims\" in docs/copies.md", strings.Join(slices.Compact(blockingReasons), "; "), objectNames)
	if r.claimBlockingReason.Swap(&blockingReason) == nil {
		r.Logger.Warn("the moved cluster serves nothing", "reason", blockingReason)
	}
	return errTakeoverPending
}

// describeClaimBlockingReason returns "" if the node runs on a directory that has counted c, and that no witness of an earlier
// copy will retire. The old directories could not return after the takeover.
func (r *renewer) describeClaimBlockingReason(c claim) (string, error) {
	request, _ := r.getLastRequest(c.nodeID)
	if request.StartCount < c.startCount {
		return fmt.Sprintf("start node %d on its latest directory, or a current copy of it", c.nodeID), nil
	} else if request.Position != nil && !request.HasSilentPeer {
		return "", nil
	}
	// A running witness objects by itself, and the marker stands in for an absent one.
	// The record of a clean shutdown confirms a disk without asking either.
	if request.Position != nil || request.IsUnopposed {
		markers, err := listCopyMarkers(r.newSource(), r.ClusterID, c.nodeID)
		lacksClaim := func(m copyMarker) bool { return m.tokenSequence >= c.tokenSequence && m.startCount < c.startCount }
		if err != nil || !slices.ContainsFunc(markers, lacksClaim) {
			return "", err
		}
	}
	return fmt.Sprintf("an earlier copy of node %d may have run, so start its absent peers to confirm its disk", c.nodeID), nil
}

// CountForeignClaims precedes a graceful stop. A claim that a serving directory has not counted is that of an identical
// copy, and becomes void only with a later token. A move before that would take it for a run of the old directory.
func (g *Guard) CountForeignClaims(timeout time.Duration) error {
	if !g.IsOwner() || g.IsMoved() || g.CheckLease() != nil {
		return nil
	}
	claims, err := listClaims(directSource{&g.options, 0, timeout}, g.options.GetSystemState().ClusterID, fmt.Sprintf("%d-", g.options.NodeID))
	record := g.buildLocationRecord()
	for _, c := range claims {
		record.StartCount = max(record.StartCount, c.startCount)
	}
	if err != nil || record.StartCount == g.startCount {
		return err
	}
	return g.options.Save(codec.Marshal(record))
}
