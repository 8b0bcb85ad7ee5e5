package kv

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// The four rules that each method declares. No zero value is valid, and each exemption has its reason.

// Rights says who may call a method, besides nodes. Package access enforces it.
type Rights uint8

const (
	// ForNodes admits no user.
	ForNodes Rights = iota + 1
	// ForClusterAdmin needs the admin right on all keys.
	ForClusterAdmin
	// ForKeyAdmin needs the admin right on the routing key of a range method.
	ForKeyAdmin
	// ForSpanAdmin needs the admin right on the span that the request has under the CBOR key 1.
	ForSpanAdmin
	// ForSpanReader needs the read right on that span.
	ForSpanReader
	// ForUsers admits any authenticated user.
	ForUsers
)

func (r Rights) validate(request reflect.Type) error {
	if r < ForNodes || r > ForUsers {
		return errors.New("it has no rights")
	}
	if (r == ForSpanAdmin || r == ForSpanReader) && !hasSpanField(request) {
		return fmt.Errorf("its rights are on a span, but %s has none under the CBOR key 1", request)
	}
	return nil
}

// Audit says what a user's call adds to the audit log. A denied call is always recorded. Package audit enforces it.
type Audit struct {
	describe func(request []byte) (arguments string, isRecorded bool)
	// requestType is nil unless describe decodes the request.
	requestType reflect.Type
}

// AuditName records the method's name and routing key, but no argument, since those may hold users' values.
var AuditName = Audit{describe: func([]byte) (string, bool) { return "", true }}

// AuditArguments also records the result of format, which must hold no value or secret.
func AuditArguments[Request any](format func(Request) string) Audit {
	return AuditSome(func(request Request) (string, bool) { return format(request), true })
}

// AuditSome is AuditArguments for a method of which only some calls are administrative changes.
func AuditSome[Request any](describe func(Request) (arguments string, isRecorded bool)) Audit {
	return Audit{requestType: reflect.TypeFor[Request](), describe: func(data []byte) (string, bool) {
		var request Request
		if codec.Unmarshal(data, &request) != nil {
			return "invalid", true
		}
		return describe(request)
	}}
}

// FormatFields is a format for AuditArguments that shows all of a request.
func FormatFields[Request any](request Request) string { return fmt.Sprintf("%+v", request) }

// NoAudit exempts a method. reason says why a call is no administrative change.
func NoAudit(reason string) Audit {
	if reason == "" {
		return Audit{}
	}
	return Audit{describe: func([]byte) (string, bool) { return "", false }}
}

// DescribeCall takes the encoded request.
func (a Audit) DescribeCall(request []byte) (arguments string, isRecorded bool) {
	return a.describe(request)
}

func (a Audit) validate(request reflect.Type) error {
	if a.describe == nil {
		return errors.New("it has neither an audit record nor a reason for having none")
	}
	if a.requestType != nil && a.requestType != request {
		return fmt.Errorf("its audit record describes %s, expected %s", a.requestType, request)
	}
	return nil
}

// Fence says what keeps a delayed attempt from undoing a later command (I17). A router abandons and repeats attempts,
// so any can arrive after its call has returned.
type Fence struct {
	hasTicket bool
	fieldPath string
	exemption string
}

// TicketedRequest is the request of a method with FenceByTicket. Package fencing has the implementation.
type TicketedRequest interface {
	// CheckTicket fails if the request has no ticket.
	CheckTicket() error
}

// FenceByTicket is for an operator's change of the system state. No request without a ticket reaches the handler.
var FenceByTicket = Fence{hasTicket: true}

// FenceByField names the field of the request, such as "Restore.Sequence", that holds a version or identity which the
// caller has read. The handler, or the apply of its command, must have no effect once that is obsolete.
func FenceByField(path string) Fence { return Fence{fieldPath: path} }

// NoFence exempts a method. reason says why an attempt is harmless at any later time.
func NoFence(reason string) Fence { return Fence{exemption: reason} }

// HasTicket reports whether the fence is FenceByTicket.
func (f Fence) HasTicket() bool { return f.hasTicket }

func (f Fence) validate(request reflect.Type) error {
	switch {
	case f == Fence{}:
		return errors.New("it has neither a fence nor a reason for having none")
	case f.hasTicket != request.Implements(reflect.TypeFor[TicketedRequest]()):
		return fmt.Errorf("FenceByTicket and a fencing.Request need each other, and the request is %s", request)
	case f.fieldPath != "" && !hasField(request, f.fieldPath):
		return fmt.Errorf("its fence is the field %s, which %s lacks", f.fieldPath, request)
	}
	return nil
}

// Memory says what bounds the memory of a method's responses. Requests always count in the node's budget.
type Memory struct {
	isValues, isMetadata bool
	exemption            string
}

var (
	// ValueMemory counts each response in the budget for responses, like that of a get, until it has left the node.
	// A call that finds no room is run again, so the method must be a query. Its caller's rights are checked again last.
	ValueMemory = Memory{isValues: true}
	// MetadataMemory is for a response without values or stored data, which the stream's limit on calls bounds.
	MetadataMemory = Memory{isMetadata: true}
)

// OwnMemoryLimit exempts a method whose responses hold bytes. reason names the limits on their size and number.
func OwnMemoryLimit(reason string) Memory { return Memory{exemption: reason} }

func (m Memory) validate(response reflect.Type, isReadOnly bool) error {
	const maxDepth = 3
	switch {
	case m == Memory{}:
		return errors.New("it has neither a memory budget nor a reason for having none")
	case m.isValues && !isReadOnly:
		return errors.New("only a query can have ValueMemory")
	case m.isMetadata && holdsBytes(response, maxDepth):
		return fmt.Errorf("%s holds bytes, so it needs ValueMemory or OwnMemoryLimit", response)
	}
	return nil
}
