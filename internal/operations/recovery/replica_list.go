package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

var listReplicas = kv.NewQuery[listRequest, nodeReplicas](
	"recovery.list_replicas", kv.ForClusterAdmin, kv.MetadataMemory)

// nodeSet is sorted.
type nodeSet []keyspace.NodeID

func (s nodeSet) containsNode(id keyspace.NodeID) bool {
	_, isFound := slices.BinarySearch(s, id)
	return isFound
}

type replicaKey struct {
	RangeID   keyspace.RangeID   `cbor:"1,keyasint"`
	ReplicaID keyspace.ReplicaID `cbor:"2,keyasint"`
}

// voterSet holds the replicas that can vote. One that its node does not report counts, since it votes without data.
type voterSet struct {
	Survivors nodeSet `cbor:"1,keyasint"`
	// Removed holds replicas that have a tombstone, although a stale descriptor names them.
	Removed []replicaKey `cbor:"2,keyasint,omitempty"`
	// FirstJoinedID, if set, is the lowest ID of the nodes that have joined since the survey. They count as survivors.
	FirstJoinedID keyspace.NodeID `cbor:"3,keyasint,omitempty"`
}

func (v voterSet) containsNode(id keyspace.NodeID) bool {
	return v.Survivors.containsNode(id) || v.FirstJoinedID != 0 && id >= v.FirstJoinedID
}

func (v voterSet) containsReplica(rangeID keyspace.RangeID, member keyspace.Replica) bool {
	_, isRemoved := slices.BinarySearchFunc(v.Removed, replicaKey{rangeID, member.ID}, compareReplicaKeys)
	return v.containsNode(member.NodeID) && !isRemoved
}

func compareReplicaKeys(a, b replicaKey) int {
	return cmp.Or(cmp.Compare(a.RangeID, b.RangeID), cmp.Compare(a.ReplicaID, b.ReplicaID))
}

func (v voterSet) hasQuorum(descriptor *keyspace.Descriptor) bool {
	return descriptor.HasQuorum(func(member keyspace.Replica) bool { return v.containsReplica(descriptor.ID, member) })
}

type listRequest struct {
	Span   keyspace.Span `cbor:"2,keyasint"`
	Voters voterSet      `cbor:"3,keyasint"`
	// ClusterVersion and NewestClusterVersion are those of the command, which would drop the fields of the system state that it does not know.
	ClusterVersion       int `cbor:"4,keyasint"`
	NewestClusterVersion int `cbor:"110,keyasint"`
}

// knownReplica is a descriptor that a surviving node has applied or cached.
type knownReplica struct {
	Descriptor keyspace.Descriptor `cbor:"1,keyasint"`
	// NodeID is zero for a cached route, which has no data.
	NodeID keyspace.NodeID `cbor:"2,keyasint,omitempty"`
	// LogEnd is set only if the survivors are no quorum of Descriptor.
	LogEnd  consensus.Position `cbor:"3,keyasint,omitzero"`
	GCEpoch keyspace.GCEpoch   `cbor:"4,keyasint,omitempty"`
	// IsDetached is set for the copy of a replaced replica. It has data, but says nothing about the keys' voters.
	IsDetached bool `cbor:"5,keyasint,omitempty"`
	// RightEpoch is that of the range that this one has prepared to absorb, if any.
	RightEpoch keyspace.Epoch `cbor:"6,keyasint,omitempty"`
}

type nodeReplicas struct {
	Replicas   []knownReplica                          `cbor:"1,keyasint"`
	Tombstones map[keyspace.RangeID]keyspace.ReplicaID `cbor:"2,keyasint,omitempty"`
}

func (s *service) serveListReplicas(request listRequest) (response nodeReplicas, _ error) {
	caller := nodeapi.CallerVersion{Cluster: request.ClusterVersion, NewestCluster: request.NewestClusterVersion}
	if err := caller.CheckSupport(s.ActiveVersion); err != nil {
		return response, err
	}
	if s.Host.GetNodeLoad().IsUnconfirmed {
		return response, fmt.Errorf("its disk is not confirmed; run `tierkv node confirm-disk %d` first", s.NodeID)
	}
	for _, status := range s.Host.ListReplicas() {
		if !status.State.Descriptor.Span.Overlaps(request.Span) {
			continue
		}
		known := knownReplica{Descriptor: status.State.Descriptor, NodeID: s.NodeID, GCEpoch: status.State.GCEpoch}
		if !request.Voters.hasQuorum(&known.Descriptor) {
			// The right side of a merge can still have a leader when its other voters have tombstones.
			isSilent := func(id keyspace.NodeID) bool { return !request.Voters.containsNode(id) }
			if status.IsLeader && slices.ContainsFunc(known.Descriptor.ListNodes(), isSilent) ||
				status.Leader != 0 && isSilent(status.Leader) {
				return response, fmt.Errorf("range %d has a leader, so some of the nodes %v run although this command "+
					"cannot reach them", known.Descriptor.ID, known.Descriptor.ListNodes())
			}
			known.LogEnd, known.RightEpoch = s.findLogEnd(known.Descriptor.ID), status.State.Merge.Attempt.RightEpoch
		}
		response.Replicas = append(response.Replicas, known)
	}
	// A replica is detached before it is replaced, so this order misses none.
	for _, capture := range s.options.Replicas.CaptureDetachedCopies(request.Span) {
		capture.View.Release()
		state := capture.View.State
		response.Replicas = append(response.Replicas, knownReplica{
			Descriptor: state.Descriptor, NodeID: s.NodeID, LogEnd: getLogEnd(&capture.Checkpoint), GCEpoch: state.GCEpoch, IsDetached: true,
		})
	}
	for _, route := range s.Directory.List(request.Span) {
		if !request.Voters.hasQuorum(&route.Descriptor) {
			response.Replicas = append(response.Replicas, knownReplica{Descriptor: route.Descriptor})
		}
	}
	response.Tombstones = s.options.Replicas.CopyTombstones()
	return response, nil
}

func (s *service) findLogEnd(rangeID keyspace.RangeID) consensus.Position {
	capture, isFound := s.options.Replicas.CaptureReplica(rangeID)
	if isFound {
		capture.View.Release()
	}
	return getLogEnd(&capture.Checkpoint)
}

func getLogEnd(checkpoint *replica.Checkpoint) consensus.Position {
	if entries := checkpoint.Entries; len(entries) > 0 {
		return consensus.Position{Index: entries[len(entries)-1].Index, Term: entries[len(entries)-1].Term}
	}
	return checkpoint.Applied
}

// collectReplicas lists again after it has found a tombstone that takes a quorum from a descriptor. If that range is
// alive, the later list has its newer descriptor.
func (c Client) collectReplicas(s *survey, span keyspace.Span) error {
	for {
		request := listRequest{Span: span, Voters: s.getVoters(), ClusterVersion: version.PreviousCluster, NewestClusterVersion: version.Cluster}
		responses := make([]nodeReplicas, len(s.survivors))
		err := c.runUntilError(len(responses), func(index int) (err error) {
			if responses[index], err = router.CallNode(c.Router, listReplicas, s.survivors[index], request, c.Deadline); err != nil {
				return fmt.Errorf("list the replicas of node %d: %w", s.survivors[index], err)
			}
			return nil
		})
		s.replicas = nil
		for _, response := range responses {
			s.replicas = append(s.replicas, response.Replicas...)
		}
		if err != nil || !s.addRemovedReplicas(responses) {
			return err
		}
	}
}

// addRemovedReplicas takes a response from each survivor, and reports whether a descriptor has lost its quorum.
func (s *survey) addRemovedReplicas(responses []nodeReplicas) bool {
	var added []replicaKey
	for i := range s.replicas {
		descriptor, remaining := &s.replicas[i].Descriptor, voterSet{Survivors: s.survivors, FirstJoinedID: s.firstJoinedID}
		for _, member := range descriptor.Replicas {
			index, isSurvivor := slices.BinarySearch(s.survivors, member.NodeID)
			if isSurvivor && member.ID < responses[index].Tombstones[descriptor.ID] {
				remaining.Removed = append(remaining.Removed, replicaKey{descriptor.ID, member.ID})
			}
		}
		slices.SortFunc(remaining.Removed, compareReplicaKeys)
		if s.getVoters().hasQuorum(descriptor) && !remaining.hasQuorum(descriptor) {
			added = append(added, remaining.Removed...)
		}
	}
	s.removed = slices.SortedFunc(slices.Values(slices.Concat(s.removed, added)), compareReplicaKeys)
	return len(added) > 0
}
