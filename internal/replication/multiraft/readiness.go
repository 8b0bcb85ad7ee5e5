package multiraft

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

const (
	// lagPollInterval is short because a rolling restart waits for the answer, and long against the visit of a peer's replicas.
	lagPollInterval = 200 * time.Millisecond
	// lagPollIntervalPerRange lengthens it, up to lagCallTimeout, while the end is far: a long answer loads a busy peer.
	lagPollIntervalPerRange = 500 * time.Microsecond
	lagCallTimeout          = 2 * time.Second
)

// replicaLag is a leader's view of a voter that lacks committed entries.
type replicaLag struct {
	RangeID keyspace.RangeID  `cbor:"1,keyasint"`
	Match   keyspace.LogIndex `cbor:"2,keyasint"`
	Applied keyspace.LogIndex `cbor:"3,keyasint"`
}

// listLagsMethod returns the ranges that the receiver leads and in which the given node is behind.
var listLagsMethod = kv.NewQuery[keyspace.NodeID, []replicaLag]("node.list_lags", kv.ForNodes, kv.MetadataMemory)

// CheckServing fails unless the node has caught up, can vote, reaches half of its peers or the majorities of most of its ranges, and is not shutting down.
func (m *Manager) CheckServing() error {
	peerIDs := m.listPeerIDs()
	nodeCount := len(peerIDs) + 1
	silentIDs := slices.DeleteFunc(peerIDs, m.IsNodeAlive)
	switch health := m.getHealth(); {
	case health.IsLeaving:
		return errors.New("the node is stopping")
	case health.IsDiskStalled:
		return errors.New("the disk is stalled")
	case !m.peers.IsConfirmed(nil):
		// A rolling restart that moved on would stop the peer that has to give the confirmation.
		return errors.New("the disk is not confirmed")
	case m.isCatchingUp():
		return errors.New("the node is catching up")
	case 2*len(silentIDs) > nodeCount && !m.reachesMostRanges(silentIDs):
		return fmt.Errorf("%d of the %d nodes that share its ranges do not answer", len(silentIDs), nodeCount)
	}
	return nil
}

// reachesMostRanges tells a node that is cut off from one beside a large zone that is down. silentIDs is sorted.
func (m *Manager) reachesMostRanges(silentIDs []keyspace.NodeID) bool {
	isAlive := func(member keyspace.Replica) bool {
		_, isSilent := slices.BinarySearch(silentIDs, member.NodeID)
		return !isSilent
	}
	replicaCount, reachedCount := 0, 0
	m.visitReplicaFields(func(s *hostedReplica) {
		if replicaCount++; s.route.Descriptor.ID != 0 && s.route.Descriptor.HasQuorum(isAlive) {
			reachedCount++
		}
	})
	return 2*reachedCount > replicaCount
}

// isCatchingUp leaves the lag of a node that stays full to the coordinator, which knows whether waiting can end it.
func (m *Manager) isCatchingUp() bool {
	staysFull := m.disk.GetState() >= diskbudget.AtLimit && !m.disk.IsFreeingSpace()
	return !m.isCaughtUp.Load() && !staysFull || m.isRepairingTables.Load()
}

func (m *Manager) listPeerIDs() []keyspace.NodeID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.peerCounts))
}

func (m *Manager) listLags(nodeID keyspace.NodeID) (lags []replicaLag, _ error) {
	m.visitSelectedReplicas(func(s *hostedReplica) bool { return s.needsScan(scanNonFollower) }, func(s *hostedReplica) {
		if !s.replica.IsLeader() {
			return
		}
		member, isMember := s.replica.GetState().Descriptor.FindReplicaOnNode(nodeID)
		if !isMember || member.Role == keyspace.RoleLearner {
			return
		}
		if match, applied := s.replica.GetMatchIndex(member), s.replica.GetApplied().Index; match < applied {
			lags = append(lags, replicaLag{RangeID: s.rangeID, Match: match, Applied: applied})
		}
	})
	return lags, nil
}

// awaitCatchUp sets isCaughtUp once the node holds what its ranges committed while it was down. Until then, stopping one of
// its peers can leave a range without a majority for longer than the deduplication window, which ends writes as unknown.
func (m *Manager) awaitCatchUp() {
	startTime, peerIDs := m.Scheduler.Now(), m.listPeerIDs()
	for len(peerIDs) > 0 && !m.peers.IsConfirmed(nil) {
		m.Scheduler.Sleep(lagPollInterval)
	}
	_ = sched.RunParallel(m.Scheduler, len(peerIDs), len(peerIDs), func(index int) error {
		m.awaitCatchUpWithPeer(peerIDs[index])
		return nil
	})
	for m.reportDamagedTables() {
		m.Scheduler.Sleep(lagPollInterval)
	}
	m.isCaughtUp.Store(true)
	m.Logger.Info("caught up with all leaders", "duration", m.Scheduler.Now().Sub(startTime))
}

// awaitCatchUpWithPeer returns once the node has caught up in the ranges that the peer leads, or the peer is down.
// The targets are the indexes of the first answer, since under load some range always has an append in flight.
func (m *Manager) awaitCatchUpWithPeer(peerID keyspace.NodeID) {
	var targets map[keyspace.RangeID]keyspace.LogIndex
	for ; ; m.Scheduler.Sleep(lagPollInterval) {
		lags, err := router.CallNode(m.Router, listLagsMethod, peerID, m.NodeID, m.Scheduler.Now().Add(lagCallTimeout))
		if err != nil {
			if !m.isLivePeer(peerID) {
				return
			}
			continue
		}
		if targets == nil {
			targets = make(map[keyspace.RangeID]keyspace.LogIndex, len(lags))
			for _, lag := range lags {
				targets[lag.RangeID] = lag.Applied
			}
		}
		if lags = slices.DeleteFunc(lags, func(lag replicaLag) bool { return lag.Match >= targets[lag.RangeID] }); len(lags) == 0 {
			return
		}
		m.Scheduler.Sleep(max(min(time.Duration(len(lags))*lagPollIntervalPerRange, lagCallTimeout)-lagPollInterval, 0))
	}
}

// isLivePeer reports whether a node still shares a range with this one and is not suspected.
func (m *Manager) isLivePeer(nodeID keyspace.NodeID) bool {
	m.mutex.Lock()
	isPeer := m.peerCounts[nodeID] > 0
	m.mutex.Unlock()
	return isPeer && m.IsNodeAlive(nodeID)
}
