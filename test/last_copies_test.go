package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestLastCopiesSurviveDecommissionOfDeadNode(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{settings: []string{"auto_balance=false"}, isExitAllowed: true})
	expected := map[string]string{"a": "1", "b": "2"}
	c.putAll(expected)
	c.runCommand("range", "tier")
	holder := c.Nodes[2]
	for _, node := range c.Nodes[:2] {
		// A follower may not have applied the upload yet.
		waitUntil(t, func() error {
			request := nodeapi.EvictRequest{Span: keyspace.UserSpan}
			_, err := router.CallNode(c.GetRouter(), nodeapi.EvictSpan, node.ID, request, getDeadline())
			if err == nil && c.getMetrics(node)["tierkv_evicted_bytes_total"] == 0 {
				return errors.New("the node has evicted nothing")
			}
			return err
		})
	}
	holder.Stop()
	requireNoError(t, c.openBucket().Delete(c.listDataObjects(), getDeadline()))
	c.addNode()
	waitUntil(t, func() error {
		if result := c.tryCommand("gc", "run", "--grace", "0s"); !strings.Contains(result.output+result.errorOutput, "missing") {
			return fmt.Errorf("gc run ended with %+v, expected a missing object", result)
		}
		return nil
	})

	holderID := fmt.Sprint(holder.ID)
	if result := c.tryCommand("node", "decommission", holderID); result.exitCode == 0 || !strings.Contains(result.errorOutput, "--accept-data-loss") {
		t.Fatalf("the decommission ended with %+v, expected a refusal that names the flag", result)
	}
	c.runCommand("node", "decommission", holderID, "--accept-data-loss")

	// The disk turns up after all, during an outage.
	c.setObjectStoreFaults(objstore.Faults{IsDown: true})
	requireNoError(t, holder.Start())
	waitUntil(t, func() error {
		if log, err := os.ReadFile(holder.LogPath); err != nil || !strings.Contains(string(log), "may hold the last copies") {
			return fmt.Errorf("the node's log lacks its warning (error: %w)", err)
		}
		return nil
	})
	c.setObjectStoreFaults(objstore.Faults{})
	waitUntil(t, func() error {
		if holder.GetPID() != 0 {
			return errors.New("the decommissioned node still runs")
		}
		return nil
	})
	c.runCommand("verify")
	c.requireContents(expected)
}

func TestBatchWriteSkipsLostWritesThatCouldUndoOthers(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.putAll(map[string]string{"changed": "later", "deleted": "later", "kept": "later"})
	c.runCommand("delete", "deleted")
	path := filepath.Join(makeTestDirectory(t), "export.jsonl")
	requireNoError(t, os.WriteFile(path, []byte(`{"key":"changed","value":"lost","lost":true}
{"key":"deleted","value":"lost","lost":true}
{"key":"kept","delete":true,"lost":true}
{"key":"new","value":"lost","lost":true}
{"key":"plain","value":"1"}
`), 0o600))
	result := c.tryCommand("batch", "write", "--progress", "--file", path)
	hasCounts := strings.Contains(result.errorOutput, "2 lost writes were NOT applied")
	if result.exitCode != 1 || strings.Count(result.output, "\tskipped\t") != 3 || !hasCounts {
		t.Errorf("the command ended with %+v, expected exit code 1, three skipped lines and their counts", result)
	}
	expected := map[string]string{"changed": "later", "kept": "later", "new": "lost", "plain": "1"}
	c.requireContents(expected)
	for _, arguments := range [][]string{{"--force-lost", "all"}, {"--atomic"}} {
		if result := c.tryCommand(append([]string{"batch", "write", "--file", path}, arguments...)...); result.exitCode != 2 {
			t.Errorf("the command with %q ended with %+v, expected a usage error", arguments, result)
		}
	}
	if result := c.tryCommand("batch", "write", "--file", path, "--force-lost", "changed"); result.exitCode != 1 {
		t.Errorf("the command ended with %+v, expected exit code 1 for the deleted key", result)
	}
	c.requireContents(map[string]string{"changed": "lost", "new": "lost", "plain": "1"})
	c.runCommand("batch", "write", "--file", path, "--force-lost", "deleted")
	c.requireContents(map[string]string{"changed": "lost", "deleted": "lost", "new": "lost", "plain": "1"})
}
