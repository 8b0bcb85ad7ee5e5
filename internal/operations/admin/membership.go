package admin

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// SurveyMembership is a node method that answers from a survey that began after the call arrived.
// After a power loss every node needs such a survey, and one serves all that have asked meanwhile.
var SurveyMembership = kv.NewQuery[keyspace.NodeID, Membership](
	"node.survey_membership", kv.ForNodes, kv.MetadataMemory)

// Membership is what a survey says about the ranges of one node.
type Membership struct {
	// Descriptors has the ID and the members of each range with a member on the node.
	Descriptors []keyspace.Descriptor `cbor:"1,keyasint,omitempty"`
	// IsComplete is set if a replica of every range has answered, and a leader of every range that Descriptors lacks.
	IsComplete bool `cbor:"2,keyasint,omitempty"`
	// IsCurrent is set if every range has a leader and a live majority, of which one would know of a later move.
	IsCurrent bool `cbor:"3,keyasint,omitempty"`
	// LiveNodes have answered, and AbsentNodes are the other members with an address.
	LiveNodes   []keyspace.NodeID `cbor:"4,keyasint,omitempty"`
	AbsentNodes []keyspace.NodeID `cbor:"5,keyasint,omitempty"`
}

// membershipIndex holds the Membership of all nodes.
type membershipIndex struct {
	// common lacks Descriptors, and its IsComplete ignores leaders.
	common      Membership
	descriptors map[keyspace.NodeID][]keyspace.Descriptor
	// leaderlessCount counts all ranges without a leader, and leaderlessCounts those with a member on each node.
	leaderlessCount  int
	leaderlessCounts map[keyspace.NodeID]int
}

func newMembershipIndex(status *Status) *membershipIndex {
	index := &membershipIndex{descriptors: map[keyspace.NodeID][]keyspace.Descriptor{}, leaderlessCounts: map[keyspace.NodeID]int{}}
	isLive := map[keyspace.NodeID]bool{}
	for _, node := range status.Nodes {
		if isLive[node.ID] = node.IsLive; node.IsLive {
			index.common.LiveNodes = append(index.common.LiveNodes, node.ID)
		} else if node.HasAddress() {
			index.common.AbsentNodes = append(index.common.AbsentNodes, node.ID)
		}
	}
	ranges, isComplete := status.ListAllRanges()
	index.common.IsComplete, index.common.IsCurrent = isComplete, isComplete
	for _, info := range ranges {
		if info.Leader == 0 || !info.Descriptor.HasQuorum(func(member keyspace.Replica) bool { return isLive[member.NodeID] }) {
			index.common.IsCurrent = false
		}
		descriptor := keyspace.Descriptor{ID: info.Descriptor.ID, Replicas: info.Descriptor.Replicas}
		for _, member := range descriptor.Replicas {
			index.descriptors[member.NodeID] = append(index.descriptors[member.NodeID], descriptor)
			if info.Leader == 0 {
				index.leaderlessCounts[member.NodeID]++
			}
		}
		if info.Leader == 0 {
			index.leaderlessCount++
		}
	}
	return index
}

func (i *membershipIndex) getMembership(nodeID keyspace.NodeID) Membership {
	membership := i.common
	membership.Descriptors = i.descriptors[nodeID]
	membership.IsComplete = membership.IsComplete && i.leaderlessCounts[nodeID] == i.leaderlessCount
	return membership
}

// MembershipSurveyor serves SurveyMembership.
type MembershipSurveyor struct {
	survey *sched.SharedCall[*membershipIndex]
}

// NewMembershipSurveyor returns a surveyor whose surveys each take at most timeout.
func NewMembershipSurveyor(r *router.Router, timeout time.Duration) *MembershipSurveyor {
	scheduler := r.GetScheduler()
	return &MembershipSurveyor{sched.NewSharedCall(scheduler, func() (*membershipIndex, error) {
		status, err := GetStatus(r, scheduler.Now().Add(timeout))
		if err != nil {
			return nil, err
		}
		return newMembershipIndex(status), nil
	})}
}

// SurveyMembership waits for the survey in progress, if any, and then for one that it shares with concurrent calls.
func (s *MembershipSurveyor) SurveyMembership(nodeID keyspace.NodeID) (Membership, error) {
	index, err := s.survey.GetResult()
	if err != nil {
		return Membership{}, err
	}
	return index.getMembership(nodeID), nil
}

// IsAnyNodeReachable reports whether one of nodeIDs answers within the time that a survey allows it.
func IsAnyNodeReachable(r *router.Router, nodeIDs []keyspace.NodeID) bool {
	hasAnswered := make([]bool, len(nodeIDs))
	_ = sched.RunParallel(r.GetScheduler(), len(nodeIDs), len(nodeIDs), func(index int) error {
		_, err := router.CallNode(r, control.DescribeNode, nodeIDs[index], control.DescribeNodeRequest{}, r.GetScheduler().Now().Add(nodeTimeout))
		hasAnswered[index] = err == nil
		return nil
	})
	return slices.Contains(hasAnswered, true)
}
