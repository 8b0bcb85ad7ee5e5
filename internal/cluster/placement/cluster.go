// Package placement holds the policy that decides where replicas and leaders
// belong and when ranges split and merge. It does no I/O and reads no clock:
// a description of the cluster goes in and operations come out.
package placement

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// Cluster is the planner's input.
type Cluster struct {
	Now      time.Time
	Settings settings.Settings
	// IsBalancingPaused overrides Settings.AutoBalance while a command is placing ranges.
	IsBalancingPaused bool
	// Nodes is sorted by ID.
	Nodes []Node
	// Ranges is in key order, without overlaps. It has gaps where no current route is known.
	Ranges []Range
}

// Node describes a member of the cluster.
type Node struct {
	ID     keyspace.NodeID
	Zone   string
	State  system.NodeState
	IsLive bool
	// LivenessChangedAt is when the node went down or came back. It is zero for a node that was never seen down.
	LivenessChangedAt time.Time
	DiskLimit         int64
	// IsImpaired is set while the node is shutting down, or its disk is stalled or at its limit.
	IsImpaired bool
	// DiskImpairedAt is when the node last reported a stalled disk or one at its limit.
	DiskImpairedAt time.Time
	// IsAtDiskLimit is set while the node has no headroom, whether or not uploads are freeing space.
	IsAtDiskLimit bool
	// NearlyFullAt is when the node last reported a backlog that leaves it no lasting space.
	NearlyFullAt time.Time
	// StalledSince is when the disk stalled, or zero if it works.
	StalledSince time.Time
	// WithheldShare is the part of its usual leaderships that a node must not be given, during and after a degradation.
	WithheldShare float64
	// ShedShare is the part of its replicas that it must not lead, because it was busier than its peers.
	// It is 1 only while the node stays busier although it leads few.
	ShedShare float64
	// IsReportOutdated is set if the node has lost a leadership since its last report, so ShedShare may have risen.
	IsReportOutdated bool
	// IsOverloaded is set while a peer finds the node short of CPU time, and would refuse an optional transfer to it.
	IsOverloaded bool
	// Derating is the part of an ordinary node's capacity for load that this one lacks.
	Derating float64
}

// CanReceive reports whether the node may be given replicas and leadership.
func (n Node) CanReceive() bool { return n.IsLive && n.State == system.NodeActive && !n.IsImpaired }

// RangeStats is what a range's leader measures.
type RangeStats struct {
	// Load is the smoothed number of requests per second. It is valid if HasLoad is set.
	Load         float64           `cbor:"1,keyasint,omitempty"`
	HasLoad      bool              `cbor:"2,keyasint,omitempty"`
	HotBytes     int64             `cbor:"3,keyasint,omitempty"`
	PendingBytes int64             `cbor:"4,keyasint,omitempty"`
	ColdBytes    int64             `cbor:"5,keyasint,omitempty"`
	LaggingNodes []keyspace.NodeID `cbor:"6,keyasint,omitempty"`
	IsMerging    bool              `cbor:"7,keyasint,omitempty"`
	HotSpot      HotSpot           `cbor:"8,keyasint,omitzero"`
	// ColdNodes are the followers that still lack the hot copies of uploaded data.
	ColdNodes []keyspace.NodeID `cbor:"9,keyasint,omitempty"`
	// LeaderZone is as in rangestate.State.
	LeaderZone string `cbor:"10,keyasint,omitempty"`
}

// Range describes a range and the operation, if any, that is running on it.
type Range struct {
	Descriptor keyspace.Descriptor
	Leader     keyspace.NodeID
	Stats      RangeStats
	// TargetLeader is the destination of a leadership transfer whose result is not reported yet.
	TargetLeader keyspace.NodeID
	// TargetNodes is the sorted destination of a running move.
	TargetNodes []keyspace.NodeID
	// IsBusy excludes the range from all operations: one is running, or the last one failed a moment ago.
	IsBusy bool
	// IsHeld excludes the range from moves that only improve balance.
	IsHeld bool
	// LastError is the error of the last operation, if it failed.
	LastError string
	// UnreachableNodes are the receivers of failed moves that Leader could not reach.
	UnreachableNodes []keyspace.NodeID
	// FailedLeaders are the leaders that could not reach a receiver since the last successful move.
	FailedLeaders []keyspace.NodeID
	// CutReceivers are the receivers of refused moves that had no link to another member.
	CutReceivers []keyspace.NodeID
}

// OperationKind selects what an Operation does.
type OperationKind uint8

const (
	// OperationMove moves Range to Nodes.
	OperationMove OperationKind = iota + 1
	// OperationTransfer makes Leader the leader of Range.
	OperationTransfer
	// OperationMerge moves Range and Right to Nodes, where one of them already is, and merges them.
	OperationMerge
)

// String returns the kind's name.
func (k OperationKind) String() string {
	return [...]string{OperationMove: "move", OperationTransfer: "transfer", OperationMerge: "merge"}[k]
}

// Reason names the rule that produced an Operation.
type Reason string

// The rules, in order of priority.
const (
	ReasonRepair  Reason = "repair"
	ReasonDrain   Reason = "drain"
	ReasonMerge   Reason = "merge"
	ReasonCopyset Reason = "copyset"
	ReasonDisk    Reason = "disk"
	ReasonLoad    Reason = "load"
	ReasonZone    Reason = "zone"
	ReasonCount   Reason = "count"
)

// Operation is one step of a plan.
type Operation struct {
	Kind   OperationKind
	Reason Reason
	Range  keyspace.Descriptor
	Right  keyspace.Descriptor
	Nodes  []keyspace.NodeID
	Leader keyspace.NodeID
}

// Planner turns successive descriptions of a cluster into operations. Its zero value is ready for use.
type Planner struct {
	// mergeableSince holds, by right range, when each boundary began to qualify for a merge.
	mergeableSince map[keyspace.RangeID]time.Time
	// leaderOverloadSince is when some node began to lead too much of the load, or zero if none does.
	leaderOverloadSince time.Time
	// overloadSince holds when the replicas of each overloaded node began to take too much of the load.
	overloadSince map[keyspace.NodeID]time.Time
}

// PlanOperations returns the operations to start now, at most one per range.
func (p *Planner) PlanOperations(cluster *Cluster) []Operation {
	m := newModel(cluster)
	defer m.recycleMemory()
	m.repairRanges()
	m.shedLeaders()
	p.planMerges(m)
	if cluster.Settings.AutoBalance && !cluster.IsBalancingPaused {
		p.widenCountMargins(m)
		m.dissolveCopysets()
		m.balanceReplicas(dimensionDisk)
		p.markLastingOverloads(m)
		m.balanceReplicas(dimensionLoad)
		m.balanceReplicas(dimensionReplicas)
		p.balanceLeaderLoad(m)
		m.returnLeaders()
		m.balanceLeaders(dimensionLeaders)
	} else if !cluster.IsBalancingPaused {
		m.returnLeaders()
	}
	return m.operations
}

// IsComplete reports whether Ranges covers the whole key space.
func (c *Cluster) IsComplete() bool {
	next := keyspace.SystemKey
	for i := range c.Ranges {
		span := c.Ranges[i].Descriptor.Span
		if span.Start != next {
			return false
		}
		next = span.End
	}
	return len(c.Ranges) > 0 && next == ""
}
