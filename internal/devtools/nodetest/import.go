package nodetest

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

// BeginImportWithoutRecord leaves the state in which release 0.4 stored an open import: holds, and no record.
func (c *Cluster) BeginImportWithoutRecord(prefix keyspace.Key) {
	for _, info := range c.ListRanges() {
		if span := info.Descriptor.Span; span.Overlaps(importapi.GetSpan(prefix)) {
			c.CommitCommand(span.Start, &rangestate.Command{BeginImport: &rangestate.BeginImport{ID: 7, Prefix: prefix}})
		}
	}
}

// CommitCommand commits command as it is in the range of key, without the checks of a service.
func (c *Cluster) CommitCommand(key keyspace.Key, command *rangestate.Command) {
	for _, member := range c.Nodes {
		for _, status := range member.GetHost().ListReplicas() {
			if status.IsLeader && status.State.Descriptor.Span.ContainsKey(key) {
				_, err := member.GetHost().Propose(status.State.Descriptor.ID, command).Wait(c.GetDeadline())
				c.RequireNoError(err)
				return
			}
		}
	}
	c.t.Fatalf("no node leads the range of key %q", key)
}

// ExpectImported adds the rows whose keys are neither present nor in skippedKeys to the expected contents.
func (c *Cluster) ExpectImported(rows map[string]string, skippedKeys ...string) {
	for key, value := range rows {
		if _, isPresent := c.expected[key]; !isPresent && !slices.Contains(skippedKeys, key) {
			c.expected[key] = value
		}
	}
}
