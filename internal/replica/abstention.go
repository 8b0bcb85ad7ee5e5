package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/rangestate"
)

// mustAbstain reports whether the replica may count toward no election or commit, since an earlier copy of its disk
// could be confirmed and then form a quorum that lacks both (I13).
func (r *Replica) mustAbstain() bool {
	return r.host.MayHaveStaleRecord() && r.hasConfiguration(r.host.HasQuorumWithoutWitness)
}

// IsAbstentionBlocking reports whether the replica abstains although the other live voters are no quorum.
func (r *Replica) IsAbstentionBlocking() bool {
	return r.mustAbstain() && r.hasConfiguration(func(members []keyspace.Replica) bool {
		descriptor := keyspace.Descriptor{Replicas: members}
		return !descriptor.HasQuorum(func(member keyspace.Replica) bool { return member.ID != r.id && r.host.IsAlive(member.NodeID) })
	})
}

// hasConfiguration tests the applied members and the later ones in the log, which another replica may have applied.
func (r *Replica) hasConfiguration(predicate func([]keyspace.Replica) bool) bool {
	return predicate(r.group.GetMembers()) || slices.ContainsFunc(r.group.ListUnappliedMembershipChanges(), func(entry consensus.Entry) bool {
		command, err := rangestate.DecodeCommand(entry.Data)
		r.requireSuccess(err)
		return predicate(command.ChangeReplicas.Replicas)
	})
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
