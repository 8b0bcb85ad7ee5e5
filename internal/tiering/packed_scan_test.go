package tiering_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/scanpage"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func getReadingKey(meter, index int) string { return fmt.Sprintf("m/%04d/history/%06d", meter, index) }

func putPeriod(c *nodetest.Cluster, meterCount, first, end, revision int) {
	var keys []string
	for meter := range meterCount {
		for index := first; index < end; index++ {
			keys = append(keys, getReadingKey(meter, index))
		}
	}
	c.PutKeys(keys, func(key string) string { return fmt.Sprintf(`{"wh":1%s,"revision":%d}`, key[len(key)-6:], revision) })
}

// collectPages returns the decoded entries of a scan, and the total size of its pages. It checks each page against maxPageSize.
func collectPages(t *testing.T, c *nodetest.Cluster, options router.ScanOptions, maxPageSize uint32) (entries []string, pageBytes int) {
	for request, hasMore := router.NewScanRequest(options); hasMore; {
		request.MaxPageSize = maxPageSize
		page, decodedSize := c.Router.Execute(request, c.GetDeadline()), 0
		c.RequireNoError(page.GetError())
		_, err := scanpage.VisitEntries(page.Value, options.IsReverse, func(key, value []byte) bool {
			entries, decodedSize = append(entries, string(key)+"="+string(value)), decodedSize+len(key)+len(value)
			return true
		})
		if c.RequireNoError(err); maxPageSize > 0 && decodedSize > int(maxPageSize) {
			t.Fatalf("a page has %d decoded bytes, expected at most %d", decodedSize, maxPageSize)
		}
		pageBytes, hasMore = pageBytes+len(page.Value), router.AdvanceScanRequest(&request, &page)
	}
	return entries, pageBytes
}

func TestPackedPagesEqualPlainPages(t *testing.T) {
	const meterCount, readingCount = 3, 1500
	tuning := node.Tuning{Tiering: tiering.Options{BlockSize: 1024, DisableCompaction: true}}
	nodetest.Run(t, nodetest.Options{Tuning: tuning}, func(c *nodetest.Cluster) {
		for first := 0; first < readingCount; first += 500 {
			putPeriod(c, meterCount, first, first+500, 0)
			c.EvictAll()
		}
		everything := router.ScanOptions{Span: keyspace.UserSpan}
		_, plainBytes := collectPages(t, c, everything, 0)
		if _, packedBytes := collectPages(t, c, everything, 1<<20); 10*packedBytes > plainBytes {
			t.Errorf("packed pages have %d bytes and plain ones %d, expected at most a tenth", packedBytes, plainBytes)
		}
		random := rand.New(rand.NewPCG(1, 2))
		// A series starts a block, so multiples of 500 and their predecessors are the first and last keys of blocks.
		drawKey := func() string {
			return getReadingKey(random.IntN(meterCount), []int{random.IntN(readingCount), 500, 999}[max(random.IntN(8)-5, 0)])
		}
		drawSpan := func() keyspace.Span {
			a, b := keyspace.Key(drawKey()), keyspace.Key(drawKey())
			return keyspace.Span{Start: min(a, b), End: max(a, b) + keyspace.Key([]string{"", "\x00"}[random.IntN(2)])}
		}
		for round := range 12 {
			c.PutValue(fmt.Sprint("overwritten ", round), drawKey())
			c.PutValue("inserted", drawKey()+"x")
			c.DeleteKeys(drawKey())
			switch round {
			case 4:
				putPeriod(c, 2, 400, 600, round)
				c.DeleteKeys(getReadingKey(0, 450))
			case 7:
				c.SplitAt(keyspace.Key(getReadingKey(1, 777)))
			case 9:
				c.DeleteRange(keyspace.Span{Start: keyspace.Key(getReadingKey(2, 130)), End: keyspace.Key(getReadingKey(2, 140))})
			}
			if round%3 == 1 {
				c.EvictAll()
			}
			c.RequireContents()
			for range 12 {
				options := router.ScanOptions{Span: drawSpan(), IsReverse: random.IntN(2) == 0, Limit: max(random.IntN(4000)-2000, 0)}
				expected, _ := collectPages(t, c, options, 0)
				if actual, _ := collectPages(t, c, options, 1<<(12+random.IntN(9))); !slices.Equal(actual, expected) {
					t.Fatalf("round %d: a packed scan with %+v has %d entries that differ from the %d of a plain one", round, options, len(actual), len(expected))
				}
			}
		}
	})
}

func TestPackedPageDisclosesOnlyItsEntries(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		putPeriod(c, 1, 0, 500, 0)
		c.EvictAll()
		first, last := getReadingKey(0, 0), getReadingKey(0, 499)
		isExported := func(start, end string) bool {
			page := c.Router.Execute(kv.Request{Kind: kv.KindScan, Key: []byte(start), End: []byte(end), MaxPageSize: 1 << 20}, c.GetDeadline())
			c.RequireNoError(page.GetError())
			return len(page.Value) < 1000 && !bytes.Contains(page.Value, []byte(getReadingKey(0, 250)))
		}
		if !isExported(first, last+"\x00") || isExported(first+"\x00", "n") || isExported("a", last) {
			t.Error("expected the block to be exported exactly if the span holds all its keys")
		}
		if c.DeleteKeys(last); isExported("a", "n") {
			t.Error("a block with a deleted value was exported")
		}
	})
}
