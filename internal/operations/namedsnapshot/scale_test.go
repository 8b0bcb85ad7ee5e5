package namedsnapshot_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

var (
	nodeCount  = flag.Int("nodes", 9, "the number of nodes in TestSnapshotDuringBoundaryChangesWithANodeDown")
	rangeCount = flag.Int("ranges", 100, "the number of ranges in that test")
)

func TestSnapshotDuringBoundaryChangesWithANodeDown(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: *nodeCount, Settings: []string{"auto_split=true", "auto_merge=true"}}, func(c *nodetest.Cluster) {
		var boundaries []keyspace.Key
		keys := slices.Sorted(slices.Values(listKeys("m/", *rangeCount)))
		for _, key := range keys {
			boundaries = append(boundaries, keyspace.Key(key))
		}
		c.SplitAt(boundaries...)
		c.PutValue("value", keys...)
		// A node of all ranges would block every merge.
		firstNodeIDs := c.ListRanges()[1].Descriptor.ListNodes()
		c.KillNode(c.Nodes[max(slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return !slices.Contains(firstNodeIDs, member.GetNodeID()) }), 0)])
		isCreated, mergeCount := false, 0
		for index := range 10 {
			c.Go(func() {
				for key := boundaries[index*len(keys)/10] + "/"; !isCreated; c.Sleep(10 * time.Millisecond) {
					// A merge needs all replicas, so some fail.
					if admin.SplitKeys(c.Router, []keyspace.Key{key}, c.GetDeadline()) == nil && admin.MergeAt(c.Router, key, c.Now().Add(time.Second)) == nil {
						mergeCount++
					}
				}
			})
		}
		c.WaitUntil("ranges split and merge", func() bool { return mergeCount > 10 })
		startTime := c.Now()
		expected := c.CreateSnapshot("bill")
		isCreated = true
		t.Logf("created in %s, after %v failed attempts", c.Now().Sub(startTime), c.SumMetric("tierkv_named_snapshot_attempts_total", "failed"))
		c.RequireSnapshot("bill", expected)
	})
}
