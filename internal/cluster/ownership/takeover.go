package ownership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// Two sets of data directories can continue from one token, and the first to replace it wins. The other must have
// acknowledged nothing. So moved directories serve only once they have won, and announce their takeover early enough
// that the directories that stayed either win before it, or see the announcement and wait too.

var errContested = errors.New("the cluster, or a copy of it, has moved to new addresses or directories; " +
	"it serves once it has stored its ownership token, within about 30 s if the bucket works")

func getAnnouncementName(clusterID keyspace.ClusterID, tokenSequence system.OwnerSequence) string {
	return fmt.Sprintf("%s/takeover-%d", clusterID, tokenSequence)
}

// checkAnnouncement returns errContested if a moved cluster waits to replace the token.
func (g *Guard) checkAnnouncement(source directSource, tokenSequence system.OwnerSequence) error {
	if g.IsOwner() {
		return nil
	}
	return source.checkNoAnnouncement(tokenSequence)
}

// checkNoAnnouncement returns errContested if a moved cluster or `recover range` is about to replace the token.
func (s directSource) checkNoAnnouncement(tokenSequence system.OwnerSequence) error {
	name := getAnnouncementName(s.GetSystemState().ClusterID, tokenSequence)
	// A listing is consistent, while a HEAD can miss a new object (objstore.AbsenceConfirmationCount).
	suffixes, err := listNameSuffixes(s, name)
	if slices.Contains(suffixes, "") {
		return errContested
	}
	return err
}

// countTakeoverTick returns nil once stored has been unchanged for long enough. It requires renewer.mutex.
func (r *renewer) countTakeoverTick(stored *ownerRecord, state *system.State, isMoved bool) error {
	// Without a record, no other directories are known to have a claim.
	isAnnounced := isMoved && !stored.IsUnowned
	if !stored.hasToken() || stored.Token != r.written.Token {
		r.takeoverPhase.CompareAndSwap(phaseStoring, phaseWaiting)
	}
	if r.takeoverPhase.CompareAndSwap(phaseRestartRequested, phaseWaiting) {
		r.unchangedCount = 0
	}
	previousCount := r.unchangedCount
	r.advanceUnchangedCount()
	if r.unchangedCount > movedTakeoverTicks || r.unchangedCount > takeoverTicks && !isAnnounced {
		if isAnnounced {
			if err := r.checkClaims(stored, state); err != nil {
				return err
			}
		}
		if r.takeoverPhase.CompareAndSwap(phaseWaiting, phaseStoring); r.takeoverPhase.Load() != phaseStoring {
			return errTakeoverPending
		}
		return nil
	}
	// A running owner would have replaced the record by now.
	if r.unchangedCount == takeoverTicks+1 {
		name := getAnnouncementName(r.ClusterID, stored.Token.Sequence)
		err := r.Objects.PutIfVersion(objstore.PriorityProbe, name, []byte{0}, objstore.VersionAbsent, r.getDeadline())
		if err != nil && !errors.Is(err, objstore.ErrConflict) {
			r.unchangedCount = previousCount
			r.Objects.SetProbeFailure(err)
			return err
		}
		r.lastCountTime = r.Scheduler.Now()
	}
	r.Objects.SetProbeFailure(nil)
	return errTakeoverPending
}

// advanceUnchangedCount adds the ticks since the last read, which include that read's requests. The credit for one read
// is limited, since a slow bucket delays a running owner too, and a pause or a clock jump must not end the wait.
func (r *renewer) advanceUnchangedCount() {
	now := r.Scheduler.Now()
	elapsedTicks := max(int(now.Sub(r.lastCountTime)/tickInterval), 1)
	r.lastCountTime = now
	switch count := r.unchangedCount; {
	case count == 0 || count >= movedTakeoverTicks:
		r.unchangedCount++
	case count <= takeoverTicks:
		r.unchangedCount = min(count+min(elapsedTicks, renewalTicks), takeoverTicks+1)
	default:
		r.unchangedCount = min(count+min(elapsedTicks, takeoverTicks), movedTakeoverTicks)
	}
}

// isClusterMoved reports whether a majority of the system range may have moved, and left old directories that form one
// too. If only a minority has, the disk confirmation keeps its old directories from serving (I13).
func (r *renewer) isClusterMoved(descriptor *keyspace.Descriptor) bool {
	hasUnmovedVoter := false
	hasMovedMajority := descriptor.HasQuorum(func(replica keyspace.Replica) bool {
		request, isKnown := r.getLastRequest(replica.NodeID)
		if replica.NodeID == r.NodeID {
			request.IsMoved, isKnown = r.guard.IsMoved(), true
		}
		if !isKnown {
			return r.peers.IsResponding(replica.NodeID)
		}
		hasUnmovedVoter = hasUnmovedVoter || !request.IsMoved
		return request.IsMoved
	})
	return hasMovedMajority || !hasUnmovedVoter
}
