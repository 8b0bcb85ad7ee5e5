package node_test

import (
	"log/slog"
	"testing"

	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/testcheck"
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
