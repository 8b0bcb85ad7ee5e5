package steady

// Cause is why a log was closed.
type Cause uint8

const (
	// CauseWrite is a put that the log could not take, as after a change of a member's health.
	CauseWrite Cause = iota
	// CauseRequest is any other request, or a get that arrived during the round of another.
	CauseRequest
	// CauseAppend is an append that did not continue a follower's log, or that could not be staged.
	CauseAppend
	// CauseMessage is a Raft message outside a frame, other than a heartbeat or its response.
	CauseMessage
	// CauseResponse is a follower's refusal of an append, or a response for other members.
	CauseResponse
	// CauseTask is a use of the replica by a background task, such as a flush.
	CauseTask
	// CauseNode is a change of a peer, or of the evidence for this node's disk.
	CauseNode
	// CauseIdle is a pause of the range's writes.
	CauseIdle
	// CauseStall is a frame or a read without a quorum's responses.
	CauseStall
	// CauseMerge is a merge after which the replica could not begin another steady state.
	CauseMerge
	// CauseCount is the number of causes.
	CauseCount
)

var causeNames = [CauseCount]string{
	"write", "request", "append", "message", "response", "task", "node", "idle", "stall", "merge",
}

func (c Cause) String() string { return causeNames[c] }

// Counts are the events of a Table since its host last cleared them.
type Counts struct {
	Entries int
	Closes  [CauseCount]int
}
