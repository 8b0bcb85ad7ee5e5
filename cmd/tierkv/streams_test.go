package main

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"
)

func TestBatchGetKeepsKeysOfItsInput(t *testing.T) {
	startModelCluster(t)
	keys := []string{"a", " ", "\u00a0", "\ufeffa", "b"}
	var expected, actual strings.Builder
	runCommandLine(t.Context(), append([]string{"batch", "get"}, keys...), nil, &expected, io.Discard)
	runCommandLine(t.Context(), []string{"batch", "get"}, strings.NewReader(strings.Join(keys, "\n")), &actual, io.Discard)
	if actual.String() != expected.String() || strings.Count(actual.String(), "\n") != len(keys) {
		t.Errorf("the output is %q, expected %q", actual.String(), expected.String())
	}
}

func TestTimeoutAndSignalEndWaitForInputOrOutput(t *testing.T) {
	cluster := startModelCluster(t)
	runCommandLine(t.Context(), []string{"put", "a", "1"}, nil, io.Discard, io.Discard)
	for _, commandLine := range []string{"batch write", "batch get", "put a --file -", "scan"} {
		for _, hasTimeout := range []bool{true, false} {
			ctx, cancel := context.WithCancel(t.Context())
			arguments := strings.Fields(commandLine)
			if hasTimeout {
				arguments = append(arguments, "--timeout=100ms")
			} else {
				time.AfterFunc(100*time.Millisecond, cancel)
			}
			input, inputWriter := io.Pipe()
			outputReader, output := io.Pipe()
			exitCodes := make(chan int, 1)
			go func() {
				// The line lacks its end, so it may be truncated.
				exitCodes <- runCommandLine(ctx, arguments, io.MultiReader(strings.NewReader(`{"key":"a","value":"2"}`), input), output, io.Discard)
			}()
			select {
			case exitCode := <-exitCodes:
				if exitCode != exitUnavailable {
					t.Errorf("%q exited with %d, expected %d", arguments, exitCode, exitUnavailable)
				}
			case <-time.After(10 * time.Second):
				t.Fatalf("%q still runs", arguments)
			}
			cancel()
			_, _ = inputWriter.Close(), outputReader.Close()
		}
	}
	if value, _ := cluster.GetValue("a"); value != "1" {
		t.Errorf("the value is %q, expected 1", value)
	}
}
