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

// ExpectIntermittentFailure is ExpectTriggeredFailure for a symptom that depends on the timing of real processes.
// A run without the symptom does not prove a fix, so it skips the test too.
func ExpectIntermittentFailure(t testing.TB, symptom string, runScenario func(hasTrigger bool) (hasFailed bool)) {
	t.Helper()
	ExpectTriggeredFailure(t, symptom, func(hasTrigger bool) bool {
		hasFailed := runScenario(hasTrigger)
		if hasTrigger && !hasFailed {
			t.Skipf("intermittent failure did not occur in this run: %s", symptom)
		}
		return hasFailed
	})
}
