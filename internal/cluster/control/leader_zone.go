package control

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/zoneplan"
)

func (s *service) describeZones(target nodeapi.RangeTarget, request zoneplan.Request) (zoneplan.Range, error) {
	if target.State.System != nil || !request.Span.ContainsKey(target.Key) {
		return zoneplan.Range{}, kv.NewError(kv.StatusInvalid, "key %q is not a user key in %s", target.Key, request.Span)
	}
	described := zoneplan.Range{Span: target.State.Descriptor.Span, LeaderZone: target.State.LeaderZone, Leader: s.NodeID}
	cluster := s.Host.GetSystemState()
	described.NextVersion = target.State.LeaderZoneVersion + 1
	for _, member := range target.State.Descriptor.Replicas {
		if member.Role != keyspace.RoleLearner {
			node, _ := cluster.FindNode(member.NodeID)
			described.Voters = append(described.Voters, zoneplan.Voter{NodeID: member.NodeID, Zone: node.Zone})
		}
	}
	return described, nil
}

// setLeaderZone also logs a zone that the range has already, which cancels the delayed attempts of earlier calls.
func (s *service) setLeaderZone(target nodeapi.RangeTarget, request zoneplan.Request) (zoneplan.Range, error) {
	described, err := s.describeZones(target, request)
	isOutdated := request.NextVersion != 0 && request.NextVersion != described.NextVersion
	if err != nil || isOutdated {
		return described, err
	}
	isInZone := func(node system.Node) bool { return node.Zone == request.Zone }
	if request.Zone != "" && !slices.ContainsFunc(s.Host.GetSystemState().Nodes, isInZone) {
		return described, kv.NewError(kv.StatusInvalid, "no node is in zone %q", request.Zone)
	}
	result, err := s.CommitForCaller(target, &rangestate.Command{SetLeaderZone: &rangestate.SetLeaderZone{Zone: request.Zone, NextVersion: described.NextVersion}})
	if err != nil {
		return described, err
	}
	// After a split, the caller continues with the other half.
	described.Span, described.LeaderZone = result.State.Descriptor.Span, request.Zone
	return described, nil
}
