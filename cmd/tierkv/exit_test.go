package main

import (
	"io"
	"strings"
	"syscall"
	"testing"
)

type fullWriter struct{}

func (fullWriter) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestFailureAfterAChangeDoesNotClaimNoEffect(t *testing.T) {
	startModelCluster(t)
	for _, test := range []struct {
		commandLine string
		expected    int
	}{
		{"put a 1 --json", exitOutcomeUnknown},
		{"get a", exitUnavailable},
		{"delete-range --prefix a --json", exitOutcomeUnknown},
	} {
		code := runCommandLine(t.Context(), strings.Fields(test.commandLine), nil, fullWriter{}, io.Discard)
		if code != test.expected {
			t.Errorf("tierkv %s with a full output exited with %d, expected %d", test.commandLine, code, test.expected)
		}
	}
}
