package sim

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// pollInterval is the time between two looks of the simulator at the nodes.
const pollInterval = 50 * time.Millisecond

type rangeTerm struct {
	rangeID keyspace.RangeID
	term    keyspace.Term
}

type rangeIndex struct {
	rangeID keyspace.RangeID
	index   keyspace.LogIndex
}

// observations is what the simulator has seen inside the nodes, across their restarts.
type observations struct {
	leaders map[rangeTerm]keyspace.NodeID
	states  map[rangeIndex]*rangestate.State
	// contents has the result of hotListChecker.hashContents at each position.
	contents map[rangePosition]uint64
	// checksums caches the checksum of each state's encoding; states are immutable.
	checksums    map[*rangestate.State]uint32
	newestRoutes *directory.Directory
}

func newObservations() observations {
	return observations{
		leaders: map[rangeTerm]keyspace.NodeID{}, states: map[rangeIndex]*rangestate.State{},
		checksums: map[*rangestate.State]uint32{}, newestRoutes: directory.New(), contents: map[rangePosition]uint64{},
	}
}

func (m *machine) listReplicas() []nodeapi.ReplicaStatus {
	if host := m.getHost(); host != nil {
		return host.ListReplicas()
	}
	return nil
}

func isChanging(state *rangestate.State) bool {
	return state.HasMerge() || state.IsFrozen() || state.HasUnsettledSplit() || !state.Descriptor.HasOnlyVoters()
}

// observeNodes checks the invariants that must hold at every instant.
func (c *cluster) observeNodes() {
	for ; ; c.process.Sleep(pollInterval) {
		var descriptors []*keyspace.Descriptor
		hiddenCount := 0
		c.frameCount = 0
		for _, m := range c.machines {
			if m.getNodeID() == 0 || m == c.damagedMachine {
				hiddenCount++
			}
			for _, status := range m.listReplicas() {
				descriptors = append(descriptors, &status.State.Descriptor)
				if err := c.checkReplica(status); err != nil {
					c.failRun("range %d on %s: %w", status.State.Descriptor.ID, m.address, err)
				}
			}
			c.checkDiskLimit(m)
			m.checkAcknowledgements()
		}
		c.checkCopyCounts(descriptors, hiddenCount)
	}
}

// checkCopyCounts checks that a majority of machines holds the start of each range, in whichever replica (I6).
// hiddenCount machines count as holding everything, because they are down or a fault took their data.
func (c *cluster) checkCopyCounts(descriptors []*keyspace.Descriptor, hiddenCount int) {
	if !c.hasBootstrapped {
		return
	}
	for _, descriptor := range descriptors {
		copyCount := 0
		for _, other := range descriptors {
			if other.Span.ContainsKey(descriptor.Span.Start) {
				copyCount++
			}
		}
		if copyCount+hiddenCount <= c.scenario.Settings.Replicas/2 {
			c.failRun("only %d machines hold key %q of range %d (I6)", copyCount, descriptor.Span.Start, descriptor.ID)
		}
	}
}

// checkDiskLimit leaves out the files of a retired node, as I12 does. A power loss can undo removals, so the limit applies once the node has recovered.
func (c *cluster) checkDiskLimit(m *machine) {
	if limit, allocated := c.scenario.DiskLimit, m.disk.GetAllocatedBytes(); m.getNodeID() != 0 && limit != 0 && allocated > limit {
		if sizes := m.measureDirectories(); allocated-sizes["retired"] > limit {
			c.failRun("%s has allocated %v bytes, above its limit of %d (I12)", m.address, sizes, limit)
		}
	}
}

func (m *machine) measureDirectories() map[string]int64 {
	sizes := map[string]int64{}
	for _, file := range m.disk.ListFiles() {
		sizes[getTopDirectory(file.Name)] += file.AllocatedBytes
	}
	return sizes
}

func (c *cluster) checkReplica(status nodeapi.ReplicaStatus) error {
	state := status.State
	if _, isChecked := c.checksums[state]; !isChecked {
		c.checksums[state] = codec.ComputeChecksum(codec.Marshal(state))
		c.countRareStates(state)
		c.newestRoutes.Update(kv.Route{Descriptor: state.Descriptor})
		if err := state.Validate(); err != nil {
			return err
		}
	}
	position := rangeIndex{state.Descriptor.ID, status.AppliedIndex}
	if earlier := c.states[position]; earlier != nil && c.checksums[earlier] != c.checksums[state] {
		return fmt.Errorf("the state at index %d is %+v, but another replica had %+v", position.index, state, earlier)
	}
	c.states[position] = state
	if term := (rangeTerm{state.Descriptor.ID, status.Term}); status.Leader != 0 {
		if earlier := c.leaders[term]; earlier != 0 && earlier != status.Leader {
			return fmt.Errorf("nodes %d and %d both led term %d", earlier, status.Leader, status.Term)
		}
		c.leaders[term] = status.Leader
	}
	return nil
}

func hasBothTableFormats(state *rangestate.State) bool {
	var hasVersion1, hasVersion2 bool
	for reference := range state.Manifest.ListReferences() {
		isVersion1 := reference.Table.Info.IsVersion1()
		hasVersion1, hasVersion2 = hasVersion1 || isVersion1, hasVersion2 || !isVersion1
	}
	return hasVersion1 && hasVersion2
}

func (c *cluster) countRareStates(state *rangestate.State) {
	for name, isObserved := range map[string]bool{
		"state: frozen": state.IsFrozen(), "state: aborted merge": state.Merge.IsAborted,
		"state: unsettled split": state.HasUnsettledSplit(), "state: joint configuration": state.Descriptor.IsJoint(),
		"state: manifest with both table formats": hasBothTableFormats(state),
	} {
		if isObserved {
			c.coverage[name]++
		}
	}
}

// auditObjects checks, until the fault phase ends, that no range references a deleted object (I8).
func (c *client) auditObjects() {
	for ; !c.isQuiescing; c.process.Sleep(300 * time.Millisecond) {
		// A stale manifest may name deleted objects, so the state must be read after a ReadIndex that follows the deletion.
		deletionCount := c.bucket.deletionCount
		route, err := router.CallRange(c.router, nodeapi.DescribeRange, c.workload.drawBoundary(c.random), kv.Empty{}, c.getDeadline(time.Second))
		if err != nil {
			continue
		}
		for _, m := range c.machines {
			for _, status := range m.listReplicas() {
				if status.IsLeader && status.State.Descriptor.ID == route.Descriptor.ID && status.Term == route.Term && !status.State.IsFrozen() {
					c.checkReferences(status.State, deletionCount)
				}
			}
		}
	}
}

func (c *cluster) checkReferences(state *rangestate.State, deletionCount int) {
	for reference := range state.Manifest.ListReferences() {
		name := reference.Table.Object.GetName(c.clusterID)
		if number := c.bucket.deletionNumbers[name]; number != 0 && number <= deletionCount {
			c.failRun("range %d references the deleted object %s in span %s (I8)", state.Descriptor.ID, name, reference.Span)
		}
	}
}

// logReplicas describes every replica, for the diagnosis of a violation.
func (c *cluster) logReplicas() {
	for _, m := range c.machines {
		if host := m.getHost(); host != nil {
			c.logger.Info("node state", "machine", m.address, "node", m.getNodeID(), "load", host.GetNodeLoad(), "files", m.measureDirectories())
		}
		for _, status := range m.listReplicas() {
			state := status.State
			c.logger.Info("replica state", "machine", m.address, "descriptor", state.Descriptor, "leader", status.Leader, "term", status.Term,
				"applied", status.AppliedIndex, "merge", state.Merge, "frozen_by", state.FrozenBy, "split", state.UnsettledSplit.Index,
				"pending", len(state.Pending), "runs", len(state.Manifest.Runs), "hot_bytes", status.HotBytes, "lagging", status.LaggingNodes)
		}
	}
}
