package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// Every error of this package matches exactly one of these with errors.Is. If a call ended because its context did, the error also matches the context's.
var (
	// ErrNotFound means that the key has no value.
	ErrNotFound = errors.New("tierkv: key not found")
	// ErrConditionFailed means that the condition of a write did not hold. The write had no effect.
	ErrConditionFailed = errors.New("tierkv: condition failed")
	// ErrInvalidArgument means that the request can never succeed. It had no effect.
	ErrInvalidArgument = errors.New("tierkv: invalid argument")
	// ErrUnavailable means that the cluster did not serve the request in time, or could not. It had no effect, so it is safe to repeat.
	ErrUnavailable = errors.New("tierkv: unavailable")
	// ErrDiskLimit means that the write's replicas are at their disk limit. It had no effect, and succeeds again once uploads free space.
	ErrDiskLimit = errors.New("tierkv: disk limit reached")
	// ErrUnauthenticated means that a node rejected the client's certificate or token, or the client a node's certificate. The request had no effect.
	ErrUnauthenticated = errors.New("tierkv: authentication failed")
	// ErrPermissionDenied means that the user lacks a right that the request needs. It had no effect.
	ErrPermissionDenied = errors.New("tierkv: permission denied")
	// ErrFeedGap means that some changes after a feed's cursor no longer exist. The consumer must start again from a new snapshot.
	ErrFeedGap = errors.New("tierkv: the feed has a gap")
	// ErrOutcomeUnknown means that the write may have taken effect, or may still do so.
	ErrOutcomeUnknown = errors.New("tierkv: outcome unknown")
)

// callError is one of the exported errors with its explanation.
type callError struct {
	message string
	causes  []error
}

func (e *callError) Error() string   { return e.message }
func (e *callError) Unwrap() []error { return e.causes }

func newInvalidArgumentError(cause error) error {
	return convertError(context.Background(), kv.NewError(kv.StatusInvalid, "%v", cause))
}

// convertError returns the exported form of a router's error, or nil.
func convertError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	class := ErrUnavailable
	switch kv.GetStatus(err) {
	case kv.StatusInvalid:
		class = ErrInvalidArgument
	case kv.StatusDiskLimit:
		class = ErrDiskLimit
	case kv.StatusUnknown:
		class = ErrOutcomeUnknown
	case kv.StatusUnauthenticated:
		class = ErrUnauthenticated
	case kv.StatusDenied:
		class = ErrPermissionDenied
	}
	converted := &callError{message: "tierkv: " + err.Error(), causes: []error{class, err}}
	if contextErr := ctx.Err(); contextErr != nil && kv.GetStatus(err) != kv.StatusInvalid {
		converted.message, converted.causes = fmt.Sprintf("%s (%v)", converted.message, contextErr), append(converted.causes, contextErr)
	}
	return converted
}
