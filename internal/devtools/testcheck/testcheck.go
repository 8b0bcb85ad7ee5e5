// Package testcheck holds what the tests of many packages share: an assertion, expected failures, and the selection of long tests.
package testcheck

import (
	"errors"
	"testing"
)

// RequireNoError ends the test unless all of errs are nil.
func RequireNoError(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}
