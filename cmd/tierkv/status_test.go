package main

import (
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/admin/admintest"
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

func TestUnknownLoadIsNotPrintedAsZero(t *testing.T) {
	status := admintest.NewStatus(3, 2)
	status.Ranges[1].Stats.HasLoad, status.Load, status.UnknownLoadCount = false, 54, 1
	if actual, expected := describeLoad(status), "at least 54 requests/s; unknown in 1 of 2 ranges"; actual != expected {
		t.Errorf("the load is %q, expected %q", actual, expected)
	}
	var output strings.Builder
	if err := printRanges(&output, status.Ranges, &hexFlag{}); err != nil || !strings.HasSuffix(output.String(), " -\n") {
		t.Errorf("the table is %q with error %v, expected no load in its last row", output.String(), err)
	}
	if ranges := newRangesJSON(status.Ranges); ranges[0].IsLoadUnknown || !ranges[1].IsLoadUnknown {
		t.Errorf("the ranges are %+v, expected IsLoadUnknown only in the second", ranges)
	}
}

func TestStatusIsNotOlderThanAnElection(t *testing.T) {
	statuses := []*admin.Status{admintest.NewStatus(3, 1), admintest.NewStatus(3, 1)}
	statuses[0].Nodes[0].IsLive, statuses[1].Nodes[0].IsLive, statuses[0].IsComplete = false, false, false
	status, err := getRecentStatus(time.Now().Add(time.Hour), func() (next *admin.Status, _ error) {
		next, statuses = statuses[0], statuses[1:]
		return next, nil
	})
	if err != nil || status.GetHealth() != admin.HealthDegraded {
		t.Errorf("the health is %s (error %v), expected that after the election", status.GetHealth(), err)
	}
}
