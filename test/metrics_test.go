package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

const alertRulesPath = "../deploy/prometheus/alerts.yml"

// listSeries returns the series of one node, such as `tierkv_requests_total{operation="get"}`.
func (c *secureCluster) listSeries() []string {
	status, body := c.root.getHTTPResponse("/metrics")
	if status != http.StatusOK {
		c.t.Fatalf("/metrics returned %d: %s", status, body)
	}
	return regexp.MustCompile(`(?m)^tierkv_\w+(\{.*\})?`).FindAllString(body, -1)
}

func TestMetricsCoverAlertRulesAndDoNotGrowWithRanges(t *testing.T) {
	const splitCount = 50
	c := startSecureCluster(t)
	c.root.runCommand("put", "key", "value")
	c.root.runCommand("range", "tier", "--evict")
	series := c.listSeries()
	// Only the system leader exports a consumer's lag, and only while that consumer is connected.
	var lagSeries []string
	c.root.runCommand("feed", "create", "all", "--prefix", "key")
	waitUntil(t, func() error {
		c.root.runCommand("feed", "read", "all", "--cursor-file", filepath.Join(t.TempDir(), "cursor"))
		for _, node := range c.Nodes {
			_, body := c.root.getNodeHTTPResponse(node, "/metrics")
			if lagSeries = regexp.MustCompile(`(?m)^tierkv_feed_consumer_lag_seconds\{.*\}`).FindAllString(body, 1); lagSeries != nil {
				return nil
			}
		}
		return errors.New("no node exports the consumer's lag")
	})
	c.root.runCommand("feed", "delete", "all")
	rules, err := os.ReadFile(alertRulesPath)
	requireNoError(t, err)
	selectors := regexp.MustCompile(`(tierkv_\w+)(?:\{([^}]*)\})?`).FindAllStringSubmatch(string(rules), -1)
	if len(selectors) == 0 {
		t.Fatalf("%s names no metric", alertRulesPath)
	}
	for _, selector := range selectors {
		if !slices.ContainsFunc(slices.Concat(series, lagSeries), func(text string) bool {
			name, labels, _ := strings.Cut(text, "{")
			return name == selector[1] && strings.Contains(labels, selector[2])
		}) {
			t.Errorf("the alert rules name %s, which a node does not export", selector[0])
		}
	}

	arguments := []string{"range", "split"}
	for i := range splitCount {
		arguments = append(arguments, fmt.Sprint("key", i))
	}
	c.root.runCommand(arguments...)
	if after := c.listSeries(); len(after) > len(series)+splitCount/4 {
		t.Errorf("%d splits raised the number of series from %d to %d:\n%s", splitCount, len(series), len(after), strings.Join(after, "\n"))
	}
}

func TestEachAlertHasRunbookAndIsDocumented(t *testing.T) {
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert       string
				Annotations struct{ Summary, Runbook string }
			}
		}
	}
	rules, err := os.ReadFile(alertRulesPath)
	requireNoError(t, err)
	requireNoError(t, yaml.Unmarshal(rules, &file))
	documentation, err := os.ReadFile("../docs/monitoring.md")
	requireNoError(t, err)
	if len(file.Groups) == 0 {
		t.Fatalf("%s has no groups", alertRulesPath)
	}
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			if rule.Annotations.Summary == "" || rule.Annotations.Runbook == "" || !strings.Contains(string(documentation), "`"+rule.Alert+"`") {
				t.Errorf("alert %s lacks a summary, a runbook or a row in docs/monitoring.md", rule.Alert)
			}
		}
	}
}

func TestJSONLogHasOneRecordPerLine(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeArguments: []string{"--log-format", "json", "--log-level", "debug"}})
	c.runCommand("range", "split", "line\nbreak")
	c.killNodes(c.Nodes...)
	for _, node := range c.Nodes {
		content, err := os.ReadFile(node.LogPath)
		requireNoError(t, err)
		requireSubstrings(t, string(content), `"msg":"node started","node":`)
		for line := range strings.Lines(string(content)) {
			var record struct{ Time, Level, Msg string }
			if err := json.Unmarshal([]byte(line), &record); err != nil || record.Time == "" || record.Level == "" || record.Msg == "" {
				t.Errorf("%s has the line %q, expected a JSON object with time, level and msg", node.LogPath, line)
			}
		}
	}
}
