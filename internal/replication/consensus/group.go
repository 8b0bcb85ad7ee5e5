// Package consensus is the Raft core of one range. It does no I/O and has no clock or randomness: its owner decides when to campaign and when to send heartbeats.
package consensus

import "github.com/curlew-grid/tierkv/internal/base/keyspace"

// Position identifies a log entry.
type Position struct {
	Index keyspace.LogIndex `cbor:"1,keyasint"`
	Term  keyspace.Term     `cbor:"2,keyasint"`
}

// Entry is a log entry. Data is empty in the entry that a new leader appends.
type Entry struct {
	Index              keyspace.LogIndex
	Term               keyspace.Term
	IsMembershipChange bool
	Data               []byte
}

// HardState must be durable before the messages that depend on it are sent.
type HardState struct {
	Term   keyspace.Term      `cbor:"1,keyasint"`
	Vote   keyspace.ReplicaID `cbor:"2,keyasint"`
	Commit keyspace.LogIndex  `cbor:"3,keyasint"`
}

// MessageKind is the type of a Message.
type MessageKind uint8

// The owner of a Group handles MessageQueryLeader and MessageNotLeader itself; a Group neither sends nor receives them.
const (
	MessageAppend MessageKind = iota + 1
	MessageAppendResponse
	MessageHeartbeat
	MessageHeartbeatResponse
	MessagePreVote
	MessagePreVoteResponse
	MessageVote
	MessageVoteResponse
	MessageTimeoutNow
	MessageQueryLeader
	MessageNotLeader
)

// Message passes between two replicas of a range.
type Message struct {
	Kind     MessageKind
	From, To keyspace.ReplicaID
	Term     keyspace.Term
	// Index and LogTerm give the entry before Entries in an append, and the last entry in a vote request.
	Index   keyspace.LogIndex
	LogTerm keyspace.Term
	// Commit is the sender's commit index, in responses and pre-votes too.
	Commit     keyspace.LogIndex
	IsRejected bool
	RejectHint keyspace.LogIndex
	// Context is the core's own: a read round in heartbeats, the transfer flag in vote requests, the term of Commit in pre-votes,
	// the conflict flag in rejections of appends.
	Context uint64
	Entries []Entry
}

// Role is a replica's current part in the protocol. Learners are followers.
type Role uint8

// RoleCandidate includes the pre-vote phase.
const (
	RoleFollower Role = iota
	RoleCandidate
	RoleLeader
)

// Status is a Group's state. Reading it is cheap and does not allocate.
type Status struct {
	HardState
	Role   Role
	Leader keyspace.ReplicaID
	// CompactedIndex is the last index that is no longer in the log.
	CompactedIndex keyspace.LogIndex
	LastIndex      keyspace.LogIndex
	// IsTransferring is set while a leader is handing over, and refuses proposals.
	IsTransferring bool
}

// Progress is what a leader knows of one member in its current term.
type Progress struct {
	Match  keyspace.LogIndex
	Commit keyspace.LogIndex
}

// ReadState says that the reads of a round may be served once Index is applied.
type ReadState struct {
	Round uint64
	Index keyspace.LogIndex
}

// Output is the work that a Group hands to its owner. TakeOutput reuses its slices. Entries inside it, with their data, stay valid until the next call on the Group.
type Output struct {
	// If MustPersist is set, the owner writes HardState and Entries atomically, after all earlier writes; Entries replace the log from their first index on.
	// A change of the commit index alone does not set MustPersist.
	MustPersist bool
	HardState   HardState
	Entries     []Entry
	// PackedAppends and then Messages may be sent at once.
	PackedAppends []PackedAppend
	Messages      []Message
	// SyncedMessages may be sent only when the write of this Output and of all earlier ones is synced. They carry no entries.
	SyncedMessages []Message
	// SyncToken, if not zero, goes to MarkSynced at that same moment. Tokens increase.
	SyncToken uint64
	Reads     []ReadState
	// SnapshotTargets need entries that are compacted. Each is named once, and again only after ReportSnapshot or a new term.
	SnapshotTargets []keyspace.ReplicaID
}

// Config is a Group's recovered state.
type Config struct {
	ID keyspace.ReplicaID
	// Members is the configuration as of Applied. It is empty for a replica without data, which votes and rejects appends that do not start at index 1.
	// It lacks ID for a replica that applied its own removal.
	Members []keyspace.Replica
	// Applied is the last applied entry; the log is compacted up to it. A lower HardState.Commit is raised to it.
	Applied   Position
	HardState HardState
	// Entries follow Applied without a gap, and are durable.
	Entries []Entry
	// OwnsEntries makes the group take over the memory of Entries instead of copying it, which after a restart is hundreds of megabytes in all.
	OwnsEntries bool
	// Pool, if set, supplies the memory of entries' data and gets it back when they are compacted.
	Pool *BufferPool
	// Stage is required if the owner stages entries.
	Stage EntryStage
}

// Group is one replica's Raft state machine, with pre-vote, joint configurations, learners, leader transfer and ReadIndex.
// It keeps the retained log in memory. It is not thread-safe.
//
// A follower that knows a leader ignores vote and pre-vote requests, other than a transfer's, until ForgetLeader.
// A leader ignores them too.
//
// A new commit index reaches followers with the next append or heartbeat. Only a membership change has its commit announced at once.
//
// Snapshots bypass the core: the receiver's owner builds a new Group with the old term and vote. The owner refuses a snapshot at or below
// the commit index, and keeps the entries after the snapshot if the log contains its position, since the replica may have acknowledged them.
type Group interface {
	// Step handles a message. It keeps no reference to message or its entries. It ignores a message that it cannot use.
	Step(message *Message)
	// Propose appends an entry if this replica leads and is not transferring. The log then owns data.
	Propose(data []byte) (Position, bool)
	// ProposeMembership is Propose for an entry that may change the members to target in one legal step.
	// It also fails while another such entry, or any entry of an earlier term, is unapplied.
	ProposeMembership(target []keyspace.Replica, data []byte) (Position, bool)
	// RequestRead starts a ReadIndex round on a leader; rounds increase. Its ReadState comes only after an entry of this term has committed,
	// and never if leadership is lost first. SendHeartbeats repeats its messages.
	RequestRead(round uint64)

	// Campaign starts a pre-vote, if this replica is a voter that does not lead and has applied all committed membership changes.
	Campaign()
	// ForgetLeader makes a follower grant votes at once.
	ForgetLeader()
	// SendHeartbeats makes a leader send heartbeats, whose responses restart lost appends. It never makes the leader step down.
	SendHeartbeats()
	// StepDown makes a leader a follower without a leader, in the same term. That also ends a transfer.
	StepDown()
	// TransferLeadership hands over to a voter once that voter has the whole log.
	TransferLeadership(to keyspace.ReplicaID)
	// ReportUnreachable makes a leader stop streaming entries to a member until it responds again.
	ReportUnreachable(to keyspace.ReplicaID)
	// ReportSnapshot ends the transfer to a SnapshotTarget. On success the member has at least the index that was compacted when it was named.
	ReportSnapshot(to keyspace.ReplicaID, isSuccess bool)

	// TakeOutput fills output with all pending work. The owner calls it after any other mutating call; one call drains everything.
	TakeOutput(output *Output)
	// MarkSynced reports that the writes up to the Output with this SyncToken are durable.
	MarkSynced(token uint64)
	// MarkCommitted raises the commit index to an entry of the log that the owner knows to be committed. It sends nothing and implies no leader.
	// A candidate becomes a follower; a leader ignores the call.
	MarkCommitted(index keyspace.LogIndex)
	// GetNextCommitted returns the entry after the last applied one, if it is committed and was handed out by TakeOutput.
	// It returns the same entry until MarkApplied, so the owner can pause.
	GetNextCommitted() (Entry, bool)
	// MarkApplied acknowledges that entry. members is the new configuration if the entry changed it, else nil. A leader that is no longer a voter steps down.
	MarkApplied(members []keyspace.Replica)

	// CompactLog drops the entries up to index, at most the applied index, except for part of a packed block. A lower index than before does nothing.
	CompactLog(index keyspace.LogIndex)
	// GetTerm returns the term of the entry at index, from the last compacted one to LastIndex.
	GetTerm(index keyspace.LogIndex) (keyspace.Term, bool)
	// GetPersisted returns the hard state and the entries after index, at least the applied index, as of the last TakeOutput. The slice is the caller's, and its data stays valid.
	GetPersisted(index keyspace.LogIndex) (HardState, []Entry)
	GetStatus() Status
	// GetProgress returns a leader's view of a member, itself included. It does not allocate.
	GetProgress(id keyspace.ReplicaID) Progress
}
