package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// waitForProblems waits until `status --json` reports the given health and exactly the given problem codes.
func (c *testCluster) waitForProblems(health string, codes ...string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		status := decodeJSON[struct {
			Health   string
			Problems []admin.Problem
		}](c.t, c.runCommand("status", "--json"))
		if status.Health != health || !slices.EqualFunc(status.Problems, codes, func(problem admin.Problem, code string) bool { return problem.Code == code }) {
			return fmt.Errorf("status is %+v, expected health %s and problems %v", status, health, codes)
		}
		return nil
	})
}

func requireSubstrings(t *testing.T, text string, substrings ...string) {
	t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(text, substring) {
			t.Fatalf("the output lacks %q:\n%s", substring, text)
		}
	}
}

func TestStatusAndExplainAnswerWithoutQuorum(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	c.runCommand("range", "split", "m")
	c.waitForProblems("ok")
	first, second := c.Nodes[1], c.Nodes[2]

	c.killNodes(first)
	c.waitForProblems("degraded", "nodes_down", "under_replicated")
	requireSubstrings(t, c.runCommand("status"), fmt.Sprintf("`tierkv node decommission %d`", first.ID))

	c.killNodes(second)
	c.waitForProblems("unavailable", "ranges_unavailable", "system_range_unavailable", "nodes_down", "under_replicated")
	output := c.runCommand("status")
	t.Log("\n" + output)
	requireSubstrings(t, output, "1 of 3 up", "No leader for ranges 2, ", fmt.Sprintf("Start nodes %d, %d ", min(first.ID, second.ID), max(first.ID, second.ID)))
	if strings.Contains(output, "decommission") {
		t.Errorf("status advises a decommission without a quorum:\n%s", output)
	}
	response, err := http.Get("http://" + c.Nodes[0].HTTPAddress + "/status.json")
	requireNoError(t, err)
	page, err := io.ReadAll(response.Body)
	requireNoError(t, errors.Join(err, response.Body.Close()))
	requireSubstrings(t, string(page), `"health":"unavailable"`, `"leaderless_count":1`)
	result := c.tryCommand("explain", "a", "--timeout", "1s")
	if result.exitCode != 3 {
		t.Errorf("explain without a leader: %+v, expected exit code 3", result)
	}
	requireSubstrings(t, result.output, "2, from (min) to m", "nodes 1, 2, 3", "none answers")

	c.restartNodes(first, second)
	c.waitForProblems("ok")
}

type explanation struct {
	Range         keyspace.RangeID
	Leader        keyspace.NodeID
	Source, State string
	ValueBytes    int `json:"value_bytes"`
	Object        string
}

func TestExplainNamesEachTier(t *testing.T) {
	c := startCluster(t, clusterOptions{settings: []string{"auto_balance=false"}})
	c.runCommand("range", "split", "m")
	requireSource := func(key, source, state string) explanation {
		t.Helper()
		actual := decodeJSON[explanation](t, c.runCommand("explain", key, "--json"))
		if actual.Source != source || actual.State != state || (actual.Object != "") != (source == "object" || source == "cache") {
			t.Fatalf("explain %s: %+v, expected source %s and state %s", key, actual, source, state)
		}
		return actual
	}
	requireSource("meter", "none", "absent")
	c.runCommand("put", "meter", "12345")
	if actual, expected := requireSource("meter", "memory", "present"), c.listRanges()[1]; actual.Range != expected.ID || actual.Leader != expected.Leader || actual.ValueBytes != 5 {
		t.Fatalf("explain: %+v, expected 5 bytes in %+v", actual, expected)
	}
	c.runCommand("range", "tier")
	requireSource("meter", "disk", "present")

	c.runCommand("range", "tier", "--evict")
	// The second call shows that the first one did not fill the cache.
	requireSource("meter", "object", "present")
	objectName := requireSource("meter", "object", "present").Object
	requireSubstrings(t, c.runCommand("explain", "meter"), objectName, "5 bytes", "from m to (max)")
	requireSource("missing", "none", "absent")

	c.setObjectStoreFaults(objstore.Faults{IsDown: true})
	result := c.tryCommand("explain", "meter")
	if result.exitCode != 3 {
		t.Fatalf("explain during a bucket outage: %+v, expected exit code 3", result)
	}
	requireSubstrings(t, result.output, objectName)
	c.waitForProblems("unavailable", "object_store_failing")
	requireSubstrings(t, c.runCommand("status"), "unavailable for cold reads only")
	c.setObjectStoreFaults(objstore.Faults{})

	c.runCommand("get", "meter")
	if actual := requireSource("meter", "cache", "present"); actual.Object != objectName {
		t.Fatalf("the cached block is of object %s, expected %s", actual.Object, objectName)
	}
	c.waitForProblems("ok")
	c.runCommand("delete", "meter")
	requireSource("meter", "memory", "deleted")
	if result := c.tryCommand("explain", ""); result.exitCode != 2 {
		t.Fatalf("explain of an empty key: %+v, expected exit code 2", result)
	}
}
