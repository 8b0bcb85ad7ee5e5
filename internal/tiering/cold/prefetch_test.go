package cold

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

func TestLongScanFetchesBlocksBetweenItsPages(t *testing.T) {
	for _, direction := range []table.Direction{table.Forward, table.Reverse} {
		runCluster(t, 1, func(c *testCluster) {
			const meterCount, pageLength = 40, 3000
			c.blockLimit = 0
			content, tableBytes := entries{}, int64(0)
			for first := 0; first < 3000; first += 1000 {
				period := newReadings(c.Random(), meterCount, first, first+1000)
				run := c.uploadRun(period, 1, true, nil)
				c.setManifest(c.state.Manifest.AddRun(run))
				maps.Copy(content, period)
				tableBytes += run[0].Table.Info.Size
			}
			c.Sleep(2 * time.Second)
			keys, reader := slices.Sorted(maps.Keys(content)), c.nodes[1]
			if direction == table.Reverse {
				slices.Reverse(keys)
			}
			// scanPages returns the number of pages that waited for the bucket.
			scanPages := func(keys []string) (waitCount int) {
				for page := range slices.Chunk(keys, pageLength) {
					span := keyspace.Span{Start: keyspace.Key(page[0])}
					if direction == table.Reverse {
						span = keyspace.Span{End: keyspace.Key(page[0]) + "\x00"}
					}
					startTime := c.Now()
					iterator := reader.NewIterator(c.state.Manifest, ScanRequest{Span: span, Direction: direction, Deadline: c.getDeadline()})
					for _, expectedKey := range page {
						if !iterator.Next() {
							t.Fatalf("the scan ended before key %q: %v", expectedKey, iterator.GetError())
						}
						if key, value, _ := iterator.GetEntry(); string(key) != expectedKey || !bytes.Equal(value, content[expectedKey]) {
							t.Fatalf("the entry is %q=%x, expected key %q", key, value, expectedKey)
						}
					}
					if table.Close(iterator); c.Now().Sub(startTime) > storeLatency/4 {
						waitCount++
					}
					c.Sleep(storeLatency)
				}
				return waitCount
			}
			startBytes, startCount := c.fetchedBytes, c.store.GetStats().Get
			waitCount := scanPages(keys)
			if byteCount, getCount := c.fetchedBytes-startBytes, c.store.GetStats().Get-startCount; waitCount > 2 || byteCount > tableBytes*21/20 || getCount > 24 {
				t.Errorf("direction %d: %d pages waited, and %d GETs read %d bytes of %d", direction, waitCount, getCount, byteCount, tableBytes)
			}
			if scanPages(keys[:4*pageLength]); reader.readAhead.usedBytes.Load() == 0 {
				t.Error("an unfinished scan has no prefetched blocks")
			}
			if c.Sleep(prefetchTimeout + 2*time.Second); reader.readAhead.usedBytes.Load() != 0 {
				t.Errorf("%d bytes are still reserved for an abandoned scan", reader.readAhead.usedBytes.Load())
			}
		})
	}
}
