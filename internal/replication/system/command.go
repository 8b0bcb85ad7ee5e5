package system

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
)

// MaxRangeIDCount is the most range IDs that one command allocates.
const MaxRangeIDCount = 1 << 20

// Command changes the system state. Exactly one field other than Ticket is set.
type Command struct {
	JoinNode         *JoinNode         `cbor:"1,keyasint,omitempty"`
	UpdateNode       *UpdateNode       `cbor:"2,keyasint,omitempty"`
	SetNodeState     *SetNodeState     `cbor:"3,keyasint,omitempty"`
	RemoveNode       *RemoveNode       `cbor:"4,keyasint,omitempty"`
	AllocateRangeIDs *AllocateRangeIDs `cbor:"5,keyasint,omitempty"`
	SetSettings      *SetSettings      `cbor:"6,keyasint,omitempty"`
	IssueGCEpoch     *IssueGCEpoch     `cbor:"7,keyasint,omitempty"`
	ChangeUser       *access.Change    `cbor:"8,keyasint,omitempty"`
	SetRestore       *Restore          `cbor:"20,keyasint,omitempty"`
	// SetBucketLabel has no effect once the cluster has a label.
	SetBucketLabel *Token `cbor:"21,keyasint,omitempty"`
	// IssueOwnerToken issues the next token, with this OwnerToken.Writer. Only the leader needs it, so Version stays.
	IssueOwnerToken *Token `cbor:"30,keyasint,omitempty"`
	SetForked       *bool  `cbor:"31,keyasint,omitzero"`
	// SetFirstRecordPending sets Ownership.IsFirstRecordPending. Only the leader needs it, so Version stays.
	SetFirstRecordPending *bool `cbor:"32,keyasint,omitzero"`
	// SetObjectsPinned sets State.PinnedEpoch to the current GC epoch, or to zero.
	SetObjectsPinned *bool `cbor:"33,keyasint,omitzero"`
	// PinnedTime accompanies SetObjectsPinned, and replaces State.PinnedTime.
	PinnedTime int64 `cbor:"165,keyasint,omitempty" since:"5"`

	SetBucketFindings  *BucketFindings     `cbor:"40,keyasint,omitempty"`
	ChangeBucketDamage *ChangeBucketDamage `cbor:"41,keyasint,omitempty" since:"6"`
	ChangeBucket       *ChangeBucket       `cbor:"135,keyasint,omitempty" since:"4"`

	ReinstateNode *ReinstateNode `cbor:"70,keyasint,omitempty"`

	ChangeRetention *ChangeRetention `cbor:"90,keyasint,omitempty"`
	RecordTime      *RecordTime      `cbor:"91,keyasint,omitempty" since:"4"`

	Recovery *RecoveryCommand `cbor:"80,keyasint,omitempty"`

	ChangeKeyGroups *ChangeKeyGroups `cbor:"140,keyasint,omitempty" since:"4"`

	AddRangeHolds []RangeHold `cbor:"102,keyasint,omitempty"`

	FinalizeVersion *FinalizeVersion `cbor:"110,keyasint,omitempty" since:"4"`

	Feed *FeedCommand `cbor:"160,keyasint,omitempty" since:"4"`

	Snapshot *SnapshotCommand `cbor:"120,keyasint,omitempty" since:"4"`

	ChangeImport *importmeta.Change `cbor:"150,keyasint,omitempty" since:"5"`

	// Ticket is set in an operator's command. One that has been accepted makes the command succeed without an effect.
	Ticket *Ticket `cbor:"100,keyasint,omitempty"`
	// IsEmpty only uses up Ticket.
	IsEmpty bool `cbor:"101,keyasint,omitempty"`
}

// JoinNode adds a node, or finds the one that has joined with Token. A member at the same address becomes NodeReplaced.
type JoinNode struct {
	Address string `cbor:"1,keyasint"`
	Zone    string `cbor:"2,keyasint"`
	Token   Token  `cbor:"3,keyasint"`
	// NextNodeID is State.NextNodeID as the joining process read it. It may replace only a member that had joined by then,
	// so the delayed request of a process that has died cannot replace its successor.
	NextNodeID keyspace.NodeID `cbor:"4,keyasint"`
	// AddressEpoch is set by the system leader.
	AddressEpoch AddressEpoch `cbor:"30,keyasint,omitempty"`
	// ClusterVersion is the State.ClusterVersion for which the system leader has checked the node's release.
	ClusterVersion int `cbor:"110,keyasint,omitempty" since:"4"`
}

// UpdateNode records the address and zone that a running node reports. A replaced node becomes active again.
type UpdateNode struct {
	ID      keyspace.NodeID `cbor:"1,keyasint"`
	Address string          `cbor:"2,keyasint"`
	Zone    string          `cbor:"3,keyasint"`
	// AddressEpoch is the system leader's.
	AddressEpoch AddressEpoch `cbor:"30,keyasint,omitempty"`
}

// SetNodeState makes nodes NodeActive, NodeDraining or NodeDecommissioning, all or none.
type SetNodeState struct {
	IDs   []keyspace.NodeID `cbor:"1,keyasint"`
	State NodeState         `cbor:"2,keyasint"`
}

// RemoveNode completes a decommission or deletes a replaced node. The proposer has checked that no range has a replica there.
type RemoveNode struct {
	ID keyspace.NodeID `cbor:"1,keyasint"`
	// Version, unless zero, is the expected State.Version. The check is void if the node was active again meanwhile.
	Version Version `cbor:"2,keyasint,omitempty"`
}

// AllocateRangeIDs reserves Count consecutive range IDs.
type AllocateRangeIDs struct {
	Count int `cbor:"1,keyasint"`
}

// SetSettings changes settings, all or none.
type SetSettings struct {
	Assignments []settings.Assignment `cbor:"1,keyasint"`
	// IsValidated is set by a leader that has accepted the names and values. Cluster version 1 left that to Apply.
	IsValidated bool `cbor:"2,keyasint,omitempty"`
}

// IssueGCEpoch increments the GC epoch. It is refused during a restore, or if the last one was issued less than a nonzero MinInterval before IssuedAt.
type IssueGCEpoch struct {
	IssuedAt    int64         `cbor:"1,keyasint"` // Unix nanoseconds
	MinInterval time.Duration `cbor:"2,keyasint"`
	// IsRequested leaves a nonzero State.GCEpochIssuedAt as it is, so that the next automatic cycle is not postponed.
	IsRequested bool `cbor:"3,keyasint,omitempty"`
}

// Result holds the output of JoinNode, AllocateRangeIDs or IssueGCEpoch.
type Result struct {
	NodeID       keyspace.NodeID
	FirstRangeID keyspace.RangeID
	GCEpoch      keyspace.GCEpoch
}

// Apply returns the state after command. An error is a deterministic refusal, and the caller keeps state.
func Apply(state *State, command *Command) (*State, Result, error) {
	next := *state
	var result Result
	var err error
	if ticket := command.Ticket; ticket != nil {
		if isAccepted, err := state.Commands.CheckTicket(*ticket); err != nil {
			return nil, Result{}, err
		} else if isAccepted {
			return state, Result{}, nil
		}
		next.Commands = state.Commands.addCommand(ticket.ID)
	}
	switch {
	case command.IsEmpty:
	case command.JoinNode != nil:
		result.NodeID, err = next.joinNode(command.JoinNode)
	case command.UpdateNode != nil:
		err = next.updateNode(command.UpdateNode)
	case command.ReinstateNode != nil:
		err = next.reinstateNode(command.ReinstateNode)
	case command.SetNodeState != nil:
		err = next.setNodeState(command.SetNodeState)
	case command.RemoveNode != nil:
		err = next.removeNode(command.RemoveNode)
	case command.AllocateRangeIDs != nil:
		result.FirstRangeID, err = next.allocateRangeIDs(command.AllocateRangeIDs.Count)
	case command.SetSettings != nil:
		err = next.setSettings(command.SetSettings)
	case command.IssueGCEpoch != nil:
		result.GCEpoch, err = next.issueGCEpoch(command.IssueGCEpoch)
	case command.ChangeUser != nil && len(command.ChangeUser.AdoptedRevocations) > 0:
		next.Revocations, next.Users, err = access.AdoptRevocations(state.Revocations, state.Users, command.ChangeUser.AdoptedRevocations)
	case command.ChangeUser != nil:
		var change *access.Change
		next.Revocations, change = state.Revocations.ApplyChange(*command.ChangeUser)
		next.Users, err = state.Users.ApplyChange(change)
	case command.ChangeRetention != nil:
		err = next.changeRetention(command.ChangeRetention)
	case command.ChangeKeyGroups != nil:
		err = next.changeKeyGroups(command.ChangeKeyGroups)
	case command.RecordTime != nil:
		err = next.recordTime(command.RecordTime)
	case len(command.AddRangeHolds) > 0:
		next.addRangeHolds(command.AddRangeHolds)
	case command.SetRestore != nil:
		err = next.setRestore(*command.SetRestore)
	case command.SetBucketLabel != nil:
		next.BucketLabel = cmp.Or(state.BucketLabel, *command.SetBucketLabel)
	case command.ChangeBucket != nil:
		err = next.changeBucket(command.ChangeBucket)
	case command.IssueOwnerToken != nil:
		next.Ownership.issueToken(*command.IssueOwnerToken)
	case command.SetForked != nil:
		next.Ownership.IsForked, next.Version = *command.SetForked, state.Version+1
	case command.SetFirstRecordPending != nil:
		next.Ownership.IsFirstRecordPending = *command.SetFirstRecordPending
	case command.SetObjectsPinned != nil:
		if next.PinnedEpoch, next.PinnedTime, next.Version = 0, command.PinnedTime, state.Version+1; *command.SetObjectsPinned {
			next.PinnedEpoch = state.GCEpoch
		}
	case command.SetBucketFindings != nil:
		next.BucketFindings, next.Version = *command.SetBucketFindings, state.Version+1
	case command.ChangeBucketDamage != nil:
		next.changeBucketDamage(command.ChangeBucketDamage)
	case command.FinalizeVersion != nil:
		err = next.finalizeVersion(command.FinalizeVersion)
	case command.Feed != nil:
		err = next.applyFeedCommand(command.Feed)
	case command.Snapshot != nil:
		err = next.applySnapshotCommand(command.Snapshot)
	case command.ChangeImport != nil:
		// A rebuilt system range begins with a node's copy of the state.
		next.Version++
		next.Imports, err = state.Imports.ApplyChange(*command.ChangeImport)
	case command.Recovery != nil:
		err = next.applyRecoveryCommand(command.Recovery)
	default:
		err = errors.New("system command has no known variant")
	}
	if err != nil {
		return nil, Result{}, err
	}
	if next.Settings != state.Settings || next.GCEpoch != state.GCEpoch || next.Restore != state.Restore || next.BucketLabel != state.BucketLabel ||
		!slices.Equal(next.Nodes, state.Nodes) || command.ChangeUser != nil {
		next.Version++
	}
	return &next, result, nil
}

func (s *State) joinNode(command *JoinNode) (keyspace.NodeID, error) {
	if command.Address == "" || command.Token == (Token{}) {
		return 0, fmt.Errorf("a joining node needs an address and a nonzero token; address is %q", command.Address)
	}
	if index := slices.IndexFunc(s.Nodes, func(node Node) bool { return node.Token == command.Token }); index >= 0 {
		return s.Nodes[index].ID, nil
	}
	if command.ClusterVersion < s.ClusterVersion {
		return 0, fmt.Errorf("cluster version %d was finalized during the join", s.ClusterVersion)
	}
	s.Nodes = slices.Clone(s.Nodes)
	if err := s.replaceNodesAt(command.Address, command.NextNodeID); err != nil {
		return 0, err
	}
	id := s.NextNodeID
	s.NextNodeID++
	s.Nodes = append(s.Nodes, Node{
		ID: id, Address: command.Address, Zone: command.Zone, Token: command.Token, AddressEpoch: command.AddressEpoch,
	})
	return id, nil
}

// editNode returns a member's record in a private copy of the node list.
func (s *State) editNode(id keyspace.NodeID) (*Node, error) {
	index, isFound := s.findNodeIndex(id)
	if !isFound {
		return nil, fmt.Errorf("node %d is not a member of the cluster", id)
	}
	s.Nodes = slices.Clone(s.Nodes)
	return &s.Nodes[index], nil
}

func (s *State) updateNode(command *UpdateNode) error {
	node, err := s.editNode(command.ID)
	if err != nil {
		return err
	}
	if command.Address == "" {
		return fmt.Errorf("node %d reported an empty address", command.ID)
	}
	// A delayed report from a replaced node's last boot names the successor's address, and must not revive it.
	if node.State == NodeReplaced && node.Address != command.Address {
		node.State = NodeActive
	}
	node.Address, node.Zone = command.Address, command.Zone
	node.AddressEpoch = max(node.AddressEpoch, command.AddressEpoch)
	return nil
}

func (s *State) setNodeState(command *SetNodeState) error {
	if command.State > NodeDecommissioning {
		return fmt.Errorf("a node cannot be set to %s", command.State)
	}
	for _, id := range command.IDs {
		node, err := s.editNode(id)
		if err != nil {
			return err
		}
		if !node.HasAddress() && command.State == NodeDecommissioning {
			continue
		}
		if !node.HasAddress() || node.State == NodeDecommissioning && command.State == NodeDraining {
			return fmt.Errorf("node %d is %s and cannot become %s", id, node.State, command.State)
		}
		node.State = command.State
	}
	if command.State == NodeActive {
		return nil
	}
	if s.countNodes(func(state NodeState) bool { return state == NodeActive }) == 0 {
		return errors.New("no active node would remain to lead the ranges")
	}
	if count := s.countNodes(NodeState.KeepsReplicas); command.State == NodeDecommissioning && count < s.Settings.Replicas {
		return fmt.Errorf("replicas=%d, but only %d nodes would remain; add a node first", s.Settings.Replicas, count)
	}
	return nil
}

func (s *State) removeNode(command *RemoveNode) error {
	id := command.ID
	if command.Version != 0 && command.Version != s.Version {
		return fmt.Errorf("node %d was checked at version %d of the system state, which is now %d", id, command.Version, s.Version)
	}
	node, err := s.editNode(id)
	if err != nil {
		return err
	}
	switch node.State {
	case NodeDecommissioning, NodeDecommissioned:
		node.State = NodeDecommissioned
	case NodeReplaced:
		s.Nodes = slices.DeleteFunc(s.Nodes, func(candidate Node) bool { return candidate.ID == id })
	default:
		return fmt.Errorf("node %d is %s and cannot be removed", id, node.State)
	}
	return nil
}

func (s *State) allocateRangeIDs(count int) (keyspace.RangeID, error) {
	if count < 1 || count > MaxRangeIDCount {
		return 0, fmt.Errorf("range ID count %d is not between 1 and %d", count, MaxRangeIDCount)
	}
	first := s.NextRangeID
	s.NextRangeID += keyspace.RangeID(count)
	return first, nil
}

// version1Settings never changes: an entry that cluster version 1 refused for its name must stay refused at replay.
var version1Settings = strings.Fields(`replicas disk_limit block_cache_size metadata_cache_size hedge_reads
	warm_replicas hot_retention upload_size upload_age gc_interval gc_grace gc_paused snapshot_rate repair_delay
	zone_repair_delay auto_balance auto_split split_size split_cold_size split_load split_delay auto_merge merge_delay`)

func (s *State) setSettings(command *SetSettings) error {
	for _, assignment := range command.Assignments {
		if !command.IsValidated && !slices.Contains(version1Settings, assignment.Name) {
			return fmt.Errorf("%w: unknown name %q in cluster version 1", settings.ErrInvalid, assignment.Name)
		}
	}
	values, err := s.Settings.ApplyAssignments(command.Assignments)
	if err != nil {
		return err
	}
	if count := s.countNodes(NodeState.KeepsReplicas); values.Replicas > s.Settings.Replicas && values.Replicas > count {
		return fmt.Errorf("replicas=%d needs as many nodes, but the cluster has %d", values.Replicas, count)
	}
	if values.GCInterval != s.Settings.GCInterval {
		s.recordGCInterval()
	}
	s.Settings = values
	return nil
}

func (s *State) issueGCEpoch(command *IssueGCEpoch) (keyspace.GCEpoch, error) {
	if err := s.Restore.CheckInactive(); err != nil {
		return 0, err
	}
	if age := time.Duration(command.IssuedAt - s.GCEpochIssuedAt); command.MinInterval > 0 && age < command.MinInterval {
		return 0, fmt.Errorf("GC epoch %d is %s old, less than the interval of %s", s.GCEpoch, age, command.MinInterval)
	}
	s.GCEpoch++
	if !command.IsRequested || s.GCEpochIssuedAt == 0 {
		s.GCEpochIssuedAt = command.IssuedAt
	}
	return s.GCEpoch, nil
}
