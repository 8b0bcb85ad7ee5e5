package testcheck

import (
	"flag"
	"os"
	"testing"
)

// isLongRun reports whether LONG_TESTS is 1, as in `make test`, or the caller selected tests with -run.
func isLongRun() bool {
	return os.Getenv("LONG_TESTS") == "1" || flag.Lookup("test.run").Value.String() != ""
}

// SkipUnlessLong leaves an expensive test out of a plain `go test`.
func SkipUnlessLong(t testing.TB) {
	t.Helper()
	if !isLongRun() {
		t.Skip("a long test: it needs -run or LONG_TESTS=1, which `make test` sets")
	}
}

// LimitSeedCount returns a quarter of seedCount, rounded up, in a plain `go test`, and otherwise seedCount.
func LimitSeedCount(seedCount uint64) uint64 {
	if isLongRun() {
		return seedCount
	}
	return (seedCount + 3) / 4
}
