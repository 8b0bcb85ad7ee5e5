package ownership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// witnessCount answers, this node's included, decide on an object. Another member replaces one that gives none.
	witnessCount      = 3
	maxWitnessTimeout = 30 * time.Second
	// A witness is silent once a request has failed after minSilenceDuration or later, and until one ends otherwise.
	minSilenceDuration = 5 * time.Second
	// A witness is down once every check of its connection has failed for minOutageDuration. That outlasts a reconnect.
	minOutageDuration   = 2 * time.Second
	outageCheckInterval = 100 * time.Millisecond
)

// silentWitnesses holds the witnesses that count as having no bucket. It is thread-safe.
type silentWitnesses struct{ nodeIDs sync.Map }

// setSilent returns false if the witness is in that state already.
func (s *silentWitnesses) setSilent(nodeID keyspace.NodeID, isSilent bool) bool {
	previous, _ := s.nodeIDs.Swap(nodeID, isSilent)
	wasSilent, _ := previous.(bool)
	return wasSilent != isSilent
}

func (s *silentWitnesses) isSilent(nodeID keyspace.NodeID) bool {
	value, _ := s.nodeIDs.Load(nodeID)
	isSilent, _ := value.(bool)
	return isSilent
}

// listWitnesses starts with the same members on every node, so that two groups cannot each confirm their own bucket.
// Those that echo heartbeats follow, since they include the live replicas of this node's ranges.
// The rest may have stopped unnoticed, and is asked only for lack of witnessCount answers.
func (c *bucketComparer) listWitnesses() []keyspace.NodeID {
	var preferredIDs, otherIDs []keyspace.NodeID
	for _, node := range c.Host.GetSystemState().Nodes {
		switch {
		case !node.HasAddress():
		case len(preferredIDs) < witnessCount || node.ID == c.NodeID || c.peers.IsResponding(node.ID):
			preferredIDs = append(preferredIDs, node.ID)
		default:
			otherIDs = append(otherIDs, node.ID)
		}
	}
	return append(preferredIDs, otherIDs...)
}

type witnessVote struct {
	nodeID keyspace.NodeID
	err    error
}

// askWitnesses returns nil if another member has found the object with the expected version, and no witness that
// answers has objected. This node alone proves nothing: it may use a copy while the cluster's bucket is down.
// It awaits every live witness that is not silent, since a commit lets all replicas drop the data. A probe awaits the
// silent ones too, and ignores deadline. onFound follows each vote that has found the object.
func (c *bucketComparer) askWitnesses(name string, expected objstore.Version, deadline time.Time, isProbe bool, onFound func()) error {
	nodeIDs := c.listWitnesses()
	if !slices.ContainsFunc(nodeIDs, func(nodeID keyspace.NodeID) bool { return nodeID != c.NodeID }) {
		return nil
	}
	votes := sched.NewQueue[witnessVote](c.Scheduler)
	isAsked, results := map[keyspace.NodeID]bool{}, map[keyspace.NodeID]error{c.NodeID: nil}
	var failure error
	for isConfirmed := false; ; {
		now, foundCount, awaitedCount := c.Scheduler.Now(), 0, 0
		for _, nodeID := range nodeIDs {
			if foundCount+awaitedCount == witnessCount {
				break
			}
			if err, hasVoted := results[nodeID]; hasVoted {
				if err == nil {
					foundCount++
				}
				continue
			}
			if !isAsked[nodeID] {
				isAsked[nodeID] = true
				c.Scheduler.Go(func() { votes.Push(witnessVote{nodeID, c.requestVote(nodeID, name, expected, isProbe)}) })
			}
			if c.peers.IsAlive(nodeID) && (isProbe || !c.silent.isSilent(nodeID) && !c.detectOutage(nodeID)) {
				awaitedCount++
			}
		}
		if isConfirmed && awaitedCount == 0 {
			return nil
		} else if len(results) > len(isAsked) || !isProbe && !now.Before(deadline) {
			return cmp.Or(failure, errors.New("too few nodes have confirmed that their bucket has the object"))
		}
		for _, vote := range votes.TakeAll(nil, now.Add(tickInterval)) {
			if errors.Is(vote.err, errOtherBucket) {
				return vote.err
			} else if vote.err == nil {
				onFound()
			}
			results[vote.nodeID], failure, isConfirmed = vote.err, cmp.Or(failure, vote.err), isConfirmed || vote.err == nil
		}
	}
}

// detectOutage reports whether a witness is down that peers.IsAlive cannot judge, since it gets no heartbeats.
// It starts the checks of the connection, which end at the first success. A slow bucket does not fail them.
func (c *bucketComparer) detectOutage(nodeID keyspace.NodeID) bool {
	if c.peers.IsResponding(nodeID) {
		return false
	}
	isDown, isRunning := c.outages.LoadOrStore(nodeID, false)
	if !isRunning {
		c.Scheduler.Go(func() {
			defer c.outages.Delete(nodeID)
			for startTime := c.Scheduler.Now(); slices.Contains(c.listWitnesses(), nodeID) && c.Router.IsNodeUnreachable(nodeID); {
				c.outages.Store(nodeID, c.Scheduler.Now().Sub(startTime) >= minOutageDuration)
				c.Scheduler.Sleep(outageCheckInterval)
			}
		})
	}
	return isDown == true
}

func (c *bucketComparer) isDisconnected(nodeID keyspace.NodeID) bool {
	return !c.peers.IsResponding(nodeID) && c.Router.IsNodeUnreachable(nodeID)
}

// requestVersion sets isSilent if the request has failed after minSilenceDuration or later.
// A witness that was down is not silent, since it must be awaited as soon as it returns.
func (c *bucketComparer) requestVersion(nodeID keyspace.NodeID, name string) (_ objstore.Version, isSilent bool, _ error) {
	wasDisconnected := c.isDisconnected(nodeID)
	startTime, request := c.Scheduler.Now(), versionRequest{name, maxWitnessTimeout}
	version, err := router.CallNode(c.Router, getObjectVersion, nodeID, request, startTime.Add(maxWitnessTimeout))
	hasTimedOut := err != nil && c.Scheduler.Now().Sub(startTime) >= minSilenceDuration
	return version, hasTimedOut && !wasDisconnected && !c.isDisconnected(nodeID), err
}

// pollSilentWitness keeps one request open, so that the witness regains its veto before the next upload once it answers.
func (c *bucketComparer) pollSilentWitness(nodeID keyspace.NodeID, name string) {
	for isSilent := true; isSilent && slices.Contains(c.listWitnesses(), nodeID); {
		_, isSilent, _ = c.requestVersion(nodeID, name)
	}
	c.silent.setSilent(nodeID, false)
}

// requestVote may outlast the upload. A veto then still starts the probe that stops later uploads.
func (c *bucketComparer) requestVote(nodeID keyspace.NodeID, name string, expected objstore.Version, isProbe bool) error {
	actual, isSilent, err := c.requestVersion(nodeID, name)
	if hasChanged := c.silent.setSilent(nodeID, isSilent); hasChanged && isSilent {
		c.Scheduler.Go(func() { c.pollSilentWitness(nodeID, name) })
	}
	if err != nil {
		// The cause is not wrapped, since its status would be taken for that of the upload.
		return fmt.Errorf("node %d cannot confirm that its bucket has the object: %s", nodeID, err.Error())
	} else if actual == expected {
		return nil
	}
	if !isProbe {
		c.probeSignal.Notify()
	}
	return fmt.Errorf("nodes %d and %d %w", c.NodeID, nodeID, errOtherBucket)
}
