// Package invariant stops a process whose state contradicts an invariant of internal/README.md, before that state is
// stored or served. A check precedes the change that it guards. It never judges input, a stored byte or another
// node's message, which get an error.
//
// A check whose cost is at most that of the change runs always:
//
//	if evicted > uploaded {
//		invariant.Fail("I2", "range %d evicts generation %d above uploaded generation %d", id, evicted, uploaded)
//	}
//
// A costlier one runs only if IsExhaustive is true.
package invariant

import (
	"fmt"
	"sync/atomic"
	"testing"
)

var isExhaustive atomic.Bool

func init() { isExhaustive.Store(testing.Testing()) }

// IsExhaustive reports whether the costly checks run, as they do in every test binary and in the simulator.
func IsExhaustive() bool { return isExhaustive.Load() }

// SetExhaustive turns the costly checks on or off for the whole process. A benchmark turns them off.
func SetExhaustive(isEnabled bool) { isExhaustive.Store(isEnabled) }

// Violation is the value with which Fail panics.
type Violation struct {
	// Name is the invariant's number, such as "I2", or a short name for one that is local to a type.
	Name    string
	Details string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("invariant %s is violated: %s", v.Name, v.Details)
}

// Fail panics with a *Violation. The caller tests the condition, so that a passing check evaluates no argument.
func Fail(name, format string, arguments ...any) {
	panic(&Violation{Name: name, Details: fmt.Sprintf(format, arguments...)})
}

// RequireNoError calls Fail with the text of err, unless that is nil. It takes the result of a pure check function.
func RequireNoError(name string, err error) {
	if err != nil {
		Fail(name, "%v", err)
	}
}

// CatchViolation is for tests. It returns the violation with which function panics, or nil if function returns.
func CatchViolation(function func()) (violation *Violation) {
	defer func() {
		recovered := recover()
		violation, _ = recovered.(*Violation)
		if recovered != nil && violation == nil {
			panic(recovered)
		}
	}()
	function()
	return nil
}
