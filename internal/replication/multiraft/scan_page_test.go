package multiraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

var singleNode = nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1", "auto_split=false"}}

func listNumberedKeys(prefix string, first, end int) (keys []string) {
	for i := first; i < end; i++ {
		keys = append(keys, fmt.Sprintf("%s%06d", prefix, i))
	}
	return keys
}

// requireScannedKeys returns the number of pages that the scan took.
func requireScannedKeys(
	t *testing.T, c *nodetest.Cluster, options router.ScanOptions, expected []string,
) (pageCount int) {
	t.Helper()
	var keys []string
	for entry, err := range router.Scan(options, func(request kv.Request) kv.Response {
		pageCount++
		return c.Router.Execute(request, c.GetDeadline())
	}) {
		c.RequireNoError(err)
		keys = append(keys, string(entry.Key))
	}
	if !slices.Equal(keys, expected) {
		t.Fatalf("the scan returned keys %q, expected %q", keys, expected)
	}
	return pageCount
}

func TestHotAnswersNeedNoBucket(t *testing.T) {
	nodetest.Run(t, singleNode, func(c *nodetest.Cluster) {
		const prefix = "m/0042/0007/h/"
		putReadings := func(first, end int) {
			for meter := range 20 {
				head := fmt.Sprintf("m/0042/%04d/", meter)
				c.PutValue("reading", append(listNumberedKeys(head+"h/20270106/", first, end), head+"state")...)
			}
		}
		for run := range 3 {
			putReadings(20*run, 20*run+20)
			c.EvictAll()
		}
		// The newest run is both hot and cold.
		putReadings(60, 66)
		c.TierAll()
		putReadings(66, 70)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		latest := listNumberedKeys(prefix+"20270106/", 60, 70)
		slices.Reverse(latest)
		requireScannedKeys(t, c, router.ScanOptions{Span: keyspace.NewPrefixSpan(prefix), IsReverse: true, Limit: 10}, latest)
	})
}

func TestScanBehindTombstonesGetsThemDropped(t *testing.T) {
	nodetest.Run(t, singleNode, func(c *nodetest.Cluster) {
		const deletedCount = 70_000
		keys, options := listNumberedKeys("queue/", 0, deletedCount+1), router.ScanOptions{Span: keyspace.UserSpan, Limit: 1}
		c.PutValue("v", keys...)
		c.TierAll()
		c.DeleteKeys(keys[:deletedCount]...)
		if pageCount := requireScannedKeys(t, c, options, keys[deletedCount:]); pageCount != 2 {
			t.Fatalf("the first scan took %d pages, expected 2", pageCount)
		}
		c.WaitUntil("compaction has dropped the tombstones", func() bool { return c.GetManifest().GetBytes() < 1000 })
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		requireScannedKeys(t, c, options, keys[deletedCount:])
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("a scan takes one page", func() bool {
			c.Sleep(5 * time.Second)
			return requireScannedKeys(t, c, options, keys[deletedCount:]) == 1
		})
	})
}

func TestScanGetsTombstonesDroppedInAMostlyLiveRange(t *testing.T) {
	nodetest.Run(t, singleNode, func(c *nodetest.Cluster) {
		const deletedCount = 70_000
		keys := listNumberedKeys("queue/", 0, 2*deletedCount+10_000)
		liveCount, options := len(keys)-deletedCount, router.ScanOptions{Span: keyspace.UserSpan, Limit: 1, IsReverse: true}
		c.PutValue("v", keys...)
		c.TierAll()
		c.DeleteKeys(keys[liveCount:]...)
		// A scan during the upload also asks for the upload of the next generation, which stays empty.
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		for range 2 {
			requireScannedKeys(t, c, options, keys[liveCount-1:liveCount])
			c.Sleep(5 * time.Second)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("a scan takes one page", func() bool {
			c.Sleep(5 * time.Second)
			return requireScannedKeys(t, c, options, keys[liveCount-1:liveCount]) == 1
		})
		requireScannedKeys(t, c, router.ScanOptions{Span: keyspace.UserSpan}, keys[:liveCount])
	})
}

func TestSmallNodeBoundsItsColdReads(t *testing.T) {
	options := singleNode
	options.MemoryLimit = 128 << 20
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		keys := listNumberedKeys("k", 0, 1500)
		c.PutValue("v", keys...)
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
		var missCount float64
		c.Go(func() {
			c.Sleep(time.Second / 2)
			missCount = c.SumMetric("tierkv_cold_block_misses_total")
		})
		c.RequireNoError(sched.RunParallel(c, len(keys), len(keys), func(i int) error {
			if response := c.GetKey(keys[i]); string(response.Value) != "v" {
				return fmt.Errorf("key %q: %+v", keys[i], response)
			}
			return nil
		}))
		if missCount != 1024 {
			t.Errorf("%v gets waited for the bucket at once, expected 1024", missCount)
		}
	})
}
