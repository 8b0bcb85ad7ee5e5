package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// Configuration is one version of a range's members.
type Configuration struct {
	Version keyspace.ConfigVersion `cbor:"1,keyasint"`
	Members []keyspace.Replica     `cbor:"2,keyasint"`
}

// mustAbstain reports whether the replica may count toward no election or commit, since an earlier copy of its disk
// could be confirmed and then form a quorum that lacks both (I13).
func (r *Replica) mustAbstain() bool {
	if !r.host.MayHaveStaleRecord() {
		return false
	}
	// A node that once lost power gets here for each write, so the result for the applied members is cached.
	if r.areMembersWitnessed && len(r.group.ListUnappliedMembershipChanges()) == 0 {
		return false
	}
	r.areMembersWitnessed = !r.hasConfiguration(r.host.HasQuorumWithoutWitness)
	return !r.areMembersWitnessed
}

// mustIgnoreCandidate is mustAbstain for the changes of voters that the last candidate has and this replica has missed.
// The copy could vote for one of the new voters in the same term.
func (r *Replica) mustIgnoreCandidate() bool {
	return r.host.MayHaveStaleRecord() && slices.ContainsFunc(r.candidateConfigurations, func(configuration Configuration) bool {
		isMissed := r.state == nil || configuration.Version > r.state.Descriptor.ConfigVersion
		return isMissed && r.host.HasQuorumWithoutWitness(configuration.Members)
	})
}

func (r *Replica) admitVoteRequest(configurations []Configuration) bool {
	r.candidateConfigurations = configurations
	return !r.mustIgnoreCandidate()
}

// IsAbstentionBlocking reports whether the replica abstains although the other live voters are no quorum, or elect no leader.
// A voter on a node that satisfies mayAbstain does not count.
func (r *Replica) IsAbstentionBlocking(mayAbstain func(keyspace.NodeID) bool) bool {
	if r.leader == 0 && r.mustIgnoreCandidate() {
		return true
	}
	return r.mustAbstain() && r.hasConfiguration(func(members []keyspace.Replica) bool {
		descriptor := keyspace.Descriptor{Replicas: members}
		return !descriptor.HasQuorum(func(member keyspace.Replica) bool {
			return member.ID != r.id && r.host.IsAlive(member.NodeID) && !mayAbstain(member.NodeID)
		})
	})
}

func (r *Replica) hasConfiguration(predicate func([]keyspace.Replica) bool) bool {
	return slices.ContainsFunc(r.listConfigurations(), func(configuration Configuration) bool { return predicate(configuration.Members) })
}

// listConfigurations returns the applied members and the later ones in the log, which another replica may have applied.
func (r *Replica) listConfigurations() []Configuration {
	configurations := []Configuration{{Members: r.group.GetMembers()}}
	if r.state != nil {
		configurations[0].Version = r.state.Descriptor.ConfigVersion
	}
	for _, entry := range r.group.ListUnappliedMembershipChanges() {
		command, err := rangestate.DecodeCommand(entry.Data)
		r.requireSuccess(err)
		configurations = append(configurations, Configuration{Version: command.ChangeReplicas.ConfigVersion + 1, Members: command.ChangeReplicas.Replicas})
	}
	return configurations
}

// applyAbstention returns what the replica may send instead of message, or nil.
// It still acknowledges committed entries, so that it catches up with a configuration in which it need not abstain.
func (r *Replica) applyAbstention(message *consensus.Message) *consensus.Message {
	isVote := message.Kind == consensus.MessagePreVoteResponse || message.Kind == consensus.MessageVoteResponse
	mayCommit := message.Kind == consensus.MessageAppendResponse && message.Index > message.Commit
	switch {
	case message.IsRejected || !isVote && !mayCommit || !r.mustAbstain():
		return message
	case isVote:
		return nil
	}
	limited := *message
	limited.Index = message.Commit
	return &limited
}
