package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// moveHoldTime is how long balancing leaves a range where an operator put it.
	moveHoldTime    = 10 * time.Minute
	moveCallTimeout = 5 * time.Second
)

// Move is a checked request to move one replica.
type Move struct {
	Range RangeInfo
	// Nodes is the range's membership after the move.
	Nodes []keyspace.NodeID
}

// MoveReplica is PrepareMove followed by ExecuteMove.
func MoveReplica(r *router.Router, rangeID keyspace.RangeID, from, to keyspace.NodeID, deadline time.Time) error {
	move, err := PrepareMove(r, rangeID, from, to, deadline)
	if err != nil {
		return err
	}
	return ExecuteMove(r, move, nil, deadline)
}

// PrepareMove refuses a move that cannot succeed or that placement would undo. It changes nothing.
func PrepareMove(r *router.Router, rangeID keyspace.RangeID, from, to keyspace.NodeID, deadline time.Time) (Move, error) {
	all := keyspace.Span{}
	s, err := surveyRanges(r, all, deadline, func(s *survey) bool { return s.descriptions[to] != nil && s.isFullyLed(all) })
	if err != nil {
		return Move{}, err
	}
	ranges := s.listRanges(all)
	index := slices.IndexFunc(ranges, func(info RangeInfo) bool { return info.Descriptor.ID == rangeID })
	if index < 0 {
		return Move{}, kv.NewError(kv.StatusInvalid, "no node reports range %d", rangeID)
	}
	info, nodes := ranges[index], ranges[index].Descriptor.ListNodes()
	target, isMember := s.state.FindNode(to)
	switch {
	case !slices.Contains(nodes, from):
		return Move{}, kv.NewError(kv.StatusInvalid, "range %d has no replica on node %d; it is on nodes %v", rangeID, from, nodes)
	case slices.Contains(nodes, to):
		return Move{}, kv.NewError(kv.StatusInvalid, "range %d already has a replica on node %d", rangeID, to)
	case !isMember:
		return Move{}, kv.NewError(kv.StatusInvalid, "node %d is not a member of the cluster", to)
	case target.State != system.NodeActive:
		return Move{}, kv.NewError(kv.StatusFailed, "node %d is %s", to, target.State)
	case s.descriptions[to] == nil:
		return Move{}, kv.NewError(kv.StatusFailed, "node %d is down", to)
	case s.descriptions[to].Load.IsAtDiskLimit:
		return Move{}, kv.NewError(kv.StatusFailed, "node %d is at its disk limit", to)
	case info.Leader == 0:
		return Move{}, kv.NewError(kv.StatusRetry, "range %d has no leader", rangeID)
	case !info.Descriptor.HasOnlyVoters():
		return Move{}, kv.NewError(kv.StatusRetry, "range %d is already moving", rangeID)
	}
	remaining := slices.DeleteFunc(nodes, func(id keyspace.NodeID) bool { return id == from })
	for _, nodeID := range remaining {
		// Only one of the two can run, and the former's disk can return and displace the target.
		if node, _ := s.state.FindNode(nodeID); node.State == system.NodeReplaced && node.Address == target.Address {
			return Move{}, kv.NewError(kv.StatusFailed, "node %d has replaced node %d at %s, so range %d would have two replicas on that machine; move the replica from node %d",
				to, nodeID, target.Address, rangeID, nodeID)
		}
	}
	if source, _ := s.state.FindNode(from); countInZone(s.state, remaining, target.Zone) > countInZone(s.state, remaining, source.Zone) {
		return Move{}, kv.NewError(kv.StatusFailed, "the move would concentrate the replicas of range %d in zone %q", rangeID, target.Zone)
	}
	return Move{Range: info, Nodes: slices.Sorted(slices.Values(append(remaining, to)))}, nil
}

func countInZone(state *system.State, nodeIDs []keyspace.NodeID, zone string) int {
	count := 0
	for _, id := range nodeIDs {
		if node, isMember := state.FindNode(id); isMember && node.Zone == zone {
			count++
		}
	}
	return count
}

// ExecuteMove returns when the range is on move.Nodes. Every few seconds until then, it tells onWait, which may be nil, what it is waiting for.
func ExecuteMove(r *router.Router, move Move, onWait func(reason error), deadline time.Time) error {
	descriptor := &move.Range.Descriptor
	holdRanges(r, moveHoldTime, deadline, descriptor.ID)
	request := nodeapi.NewChangeReplicasRequest(descriptor, move.Nodes)
	for {
		callDeadline := limitDeadline(r, deadline, moveCallTimeout)
		_, err := router.CallRange(r, nodeapi.ChangeReplicas, descriptor.Span.Start, request, callDeadline)
		switch status := kv.GetStatus(err); {
		case err == nil:
			// The move may have taken long, or begun without the system range.
			holdRanges(r, moveHoldTime, deadline, descriptor.ID)
			return nil
		case status != kv.StatusRetry && status != kv.StatusUnknown:
			return fmt.Errorf("move range %d to nodes %v: %w", descriptor.ID, move.Nodes, err)
		case callDeadline.Equal(deadline) || r.IsClosed():
			return kv.NewError(kv.StatusUnknown, "stopped waiting for range %d; its leader will finish or undo the move: %v", descriptor.ID, err)
		case onWait != nil:
			onWait(err)
		}
	}
}
