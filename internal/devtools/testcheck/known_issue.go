package testcheck

import "testing"

// ExpectFailure ends the test of a known issue. It skips the test while the symptom shows, and fails it otherwise.
func ExpectFailure(t testing.TB, hasFailed bool, symptom string) {
	t.Helper()
	if !hasFailed {
		t.Fatalf("expected that %s; if that is fixed, make this a regular test and remove its row from docs/known-issues.md", symptom)
	}
	t.Skipf("expected failure: %s", symptom)
}

// ExpectTriggeredFailure is ExpectFailure for a scenario that must pass without its trigger.
func ExpectTriggeredFailure(t testing.TB, symptom string, runScenario func(hasTrigger bool) (hasFailed bool)) {
	t.Helper()
	if runScenario(false) {
		t.Fatalf("%s, although hasTrigger is false", symptom)
	}
	ExpectFailure(t, runScenario(true), symptom)
}
