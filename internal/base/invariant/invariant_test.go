package invariant

import (
	"errors"
	"testing"
)

func TestViolationNamesInvariantAndValues(t *testing.T) {
	violation := CatchViolation(func() { RequireNoError("I2", errors.New("generation 7 is missing")) })
	if expected := "invariant I2 is violated: generation 7 is missing"; violation == nil || violation.Error() != expected {
		t.Errorf("the violation is %v, expected %q", violation, expected)
	}
	if violation := CatchViolation(func() { RequireNoError("I2", nil) }); violation != nil {
		t.Errorf("the violation is %v without an error", violation)
	}
}

func TestCatchViolationPassesOtherPanics(t *testing.T) {
	defer func() {
		if recovered := recover(); recovered != "other" {
			t.Errorf("the panic is %v, expected the original one", recovered)
		}
	}()
	_ = CatchViolation(func() { panic("other") })
}

func TestChecksAreExhaustiveInTests(t *testing.T) {
	if !IsExhaustive() {
		t.Error("IsExhaustive is false in a test binary")
	}
}
