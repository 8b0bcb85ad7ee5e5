package ownership

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// A move without a takeover has no announcement, and the moved node serves before the bucket has its position. So it
// stores a marker before it lists its claims, and an original looks for markers between its claim and its first lease
// from the bucket. At least one of them sees the other. A marker never affects leases from the system leader.

var errCopyStarted = errors.New("a copy of this data directory has started elsewhere, so only the system range can grant a lease")

// copyMarker records that a moved directory may have contacted its peers.
type copyMarker struct {
	// tokenSequence is that of the owner record at the time.
	tokenSequence system.OwnerSequence
	// startCount is that of the directory's locationRecord.
	startCount uint64
}

const copyMarkerFormat = "%d-%d"

func getCopyMarkerPrefix(clusterID keyspace.ClusterID, nodeID keyspace.NodeID) string {
	return fmt.Sprintf("nodes/%s/copy-%d-", clusterID, nodeID)
}

func listCopyMarkers(source recordSource, clusterID keyspace.ClusterID, nodeID keyspace.NodeID) (markers []copyMarker, _ error) {
	suffixes, err := listNameSuffixes(source, getCopyMarkerPrefix(clusterID, nodeID))
	for _, suffix := range suffixes {
		var marker copyMarker
		if count, _ := fmt.Sscanf(suffix, copyMarkerFormat, &marker.tokenSequence, &marker.startCount); count > 0 {
			markers = append(markers, marker)
		}
	}
	return markers, err
}

// awaitOrderWithOriginal precedes any contact with a peer, which would record this copy and count its votes.
// It probes the former address meanwhile, since an original without the bucket leaves no other evidence.
func (g *Guard) awaitOrderWithOriginal() (*originalEvidence, error) {
	scheduler := g.options.Scheduler
	results := sched.NewQueue[*originalEvidence](scheduler)
	var hasEnded atomic.Bool
	defer hasEnded.Store(true)
	scheduler.Go(func() { results.Push(g.retryOrderWithOriginal(&hasEnded)) })
	for {
		if taken := results.TakeAll(nil, scheduler.Now().Add(tickInterval)); len(taken) > 0 {
			return cmp.Or(taken...), nil
		} else if isStopRequested := g.options.IsStopRequested; isStopRequested != nil && isStopRequested() {
			return nil, ErrStopRequested
		}
		scheduler.Go(func() {
			if evidence := g.probeFormerAddress(); evidence != nil {
				results.Push(evidence)
			}
		})
	}
}

// retryOrderWithOriginal does without the bucket only if this node alone has moved (P5). Any majority that its old
// directory was part of then has a running node, which the confirmation of the disk asks (I11).
func (g *Guard) retryOrderWithOriginal(isCancelled *atomic.Bool) *originalEvidence {
	var nextWarningTime time.Time
	for scheduler, timeout := g.options.Scheduler, recordTimeout; !isCancelled.Load(); timeout = retryTimeout {
		evidence, err := g.orderWithOriginal(directSource{&g.options, recordTimeout, timeout})
		if err == nil || g.areOtherMembersSettled() {
			return evidence
		}
		if now := scheduler.Now(); now.After(nextWarningTime) {
			g.options.Logger.Warn("this node has moved, and starts once the bucket answers or all other members run; "+
				"see \"Claims\" in docs/copies.md", "error", err)
			nextWarningTime = now.Add(time.Minute)
		}
		scheduler.Sleep(tickInterval)
	}
	return nil
}

// orderWithOriginal fails unless it has found a claim of the original, or the original will find this copy's marker.
func (g *Guard) orderWithOriginal(source directSource) (*originalEvidence, error) {
	clusterID := g.options.GetSystemState().ClusterID
	// A copy that is stale already must not take its original's leases.
	if evidence, err := g.findUncountedClaim(source); evidence != nil || err != nil {
		return evidence, err
	}
	record, err := readRecordOrSubstitute(source, clusterID)
	if err != nil || record.isAbsent {
		return nil, err
	}
	if evidence, err := g.findAbandonedPeer(source, record.Token.Sequence); evidence != nil || err != nil {
		return evidence, err
	}
	g.markerSequence = record.Token.Sequence
	name := getCopyMarkerPrefix(clusterID, g.options.NodeID) + fmt.Sprintf(copyMarkerFormat, g.markerSequence, g.startCount)
	if err := source.putName(name); err != nil {
		return nil, err
	}
	return g.findUncountedClaim(source)
}

// findAbandonedPeer returns nil unless this directory has recorded a peer's copy that lost to another directory.
// The record would retire the winner, which may have acknowledged writes (I11).
func (g *Guard) findAbandonedPeer(source directSource, tokenSequence system.OwnerSequence) (*originalEvidence, error) {
	// No directory has won while the token is unchanged.
	if !g.hasRunWithoutLease || tokenSequence == g.markerSequence {
		return nil, nil
	}
	state := g.options.GetSystemState()
	// A replaced boot of a peer without a marker is a rollback, and this directory may be its only witness.
	isCopiedMember := func(id keyspace.NodeID) (bool, error) {
		if _, isFound := state.FindNode(id); !isFound || state.IsLost(id) {
			return false, nil
		}
		markers, err := listCopyMarkers(source, state.ClusterID, id)
		return len(markers) > 0, err
	}
	listSuffixes := func(prefix string) ([]string, error) { return listNameSuffixes(source, prefix) }
	description, err := peer.FindReplacedBoot(g.options.SavedPeers, state.ClusterID, isCopiedMember, listSuffixes)
	if description == "" {
		return nil, err
	}
	return &originalEvidence{description: description, isAbandoned: true}, nil
}

// checkCopyMarkers ignores the markers of this directory, and those after which the owner has granted the node a lease.
// If that was the copy's, record has its position.
func (g *Guard) checkCopyMarkers(source directSource, record *ownerRecord) error {
	markers, err := listCopyMarkers(source, g.options.GetSystemState().ClusterID, g.options.NodeID)
	for _, marker := range markers {
		if sequence := marker.tokenSequence; sequence > g.markerSequence && sequence >= record.LastLeases[g.options.NodeID].TokenSequence {
			return errCopyStarted
		}
	}
	return err
}
