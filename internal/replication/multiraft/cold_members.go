package multiraft

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

// Only hot copies can rebuild a lost object or answer while the bucket is down, so a majority of a range's voters stays
// warm. Every quorum therefore has a warm member, to which a cold leader can hand over.

// announcementLifetime is in maintenance intervals.
const announcementLifetime = 5

var (
	// announceColdMethod replaces the list of the ranges in which a node's replica is cold.
	announceColdMethod = kv.NewCommand[coldAnnouncement, kv.Empty](
		"node.announce_cold_replicas", kv.ForNodes, kv.AuditName,
		kv.NoFence("the next announcement replaces it, and it only guides the choice of leaders"), kv.MetadataMemory)
	checkColdMethod = kv.NewQuery[keyspace.RangeID, bool](
		"node.check_cold_replica", kv.ForNodes, kv.MetadataMemory)
)

type coldAnnouncement struct {
	NodeID keyspace.NodeID `cbor:"1,keyasint"`
	// RangeIDs is sorted.
	RangeIDs []keyspace.RangeID `cbor:"2,keyasint,omitempty"`
}

// coldMembers holds the peers' cold replicas. It is a hint for the choice of leaders. Its mutex is taken last.
type coldMembers struct {
	mutex sync.Mutex
	lists map[keyspace.NodeID]coldList
}

type coldList struct {
	// announced is sorted. reported holds the results of this node's snapshots, which an announcement in transit lacks.
	announced []keyspace.RangeID
	reported  map[keyspace.RangeID]time.Time
	expiry    time.Time
}

func (m *Manager) announceColdReplicas() {
	for isLast := false; !isLast; {
		m.Scheduler.Sleep(m.Tuning.MaintenanceInterval / 2)
		announcement, peerIDs := coldAnnouncement{m.NodeID, m.backfills.listColdRanges()}, m.listPeerIDs()
		isLast = len(announcement.RangeIDs) == 0
		deadline := m.getDeadline(m.Tuning.MaintenanceInterval)
		_ = sched.RunParallel(m.Scheduler, len(peerIDs), len(peerIDs), func(index int) error {
			if m.IsNodeAlive(peerIDs[index]) {
				// The next announcement or the expiry corrects a failure.
				_, _ = router.CallNode(m.Router, announceColdMethod, peerIDs[index], announcement, deadline)
			}
			return nil
		})
	}
}

func (m *Manager) editColdList(nodeID keyspace.NodeID, edit func(*coldList)) {
	c, now := &m.coldMembers, m.Scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list := c.lists[nodeID]
	if now.After(list.expiry) {
		list = coldList{reported: map[keyspace.RangeID]time.Time{}}
	}
	edit(&list)
	if list.expiry = now.Add(announcementLifetime * m.Tuning.MaintenanceInterval); len(list.announced)+len(list.reported) > 0 {
		c.lists[nodeID] = list
	} else {
		delete(c.lists, nodeID)
	}
}

func (m *Manager) recordColdReplicas(announcement coldAnnouncement) (kv.Empty, error) {
	sentAfter := m.getDeadline(-m.Tuning.MaintenanceInterval)
	m.editColdList(announcement.NodeID, func(list *coldList) {
		list.announced = announcement.RangeIDs
		for rangeID, reportTime := range list.reported {
			if reportTime.Before(sentAfter) {
				delete(list.reported, rangeID)
			}
		}
	})
	return kv.Empty{}, nil
}

func (m *Manager) recordColdReplica(nodeID keyspace.NodeID, rangeID keyspace.RangeID) {
	m.editColdList(nodeID, func(list *coldList) { list.reported[rangeID] = m.Scheduler.Now() })
}

func (m *Manager) hasColdPeers() bool {
	c, now := &m.coldMembers, m.Scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for nodeID, list := range c.lists {
		if now.After(list.expiry) {
			delete(c.lists, nodeID)
		}
	}
	return len(c.lists) > 0
}

func (m *Manager) isKnownCold(nodeID keyspace.NodeID, rangeID keyspace.RangeID) bool {
	c := &m.coldMembers
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list, isListed := c.lists[nodeID]
	if !isListed || m.Scheduler.Now().After(list.expiry) {
		return false
	}
	_, isAnnounced := slices.BinarySearch(list.announced, rangeID)
	_, isReported := list.reported[rangeID]
	return isAnnounced || isReported
}

func (m *Manager) listColdNodes(descriptor *keyspace.Descriptor) (nodeIDs []keyspace.NodeID) {
	for _, member := range descriptor.Replicas {
		if m.isKnownCold(member.NodeID, descriptor.ID) {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	return nodeIDs
}

// maySkipUploaded reports whether a snapshot may leave the member to cold: the bucket works, and without that member a
// majority is warm, among the voters and among the nodes of a move in progress.
func (s *hostedReplica) maySkipUploaded(to keyspace.Replica) bool {
	m := s.worker.manager
	if m.IsBucketHealthy == nil || !m.IsBucketHealthy() {
		return false
	}
	var warm, voters, target []keyspace.NodeID
	s.runWithReplica(func(r *replica.Replica) {
		if !r.IsLeader() || r.GetHot().NeedsBackfill {
			return
		}
		state, usage := r.GetState(), r.GetUsage()
		if usage.HotBytes-usage.OpenBytes-usage.SealedBytes <= min(initialChunkSize, m.Tuning.SnapshotChunkSize) {
			return
		}
		for _, member := range state.Descriptor.Replicas {
			if member.Role == keyspace.RoleLearner {
				continue
			}
			if voters = append(voters, member.NodeID); member.ID != to.ID && r.IsCaughtUp(member) {
				warm = append(warm, member.NodeID)
			}
		}
		if target = voters; !state.Descriptor.HasOnlyVoters() {
			target = s.moveTarget
		}
	})
	hasWarmMajority := func(nodeIDs []keyspace.NodeID) bool {
		warmCount := len(slices.DeleteFunc(slices.Clone(nodeIDs), func(id keyspace.NodeID) bool { return !slices.Contains(warm, id) }))
		return 2*warmCount > len(nodeIDs)
	}
	if !slices.Contains(target, to.NodeID) || !hasWarmMajority(target) {
		return false
	}
	deadline := m.getDeadline(stepTimeout)
	warm = slices.DeleteFunc(warm, func(nodeID keyspace.NodeID) bool {
		if nodeID == m.NodeID {
			return false
		}
		isCold, err := router.CallNode(m.Router, checkColdMethod, nodeID, s.rangeID, deadline)
		return isCold || err != nil
	})
	return hasWarmMajority(target) && (to.Role == keyspace.RoleLearner || hasWarmMajority(voters))
}

// checkKeepsWarmVoters refuses a move by a cold leader that removes a live voter, since its snapshots are cold too.
func (s *hostedReplica) checkKeepsWarmVoters(descriptor *keyspace.Descriptor, nodeIDs []keyspace.NodeID) error {
	m := s.worker.manager
	isRemovedAlive := func(member keyspace.Replica) bool {
		return member.Role == keyspace.RoleVoter && member.NodeID != m.NodeID && !slices.Contains(nodeIDs, member.NodeID) && m.IsNodeAlive(member.NodeID)
	}
	if isCold, _ := m.checkCold(s.rangeID); isCold && slices.ContainsFunc(descriptor.Replicas, isRemovedAlive) {
		return kv.NewError(kv.StatusRetry, "the leader of range %d is still copying its hot tables", s.rangeID)
	}
	return nil
}

// handOverColdLeadership runs while a cold replica leads. It leaves out the members that would hand the range back.
func (s *hostedReplica) handOverColdLeadership() {
	m := s.worker.manager
	for {
		isNeeded := false
		s.runWithReplica(func(r *replica.Replica) {
			isNeeded = r.IsLeader() && r.GetHot().AvoidsLeadership()
			if s.isLeavingColdLeadership = isNeeded; !isNeeded || r.IsTransferring() {
				return
			}
			for _, member := range r.GetState().Descriptor.Replicas {
				node, _ := m.System.GetSystemState().FindNode(member.NodeID)
				if node.State == system.NodeActive && isFitToLead(m.getNodeHealth(member.NodeID)) &&
					!m.isKnownCold(member.NodeID, s.rangeID) && r.TransferLeadership(member) {
					return
				}
			}
		})
		if !isNeeded {
			return
		}
		m.Scheduler.Sleep(m.Tuning.TickInterval)
	}
}

func isFitToLead(health peer.Health) bool {
	return health.Report.Verdict.State != degradation.StateDegraded && !health.IsLeaving && health.Disk < diskbudget.AtLimit
}
