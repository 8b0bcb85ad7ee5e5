package retention_test

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

// dropRaisedGenerations gives the only run of the only user range the references that cluster version 2 wrote.
func dropRaisedGenerations(c *nodetest.Cluster) {
	info := c.ListRanges()[0]
	leader := c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.GetNodeID() == info.Leader })]
	runs := c.GetManifest().Runs
	edit := &rangestate.CommitCompaction{Epoch: info.Descriptor.Epoch, Span: info.Descriptor.Span, Inputs: runs, Output: slices.Clone(runs[0])}
	for i := range edit.Output {
		edit.Output[i].RaisedGenerations, edit.Output[i].HasExactGenerations = deletion.Map{}, false
	}
	_, err := leader.GetHost().Propose(info.Descriptor.ID, &rangestate.Command{CommitCompaction: edit}).Wait(c.GetDeadline())
	c.RequireNoError(err)
}

// Such a table does not say whether the hot copies below the floor are its own, or those of expired tables.
func TestKnownIssueOldJoinedTableIsNotRebuiltAfterExpiry(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{LogLevel: slog.LevelError + 1}, "the object is lost", func(c *nodetest.Cluster, isOldTable bool) bool {
		uploadInHighGeneration(c)
		c.Sleep(duration * 3 / 2)
		c.ExpectAbsent("p")
		c.PutValue("new", "a", "z")
		c.TierAll()
		c.MergeAt("m")
		if c.CompactSpan(keyspace.UserSpan); isOldTable {
			dropRaisedGenerations(c)
		}
		for _, object := range c.ListDataObjects() {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
		return c.CollectGarbage().LostObjects > 0
	})
}
