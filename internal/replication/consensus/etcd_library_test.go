package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// This file translates between this package's types and those of go.etcd.io/raft.

// transferContext is how the library marks the vote request of a leadership transfer.
const transferContext = "CampaignTransfer"

var libraryMessageTypes = [...]raftpb.MessageType{
	MessageAppend:            raftpb.MsgApp,
	MessageAppendResponse:    raftpb.MsgAppResp,
	MessageHeartbeat:         raftpb.MsgHeartbeat,
	MessageHeartbeatResponse: raftpb.MsgHeartbeatResp,
	MessagePreVote:           raftpb.MsgPreVote,
	MessagePreVoteResponse:   raftpb.MsgPreVoteResp,
	MessageVote:              raftpb.MsgVote,
	MessageVoteResponse:      raftpb.MsgVoteResp,
	MessageTimeoutNow:        raftpb.MsgTimeoutNow,
}

// convertToLibraryMessage allocates the message together with the scalars that it points to.
func convertToLibraryMessage(message *Message) *raftpb.Message {
	fields := &struct {
		message                                            raftpb.Message
		from, to, term, index, logTerm, commit, rejectHint uint64
		isRejected                                         bool
	}{
		from: uint64(message.From), to: uint64(message.To), term: uint64(message.Term), index: uint64(message.Index),
		logTerm: uint64(message.LogTerm), commit: uint64(message.Commit), rejectHint: uint64(message.RejectHint), isRejected: message.IsRejected,
	}
	result := &fields.message
	result.Type = &libraryMessageTypes[message.Kind]
	result.From, result.To, result.Term = &fields.from, &fields.to, &fields.term
	result.Index, result.LogTerm, result.Commit = &fields.index, &fields.logTerm, &fields.commit
	result.Reject, result.RejectHint = &fields.isRejected, &fields.rejectHint
	switch {
	case message.Kind == MessageAppend:
		result.Entries = convertToLibraryEntries(message.Entries)
	case message.Kind == MessageHeartbeat && message.Context != 0:
		result.Context = binary.LittleEndian.AppendUint64(nil, message.Context)
	case message.Kind == MessageVote && message.Context != 0:
		result.Context = []byte(transferContext)
	}
	return result
}

// convertFromLibraryMessage converts everything but the entries.
func convertFromLibraryMessage(message *raftpb.Message) Message {
	result := Message{
		Kind: MessageKind(slices.Index(libraryMessageTypes[:], message.GetType())),
		From: keyspace.ReplicaID(message.GetFrom()), To: keyspace.ReplicaID(message.GetTo()), Term: keyspace.Term(message.GetTerm()),
		Index: keyspace.LogIndex(message.GetIndex()), LogTerm: keyspace.Term(message.GetLogTerm()), Commit: keyspace.LogIndex(message.GetCommit()),
		IsRejected: message.GetReject(), RejectHint: keyspace.LogIndex(message.GetRejectHint()),
	}
	if context := message.GetContext(); string(context) == transferContext {
		result.Context = 1
	} else if len(context) > 0 {
		result.Context = binary.LittleEndian.Uint64(context)
	}
	return result
}

// membershipEntryType makes the library refuse to campaign while the entry is committed and unapplied.
// The library parses the data of such an entry only in a proposal, so proposals do not carry this type.
var membershipEntryType = raftpb.EntryConfChangeV2

func convertToLibraryEntries(entries []Entry) []*raftpb.Entry {
	if len(entries) == 0 {
		return nil
	}
	fields := make([]struct {
		entry       raftpb.Entry
		index, term uint64
	}, len(entries))
	result := make([]*raftpb.Entry, len(entries))
	for i, entry := range entries {
		target := &fields[i]
		target.index, target.term = uint64(entry.Index), uint64(entry.Term)
		target.entry.Index, target.entry.Term, target.entry.Data = &target.index, &target.term, entry.Data
		if entry.IsMembershipChange {
			target.entry.Type = &membershipEntryType
		}
		result[i] = &target.entry
	}
	return result
}

// listLibraryChanges returns the configuration changes that lead from current to target.
func listLibraryChanges(current, target []keyspace.Replica) []*raftpb.ConfChangeV2 {
	var changes []*raftpb.ConfChangeV2
	if isJoint(current) {
		changes = append(changes, &raftpb.ConfChangeV2{}) // the empty change leaves the joint configuration and demotes the outgoing voters
	}
	addSimpleChanges := func(changeType raftpb.ConfChangeType, ids, excludedIDs []uint64) {
		for _, id := range ids {
			if !slices.Contains(excludedIDs, id) {
				changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: &changeType, NodeId: &id}}})
			}
		}
	}
	addSimpleChanges(raftpb.ConfChangeAddNode, listVoters(target, keyspace.RoleOutgoing), listVoters(current, keyspace.RoleIncoming))
	addSimpleChanges(raftpb.ConfChangeAddLearnerNode, listMemberIDs(target, keyspace.RoleLearner), listMemberIDs(current, keyspace.RoleLearner, keyspace.RoleOutgoing))
	allRoles := []keyspace.Role{keyspace.RoleVoter, keyspace.RoleLearner, keyspace.RoleIncoming, keyspace.RoleOutgoing}
	addSimpleChanges(raftpb.ConfChangeRemoveNode, listMemberIDs(current, allRoles...), listMemberIDs(target, allRoles...))
	if isJoint(target) {
		enter := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
		for _, id := range listMemberIDs(target, keyspace.RoleIncoming) {
			enter.Changes = append(enter.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id})
		}
		for _, id := range listMemberIDs(target, keyspace.RoleOutgoing) {
			enter.Changes = append(enter.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: &id})
		}
		changes = append(changes, enter)
	}
	return changes
}

// libraryStorage presents a group's in-memory state as the library's stable storage.
type libraryStorage etcdGroup

func (s *libraryStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	configuration := &raftpb.ConfState{Voters: listVoters(s.members, keyspace.RoleIncoming), Learners: listMemberIDs(s.members, keyspace.RoleLearner)}
	if isJoint(s.members) {
		configuration.VotersOutgoing = listVoters(s.members, keyspace.RoleOutgoing)
		configuration.LearnersNext = listMemberIDs(s.members, keyspace.RoleOutgoing)
	}
	state := &raftpb.HardState{Term: new(uint64(s.state.Term)), Vote: new(uint64(s.state.Vote)), Commit: new(uint64(s.state.Commit))}
	return state, configuration, nil
}

func (s *libraryStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if keyspace.LogIndex(low) <= s.log.compacted.Index {
		return nil, raft.ErrCompacted
	}
	entries := s.log.getEntries(keyspace.LogIndex(low-1), keyspace.LogIndex(high-1))
	size := uint64(0)
	for i := range entries {
		if size += uint64(len(entries[i].Data)) + entryOverheadBytes; size > maxSize && i > 0 {
			entries = entries[:i]
			break
		}
	}
	return convertToLibraryEntries(entries), nil
}

func (s *libraryStorage) Term(index uint64) (uint64, error) {
	if term, isRetained := s.log.getTerm(keyspace.LogIndex(index)); isRetained {
		return uint64(term), nil
	}
	if keyspace.LogIndex(index) < s.log.compacted.Index {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s *libraryStorage) FirstIndex() (uint64, error) { return uint64(s.log.compacted.Index) + 1, nil }

func (s *libraryStorage) LastIndex() (uint64, error) { return uint64(s.log.getLastIndex()), nil }

// Snapshot returns only a position: the message that would carry it becomes a SnapshotTarget.
func (s *libraryStorage) Snapshot() (*raftpb.Snapshot, error) {
	compacted := s.log.compacted
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(compacted.Index)), Term: new(uint64(compacted.Term))}}, nil
}

// libraryLogger discards the library's per-group log lines and keeps its assertions.
type libraryLogger struct{}

func (libraryLogger) Debug(...any)                        {}
func (libraryLogger) Debugf(string, ...any)               {}
func (libraryLogger) Info(...any)                         {}
func (libraryLogger) Infof(string, ...any)                {}
func (libraryLogger) Warning(...any)                      {}
func (libraryLogger) Warningf(string, ...any)             {}
func (libraryLogger) Error(...any)                        {}
func (libraryLogger) Errorf(string, ...any)               {}
func (libraryLogger) Fatal(values ...any)                 { panic(fmt.Sprint(values...)) }
func (libraryLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
func (libraryLogger) Panic(values ...any)                 { panic(fmt.Sprint(values...)) }
func (libraryLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
