// Package admintest generates the status of clusters that are too large to start in a test.
package admintest

import (
	"fmt"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// NewStatus returns a healthy cluster with uneven load. Range i starts at "m/%05d/" and has the ID i+2.
func NewStatus(nodeCount, rangeCount int) *admin.Status {
	status := &admin.Status{State: &system.State{Settings: settings.GetDefaults()}, IsSystemAvailable: true, IsComplete: true, RangeCount: rangeCount}
	for i := range nodeCount {
		status.Nodes = append(status.Nodes, admin.NodeInfo{
			Node: system.Node{ID: keyspace.NodeID(i + 1), Address: fmt.Sprintf("node-%d.example:7401", i+1), Zone: fmt.Sprintf("zone-%d", i%3)}, IsLive: true,
			Load: nodeapi.NodeLoad{
				ReplicaCount: 3 * rangeCount / nodeCount, LeaderCount: rangeCount / nodeCount,
				DiskBytes: int64(10+i%20) << 30, DiskLimit: 100 << 30, BacklogBytes: int64(1+i%7) << 30, BacklogLimit: 76 << 30,
			},
		})
	}
	for i := range rangeCount {
		wave := 1.2 + math.Sin(9*float64(i)/float64(rangeCount))
		info := admin.RangeInfo{
			Descriptor: keyspace.Descriptor{ID: keyspace.RangeID(i + 2), Span: keyspace.UserSpan}, Leader: keyspace.NodeID(i%nodeCount + 1),
			Stats:            placement.RangeStats{Load: 45 * wave, HasLoad: true, HotBytes: int64(wave * 140e6), PendingBytes: int64(wave * 20e6), ColdBytes: int64(20e9 + 1e6*float64(i))},
			HasExactHotBytes: true, HasExactColdBytes: true,
		}
		if i > 0 {
			info.Descriptor.Span.Start = keyspace.Key(fmt.Sprintf("m/%05d/", i))
			status.Ranges[i-1].Descriptor.Span.End = info.Descriptor.Span.Start
		}
		for offset := range 3 {
			info.Descriptor.Replicas = append(info.Descriptor.Replicas, keyspace.Replica{NodeID: keyspace.NodeID((i+offset)%nodeCount + 1), Role: keyspace.RoleVoter})
		}
		status.Ranges = append(status.Ranges, info)
		status.Load += info.Stats.Load
		status.HotBytes += info.Stats.HotBytes
		status.PendingBytes += info.Stats.PendingBytes
		status.ColdBytes += info.Stats.ColdBytes
	}
	return status
}

// AddFailures gives a cluster of at least 600 nodes and 12,000 ranges one problem of most kinds.
// Nodes 101 to 140 are down, the ranges with IDs 102 to 104 have no leader, and range 7002 is a hot spot at hotKey.
func AddFailures(status *admin.Status, hotKey keyspace.Key) {
	for i := 100; i < 140; i++ {
		status.Nodes[i].IsLive, status.Nodes[i].Load = false, nodeapi.NodeLoad{}
	}
	status.Nodes[200].Load.IsAtDiskLimit, status.Nodes[200].Load.BacklogBytes = true, status.Nodes[200].Load.BacklogLimit
	status.Nodes[300].Load.IsDiskStalled = true
	status.Nodes[400].ObjectStoreFailure = "put: connection refused"
	status.Nodes[500].State = system.NodeDraining
	for i := 100; i < 103; i++ {
		status.Ranges[i].Leader, status.Ranges[i].Stats.HasLoad = 0, false
		status.UnknownLoadCount++
		status.UnavailableRanges = append(status.UnavailableRanges, status.Ranges[i].Descriptor.ID)
	}
	status.UnderReplicatedCount = 840
	status.Ranges[7000].Stats.Load, status.Ranges[7000].Stats.HotSpot.Key = 9400, hotKey
	status.HotSpots = slices.Clone(status.Ranges[7000:7001])
}
