package ownership

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// maxDelayedTokenCount * maxIssueGap + writeLeaseDuration is less than maxRenewalGap (see issueToken).
const (
	maxDelayedTokenCount = 2
	maxIssueGap          = 10 * time.Second
)

// rebuildFence is one call of FenceLostMajority.
type rebuildFence struct {
	*nodeapi.Services
	source  clientSource
	rebuilt *system.State
	// watched has the only version of the owner record that the fence may replace.
	watched TokenObservation
}

// FenceLostMajority makes the owner record foreign to the history that rebuilt replaces. It fails, and removes no node,
// if a node that rebuilt lacks may have acknowledged a write since watched. A repeated call succeeds until the rebuilt
// history has stored a token.
func (w *TokenWatch) FenceLostMajority(services *nodeapi.Services, watched TokenObservation, rebuilt *system.State, deadline time.Time) error {
	f := rebuildFence{services, newRecoverySource(services.Objects, deadline), rebuilt, watched}
	fence := ownerRecord{
		Token: system.OwnerToken{Sequence: watched.Token.Sequence + skippedSequenceCount}, NodeID: f.NodeID, Address: f.Address,
		LostNodes: rebuilt.Recovery.LostNodes, RebuildCount: rebuilt.CountRebuilds(),
	}
	if err := f.Objects.CheckLabel(f.source.priority, deadline); err != nil {
		return err
	}
	stored, err := f.replaceRecord(fence)
	if err != nil {
		return err
	}
	w.replaceObservation(watched, stored)
	for _, name := range fence.listFenceNames() {
		if err := f.createObject(GetFencePrefix(f.ClusterID) + name); err != nil {
			return err
		}
	}
	return nil
}

// createObject stores an object whose name is its content. PutVerified would wait for a lost node to confirm it.
func (f *rebuildFence) createObject(name string) error {
	err := f.Objects.PutIfVersion(f.source.priority, name, []byte{0}, objstore.VersionAbsent, f.source.getDeadline())
	if errors.Is(err, objstore.ErrConflict) {
		return nil
	}
	return err
}

// replaceRecord returns an observation that follows the conditional put of fence.
func (f *rebuildFence) replaceRecord(fence ownerRecord) (TokenObservation, error) {
	for firstToken, sentBody := f.watched.Token, []byte(nil); ; {
		record, attributes, err := readVersionedRecord(f.Services, f.source.getDeadline())
		current := newObservation(&record, attributes.Version, f.watched.ClaimCounts)
		switch {
		case err != nil:
			return current, err
		case !record.isSubstitute && record.Token == fence.Token && slices.Equal(record.listFenceNames(), fence.listFenceNames()):
			return current, nil
		case sentBody == nil:
		case record.isSubstitute && isTruncatedBody(attributes, sentBody):
			f.watched = current
		case isDelayedToken(record.Token, f.watched.Token) && f.watched.Token == firstToken:
			// A leader of 0.3 skips no sequence number, but renews again during the sleep if it runs.
			f.watched = current
			f.Scheduler.Sleep(time.Duration(takeoverTicks) * tickInterval)
		}
		if err := current.CheckUnchanged(f.watched, nil); err != nil {
			return current, err
		}
		if err := f.announceFence(); err != nil {
			return current, err
		}
		if record.isAbsent {
			if err := f.createObject(GetFencePrefix(f.ClusterID) + unownedFenceName); err != nil {
				return current, err
			}
		}
		fence.IsUnowned = fence.IsUnowned || record.IsUnowned
		fence.Positions, fence.LastLeases = record.Positions, record.LastLeases
		sentBody = encodeRecord(fence)
		err = f.Objects.PutIfVersion(f.source.priority, GetObjectName(f.ClusterID), sentBody, f.watched.Version, f.source.getDeadline())
		if err != nil && !errors.Is(err, objstore.ErrConflict) {
			return current, err
		}
	}
}

func isDelayedToken(token, watched system.OwnerToken) bool {
	return token.Writer == watched.Writer && token.Sequence > watched.Sequence && token.Sequence <= watched.Sequence+maxDelayedTokenCount
}

func isTruncatedBody(attributes objstore.Attributes, body []byte) bool {
	return attributes.Version != objstore.VersionAbsent && attributes.Size < int64(len(body)) && !attributes.ContradictsBody(body[:attributes.Size])
}

// announceFence returns nil if no lost node has a write lease from a claim on the watched token, or can get one.
// Unlike a fence, the announcement ends with the next token of the old history.
func (f *rebuildFence) announceFence() error {
	// An announcement suspends the survivors' write leases too, so it is omitted if the fence is already refused.
	if err := f.checkClaimsUnchanged(); err != nil {
		return err
	}
	if err := f.createObject(getAnnouncementName(f.ClusterID, f.watched.Token.Sequence)); err != nil {
		return err
	}
	return f.checkClaimsUnchanged()
}

// checkClaimsUnchanged includes the nodes that have joined without the knowledge of any survivor.
func (f *rebuildFence) checkClaimsUnchanged() (err error) {
	current := f.watched
	if current.ClaimCounts, err = countClaims(f.source, f.ClusterID); err != nil {
		return err
	}
	lostNodes := slices.DeleteFunc(slices.Sorted(maps.Keys(current.ClaimCounts)), func(nodeID keyspace.NodeID) bool {
		_, isMember := f.rebuilt.FindNode(nodeID)
		return isMember
	})
	return current.CheckUnchanged(f.watched, lostNodes)
}
