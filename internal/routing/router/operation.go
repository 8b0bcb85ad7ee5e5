package router

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// Operation is a request with all its attempts. The submitter sets Request, Deadline and Completer; the router sets the request's
// RangeID, ID, DeduplicationTime and Deadline. Once it has completed, the router keeps no reference to it or to its slices, and it may be submitted again.
type Operation struct {
	// Request is sent to the leader that owns its key. A node method goes to Request.NodeID, or to any node if that is zero.
	Request kv.Request
	// Deadline ends the retries. A zero Deadline never passes. For a node's router, it also ends the time in which a leader accepts a write.
	Deadline time.Time
	// Renewal, unless nil, postpones Deadline after each result on the connection in whose queue the first attempt waits.
	// It does not apply within 30 s of a refusal for lack of CPU time.
	Renewal *DeadlineRenewal
	// SkipsBackoff makes the operation complete with its failure where it would wait for its next attempt.
	SkipsBackoff bool
	// FollowsDiskLimit makes the first refusal for the disk limit final, since the write before this one has already waited for space.
	FollowsDiskLimit bool
	// IsDeferrable lets the first attempt wait up to maxDeferralPeriod for others, or until SendDeferred. The router clears it.
	IsDeferrable bool
	// IsDeadlineEnforced makes leaders refuse a write after Deadline, as they do for every write of a node's router.
	IsDeadlineEnforced bool
	// Completer is told exactly once that Response is set.
	Completer Completer
	// Response has one of these statuses: OK, NotFound, ConditionFailed, Invalid, Failed, DiskLimit, Unauthenticated, Denied, Retry (unavailable) or Unknown.
	// Only after OK or Unknown can a write have taken effect. Its slices alias a frame that other responses share.
	Response kv.Response

	address     string // if set, the only node that may serve the operation; it need not be a member of the cluster
	isReadOnly  bool   // a method without effects
	isUrgent    bool   // see kv.Method
	isProbe     bool   // any response completes the operation
	isRelayed   bool   // one attempt on behalf of another router
	isCancelled atomic.Bool
	// isInterrupted is set before isCancelled if no timeout caused the cancellation.
	isInterrupted atomic.Bool
	attempts      attemptState
}

// attemptState belongs to the task or queue that holds the operation.
type attemptState struct {
	// isAmbiguous is set once an attempt may have taken effect without a response. Only resolveAmbiguity clears it (I10), and it fixes the write's ID and stamp.
	isAmbiguous bool
	// hasAcceptedStamp is set while Request.DeduplicationTime is one that the range offered.
	hasAcceptedStamp bool
	// mayWaitForBucket puts a conditional write in classColdConditional.
	mayWaitForBucket bool
	// hasPrediction is set once a throttle has predicted the send time.
	hasPrediction    bool
	redirectCount    uint8 // retries since the last backoff
	stallCount       uint8
	ambiguousCount   uint32        // attempts that have set isAmbiguous
	rotation         uint32        // selects among the nodes that are not the known leader
	routeTerm        keyspace.Term // of the route that chose the current attempt's node
	refusedBy        *connection   // of the previous attempt, if that node is not worth asking next
	refusal          *string       // the message of the last StatusRetry that had one
	lateOutcome      *lateOutcome  // nil until an attempt of a put or delete is abandoned on an open stream
	group            *retryGroup   // in which the operation has waited last, or nil
	firstFailureTime time.Time
	// diskLimitWait is the time from firstFailureTime until a refusal for the disk limit is final, or zero before the first one.
	diskLimitWait time.Duration
	// answerTime is how long before its deadline the operation must leave the queue for an overloaded node, or zero.
	answerTime time.Duration
}

func (a *attemptState) getDiskLimitEndTime() time.Time {
	return a.firstFailureTime.Add(a.diskLimitWait)
}

// hasPriority reports whether the operation passes a connection's queue: its deduplication window would end in a long one, or it has waited there already.
func (a *attemptState) hasPriority() bool { return a.isAmbiguous || !a.firstFailureTime.IsZero() }

// Completer receives finished operations.
type Completer interface {
	// CompleteOperation runs on a task of the router, or inside Submit. It must not block.
	CompleteOperation(operation *Operation)
}

// CompleterFunc adapts a function to Completer.
type CompleterFunc func(operation *Operation)

// CompleteOperation implements Completer.
func (f CompleterFunc) CompleteOperation(operation *Operation) { f(operation) }

func (o *Operation) isMethod() bool {
	return o.Request.Kind == kv.KindRangeMethod || o.Request.Kind == kv.KindNodeMethod
}

// isAddressed reports whether the operation names its node, and so needs no proof that the node belongs to the router's cluster.
func (o *Operation) isAddressed() bool { return o.address != "" || o.isProbe }

func (o *Operation) isExpired(now time.Time) bool {
	return o.isCancelled.Load() || !o.Deadline.IsZero() && !now.Before(o.Deadline)
}

// markAmbiguous records that the current attempt ended without a result.
func (o *Operation) markAmbiguous() {
	if o.Request.Kind.IsWrite() || o.isMethod() && !o.isReadOnly {
		o.attempts.isAmbiguous = true
		o.attempts.ambiguousCount++
	}
}

// recordFailure keeps the cause of a failed attempt, which abandon reports if no later attempt succeeds.
func (o *Operation) recordFailure(message string) {
	o.Response = kv.Response{Status: kv.StatusRetry, Message: message}
}

// complete delivers Response. A refusal never hides an earlier attempt of a write that may have taken effect.
func (o *Operation) complete() {
	if o.attempts.isAmbiguous && o.Request.Kind.IsWrite() && o.Response.Status > kv.StatusConditionFailed &&
		!o.adoptLateOutcome() {
		o.Response.Status = kv.StatusUnknown
	}
	o.attempts.refusedBy, o.attempts.group = nil, nil
	o.Completer.CompleteOperation(o)
}

// abandon completes an operation that has no final response, and names the last failure.
func (o *Operation) abandon(reason string) {
	last := o.Response
	o.Response = kv.Response{Status: kv.StatusRetry, Message: reason}
	switch {
	case last.Message != "":
		o.Response.Message += "; last attempt: " + last.Message
	case last.Status != kv.StatusOK:
		o.Response.Message += "; last attempt: " + last.Status.String()
	}
	if o.attempts.isAmbiguous {
		o.Response.Status = kv.StatusUnknown
	} else if last.Status == kv.StatusDiskLimit {
		o.Response = last
	}
	o.complete()
}
