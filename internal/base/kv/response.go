package kv

import (
	"errors"
	"fmt"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Status is the outcome of one attempt. Every status from StatusWrongRange to StatusFailed means that this attempt had no effect.
type Status uint8

const (
	// StatusOK means success.
	StatusOK Status = iota
	// StatusNotFound means that a get's key has no value.
	StatusNotFound
	// StatusConditionFailed means that a write's Condition did not hold.
	StatusConditionFailed
	// StatusWrongRange means that this node has no replica of Request.RangeID that owns the key. Response.Route is its best hint, if it has one.
	StatusWrongRange
	// StatusNotLeader means that another replica leads. Response.Route names it, or has a zero Leader during an election.
	StatusNotLeader
	// StatusRetry means a transient refusal: a frozen range, overload, a node that is starting or a failed cold read. Retry after a backoff.
	StatusRetry
	// StatusStampExpired means that the range does not accept Request.DeduplicationTime. Response.DeduplicationTime is one that it accepts.
	// A write may be sent again with a new ID and that stamp only if none of its earlier attempts can have taken effect.
	StatusStampExpired
	// StatusDiskLimit means that the leader or a majority of the replicas is at its disk limit.
	StatusDiskLimit
	// StatusInvalid means that the request is malformed.
	StatusInvalid
	// StatusFailed means a permanent failure, such as a missing object or a refused method.
	StatusFailed
	// StatusUnknown means that the attempt may yet take effect.
	StatusUnknown
	// StatusUnauthenticated means that the credentials of either side are missing or invalid. The attempt had no effect.
	StatusUnauthenticated
	// StatusDenied means that the user lacks a right that the request needs. The attempt had no effect.
	StatusDenied
)

var statusNames = [...]string{
	"ok", "not found", "condition failed", "wrong range", "not leader", "unavailable", "stamp expired", "disk limit reached", "invalid argument", "failed", "outcome unknown",
	"authentication failed", "permission denied",
}

// String returns the status in words.
func (s Status) String() string {
	if int(s) < len(statusNames) {
		return statusNames[s]
	}
	return fmt.Sprintf("status %d", uint8(s))
}

// Route is a hint: where a range was, and who led it in Term.
type Route struct {
	Descriptor keyspace.Descriptor `cbor:"1,keyasint"`
	Leader     keyspace.NodeID     `cbor:"2,keyasint,omitempty"`
	Term       keyspace.Term       `cbor:"3,keyasint,omitempty"`
}

// GetSpan implements rangewalk.Response.
func (r Route) GetSpan() keyspace.Span { return r.Descriptor.Span }

// Response is the result of one attempt.
type Response struct {
	Status Status
	// IsCold is set if a get searched cold data. It is for the serving node's metrics, and is not sent.
	IsCold bool
	// IsRelayed is set if another node served the call, and counts it in its own metrics. It is not sent.
	IsRelayed bool
	// IsRecyclable lets the submitter pass Value to bytepool.Recycle. It is not sent.
	IsRecyclable bool
	// Timing is for the log of slow requests. It is not sent.
	Timing ReadTiming
	// Value is a get's value, a method's encoded response, or a scan's page, which package scanpage reads.
	// It may alias engine memory and must not be modified.
	Value []byte
	// ResumeKey is set if a scan has more to read: the next request's Key, or its End if the scan is reversed.
	// In a get's NeedsBucketResponse, it identifies the object that the key needs.
	ResumeKey         []byte
	DeduplicationTime DeduplicationTime
	Route             *Route
	// Message explains a status other than OK.
	Message string
}

// NeedsBucketResponse answers a request with AvoidsBucket whose key is neither hot nor cached.
var NeedsBucketResponse = Response{Status: StatusRetry, Message: "the key needs a read from the bucket"}

// NeedsBucket reports whether r is NeedsBucketResponse.
func (r *Response) NeedsBucket() bool {
	return r.Status == StatusRetry && r.Message == NeedsBucketResponse.Message
}

// NoBucketMessage starts the refusal of a node method that another node may be able to serve.
const NoBucketMessage = "the node cannot read the bucket"

// OverloadedResponse refuses a request that its leader lacks the CPU time for. The request had no effect.
var OverloadedResponse = Response{Status: StatusRetry, Message: "the leader is overloaded"}

// IsOverloaded reports whether r is OverloadedResponse.
func (r *Response) IsOverloaded() bool {
	return r.Status == StatusRetry && r.Message == OverloadedResponse.Message
}

// DeletionLimitPrefix starts the refusal of a range deletion at a limit that only the bucket's return or an import's end lifts.
const DeletionLimitPrefix = "range deletions are at their limit until "

// IsAtDeletionLimit reports whether r is such a refusal, which a router does not retry.
func (r *Response) IsAtDeletionLimit() bool {
	return r.Status == StatusRetry && strings.HasPrefix(r.Message, DeletionLimitPrefix)
}

// Error is a status other than OK, with its explanation. A method handler returns one to choose its status; any other error is StatusFailed.
type Error struct {
	Status  Status
	Message string
}

// NewError returns an *Error with a formatted message.
func NewError(status Status, format string, arguments ...any) error {
	return &Error{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

// Error implements error.
func (e *Error) Error() string {
	if e.Message == "" {
		return e.Status.String()
	}
	return e.Status.String() + ": " + e.Message
}

// GetError returns nil for StatusOK, and an *Error for any other status.
func (r *Response) GetError() error {
	if r.Status == StatusOK {
		return nil
	}
	return &Error{Status: r.Status, Message: r.Message}
}

// NewErrorResponse converts a handler's error. One that carries no status is a permanent failure.
func NewErrorResponse(err error) Response {
	var statusError *Error
	switch {
	case !errors.As(err, &statusError):
		return Response{Status: StatusFailed, Message: err.Error()}
	case err.Error() == statusError.Error():
		return Response{Status: statusError.Status, Message: statusError.Message}
	default:
		return Response{Status: statusError.Status, Message: err.Error()}
	}
}

// GetStatus returns StatusOK for nil, the status of a wrapped *Error, and StatusFailed for any other error.
func GetStatus(err error) Status {
	if err == nil {
		return StatusOK
	}
	if statusError, isFound := errors.AsType[*Error](err); isFound {
		return statusError.Status
	}
	return StatusFailed
}
