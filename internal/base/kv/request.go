// Package kv defines the requests and responses that clients and nodes exchange.
package kv

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Size limits of user data.
const (
	MaxKeySize   = 4096
	MaxValueSize = 4 << 20
	// MaxBatchCount bounds the keys of a batch get or batch write, and MaxBatchSize its keys and values.
	MaxBatchCount = 10_000
	MaxBatchSize  = 32 << 20
)

// OperationID identifies one write across all its attempts.
type OperationID struct {
	Client   uint64 // random
	Sequence uint64
}

// DeduplicationTime is server time in Unix milliseconds. A write keeps one DeduplicationTime across all attempts with one OperationID.
type DeduplicationTime int64

// NewDeduplicationTime converts a time to a DeduplicationTime.
func NewDeduplicationTime(t time.Time) DeduplicationTime { return DeduplicationTime(t.UnixMilli()) }

// Kind selects what a Request does.
type Kind uint8

// A range method runs on the leader of the range that owns Request.Key; a node method runs on the node that receives it.
const (
	KindGet Kind = iota + 1
	KindPut
	KindDelete
	KindScan
	KindRangeMethod
	KindNodeMethod
	// KindDeleteRange erases [Key, End). Its condition is that one range owns the whole span and, unless Epoch is zero, has that epoch.
	KindDeleteRange
	// KindAtomic applies the mutations in Value together; NewAtomicRequest builds it. Key is that of the first mutation.
	// Condition is one of theirs, and is a newest-wins condition only if they have no other kind.
	KindAtomic
)

// IsWrite reports whether the kind is deduplicated by OperationID.
func (k Kind) IsWrite() bool {
	return k == KindPut || k == KindDelete || k == KindDeleteRange || k == KindAtomic
}

// Request is one operation. Its slices must not change until its Call completes.
type Request struct {
	Kind Kind
	// BypassedLeader is the leader in the sender's route, if that node is unreachable or denies that it leads.
	// A follower of it relays the request. A new leader adds its route to the response.
	BypassedLeader keyspace.NodeID
	// RangeID is the range that the sender expects to own the key. A node answers StatusWrongRange if it is wrong or zero.
	RangeID keyspace.RangeID
	// Key is the operation's key, or the inclusive lower bound of a scan or range deletion.
	Key []byte
	// Value is a put's value or a method's encoded request.
	Value []byte

	ID                OperationID       // writes
	DeduplicationTime DeduplicationTime // writes
	// Deadline, unless it is zero, is the time of the receiving node's clock from which it refuses a write. Only FrameContext encodes it.
	Deadline DeduplicationTime
	Expected []byte // writes with ConditionEquals
	// Authorization is set on a user's write or range method by the node that authenticated the user. A router omits it for a node that lacks support.
	Authorization *Authorization
	Condition     Condition // writes
	// IsAmbiguous is set by the router on a write of which an earlier attempt may have taken effect, so that a refusal would not be a result.
	IsAmbiguous bool
	// IsCountedDelete marks a delete whose ConditionPresent only reports whether the key was present, as for a Redis DEL.
	// An open import honours it either way. A router clears it for a node that lacks support.
	IsCountedDelete bool

	// AvoidsBucket makes a get that would wait for the bucket fail with NeedsBucketResponse. A router clears it for a node that lacks support.
	// A router also sets it in the attempts of a conditional write, until one gets that response.
	AvoidsBucket bool

	End       []byte // scans and range deletions: the exclusive upper bound; empty means none
	Limit     int    // scans: the most entries to return; zero means one full page
	IsReverse bool   // scans
	// MaxPageSize, unless it is zero, lets a scan's page be packed, and bounds its keys and values after the first entry.
	// A router clears it for a node that lacks support.
	MaxPageSize uint32

	Epoch keyspace.Epoch // range deletions

	Method string // methods
	// ClusterID and NodeID, when not zero, make any other node refuse a method.
	ClusterID keyspace.ClusterID
	NodeID    keyspace.NodeID
}

// GetSpan returns the keys of a scan or range deletion.
func (r *Request) GetSpan() keyspace.Span {
	return keyspace.Span{Start: keyspace.Key(r.Key), End: keyspace.Key(r.End)}
}

// IsOwnedBy reports whether the range with the given span must serve the request. A reverse scan starts in the range that holds the keys just below End.
func (r *Request) IsOwnedBy(span keyspace.Span) bool {
	if r.Kind != KindScan || !r.IsReverse {
		return span.Contains(r.Key)
	}
	if len(r.End) == 0 {
		return span.End == ""
	}
	return string(span.Start) < string(r.End) && (span.End == "" || string(r.End) <= string(span.End))
}

// Call is a Request in progress.
type Call struct {
	Request
	Response Response
	// Completer is told exactly once, on any task, that Response is set. The handler does not touch the Call afterwards.
	Completer Completer
	// Tag is for the submitter's own use.
	Tag uint64
	// Memory, unless it is nil, bounds the memory of a get or scan.
	Memory ResponseMemory
	// Batch, unless it is nil, has the puts for which the call stands.
	Batch  *PutBatch
	Timing CallTiming
}

// ResponseMemory is one read's share of a node's memory.
type ResponseMemory interface {
	// Reserve precedes a read of size bytes, from the bucket if isCold is set. It never blocks. After false, the
	// handler answers with what it has or with StatusRetry.
	Reserve(size int, isCold bool) bool
	// IsAbandoned reports whether the caller's connection has closed, so that nobody will get the response.
	IsAbandoned() bool
	// Release is for the submitter.
	Release()
}

// Completer receives finished calls.
type Completer interface {
	// CompleteCall must not block or submit calls on the calling task: a worker calls it while holding its lock.
	CompleteCall(call *Call)
}

// RunCompleter is a Completer that finishes consecutive calls more cheaply together.
type RunCompleter interface {
	// CompleteRun is CompleteCall for calls[0], whose Completer it is, and any number of the next calls. It returns their count.
	CompleteRun(calls []*Call) int
}

// CompleteCalls tells the Completers of calls, in order, that each Response is set.
func CompleteCalls(calls []*Call) {
	for len(calls) > 0 {
		count := 1
		if completer, canBatch := calls[0].Completer.(RunCompleter); canBatch {
			count = completer.CompleteRun(calls)
		} else {
			calls[0].Completer.CompleteCall(calls[0])
		}
		calls = calls[count:]
	}
}

// CompleterFunc adapts a function to Completer.
type CompleterFunc func(call *Call)

// CompleteCall implements Completer.
func (f CompleterFunc) CompleteCall(call *Call) { f(call) }

// Complete sets the call's response and tells its Completer.
func (c *Call) Complete(response Response) {
	c.Response = response
	c.Completer.CompleteCall(c)
}

// Handler serves calls. A node serves them from its own replicas and never retries; that is a router's job.
type Handler interface {
	// Submit never blocks, and may overwrite the slice but does not keep it. It may complete calls before it returns.
	Submit(calls []*Call)
}
