package node_test

import (
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// A full minority does not block a split, and must store the new range's checkpoint.
func TestKnownIssueSplitsExceedLimitOfSmallFollower(t *testing.T) {
	t.Parallel()
	const limit, maxSplitCount = 3 * mebibyte, 4000
	hasExceeded := false
	nodetest.Run(t, nodetest.Options{Seed: 1, Settings: []string{"auto_merge=false"}}, func(c *nodetest.Cluster) {
		follower := c.Nodes[2]
		c.KillNode(follower)
		follower.DiskLimit = limit
		c.StartNode(follower)
		c.WaitUntil("the ballast fits the limit", func() bool { return follower.Disk.GetAllocatedBytes() < limit/2 })
		for index := 0; index < maxSplitCount && !hasExceeded; index++ {
			if admin.SplitKeys(c.Router, []keyspace.Key{keyspace.Key(fmt.Sprint(10_000 + index))}, c.GetDeadline()) != nil {
				break
			}
			hasExceeded = follower.Disk.GetAllocatedBytes() > limit
		}
		t.Logf("%d ranges take %d bytes", len(c.ListRanges()), follower.Disk.GetAllocatedBytes())
	})
	testcheck.ExpectFailure(t, hasExceeded, "splits take a follower above its disk limit")
}
