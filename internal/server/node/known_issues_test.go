package node_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// Only a compaction in the bucket removes a deleted span from the manifest, which is in memory.
func TestKnownIssueRangeDeletionsStopInABucketOutage(t *testing.T) {
	const deletionCount = 500
	successCount := 0
	options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}, MemoryLimit: 32 << 20, LogLevel: slog.LevelError}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "z")
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		successCount = deleteUntilRefused(c, "m/", longBoundSize, deletionCount)
	})
	testcheck.ExpectFailure(t, successCount < deletionCount, "range deletions are refused until the bucket returns")
}

// readValue returns the value of "key", or nothing if the get does not succeed within 15 s.
func readValue(c *nodetest.Cluster) string {
	return string(c.NewRouter().Execute(kv.Request{Kind: kv.KindGet, Key: []byte("key")}, c.Now().Add(15*time.Second)).Value)
}

func TestKnownIssueMajorityWaitsAfterPowerLoss(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{}, "two of three nodes serve no reads", func(c *nodetest.Cluster, isRebooted bool) bool {
		c.PutValue("value", "key")
		for _, member := range c.Nodes {
			if isRebooted {
				c.CutPower(member)
			} else {
				c.KillNode(member)
			}
		}
		c.StartNode(c.Nodes[0])
		c.StartNode(c.Nodes[1])
		return readValue(c) != "value"
	})
}
