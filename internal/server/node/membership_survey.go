package node

import (
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// minSharedSurveyNodeCount is the smallest cluster in which one node surveys for all. In a smaller one, that saves too little for its delay.
	minSharedSurveyNodeCount = 6
	// maxSharedSurveyFailureCount is the number of consecutive failures after which a node surveys for itself.
	// An overload causes single failures on all nodes at once, and their own surveys would add to it.
	maxSharedSurveyFailureCount = 2
)

var errSurveyorIsPartitioned = errors.New("the surveying node has not reached a node that this one reaches")

// membershipSource supplies the surveys by which a node checks its disk. It is for one task.
type membershipSource struct {
	node         *Node
	member       *member
	failureCount int
}

// surveyMembership returns the result of a survey that began during the call, and that lacks no node which this one reaches.
func (s *membershipSource) surveyMembership() (admin.Membership, error) {
	m := s.member
	var nodeIDs []keyspace.NodeID
	for _, node := range m.GetSystemState().Nodes {
		if node.HasAddress() {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	surveyorIndex := slices.IndexFunc(nodeIDs, m.GetPeers().IsAlive)
	if len(nodeIDs) < minSharedSurveyNodeCount || surveyorIndex < 0 || nodeIDs[surveyorIndex] == m.NodeID {
		return m.surveyor.SurveyMembership(m.NodeID)
	}
	membership, err := s.requestSharedSurvey(nodeIDs[surveyorIndex], nodeIDs)
	if err == nil {
		s.failureCount = 0
		return membership, nil
	}
	if s.failureCount++; s.failureCount >= maxSharedSurveyFailureCount {
		return m.surveyor.SurveyMembership(m.NodeID)
	}
	return admin.Membership{}, err
}

func (s *membershipSource) requestSharedSurvey(surveyorID keyspace.NodeID, knownNodes []keyspace.NodeID) (admin.Membership, error) {
	m, r := s.member, s.node.router
	membership, err := router.CallNode(r, admin.SurveyMembership, surveyorID, m.NodeID, s.node.getDeadline(2*surveyTimeout))
	if err != nil {
		return membership, err
	}
	missedNodes := slices.DeleteFunc(slices.Concat(knownNodes, membership.AbsentNodes), func(nodeID keyspace.NodeID) bool {
		return slices.Contains(membership.LiveNodes, nodeID) || !m.GetPeers().IsAlive(nodeID)
	})
	if slices.Sort(missedNodes); admin.IsAnyNodeReachable(r, slices.Compact(missedNodes)) {
		return membership, errSurveyorIsPartitioned
	}
	return membership, nil
}
