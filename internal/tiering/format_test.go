package tiering_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestReferencesAndDirectoriesKeepWriteTimes(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 3}, func(c *nodetest.Cluster) {
		uploadKeys := func(keys ...string) manifest.UnixTime {
			c.Sleep(30 * time.Second)
			c.PutValue("v", keys...)
			defer c.EvictAll()
			return manifest.UnixTime(c.Now().Unix())
		}
		oldest, newest := uploadKeys("a", "y"), uploadKeys("b", "z")
		c.Sleep(30 * time.Second)
		c.SplitAt("m")
		c.CompactSpan(keyspace.UserSpan)
		c.MergeAt("m")

		isListed := map[manifest.DirectoryEntry]bool{}
		for _, object := range c.ListDataObjects() {
			data, err := c.Bucket.Get(object.Name, 0, -1, c.GetDeadline())
			c.RequireNoError(err)
			entries, err := manifest.DecodeDirectory(data)
			c.RequireNoError(err)
			for _, entry := range entries {
				isListed[entry] = true
			}
		}
		if count := c.GetManifest().CountReferences(); count != 2 {
			t.Fatalf("the manifest has %d references, expected 2", count)
		}
		for r := range c.GetManifest().ListReferences() {
			times := r.WriteTimes
			if times.Oldest < oldest || times.Oldest > oldest+2 || times.Newest <= newest || times.Newest > newest+3 {
				t.Errorf("span %s has write times %+v, expected about %d and %d", r.Span, times, oldest, newest)
			}
			if !isListed[manifest.DirectoryEntry{Offset: r.Table.Offset, Info: r.Table.Info, Span: r.Span, WriteTimes: times}] {
				t.Errorf("no directory lists %+v", r)
			}
		}
		// These tables are smaller than their directories, which must not count as dead bytes.
		compactedBytes := c.SumMetric("tierkv_cold_compaction_bytes_total")
		for range 4 {
			c.CollectGarbage()
			c.Sleep(10 * time.Second)
		}
		if addedBytes := c.SumMetric("tierkv_cold_compaction_bytes_total") - compactedBytes; addedBytes != 0 {
			t.Errorf("collections caused %v bytes of rewrites", addedBytes)
		}
	})
}
