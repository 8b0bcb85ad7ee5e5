package cold

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

func TestScansBorrowTheUnusedBlockCache(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		// Each half has 2.6 MB.
		c.blockLimit = 4 << 20
		content, reader := newReadings(c.Random(), 160, 0, 250), c.nodes[1]
		c.setManifest(c.state.Manifest.AddRun(c.uploadRun(content, 1, true, nil)))
		c.Sleep(2 * time.Second)
		keys := slices.Sorted(maps.Keys(content))
		countGets := func(read func()) int64 {
			startCount := c.store.GetStats().Get
			read()
			if byteCount := reader.blockCache.GetAllocatedBytes() + reader.scanCache.GetAllocatedBytes(); byteCount > c.blockLimit {
				t.Fatalf("the caches have %d bytes, above their limit of %d", byteCount, c.blockLimit)
			}
			c.Sleep(2 * time.Second)
			return c.store.GetStats().Get - startCount
		}
		scanFirstHalf := func() {
			c.requireScan(1, keyspace.Span{End: keyspace.Key(keys[len(keys)/2])}, table.Forward, content)
		}
		getSecondHalf := func() {
			for index := len(keys) / 2; index < len(keys); index += 25 {
				c.requireValue(1, keys[index], content[keys[index]])
			}
		}
		requireCached := func(description string, warmUpCount int, read func()) {
			for range warmUpCount {
				countGets(read)
			}
			if getCount := countGets(read); getCount > 0 {
				t.Fatalf("%s needed %d GETs after %d repetitions", description, getCount, warmUpCount)
			}
		}
		requireCached("a scan with an empty cache", 1, scanFirstHalf)
		requireCached("gets after scans", 1, getSecondHalf)
		for range 4 {
			countGets(scanFirstHalf)
			requireCached("gets between scans", 0, getSecondHalf)
		}

		c.Sleep(21 * time.Minute)
		requireCached("a scan after the gets have ended", 4, scanFirstHalf)
		countGets(getSecondHalf)
		countGets(getSecondHalf)
		// A few blocks share their slots of the popularityTracker.
		if getCount := countGets(getSecondHalf); getCount > 8 {
			t.Errorf("800 gets that have resumed needed %d GETs", getCount)
		}
	})
}
