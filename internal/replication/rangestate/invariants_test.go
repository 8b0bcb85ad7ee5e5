package rangestate

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestWrongTransitionsViolateInvariants(t *testing.T) {
	for name, test := range map[string]struct {
		change         func(next *State)
		expectedName   string
		needsAllChecks bool
	}{
		"no change":          {func(*State) {}, "", false},
		"dropped pair":       {func(s *State) { s.Pending = s.Pending[1:] }, "I2", false},
		"generation skipped": {func(s *State) { s.OpenGeneration++ }, "I2", false},
		"narrower pair":      {func(s *State) { s.Pending[0].Span.End = "c" }, "I2", true},
		"reordered pairs":    {func(s *State) { slices.Reverse(s.Pending) }, "I2", true},
		"hidden pending data": {func(s *State) {
			s.GenerationFloors = s.GenerationFloors.RaiseSpan(newSpan("b", "c"), deletion.Number(s.OpenGeneration))
		}, "I2", true},
		"wider reference":     {func(s *State) { s.Manifest.Runs = []manifest.Run{newRun(1, 0, newSpan("a", "n"))} }, "I1", true},
		"undeclared edit":     {func(s *State) { s.Manifest.Runs = nil }, "declared effects", true},
		"undeclared deletion": {func(s *State) { s.Manifest.Deletions = s.Manifest.Deletions.Add(newSpan("b", "c")) }, "declared effects", true},
		"undeclared members":  {func(s *State) { s.Descriptor.Replicas = nil }, "declared effects", true},
	} {
		r := newTestRange(t)
		r.Manifest = r.Manifest.AddRun(newRun(1, 0, newSpan("a", "m")))
		r.sealGeneration()
		r.sealGeneration()
		next := *r.State
		next.Pending = slices.Clone(next.Pending)
		test.change(&next)
		step := Step{Previous: r.State, Result: Result{State: &next}}
		for _, isExhaustive := range []bool{false, true} {
			invariant.SetExhaustive(isExhaustive)
			var actualName, expectedName string
			if violation := invariant.CatchViolation(func() { step.requireInvariants(&Command{Fence: &Fence{}}) }); violation != nil {
				actualName = violation.Name
			}
			if isExhaustive || !test.needsAllChecks {
				expectedName = test.expectedName
			}
			if actualName != expectedName {
				t.Errorf("%s: with exhaustive checks %t, the violation is %q, expected %q", name, isExhaustive, actualName, expectedName)
			}
		}
	}
}

func TestWrongMergeViolatesInvariants(t *testing.T) {
	left := newTestRange(t)
	left.Manifest = left.Manifest.AddRun(newRun(1, 0, newSpan("a", "m")))
	right := left.splitAt("m")
	leftState := left.State
	left.mergeWith(right)
	invariant.SetExhaustive(false)
	defer invariant.SetExhaustive(true)
	for expectedName, change := range map[string]func(merged *State){
		"I1": func(s *State) { s.Manifest.Runs = []manifest.Run{newRun(1, 0, newSpan("a", "z"))} },
		"I2": func(s *State) { s.Pending = []Pair{leftState.getOpenPair()} },
	} {
		merged := *left.State
		change(&merged)
		violation := invariant.CatchViolation(func() { requireMergeInvariants(leftState, right.State, &merged) })
		if violation == nil || violation.Name != expectedName {
			t.Errorf("the violation is %v, expected one of %s", violation, expectedName)
		}
	}
}
