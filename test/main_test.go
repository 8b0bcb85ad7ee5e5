// Package test runs the tierkv binary as real processes and checks what clients observe.
//
// The harness is in main_test.go (the binary), harness_cluster_test.go (clusters and the command line) and
// harness_load_test.go (recorded load). docs/testing.md shows how to use it.
package test

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

const (
	// operationTimeout bounds anything that a test waits for. It is far above the expected time, because tests check
	// answers and not speed.
	operationTimeout = 2 * time.Minute
	coresPerCluster  = 4
	// minClusterCount is above the cores of a small machine because most tests wait for timers and syncs.
	minClusterCount = 3
	// maxParallelTestCount replaces the default of -parallel, the core count, so that only the slots limit the tests.
	maxParallelTestCount = "1000"
)

var (
	prebuiltProgram  = flag.String("program", "", "tierkv binary to test, instead of one built from this tree")
	programDirectory string
	buildProgramOnce = sync.OnceValues(buildProgram)
	clusterSlots     = semaphore.NewWeighted(int64(max(minClusterCount, runtime.GOMAXPROCS(0)/coresPerCluster)))
	// diskFillSlots is a separate queue for the longest tests, which would otherwise start last and run alone.
	diskFillSlots = semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/(2*coresPerCluster))))
)

func TestMain(m *testing.M) {
	var err error
	if programDirectory, err = os.MkdirTemp("", "tierkv-test-program-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(programDirectory)
	// m.Run parses the command line, which takes precedence.
	if err := flag.Set("test.parallel", maxParallelTestCount); err != nil {
		panic(err)
	}
	m.Run()
}

func buildProgram() (string, error) {
	if *prebuiltProgram != "" {
		return filepath.Abs(*prebuiltProgram)
	}
	// go test caches a result until a file that the test inspected changes, and does not see what go build reads.
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err == nil && (entry.Name() == ".git" || entry.Name() == "bin" || entry.Name() == "node_modules"):
			return filepath.SkipDir
		case err == nil && strings.HasSuffix(path, ".go"):
			_, err = os.Stat(path)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	program := filepath.Join(programDirectory, "tierkv")
	// Profile-guided optimization would compile every dependency a second time, and DWARF slows the linker.
	command := exec.Command("go", "build", "-pgo=off", "-ldflags=-w", "-o", program, "../cmd/tierkv")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build tierkv: %w\n%s", err, output)
	}
	return program, nil
}

// getProgram returns the path of the tierkv binary, which is built once for all tests.
func getProgram(t *testing.T) string {
	t.Helper()
	program, err := buildProgramOnce()
	requireNoError(t, err)
	return program
}

// skipUnlessLong also lets the test run with -full.
func skipUnlessLong(t *testing.T) {
	t.Helper()
	if !*isFullSize {
		testcheck.SkipUnlessLong(t)
	}
}

// acquireClusterSlot makes the test parallel, and blocks until the machine has cores for one more cluster.
// startCluster calls it; a test that starts processes in another way calls it itself, once.
func acquireClusterSlot(t *testing.T) {
	acquireSlots(t, clusterSlots, 1)
}

func acquireSlots(t *testing.T, slots *semaphore.Weighted, slotCount int64) {
	t.Parallel()
	requireNoError(t, slots.Acquire(t.Context(), slotCount))
	t.Cleanup(func() { slots.Release(slotCount) })
}

// makeTestDirectory returns a directory that is removed after the test. If the test failed, its logs stay.
func makeTestDirectory(t *testing.T) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "tierkv-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	requireNoError(t, err)
	t.Cleanup(func() {
		if !t.Failed() {
			requireNoError(t, os.RemoveAll(directory))
			return
		}
		entries, err := os.ReadDir(directory)
		requireNoError(t, err)
		for _, entry := range entries {
			if entry.IsDir() {
				requireNoError(t, os.RemoveAll(filepath.Join(directory, entry.Name())))
			}
		}
		t.Logf("logs are kept in %s", directory)
	})
	return directory
}

var requireNoError = testcheck.RequireNoError

// getDeadline returns the deadline for an operation that starts now.
func getDeadline() time.Time {
	return time.Now().Add(operationTimeout)
}

// waitUntil calls check until it returns nil, and fails the test with its last error after operationTimeout.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	for deadline := getDeadline(); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", operationTimeout, err)
		}
	}
}
