package sim

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// catchUpSteps acts on three members of one range. added joins it, and lagging misses a part of its log.
type catchUpSteps struct {
	*cluster
	descriptor               keyspace.Descriptor
	added, lagging, replaced keyspace.NodeID
	reconnect                func()
}

// shuffleCatchUp orders a cold snapshot, an eviction, a backfill, a change of leader and the catch-up of another member.
// It starts from the order in which each step builds on the last, and moves and adds steps at random.
func (c *cluster) shuffleCatchUp() {
	call := c.newAdminCall()
	route := call.drawRoute()
	members := route.Descriptor.ListNodes()
	followers := slices.DeleteFunc(slices.Clone(members), func(id keyspace.NodeID) bool { return id == route.Leader })
	index := slices.IndexFunc(c.machines, func(m *machine) bool { return m.getNodeID() != 0 && !slices.Contains(members, m.getNodeID()) })
	if call.err != nil || index < 0 || len(followers) < 2 || route.Descriptor.ID == keyspace.SystemRangeID || c.isShufflingCatchUp {
		return
	}
	s := &catchUpSteps{c, route.Descriptor, c.machines[index].getNodeID(), followers[0], followers[1], func() {}}
	steps := []func(){
		s.writeKeys, s.uploadRange, s.addMember, s.disconnectLagging, s.writeKeys, s.uploadRange,
		func() { s.evictOn(s.added) }, s.awaitBackfill, func() { s.transferTo(s.added) }, s.reconnectLagging, func() { s.transferTo(s.lagging) },
	}
	insertStep := func(step func()) { steps = slices.Insert(steps, c.random.IntN(len(steps)+1), step) }
	for range drawItem(c.random, 0, 1, 2, len(steps)) {
		index := c.random.IntN(len(steps))
		step := steps[index]
		steps = slices.Delete(steps, index, index+1)
		insertStep(step)
	}
	for range c.random.IntN(4) {
		insertStep(drawItem(c.random, s.deleteKeys, s.deleteKeys, s.compactRange, s.splitAndMerge, func() { s.evictOn(drawItem(c.random, members...)) }))
	}
	c.logger.Info("fault: catch-up in a random order", "range", route.Descriptor.ID, "added", s.added, "lagging", s.lagging)
	c.isShufflingCatchUp = true
	for _, step := range steps {
		if !c.isQuiescing {
			step()
		}
	}
	s.reconnect()
	c.isShufflingCatchUp = false
}

func (s *catchUpSteps) getDeadline() time.Time { return s.auditor.getDeadline(triggerTimeout) }

func (s *catchUpSteps) writeKeys() {
	const maxWriteCount, valueSize = 24, 6000
	keys := slices.DeleteFunc(slices.Clone(s.workload.keys), func(key string) bool {
		return key == counterKey || !s.descriptor.Span.ContainsKey(keyspace.Key(key))
	})
	s.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	count := min((len(keys)+1)/2, maxWriteCount)
	_ = sched.RunParallel(s.process, count, maxWriteCount, func(index int) error {
		var write history.Operation
		if index%4 != 3 {
			write.Value = s.workload.addValue(s.random, valueSize)
		}
		s.auditor.writeKey(keys[index], write, triggerTimeout)
		return nil
	})
}

func (s *catchUpSteps) deleteKeys() {
	s.auditor.deleteSpan(s.workload.drawErasedSpan(s.random), triggerTimeout)
}

func (s *catchUpSteps) uploadRange() {
	_, _ = tiering.TierSpan(s.auditor.router, s.descriptor.Span, false, s.getDeadline())
}

func (s *catchUpSteps) compactRange() {
	_, _ = tiering.CompactSpan(s.auditor.router, s.descriptor.Span, s.getDeadline())
}

func (s *catchUpSteps) splitAndMerge() {
	call, key := &adminCall{client: s.auditor, deadline: s.getDeadline()}, s.workload.drawBoundary(s.random)
	call.splitAt(key)
	call.mergeAt(key)
}

func (s *catchUpSteps) addMember() {
	_ = admin.MoveReplica(s.auditor.router, s.descriptor.ID, s.replaced, s.added, s.getDeadline())
}

func (s *catchUpSteps) evictOn(nodeID keyspace.NodeID) {
	// The node must have learned of the upload's commit.
	s.process.Sleep(2 * pollInterval)
	_, _ = router.CallNode(s.auditor.router, nodeapi.EvictSpan, nodeID, nodeapi.EvictRequest{Span: s.descriptor.Span}, s.getDeadline())
}

func (s *catchUpSteps) awaitBackfill() {
	_ = s.auditor.waitUntilDeadline(s.auditor.getDeadline(3*triggerTimeout), func() error {
		for _, m := range s.machines {
			for _, status := range m.listReplicas() {
				if slices.Contains(status.ColdNodes, s.added) {
					return kv.NewError(kv.StatusRetry, "node %d is cold", s.added)
				}
			}
		}
		return nil
	})
}

func (s *catchUpSteps) transferTo(nodeID keyspace.NodeID) {
	request := nodeapi.TransferRequest{NodeID: nodeID}
	_, _ = router.CallRange(s.auditor.router, nodeapi.TransferLeadership, s.descriptor.Span.Start, request, s.getDeadline())
}

// disconnectLagging first lets the member apply the change of members, which follows the snapshot of added.
func (s *catchUpSteps) disconnectLagging() {
	s.process.Sleep(2 * pollInterval)
	if m := s.findMachine(s.lagging); m != nil {
		s.reconnect = s.addFilter(func(message raftMessage) bool { return message.to == m.host && message.RangeID == s.descriptor.ID })
	}
}

func (s *catchUpSteps) reconnectLagging() {
	s.reconnect()
	s.reconnect = func() {}
	s.process.Sleep(time.Second)
}
