package votebound

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// Bound holds the results of ComputeBound.
type Bound struct {
	Floor          consensus.VoteLowerBound
	IsSufficient   bool
	StaleWitnesses []keyspace.NodeID
	// ForcesElection is set if Floor is in a term after those of all answers.
	ForcesElection bool
}

// AnswerSet holds the latest answer of each peer, and caches the result of ComputeBound for each range.
//
// An answer affects a range only if it has a replica of it, or if its sender is a member in the local descriptor or in another answer.
// So the number of computations for a range depends on its members, and not on the number of peers. It is not safe for concurrent use.
type AnswerSet struct {
	nodeID keyspace.NodeID
	// answers are in the order of their arrival, and versions has the value of version at each arrival.
	answers  []PeerEvidence
	versions []int
	version  int
	// memberCounts counts, for each range, the answers that have a member on nodeID or may have one.
	memberCounts map[keyspace.RangeID]int
	bounds       map[keyspace.RangeID]*cachedBound
	// inputCount is the total number of answers that were passed to ComputeBound.
	inputCount int
}

type cachedBound struct {
	Bound
	localVersion keyspace.ConfigVersion
	localMembers []keyspace.Replica
	// inputNodes has the senders of the answers with a replica of the range, and the nodes of all known members.
	inputNodes []keyspace.NodeID
	// version is the last AnswerSet.version at which the bound is known to be current.
	version int
}

// NewAnswerSet returns an empty set for the floors of nodeID.
func NewAnswerSet(nodeID keyspace.NodeID) *AnswerSet {
	return &AnswerSet{nodeID: nodeID, memberCounts: map[keyspace.RangeID]int{}, bounds: map[keyspace.RangeID]*cachedBound{}}
}

// ListAnswers returns the answers in the order of their arrival. The slice is valid until the next StoreAnswer.
func (s *AnswerSet) ListAnswers() []PeerEvidence { return s.answers }

// StoreAnswer replaces the earlier answer of the same node, unless that was requested later. The caller must not modify answer afterwards.
func (s *AnswerSet) StoreAnswer(answer PeerEvidence) {
	if index := slices.IndexFunc(s.answers, func(kept PeerEvidence) bool { return kept.NodeID == answer.NodeID }); index >= 0 {
		if len(s.answers[index].PrecedingNodes) > len(answer.PrecedingNodes) {
			return
		}
		s.countMembers(s.answers[index], -1)
		s.answers, s.versions = slices.Delete(s.answers, index, index+1), slices.Delete(s.versions, index, index+1)
	}
	s.version++
	s.answers, s.versions = append(s.answers, answer), append(s.versions, s.version)
	s.countMembers(answer, 1)
}

func (s *AnswerSet) countMembers(answer PeerEvidence, increment int) {
	for rangeID, evidence := range answer.Replicas {
		if evidence.Members == nil || evidence.HasMemberOnNode(s.nodeID) {
			if s.memberCounts[rangeID] += increment; s.memberCounts[rangeID] == 0 {
				delete(s.memberCounts, rangeID)
			}
		}
	}
}

// AppendMemberRanges appends, in any order, the ranges in which an answer has a member on this node or may have one.
func (s *AnswerSet) AppendMemberRanges(rangeIDs []keyspace.RangeID) []keyspace.RangeID {
	for rangeID := range s.memberCounts {
		rangeIDs = append(rangeIDs, rangeID)
	}
	return rangeIDs
}

// GetBound returns the results of ComputeBound for all answers. The caller must not modify StaleWitnesses.
func (s *AnswerSet) GetBound(rangeID keyspace.RangeID, local keyspace.Descriptor) Bound {
	cached := s.bounds[rangeID]
	if cached == nil || cached.localVersion != local.ConfigVersion || !slices.Equal(cached.localMembers, local.Replicas) || s.hasNewInput(rangeID, cached) {
		cached = s.computeBound(rangeID, local)
		s.bounds[rangeID] = cached
	}
	cached.version = s.version
	return cached.Bound
}

func (s *AnswerSet) hasNewInput(rangeID keyspace.RangeID, cached *cachedBound) bool {
	for index := len(s.answers) - 1; index >= 0 && s.versions[index] > cached.version; index-- {
		if _, hasReplica := s.answers[index].Replicas[rangeID]; hasReplica || slices.Contains(cached.inputNodes, s.answers[index].NodeID) {
			return true
		}
	}
	return false
}

func (s *AnswerSet) computeBound(rangeID keyspace.RangeID, local keyspace.Descriptor) *cachedBound {
	cached := &cachedBound{localVersion: local.ConfigVersion, localMembers: local.Replicas, inputNodes: make([]keyspace.NodeID, 0, len(local.Replicas))}
	addInputNode := func(nodeID keyspace.NodeID) {
		if !slices.Contains(cached.inputNodes, nodeID) {
			cached.inputNodes = append(cached.inputNodes, nodeID)
		}
	}
	for _, member := range local.Replicas {
		addInputNode(member.NodeID)
	}
	var maxTerm keyspace.Term
	for index := range s.answers {
		if evidence, hasReplica := s.answers[index].Replicas[rangeID]; hasReplica {
			maxTerm = max(maxTerm, evidence.Floor.Term)
			addInputNode(s.answers[index].NodeID)
			for _, member := range evidence.Members {
				addInputNode(member.NodeID)
			}
		}
	}
	inputs := make([]PeerEvidence, 0, len(cached.inputNodes))
	for index := range s.answers {
		if slices.Contains(cached.inputNodes, s.answers[index].NodeID) {
			inputs = append(inputs, s.answers[index])
		}
	}
	s.inputCount += len(inputs)
	cached.Floor, cached.IsSufficient, cached.StaleWitnesses = ComputeBound(s.nodeID, rangeID, local, inputs)
	cached.ForcesElection = cached.Floor.Term > maxTerm
	return cached
}
