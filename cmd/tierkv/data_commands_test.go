package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

// requireExitCode runs a command line that is split at spaces, and returns its standard output and error.
func requireExitCode(t *testing.T, ctx context.Context, commandLine, input string, expected int) (output, errorOutput string) {
	t.Helper()
	var outputBuffer, errorBuffer bytes.Buffer
	if code := runCommandLine(ctx, strings.Split(commandLine, " "), strings.NewReader(input), &outputBuffer, &errorBuffer); code != expected {
		t.Fatalf("tierkv %s: exit code is %d, expected %d; standard error: %s", commandLine, code, expected, &errorBuffer)
	}
	return outputBuffer.String(), errorBuffer.String()
}

func startModelCluster(t *testing.T) *rpctest.Cluster {
	cluster := rpctest.StartCluster(t)
	t.Setenv(endpointsVariable, strings.Join(cluster.Addresses, ", "))
	return cluster
}

func TestDataCommands(t *testing.T) {
	startModelCluster(t)
	for _, step := range []struct {
		commandLine, input string
		code               int
		output             string
	}{
		{"get a", "", exitCheckFailed, ""},
		{"put a 1", "", exitSuccess, ""},
		{"get a", "", exitSuccess, "1\n"},
		{"put a 2 --if-absent", "", exitCheckFailed, ""},
		{"put a <2> --if-value 1 --json", "", exitSuccess, `{"ok":true}` + "\n"},
		{"put i --file -", "", exitSuccess, ""},
		{"get i --json", "", exitSuccess, `{"key":"i","value":""}` + "\n"},
		{"--json --timeout 5s get i", "", exitSuccess, `{"key":"i","value":""}` + "\n"},
		{"node --json", "", exitUsage, ""},
		{"put --hex ff --file -", "\x1b\xfe\n", exitSuccess, ""},
		{"get --hex ff", "", exitSuccess, "1bfe0a\n"},
		{"get --hex ff --output -", "", exitSuccess, "\x1b\xfe\n"},
		{"scan", "", exitSuccess, "a\t<2>\ni\t\"\"\n" + `"\xff"` + "\t" + `"\x1b\xfe\n"` + "\n"},
		{"scan --json --reverse --limit 2", "", exitSuccess, `{"key_hex":"ff","value_hex":"1bfe0a"}` + "\n" + `{"key":"i","value":""}` + "\n"},
		{"scan --json --prefix a", "", exitSuccess, `{"key":"a","value":"<2>"}` + "\n"},
		{"scan --hex --start 62 --end ff", "", exitSuccess, "69\t\n"},
		{"delete a --if-value 1", "", exitCheckFailed, ""},
		{"delete a", "", exitSuccess, ""},
		{"delete a", "", exitSuccess, ""},
		{"delete a --if-present", "", exitCheckFailed, ""},
	} {
		if output, _ := requireExitCode(t, t.Context(), step.commandLine, step.input, step.code); output != step.output {
			t.Errorf("tierkv %s printed %q, expected %q", step.commandLine, output, step.output)
		}
	}
	path := filepath.Join(t.TempDir(), "value")
	requireExitCode(t, t.Context(), "get --hex ff --output "+path, "", exitSuccess)
	requireExitCode(t, t.Context(), "put copy --file "+path, "", exitSuccess)
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if output, _ := requireExitCode(t, t.Context(), "get copy", "", exitSuccess); output != "\x1b\xfe\n\n" {
		t.Errorf("the copied value is %q", output)
	}
	requireExitCode(t, t.Context(), "put copy --file "+path, "", exitUsage)
}

func TestUsageErrorsNameTheirCause(t *testing.T) {
	startModelCluster(t)
	for commandLine, expected := range map[string]string{
		"nope": "unknown command", "get": "expected: tierkv get KEY", "get a --nope": "unknown flag", "get ": "key has 0 bytes", "get --hex z": "not hexadecimal",
		"get a --timeout -1s": "--timeout", "get a --endpoints 127.0.0.1": "HOST:PORT", "put a": "VALUE or --file", "put a 1 --file -": "VALUE or --file",
		"put a --file -": "more than 4194304 bytes", "put a 1 --if-absent --if-present": "if-absent", "scan --prefix a --start b": "prefix",
		"scan --start b --end a": "above", "scan --limit -1": "--limit", "scan m/": "got 1 argument, expected: tierkv scan", "put a 1 --endpoints=": "--endpoints is empty",
	} {
		if _, message := requireExitCode(t, t.Context(), commandLine, strings.Repeat("v", kv.MaxValueSize+1), exitUsage); !strings.Contains(message, expected) {
			t.Errorf("tierkv %s reported %q, expected %q", commandLine, message, expected)
		}
	}
}

func TestExitCodeTellsWhetherAWriteHadEffect(t *testing.T) {
	cluster := startModelCluster(t)
	requireExitCode(t, t.Context(), "put a 1 --timeout 50ms --endpoints "+rpctest.Listen(t).Addr().String(), "", exitUnavailable)
	cluster.RefuseRequests(kv.StatusDiskLimit)
	requireExitCode(t, t.Context(), "put a 1", "", exitUnavailable)
	cluster.SetInterceptor(func(keyspace.NodeID, *kv.Call, func() kv.Response) {})
	if _, message := requireExitCode(t, t.Context(), "get a --timeout 50ms", "", exitUnavailable); !strings.Contains(message, "no node answers") && !strings.Contains(message, "tierkv status") {
		t.Errorf("a get without a result reported %q, expected a reference to the status command", message)
	}

	ctx, interrupt := context.WithCancel(t.Context())
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		if call.Kind == kv.KindPut {
			interrupt()
		}
	})
	requireExitCode(t, ctx, "put a 1", "", exitOutcomeUnknown)
}

func TestCompletionListsSettingNames(t *testing.T) {
	if output, _ := requireExitCode(t, t.Context(), "__completeNoDesc config set gc_", "", exitSuccess); !strings.HasPrefix(output, "gc_interval\ngc_grace\ngc_paused\n:") {
		t.Errorf("the completions of gc_ are %q", output)
	}
}
