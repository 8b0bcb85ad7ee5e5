// Package testcheck holds the assertion that the tests of many packages share.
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
