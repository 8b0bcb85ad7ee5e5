package multiraft

import (
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/directory"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/sched"
)

const (
	// orphanAge is how long a replica may lack a leader before it asks whether its range still includes it.
	orphanAge = 3 * time.Second
	// maxOwnerQueryCount bounds those questions per round, since in an outage every replica lacks a leader.
	maxOwnerQueryCount = 32
)

// startRemoval destroys, on a new task, a replica that is proven to be obsolete. It runs under the worker's mutex.
// provenSpans are the keys for which the proof names the owner. The replica stays while checkDisposable fails for its others.
func (s *slot) startRemoval(nextID keyspace.ReplicaID, provenSpans ...keyspace.Span) {
	if s.isBeingRemoved {
		return
	}
	s.isBeingRemoved = true
	m := s.worker.manager
	m.Scheduler.Go(func() {
		err := s.checkDisposable(provenSpans...)
		if err == nil {
			err = s.saveLostWritesBeforeRemoval()
		}
		if err != nil {
			m.Logger.Debug("keeping an obsolete replica", "error", err)
			m.Scheduler.Sleep(m.Tuning.TickInterval)
			s.run(func(*replica.Replica) { s.isBeingRemoved = false })
			return
		}
		s.acquireLease()
		defer s.releaseLease()
		var removed []keyspace.Key
		isPresent := s.run(func(r *replica.Replica) {
			r.Suspend()
			if state := r.GetState(); state != nil {
				removed = append(removed, state.Descriptor.Span.Start)
			}
		})
		if isPresent {
			m.commitCheckpoints(nil, listRemovalChanges(s.rangeID, nextID)...)
			m.spans.replaceSpans(removed)
			s.destroyReplica(nextID)
			m.metrics.removedReplicas.Inc()
		}
	})
}

// destroyReplica forgets a replica whose tombstone is durable. The caller holds its lease.
func (s *slot) destroyReplica(nextID keyspace.ReplicaID) {
	w := s.worker
	s.run(func(r *replica.Replica) {
		r.Destroy()
		w.admitter.SettleBatch(s.measureLogGrowth())
		w.manager.updatePeerSet(s.route.Descriptor.Replicas, nil)
		s.isDestroyed = true
		w.tombstones[s.rangeID] = nextID
		w.slots.removeSlot(s)
		index, _ := slices.BinarySearchFunc(w.sortedSlots, s, compareSlots)
		w.sortedSlots = slices.Concat(w.sortedSlots[:index], w.sortedSlots[index+1:])
	})
}

// runReplicaCollector removes the replicas that missed their own removal or merge.
func (m *Manager) runReplicaCollector() {
	var directoryVersion directory.Version
	var idle nodeapi.ScanPacer
	for {
		m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
		if idle.ShouldSkip(m) {
			continue
		}
		directoryVersion = m.markRerouted(directoryVersion)
		var merged, orphans []*slot
		var absorbingSpans []keyspace.Span
		m.visitSelectedSlots(func(s *slot) bool { return s.needsScan(scanRemoval) }, func(s *slot) {
			state := s.replica.GetState()
			s.setScanFlag(scanRemoval, s.replica.GetLeaderNode() == 0)
			if state == nil {
				return
			}
			proof := &state.Descriptor
			// Every descriptor in the directory was applied somewhere, so it is proof even if it is not the newest.
			if route := m.Directory.Find([]byte(proof.Span.Start)); route != nil && !replica.IsRemovedBy(proof, s.replica.GetID(), state) {
				proof = &route.Descriptor
			}
			switch {
			case replica.IsRemovedBy(proof, s.replica.GetID(), state):
				s.startRemoval(s.replica.GetID()+1, proof.Span)
			case replica.IsMergedAwayBy(proof, state):
				merged, absorbingSpans = append(merged, s), append(absorbingSpans, proof.Span)
				s.setScanFlag(scanRemoval, true)
			case s.isBlockingInstall || s.replica.GetLeaderlessDuration() > orphanAge:
				s.isBlockingInstall = false
				orphans = append(orphans, s)
			}
		})
		for i, s := range merged {
			if state := s.getState(); state != nil && m.isLeftDurablyPast(state.FrozenBy) {
				s.run(func(*replica.Replica) { s.startRemoval(mergedTombstone, absorbingSpans[i]) })
			}
		}
		m.queryOwners(orphans)
	}
}

// markRerouted makes the collector check the replicas whose keys got a new route after the given version. It returns the current version.
func (m *Manager) markRerouted(since directory.Version) directory.Version {
	routes, version := m.Directory.ListChanges(since, "", math.MaxInt)
	for i := range routes {
		for _, s := range m.spans.listOverlapping(routes[i].Descriptor.Span, nil) {
			s.worker.runLocked(func() { s.setScanFlag(scanRemoval, true) })
		}
	}
	return version
}

// isLeftDurablyPast reports whether the attempt's left range has no local replica that could apply its CommitMerge, even after a crash.
// It holds for the zero attempt of a range that is not frozen.
func (m *Manager) isLeftDurablyPast(attempt rangestate.Attempt) bool {
	isPast := true
	if left := m.findSlot(attempt.LeftID); left != nil {
		left.run(func(r *replica.Replica) {
			isPast = replica.IsPastAttempt(left.durableState, left.durableIndex, attempt)
			if !isPast && replica.IsPastAttempt(r.GetState(), r.GetApplied().Index, attempt) {
				m.Scheduler.Go(func() { m.tryFlush([]*slot{left}) })
			}
		})
	}
	return isPast
}

// queryOwners puts the current owners of some replicas' start keys into the directory, where the next round finds them.
func (m *Manager) queryOwners(slots []*slot) {
	m.Scheduler.Random().Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	_ = sched.RunParallel(m.Scheduler, min(len(slots), maxOwnerQueryCount), maxOwnerQueryCount, func(index int) error {
		state := slots[index].getState()
		if state == nil {
			return nil
		}
		route, err := m.describeRange(state.Descriptor.Span.Start)
		if err == nil {
			m.Directory.Update(route)
		}
		return err
	})
}
