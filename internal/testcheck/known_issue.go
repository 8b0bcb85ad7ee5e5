package testcheck

import "testing"

// ExpectFailure ends the test of a known issue. It skips the test while the symptom shows, and fails it otherwise.
func ExpectFailure(t testing.TB, hasFailed bool, symptom string) {
	t.Helper()
	if !hasFailed {
		t.Fatalf("expected that %s; if that is fixed, make this a regular test and remove the known issue from the README", symptom)
	}
	t.Skipf("expected failure: %s", symptom)
}
