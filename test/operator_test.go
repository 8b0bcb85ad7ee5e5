package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

type listedNode struct {
	ID          keyspace.NodeID `json:"id"`
	State       string          `json:"state"`
	IsLive      bool            `json:"live"`
	LeaderCount int             `json:"leaders"`
}

func TestOperatorCommandsTakeEffectOrExplainWhyNot(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 4, settings: []string{"auto_balance=false"}})
	c.runCommand("range", "split", "--hex", "6d", "ff1b")
	if text := c.runCommand("range", "list", "--json"); !strings.Contains(text, `"start":"","end":"m"`) || !strings.Contains(text, `"start_hex":"ff1b","end":""`) {
		t.Fatalf("range list --json = %s", text)
	}
	if text := c.runCommand("range", "list"); !strings.Contains(text, `"\xff\x1b"`) {
		t.Fatalf("range list does not quote the binary boundary:\n%s", text)
	}
	c.runCommand("config", "set", "hot_retention", "90m")
	if value := c.runCommand("config", "get", "hot_retention"); value != "1h30m0s\n" {
		t.Fatalf("hot_retention = %q, expected 1h30m0s", value)
	}

	first := c.listRanges()[0]
	spare := keyspace.NodeID(1)
	for slices.Contains(first.Replicas, spare) {
		spare++
	}
	c.runCommand("range", "move", fmt.Sprint(first.ID), "--from", fmt.Sprint(first.Leader), "--to", fmt.Sprint(spare))
	if moved := c.listRanges()[0]; slices.Contains(moved.Replicas, first.Leader) || !slices.Contains(moved.Replicas, spare) {
		t.Fatalf("after a move from node %d to node %d the range is %+v", first.Leader, spare, moved)
	}
	c.runCommand("range", "merge", "m")
	c.runCommand("node", "drain", "1")
	if nodes := decodeJSON[[]listedNode](t, c.runCommand("node", "list", "--json")); nodes[0] != (listedNode{ID: 1, State: "draining", IsLive: true}) {
		t.Fatalf("node list = %+v, expected node 1 to be draining and to lead nothing", nodes)
	}
	c.runCommand("node", "undrain", "1")

	for _, test := range []struct {
		command, expected string
		exitCode          int
	}{
		{"init", "already initialized", 3},
		{"config set replica=3", "unknown name", 2},
		{"config set disk_limit 1MiB", "256MiB", 2},
		{"config set replicas 5", "the cluster has 4", 3},
		{"config get nothing", "unknown name", 2},
		{"range merge m", "not a boundary", 2},
		{"range move 2 --from 1", "--to", 2},
		{"node drain one", "NODE_ID", 2},
		{"node drain 1 2 3 4", "no active node", 3},
		{"node decommission 1 2", "add a node first", 3},
	} {
		if result := c.tryCommand(strings.Fields(test.command)...); result.exitCode != test.exitCode || !strings.Contains(result.errorOutput, test.expected) {
			t.Errorf("%s: %+v, expected exit code %d and %q", test.command, result, test.exitCode, test.expected)
		}
	}
	if status := decodeJSON[map[string]any](t, c.runCommand("status", "--json")); status["health"] != "ok" || status["range_count"] != 2.0 {
		t.Fatalf("status = %v, expected a healthy cluster with 2 ranges", status)
	}
}
