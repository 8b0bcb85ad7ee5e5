package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

// startProcess starts a command with its output in logPath. It gets SIGTERM at the end of the test.
func startProcess(t *testing.T, logPath string, arguments ...string) *exec.Cmd {
	t.Helper()
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	requireNoError(t, err)
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env, command.Stdout, command.Stderr = devcluster.GetChildEnvironment(), logFile, logFile
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = stopProcess(command) }) // It fails if the test has already stopped the process.
	return command
}

func stopProcess(command *exec.Cmd) error {
	if err := command.Process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	return command.Wait()
}

// startDevCommand runs `tierkv dev` on a new block of ports, and waits for its description.
func startDevCommand(t *testing.T, directory string, arguments ...string) (*exec.Cmd, devcluster.Description) {
	t.Helper()
	basePort, reservation, err := devcluster.ReserveBasePort()
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, reservation.Close()) })
	arguments = append([]string{getProgram(t), "dev", "--data-dir", directory, "--base-port", strconv.Itoa(basePort)}, arguments...)
	command := startProcess(t, filepath.Join(directory, "dev.log"), arguments...)
	var content []byte
	waitUntil(t, func() error {
		content, err = os.ReadFile(filepath.Join(directory, devcluster.DescriptionFileName))
		return err
	})
	return command, decodeJSON[devcluster.Description](t, string(content))
}

func runOnNode(t *testing.T, node devcluster.NodeDescription, arguments ...string) string {
	t.Helper()
	return runProgram(t, nil, append(arguments, "--endpoints", node.Address)...).requireSuccess(t)
}

func TestDevReopensItsDirectoryOnOtherPorts(t *testing.T) {
	skipUnlessLong(t)
	acquireClusterSlot(t)
	directory := makeTestDirectory(t)
	dev, description := startDevCommand(t, directory, "--nodes", "4", "--set", "hot_retention=7m")
	for index, node := range description.Nodes {
		if int(node.ID) != index+1 {
			t.Errorf("node at index %d has ID %d, expected %d", index, node.ID, index+1)
		}
	}
	runOnNode(t, description.Nodes[0], "put", "greeting", "hello")
	if second := runProgram(t, nil, "dev", "--data-dir", directory, "--base-port", "0"); !strings.Contains(second.errorOutput, "in use") {
		t.Errorf("a second dev on one directory returned %+v, expected a refusal", second)
	}

	requireNoError(t, stopProcess(dev))
	if _, err := os.Stat(filepath.Join(directory, devcluster.DescriptionFileName)); err == nil {
		t.Errorf("%s remains after the exit", devcluster.DescriptionFileName)
	}
	for _, pid := range []int{description.ObjectStore.PID, description.Nodes[0].PID, description.Nodes[3].PID} {
		if syscall.Kill(pid, 0) == nil {
			t.Errorf("process %d still runs after the exit", pid)
		}
	}

	_, description = startDevCommand(t, directory)
	if len(description.Nodes) != 4 {
		t.Fatalf("reopened cluster has %d nodes, expected 4", len(description.Nodes))
	}
	if output := runOnNode(t, description.Nodes[3], "get", "greeting"); output != "hello\n" {
		t.Errorf("get printed %q, expected %q", output, "hello\n")
	}
	if output := runOnNode(t, description.Nodes[1], "config", "get", "hot_retention"); !strings.Contains(output, "7m") {
		t.Errorf("hot_retention is %q, expected 7m", output)
	}
}

func TestDevDescriptionRestartsAKilledNode(t *testing.T) {
	acquireClusterSlot(t)
	_, description := startDevCommand(t, makeTestDirectory(t))
	first, second := description.Nodes[0], description.Nodes[1]
	requireNoError(t, syscall.Kill(first.PID, syscall.SIGKILL))
	runOnNode(t, second, "put", "greeting", "hello")
	waitUntil(t, func() error {
		if syscall.Kill(first.PID, 0) == nil {
			return fmt.Errorf("process %d still exists", first.PID)
		}
		return nil
	})

	// With the second node gone, a majority needs the restarted one.
	startProcess(t, first.LogPath, first.Command...)
	runOnNode(t, first, "get", "greeting")
	requireNoError(t, syscall.Kill(second.PID, syscall.SIGKILL))
	if output := runOnNode(t, first, "get", "greeting"); output != "hello\n" {
		t.Errorf("get printed %q, expected %q", output, "hello\n")
	}
}

func TestDevRunsASingleNode(t *testing.T) {
	acquireClusterSlot(t)
	_, description := startDevCommand(t, makeTestDirectory(t), "--nodes", "1")
	runOnNode(t, description.Nodes[0], "put", "greeting", "hello")
	if output := runOnNode(t, description.Nodes[0], "get", "greeting"); output != "hello\n" {
		t.Errorf("get printed %q, expected %q", output, "hello\n")
	}
}

func TestDemoVerifiesItsAnswersAndCleansUp(t *testing.T) {
	skipUnlessLong(t)
	acquireClusterSlot(t)
	directory := makeTestDirectory(t)
	result := runProgram(t, []string{"TMPDIR=" + directory}, "demo", "--json")
	report := decodeJSON[bench.Report](t, result.requireSuccess(t))
	if report.ReadBackCount == 0 || report.TieredGets.Count == 0 || !strings.Contains(result.errorOutput, "SIGKILL") {
		t.Errorf("expected tiered reads, a node kill and a read-back:\n%s%v", result.errorOutput, &report)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("temporary directory holds %v (error %v), expected nothing", entries, err)
	}
}

func TestBenchMetersRunsTwiceOnOneCluster(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	for range 2 {
		output := c.runCommand("bench", "meters", "--json", "--meters", "2000", "--ranges", "8", "--rate", "2000", "--warmup", "0s", "--duration", "2s", "--seed", "1")
		report := decodeJSON[bench.Report](t, output)
		if report.WrongAnswerCount != 0 || report.ErrorCount != 0 || report.ReadBackCount == 0 || report.ServerCores == 0 {
			t.Fatalf("expected a clean run with a read-back and server metrics:\n%v", &report)
		}
		if rates := report.IORates; min(rates.WALSyncs, rates.PeerWrites, rates.ClientReads, rates.ClientWrites) <= 0 {
			t.Fatalf("the I/O rates are %+v, expected each to be positive", rates)
		}
		if ranges := c.listRanges(); len(ranges) != 8 {
			t.Fatalf("%d ranges remain, expected 8", len(ranges))
		}
	}
}
