package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

const (
	exitSuccess        = 0
	exitCheckFailed    = 1 // also a key that is not found
	exitUsage          = 2
	exitUnavailable    = 3 // refused or unavailable, with no effect
	exitOutcomeUnknown = 4
)

// exitError is an error that chooses its exit code.
type exitError struct {
	error
	code int
}

func (e *exitError) Unwrap() error { return e.error }

// newUsageError reports invalid usage or input.
func newUsageError(format string, arguments ...any) error {
	return &exitError{fmt.Errorf(format, arguments...), exitUsage}
}

// newCheckError reports that the command ran and that what it checked does not hold.
func newCheckError(format string, arguments ...any) error {
	return &exitError{fmt.Errorf(format, arguments...), exitCheckFailed}
}

// getExitCode maps an exitError or a *kv.Error to its code. Any other error is exitUnavailable, so that none is mistaken for a missing key.
func getExitCode(err error) int {
	if chosen, isFound := errors.AsType[*exitError](err); isFound {
		return chosen.code
	}
	switch kv.GetStatus(err) {
	case kv.StatusOK:
		return exitSuccess
	case kv.StatusNotFound, kv.StatusConditionFailed:
		return exitCheckFailed
	case kv.StatusInvalid:
		return exitUsage
	case kv.StatusUnknown:
		return exitOutcomeUnknown
	default:
		return exitUnavailable
	}
}

// isTieringRequest reports whether request only moves data between tiers, which changes no key, range or setting.
func isTieringRequest(request *kv.Request) bool {
	return strings.HasPrefix(request.Method, "tiering.") || request.Method == nodeapi.EvictSpan.Name
}
