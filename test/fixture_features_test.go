package test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The stored clusters of release 0.5 and later have a named snapshot of the model keys, a feed with atomic writes, a
// deleted key group rule, a finished import and an open one.
const (
	fixtureFeatureName  = "fixture"
	fixtureGroupPrefix  = "group/"
	fixtureOpenPrefix   = "import/open/"
	fixtureClosedPrefix = "import/closed/"
)

// writeRowFile returns the path of a JSON lines file in which each of keys has value.
func writeRowFile(t *testing.T, value string, keys ...string) string {
	var rows []byte
	for _, key := range keys {
		rows = fmt.Appendf(rows, `{"key":%q,"value":%q}`+"\n", key, value)
	}
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	requireNoError(t, os.WriteFile(path, rows, 0o600))
	return path
}

func (c *secureCluster) writeFixtureGroup(value string) {
	path := writeRowFile(c.t, value, fixtureGroupPrefix+"1/a", fixtureGroupPrefix+"1/b")
	c.root.runCommand("batch", "write", "--atomic", "--file", path)
}

// importFixtureRows imports the keys "deleted" and "kept" under prefix.
func (c *secureCluster) importFixtureRows(prefix string) {
	path := writeRowFile(c.t, "imported", prefix+"deleted", prefix+"kept")
	c.root.runCommand("import", "run", "--prefix", prefix, "--format", "jsonl", path)
}

// writeUploadedFeatures ends with the named snapshot, which uploads all writes.
func (c *secureCluster) writeUploadedFeatures() {
	runCommand := c.root.runCommand
	runCommand("key-group", "set", "--prefix", fixtureGroupPrefix, "--components", "2")
	runCommand("key-group", "set", "--prefix", "former/", "--components", "2")
	runCommand("feed", "create", fixtureFeatureName, "--prefix", fixtureGroupPrefix)
	runCommand("feed", "create", "former", "--prefix", "former/")
	runCommand("key-group", "delete", "--prefix", "former/")
	c.writeFixtureGroup("uploaded")

	runCommand("import", "begin", "--prefix", fixtureClosedPrefix, "--allow-deleted-keys")
	c.importFixtureRows(fixtureClosedPrefix)
	runCommand("delete", fixtureClosedPrefix+"deleted")
	runCommand("range", "tier")
	runCommand("snapshot", "create", fixtureFeatureName, "--ttl", "3650d", "--prefix", "key/")
}

// writePendingFeatures leaves entries in the logs.
func (c *secureCluster) writePendingFeatures() {
	c.writeFixtureGroup("pending")
	c.root.runCommand("import", "begin", "--prefix", fixtureOpenPrefix, "--allow-deleted-keys")
	c.root.runCommand("delete", fixtureOpenPrefix+"deleted")
}

func (c *secureCluster) checkFixtureSnapshot(expected fixtureContents) {
	actual := map[string]string{}
	for line := range strings.Lines(c.root.runCommand("scan", "--snapshot", fixtureFeatureName, "--prefix", "key/", "--json")) {
		row := decodeJSON[struct{ Key, Value string }](c.t, line)
		actual[row.Key] = row.Value
	}
	if !maps.Equal(actual, expected.PublishedValues) {
		c.t.Errorf("the snapshot's %d keys differ from the %d expected", len(actual), len(expected.PublishedValues))
	}
}

func (c *secureCluster) checkFixtureFeatures(expected fixtureContents) {
	runCommand := c.root.runCommand
	c.checkFixtureSnapshot(expected)
	changes := runCommand("feed", "read", fixtureFeatureName, "--cursor-file", filepath.Join(c.t.TempDir(), "cursor"), "--json")
	if strings.Count(changes, `"uploaded"`) != 2 || strings.Count(changes, `"pending"`) != 2 {
		c.t.Errorf("the feed has the changes %q, expected those of two atomic writes", changes)
	}
	c.writeFixtureGroup("new release")

	c.importFixtureRows(fixtureOpenPrefix)
	for _, prefix := range []string{fixtureClosedPrefix, fixtureOpenPrefix} {
		rows := runCommand("scan", "--prefix", prefix, "--json")
		if strings.Count(rows, "\n") != 1 || !strings.Contains(rows, prefix+"kept") {
			c.t.Errorf("prefix %s has the rows %q, expected only the key that was not deleted", prefix, rows)
		}
	}
}
