// Package votebound computes the floor of a restarted replica from its peers' answers: the consensus.VoteLowerBound that
// covers every vote and acknowledgement that a rollback of its disk may have erased (I11). It does no I/O.
package votebound

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// ReplicaEvidence is what one peer's replica says about its range.
type ReplicaEvidence struct {
	Floor consensus.VoteLowerBound `cbor:"1,keyasint"`
	// ConfigVersion and Members are those of the applied descriptor, or zero in a replica without data.
	ConfigVersion keyspace.ConfigVersion `cbor:"2,keyasint,omitempty"`
	Members       []keyspace.Replica     `cbor:"3,keyasint,omitempty"`
	// IsComplete is set if the replica has data, is confirmed and has reached its own floor, so that no rollback has shortened its log.
	IsComplete bool `cbor:"4,keyasint,omitempty"`
	// PendingJointVersion is the version of a joint configuration that the log holds and the replica has not applied, or zero.
	PendingJointVersion keyspace.ConfigVersion `cbor:"5,keyasint,omitempty"`
	// LastVote is nil if Members is empty or lacks a committed change, and from earlier releases.
	LastVote *consensus.Vote `cbor:"6,keyasint,omitempty"`
	// MaxDemotedID is that of the applied state. It is zero for a demotion of cluster version 3.
	MaxDemotedID keyspace.ReplicaID `cbor:"7,keyasint,omitempty"`
}

// HasMemberOnNode reports whether one of Members is on nodeID.
func (e ReplicaEvidence) HasMemberOnNode(nodeID keyspace.NodeID) bool {
	return slices.ContainsFunc(e.Members, func(member keyspace.Replica) bool { return member.NodeID == nodeID })
}

// PeerEvidence is one peer's answer, given after it had stopped counting the acknowledgements of this node's earlier boots.
type PeerEvidence struct {
	NodeID     keyspace.NodeID                         `cbor:"1,keyasint"`
	Replicas   map[keyspace.RangeID]ReplicaEvidence    `cbor:"2,keyasint"`
	Tombstones map[keyspace.RangeID]keyspace.ReplicaID `cbor:"3,keyasint"`
	// Packed replaces Replicas and Tombstones on the wire if the Request accepts that.
	Packed []byte `cbor:"4,keyasint,omitempty"`
	// PrecedingNodes had answered this boot before this answer was requested. It is not sent.
	PrecedingNodes []keyspace.NodeID `cbor:"-"`
}

// ComputeBound returns the floor of a range whose local descriptor may be empty.
// isSufficient is set if the answers cover all that the node has promised to the newest known members, so that the floor replaces any other.
// staleWitnesses is set if only new answers of those nodes are missing for that.
func ComputeBound(
	nodeID keyspace.NodeID, rangeID keyspace.RangeID, local keyspace.Descriptor, answers []PeerEvidence,
) (floor consensus.VoteLowerBound, isSufficient bool, staleWitnesses []keyspace.NodeID) {
	newest := local
	for _, answer := range answers {
		evidence := answer.Replicas[rangeID]
		if floor.Term = max(floor.Term, evidence.Floor.Term); evidence.ConfigVersion > newest.ConfigVersion {
			newest.ConfigVersion, newest.Replicas = evidence.ConfigVersion, evidence.Members
		}
	}
	isOutdated := !slices.Equal(newest.Replicas, local.Replicas)
	// Any sufficient set of witnesses will do, and the lowest floor leaves the most candidates.
	answers = slices.SortedStableFunc(slices.Values(answers), func(a, b PeerEvidence) int {
		return consensus.ComparePositions(a.Replicas[rangeID].Floor.Last, b.Replicas[rangeID].Floor.Last)
	})
	var witnesses, completeWitnesses []keyspace.NodeID
	meetsBothSides := func(complete []keyspace.NodeID) bool {
		return meetsEveryMajority(nodeID, newest.Replicas, keyspace.RoleOutgoing, witnesses, complete) &&
			meetsEveryMajority(nodeID, newest.Replicas, keyspace.RoleIncoming, witnesses, complete)
	}
	// A learner can lead only after the commit of its promotion, whose entry a witness then has.
	mayLearnerLead := slices.ContainsFunc(answers, func(answer PeerEvidence) bool {
		return answer.Replicas[rangeID].PendingJointVersion > newest.ConfigVersion
	}) || hasDemotedLearner(newest.Replicas, local.Replicas, rangeID, answers)
	var learners []keyspace.NodeID
	for _, answer := range answers {
		// A committed change lies between newest and this joint configuration. It may add a member that leads and that no answer names.
		if answer.Replicas[rangeID].PendingJointVersion > newest.ConfigVersion+1 {
			staleWitnesses = append(staleWitnesses, answer.NodeID)
		}
		if answer.Replicas[rangeID].IsComplete {
			completeWitnesses = append(completeWitnesses, answer.NodeID)
		}
		if member, _ := newest.FindReplicaOnNode(answer.NodeID); mayLearnerLead && member.Role == keyspace.RoleLearner {
			learners = append(learners, answer.NodeID)
		}
	}
	areMembersKnown := len(staleWitnesses) == 0
	for _, answer := range answers {
		switch member, isMember := newest.FindReplicaOnNode(answer.NodeID); {
		case !isMember || member.Role == keyspace.RoleLearner:
		case member.ID < answer.Tombstones[rangeID]:
			isOutdated = true
		default:
			floor.Last, witnesses = answer.Replicas[rangeID].Floor.Last, append(witnesses, answer.NodeID)
			respondents := slices.Concat(witnesses, learners)
			needsLearners := mayLearnerLead && mayLearnerBeElected(&newest, rangeID, answers, witnesses)
			if areMembersKnown && meetsBothSides(completeWitnesses) && !mayCountEarlierBoot(nodeID, &newest, respondents, needsLearners) {
				if staleWitnesses = ListStaleWitnesses(nodeID, newest.Replicas, answers, respondents, completeWitnesses); len(staleWitnesses) == 0 {
					if mayCountEarlierBoot(nodeID, &newest, respondents, mayLearnerLead) {
						// An absent learner can use no forgotten acknowledgement, but may be a candidate with a forgotten vote.
						floor.Term++
					}
					return floor, true, nil
				}
			}
		}
	}
	if len(witnesses) > 0 && meetsBothSides(witnesses) {
		// These witnesses confirm the disk, but one of them may have been rolled back with it, or the absent voter may
		// count an earlier boot. An election in the later term, without this replica's vote, ends both risks.
		// The absent voter cannot be a candidate in a term after that one; see Replica.prepareForPreVote.
		return consensus.VoteLowerBound{Term: floor.Term + 1, Last: consensus.UnknownPosition}, false, staleWitnesses
	}
	// No other node could lead an only voter to its floor.
	isOnlyVoter := len(newest.Replicas) > 0 && !slices.ContainsFunc(newest.Replicas, func(member keyspace.Replica) bool {
		return member.Role != keyspace.RoleLearner && member.NodeID != nodeID
	})
	if isOutdated && !isOnlyVoter {
		// The voters that confirm the local descriptor need not have seen what the later members committed.
		floor = floor.Merge(ComputeUnknownBound(nodeID, rangeID, answers))
	}
	return floor, false, nil
}

// ComputeUnknownBound returns a floor that a sender of answers can end only after a further election, which lacks the vote of nodeID.
// In the term of its answer, it may be a leader that a forgotten vote of nodeID has deposed.
func ComputeUnknownBound(nodeID keyspace.NodeID, rangeID keyspace.RangeID, answers []PeerEvidence) consensus.VoteLowerBound {
	floor := consensus.VoteLowerBound{Last: consensus.UnknownPosition}
	for _, answer := range answers {
		if evidence := answer.Replicas[rangeID]; evidence.HasMemberOnNode(nodeID) {
			floor.Term = max(floor.Term, evidence.Floor.Term+1)
		}
	}
	return floor
}

// ListStaleWitnesses returns the witnesses whose answers were requested before an incomplete witness had answered.
// That one may have been rolled back too, after it committed or won an election with them and with nodeID's earlier boot.
func ListStaleWitnesses(nodeID keyspace.NodeID, members []keyspace.Replica, answers []PeerEvidence, witnesses, completeWitnesses []keyspace.NodeID) (staleWitnesses []keyspace.NodeID) {
	if !MayShareRollback(nodeID, members, keyspace.RoleOutgoing) && !MayShareRollback(nodeID, members, keyspace.RoleIncoming) {
		return nil
	}
	for _, answer := range answers {
		mayHaveCommittedLater := func(id keyspace.NodeID) bool {
			return id != answer.NodeID && !slices.Contains(completeWitnesses, id) && !slices.Contains(answer.PrecedingNodes, id)
		}
		if slices.Contains(witnesses, answer.NodeID) && slices.ContainsFunc(witnesses, mayHaveCommittedLater) {
			staleWitnesses = append(staleWitnesses, answer.NodeID)
		}
	}
	return staleWitnesses
}

// MayShareRollback reports whether a minority of one side's voters can include nodeID and another.
func MayShareRollback(nodeID keyspace.NodeID, members []keyspace.Replica, side keyspace.Role) bool {
	voterCount, isVoter := 0, false
	for _, member := range members {
		if member.Role == keyspace.RoleVoter || member.Role == side {
			voterCount++
			isVoter = isVoter || member.NodeID == nodeID
		}
	}
	return isVoter && countMaxRolledBackPeers(voterCount) > 0
}

// countMaxRolledBackPeers returns how many voters a minority has beside one.
func countMaxRolledBackPeers(voterCount int) int { return max((voterCount-1)/2-1, 0) }

// meetsEveryMajority tests one side of a joint configuration, since the range may have left it for that side alone.
// A side whose only voter is nodeID has no witness to wait for.
// Any minority can be rolled back, so beside nodeID, that many witnesses do not count unless they are in completeWitnesses.
func meetsEveryMajority(nodeID keyspace.NodeID, members []keyspace.Replica, side keyspace.Role, witnesses, completeWitnesses []keyspace.NodeID) bool {
	var voterCount, otherCount, incompleteCount int
	hasPeer := false
	for _, member := range members {
		if member.Role == keyspace.RoleVoter || member.Role == side {
			hasPeer = hasPeer || member.NodeID != nodeID
			if voterCount++; !slices.Contains(witnesses, member.NodeID) {
				otherCount++
			} else if !slices.Contains(completeWitnesses, member.NodeID) {
				incompleteCount++
			}
		}
	}
	return !hasPeer || otherCount+min(incompleteCount, countMaxRolledBackPeers(voterCount)) <= voterCount/2
}

// mayCountEarlierBoot reports whether a member outside respondents can hold an acknowledgement or a vote that nodeID has forgotten.
// A witness can complete that majority after its answer, and another majority may then have only nodeID in common with it.
// Neither the role of nodeID nor the voter count excludes that, since the two majorities can belong to different configurations.
func mayCountEarlierBoot(nodeID keyspace.NodeID, newest *keyspace.Descriptor, respondents []keyspace.NodeID, mayLearnerLead bool) bool {
	_, isMember := newest.FindReplicaOnNode(nodeID)
	return isMember && slices.ContainsFunc(newest.Replicas, func(member keyspace.Replica) bool {
		return member.NodeID != nodeID && (member.Role != keyspace.RoleLearner || mayLearnerLead) && !slices.Contains(respondents, member.NodeID)
	})
}

// hasDemotedLearner reports whether a learner in members was a voter. Until it learns of that commit, it can lead the joint configuration.
// IDs ascend and a move promotes all learners together, so a learner was a voter if any configuration has a voter with at least its ID.
func hasDemotedLearner(members, localMembers []keyspace.Replica, rangeID keyspace.RangeID, answers []PeerEvidence) bool {
	knownMembers := slices.Concat(members, localMembers)
	for _, answer := range answers {
		knownMembers = append(knownMembers, answer.Replicas[rangeID].Members...)
		knownMembers = append(knownMembers, keyspace.Replica{ID: answer.Replicas[rangeID].MaxDemotedID, Role: keyspace.RoleVoter})
		if vote := answer.Replicas[rangeID].LastVote; vote != nil {
			// Only a voter campaigns.
			knownMembers = append(knownMembers, keyspace.Replica{ID: vote.Candidate, Role: keyspace.RoleVoter})
		}
	}
	return slices.ContainsFunc(members, func(member keyspace.Replica) bool {
		return member.Role == keyspace.RoleLearner && slices.ContainsFunc(knownMembers, func(known keyspace.Replica) bool {
			return known.Role != keyspace.RoleLearner && known.ID >= member.ID
		})
	})
}

// mayLearnerBeElected reports whether a learner may have won a term whose appends one of witnesses still accepts.
// An acknowledgement of an earlier boot followed that election, so a witness had voted for the learner before its answer.
func mayLearnerBeElected(newest *keyspace.Descriptor, rangeID keyspace.RangeID, answers []PeerEvidence, witnesses []keyspace.NodeID) bool {
	// No witness has voted for a learner in termLimit or later.
	termLimit, minTerm := keyspace.Term(0), consensus.UnknownPosition.Term
	for _, answer := range answers {
		if !slices.Contains(witnesses, answer.NodeID) {
			continue
		}
		evidence := answer.Replicas[rangeID]
		vote := evidence.LastVote
		if vote == nil {
			return true
		}
		termLimit, minTerm = max(termLimit, vote.Term), min(minTerm, evidence.Floor.Term)
		if candidate, isMember := newest.FindReplica(vote.Candidate); vote.Candidate != 0 && (!isMember || candidate.Role == keyspace.RoleLearner) {
			termLimit = max(termLimit, vote.Term+1)
		}
	}
	return minTerm < termLimit
}
