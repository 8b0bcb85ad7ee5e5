package node_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// Each range gets one deletion, which is too little for a rewrite of its tables. Together they exceed the node's budget.
func TestDeletionMapsOfManyRangesShareTheBudget(t *testing.T) {
	const memoryLimit, budgetBytes, rangeCount = 32 << 20, 512 << 10, 100
	for _, test := range []struct {
		name                 string
		isCold, isBucketDown bool
	}{{"cold", true, false}, {"cold in an outage", true, true}, {"hot in an outage", false, true}} {
		t.Run(test.name, func(t *testing.T) {
			options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}, MemoryLimit: memoryLimit, LogLevel: slog.LevelError}
			nodetest.Run(t, options, func(c *nodetest.Cluster) {
				var boundaries []keyspace.Key
				for index := range rangeCount {
					prefix := fmt.Sprintf("%03d/", index)
					c.PutValue("value", prefix+"a", prefix+"z")
					boundaries = append(boundaries, keyspace.Key(prefix))
				}
				if c.SplitAt(boundaries...); test.isCold {
					c.EvictAll()
				}
				c.Bucket.SetFaults(objstore.Faults{IsDown: test.isBucketDown})
				successCount := 0
				for successCount < rangeCount && deleteUntilRefused(c, string(boundaries[successCount])+"m/", longBoundSize, 1) == 1 {
					successCount++
					c.Sleep(50 * time.Millisecond)
				}
				if needsBucket := test.isCold && test.isBucketDown; !needsBucket && successCount < rangeCount {
					t.Errorf("%d range deletions succeeded, expected %d", successCount, rangeCount)
				}
				var encodedBytes int64
				for _, status := range c.Nodes[0].GetHost().ListReplicas() {
					view, _ := c.Nodes[0].GetHost().AcquireView(status.State.Descriptor.ID)
					encodedBytes += view.State.Manifest.Deletions.GetSize().EncodedBytes + view.Hot.GetDeletions().GetSize().EncodedBytes
					view.Release()
				}
				if encodedBytes > budgetBytes*11/10 {
					t.Errorf("the deletion maps take %d bytes, expected at most about %d", encodedBytes, budgetBytes)
				}
				c.Bucket.SetFaults(objstore.Faults{})
				c.DeleteRange(keyspace.NewPrefixSpan("000/a"))
				c.RequireContents()
			})
		})
	}
}
