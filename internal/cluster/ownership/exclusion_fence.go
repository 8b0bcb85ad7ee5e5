package ownership

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

const (
	// ClaimWatchDuration is the time after a listing of claims by which all earlier write leases have expired, despite clock drift.
	ClaimWatchDuration = writeLeaseDuration + time.Second
	// maxAnnouncedTokenCount is four times the number of periodic renewals in a write lease.
	maxAnnouncedTokenCount = system.OwnerSequence(4 * writeLeaseDuration / renewalInterval)
)

var (
	errConcurrentToken = kv.NewError(kv.StatusRetry, "an ownership token was issued during the check of the lost nodes' claims")
	errRecentFailover  = kv.NewError(kv.StatusRetry, "a lost node may still have a write lease from the previous system leader")
)

// tokenSeries describes consecutive tokens of this process. No other leader has granted a lease since startTime.
type tokenSeries struct {
	first, last system.OwnerSequence
	startTime   time.Time
}

// addToken begins a new series unless sequence continues this one.
func (s *tokenSeries) addToken(sequence system.OwnerSequence, commitTime time.Time) {
	if s.last == 0 || sequence != s.last+1 {
		s.first, s.startTime = sequence, commitTime
	}
	s.last = sequence
}

// FenceLostNodes runs on the leader of a surviving system range, at least ClaimWatchDuration after watched. It calls
// commitExclusion only if none of lostNodes has a write lease, or can get one before a token lists it as lost.
func (g *Guard) FenceLostNodes(target nodeapi.RangeTarget, watched TokenObservation, lostNodes []keyspace.NodeID, commitExclusion func() error) error {
	if lostNodes = slices.DeleteFunc(slices.Clone(lostNodes), target.State.System.IsLost); len(lostNodes) == 0 {
		return commitExclusion()
	}
	r := g.renewer
	// The new record has the latest lease requests.
	if _, err := r.serveRenewToken(target, kv.Empty{}); err != nil {
		return err
	}
	// The next token ends the announcements, so it must follow the exclusion in the log.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// By then, each lease of an earlier leader has expired or is in its history, however long that process was paused.
	if r.series.first > watched.Token.Sequence && r.Scheduler.Now().Sub(r.series.startTime) < ClaimWatchDuration {
		return errRecentFailover
	}
	// serveGrantLease records a request before it reads this, so either the lease or the exclusion is refused.
	r.excludedNodes.Store(&lostNodes)
	defer r.excludedNodes.Store(nil)
	stored := r.lastStored.Load()
	if err := r.announceTokens(watched.Token.Sequence, stored.Token.Sequence); err != nil {
		return kv.NewError(kv.StatusRetry, "%v", err)
	}
	term := r.observeSystemReplica().Term
	requestErr := r.checkLeaseRequests(watched, term, lostNodes)
	// The evidence in the bucket names a node, so its error is preferred.
	if err := cmp.Or(r.checkNoWriteLease(watched, stored, lostNodes), requestErr); err != nil {
		return err
	}
	if replica := r.observeSystemReplica(); !replica.IsLeader || replica.Term != term {
		return errRecentFailover
	} else if replica.State.System.Ownership.GetNewestToken().Sequence > stored.Token.Sequence {
		return errConcurrentToken
	}
	return commitExclusion()
}

// announceTokens includes replaced tokens, since a node checks the announcement of the one that it read before its put.
func (r *renewer) announceTokens(first, last system.OwnerSequence) error {
	source := directSource{&r.guard.options, announcementTimeout, announcementTimeout}
	tokenCount := int(min(last-first, maxAnnouncedTokenCount)) + 1
	return sched.RunParallel(r.Scheduler, tokenCount, tokenCount, func(index int) error {
		return source.putName(getAnnouncementName(r.ClusterID, last-system.OwnerSequence(index)))
	})
}

// checkNoWriteLease fails if the bucket shows that one of lostNodes has requested a lease or stored a claim since watched.
func (r *renewer) checkNoWriteLease(watched TokenObservation, stored *ownerRecord, lostNodes []keyspace.NodeID) (err error) {
	for _, nodeID := range lostNodes {
		if last, isFound := stored.LastLeases[nodeID]; isFound && last.TokenSequence >= watched.Token.Sequence {
			return newRenewedLeaseError(nodeID)
		}
	}
	current := watched
	if current.ClaimCounts, err = countClaims(directSource{&r.guard.options, retryTimeout, retryTimeout}, r.ClusterID); err != nil {
		return kv.NewError(kv.StatusRetry, "list the claims: %v", err)
	}
	return current.CheckUnchanged(watched, lostNodes)
}
