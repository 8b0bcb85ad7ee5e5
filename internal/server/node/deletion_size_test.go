package node_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

const longBoundSize = 4000

// deleteUntilRefused deletes up to maxCount disjoint spans under prefix, and returns the number of successes.
func deleteUntilRefused(c *nodetest.Cluster, prefix string, boundSize, maxCount int) (successCount int) {
	_ = sched.RunParallel(c, maxCount, 16, func(index int) error {
		key := fmt.Sprintf("%s%06d/", prefix, index)
		key += strings.Repeat("p", max(boundSize-len(key), 0))
		request := kv.Request{Kind: kv.KindDeleteRange, Key: []byte(key), End: []byte(key + "x")}
		response := c.Router.Execute(request, c.Now().Add(10*time.Second))
		if response.Status == kv.StatusOK {
			successCount++
		}
		return response.GetError()
	})
	return successCount
}

func TestLongDeletionBoundsAreLimitedByTheirBytes(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, test := range []struct {
		name                                 string
		boundSize                            int
		memoryLimit, diskLimit, expectedSize int64
	}{
		// Short bounds take more memory than four times their encoding, so only the limit on memory stops them.
		{"memory", 16, 16 << 20, 4 << 30, 1 << 20},
		{"encoding", longBoundSize, 128 << 20, 4 << 30, 2 << 20},
		{"disk", longBoundSize, 4 << 30, 256 << 20, 8 << 20},
		{"range", longBoundSize, 4 << 30, 4 << 30, deletion.MaxEncodedBytes},
	} {
		t.Run(test.name, func(t *testing.T) {
			settings := []string{"replicas=1", fmt.Sprintf("disk_limit=%dMiB", test.diskLimit>>20)}
			options := nodetest.Options{NodeCount: 1, Settings: settings, MemoryLimit: test.memoryLimit, LogLevel: slog.LevelError}
			nodetest.Run(t, options, func(c *nodetest.Cluster) {
				c.PutValue("value", "a", "y", "z")
				c.EvictAll()
				c.Sleep(5 * time.Second)
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				spanBytes := int64(2 * test.boundSize)
				if test.name == "memory" {
					start := keyspace.Key(strings.Repeat("p", test.boundSize))
					spanBytes = deletion.MeasureSpan(keyspace.Span{Start: start, End: start + "x"}).MemoryBytes
				}
				size := spanBytes * int64(deleteUntilRefused(c, "m/", test.boundSize, int(2*test.expectedSize/spanBytes)))
				if size < test.expectedSize*9/10 || size > test.expectedSize*11/10 {
					t.Fatalf("range deletions with %d bytes succeeded, expected about %d", size, test.expectedSize)
				}
				c.PutValue("value", "b")
				c.Bucket.SetFaults(objstore.Faults{})
				c.DeleteRange(keyspace.NewPrefixSpan("y"))
				c.RequireContents()
			})
		})
	}
}

func TestLongDeletionBoundsOverAMemtableNeedNoBucket(t *testing.T) {
	options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}, MemoryLimit: 32 << 20, LogLevel: slog.LevelError}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.PutValue("value", "a", "z")
		if successCount := deleteUntilRefused(c, "m/", longBoundSize, 1000); successCount != 1000 {
			t.Fatalf("%d range deletions succeeded, expected 1000", successCount)
		}
		c.RequireContents()
	})
}

func TestMergeWaitsForTheCompactionOfLargeDeletionMaps(t *testing.T) {
	options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1", "disk_limit=4GiB"}, MemoryLimit: 4 << 30, LogLevel: slog.LevelError}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "c", "x", "z")
		c.SplitAt("m")
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		if successCount := deleteUntilRefused(c, "b/", longBoundSize, 1700) + deleteUntilRefused(c, "y/", longBoundSize, 1700); successCount != 3400 {
			t.Fatalf("%d range deletions succeeded, expected 3400", successCount)
		}
		if err := admin.MergeAt(c.Router, "m", c.Now().Add(10*time.Second)); err == nil {
			t.Fatal("the merge has joined maps that exceed deletion.MaxMergedEncodedBytes")
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.MergeAt("m")
		c.RequireContents()
	})
}

func TestDeletionBeyondItsLimitIsRefusedAtOnceInBucketOutage(t *testing.T) {
	// The first limit is that of the node, and the second that of the range.
	for _, memoryLimit := range []int64{32 << 20, 8 << 30} {
		options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}, MemoryLimit: memoryLimit, LogLevel: slog.LevelError}
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			c.PutValue("value", "a", "z")
			c.EvictAll()
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			deleteUntilRefused(c, "m/", longBoundSize, 10_000)
			c.Sleep(time.Minute)
			request := kv.Request{Kind: kv.KindDeleteRange, Key: []byte("n"), End: []byte("o")}
			if response := c.Router.Execute(request, c.Now().Add(time.Hour)); !response.IsAtDeletionLimit() {
				t.Errorf("with a memory limit of %d, the response is %+v, expected the leader's refusal", memoryLimit, response)
			}
			c.Bucket.SetFaults(objstore.Faults{})
			c.WaitUntil("range deletions succeed", func() bool { return c.Router.Execute(request, c.GetDeadline()).Status == kv.StatusOK })
		})
	}
}
