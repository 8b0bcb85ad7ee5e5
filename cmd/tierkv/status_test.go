package main

import (
	"strings"
	"testing"
	"unicode"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/admin/admintest"
	"github.com/curlew-grid/tierkv/internal/keyspace"
)

func TestStatusOfLargeClusterFitsOneScreen(t *testing.T) {
	const maxLineLength = 132
	healthy, failing := admintest.NewStatus(600, 12000), admintest.NewStatus(600, 12000)
	admintest.AddFailures(failing, keyspace.Key("\x1b[2J\n"+strings.Repeat("k", 4000)))
	for status, expected := range map[*admin.Status][]string{
		healthy: {"600 of 600 up", "581 more: `tierkv node list`"},
		failing: {"560 of 600 up", "CRITICAL", "Start nodes ", "more problems", " down "},
	} {
		var output strings.Builder
		if err := printStatus(&output, status); err != nil {
			t.Fatal(err)
		}
		text := output.String()
		t.Log("\n" + text)
		if lineCount := strings.Count(text, "\n"); lineCount > maxStatusLineCount {
			t.Errorf("status has %d lines, expected at most %d", lineCount, maxStatusLineCount)
		}
		for line := range strings.SplitSeq(text, "\n") {
			if len(line) > maxLineLength || strings.ContainsFunc(line, unicode.IsControl) {
				t.Errorf("line %q has a control character or more than %d bytes", line, maxLineLength)
			}
		}
		for _, substring := range expected {
			if !strings.Contains(text, substring) {
				t.Errorf("status lacks %q", substring)
			}
		}
	}
	for _, problem := range failing.ListProblems() {
		if len(problem.Summary) > maxLineLength || strings.ContainsFunc(problem.Summary, unicode.IsControl) {
			t.Errorf("summary %q has a control character or more than %d bytes", problem.Summary, maxLineLength)
		}
	}
}
