package tiering_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

var (
	denseRangeCount = flag.Int("dense-ranges", 12000, "ranges of BenchmarkDenseRequestRate")
	denseDuration   = flag.Duration("dense-duration", 10*time.Minute, "simulated duration of BenchmarkDenseRequestRate")
	disablePacking  = flag.Bool("disable-packing", false, "run BenchmarkDenseRequestRate with one object for each range, as a baseline")
)

// The dense layout takes 667,000 puts of 160 bytes a second, which compress to about half. Here one put stands for a hundred,
// and its size, the object size and the disk limit are all divided by denseDivisor, which leaves request rates unchanged.
const (
	denseDivisor      = 4
	densePutsPerTick  = 667
	denseTick         = 100 * time.Millisecond
	denseValueSize    = 100 * 160 / denseDivisor
	denseReportPeriod = 30 * time.Second
)

func getRangeStart(rangeIndex int) string { return fmt.Sprintf("m/%05d/", rangeIndex) }

// denseLoad sends 81% of its puts to all ranges in turn, and 19% to a window of 2% of the ranges that moves every minute.
type denseLoad struct {
	*nodetest.Cluster
	order                  []int
	putCount, failureCount int
}

func (l *denseLoad) submitPuts(elapsed time.Duration) {
	windowSize := max(1, len(l.order)/50)
	for range densePutsPerTick {
		rangeIndex := (int(elapsed/time.Minute)*windowSize + l.Random().IntN(windowSize)) % len(l.order)
		if l.Random().IntN(100) >= 19 {
			rangeIndex, l.putCount = l.order[l.putCount%len(l.order)], l.putCount+1
		}
		value := make([]byte, denseValueSize)
		for offset := 0; offset < denseValueSize/2; offset += 8 {
			binary.LittleEndian.PutUint64(value[offset:], l.Random().Uint64())
		}
		key := fmt.Appendf(nil, "%s%016x", getRangeStart(rangeIndex), l.Random().Uint64())
		l.Router.Submit(&router.Operation{Request: kv.Request{Kind: kv.KindPut, Key: key, Value: value}, Deadline: l.GetDeadline(), Completer: l})
	}
}

func (l *denseLoad) CompleteOperation(operation *router.Operation) {
	if operation.Response.Status != kv.StatusOK {
		l.failureCount++
	}
}

// BenchmarkDenseRequestRate measures G6 in simulated time, where processing takes none. It prints the rates of each period.
func BenchmarkDenseRequestRate(b *testing.B) {
	options := nodetest.Options{
		Tuning:   node.Tuning{Tiering: tiering.Options{ObjectSize: 64 << 20 / denseDivisor, DisablePacking: *disablePacking}},
		Settings: []string{fmt.Sprint("disk_limit=", 6<<30/denseDivisor), fmt.Sprint("upload_size=", 64<<20/denseDivisor), "gc_interval=2m", "gc_grace=0s"},
	}
	nodetest.Run(b, options, func(c *nodetest.Cluster) {
		var boundaries []keyspace.Key
		for rangeIndex := 1; rangeIndex < *denseRangeCount; rangeIndex++ {
			boundaries = append(boundaries, keyspace.Key(getRangeStart(rangeIndex)))
		}
		c.SplitAt(boundaries...)
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond})
		load := &denseLoad{Cluster: c, order: c.Random().Perm(*denseRangeCount)}
		var previous [5]float64
		for elapsed := denseTick; elapsed <= *denseDuration; elapsed += denseTick {
			load.submitPuts(elapsed)
			if c.Sleep(denseTick); elapsed%denseReportPeriod != 0 {
				continue
			}
			stats := c.Bucket.GetStats()
			current := [5]float64{
				float64(stats.Put), float64(stats.Put + stats.Get + stats.Head + stats.List + stats.Delete), c.SumMetric("tierkv_tiering_edits_total", "upload"),
				c.SumMetric("tierkv_upload_bytes_total") * denseDivisor / 1e6, c.SumMetric("tierkv_cold_compaction_bytes_total") * denseDivisor / 1e6,
			}
			getRate := func(index int) float64 { return (current[index] - previous[index]) / denseReportPeriod.Seconds() }
			fmt.Printf("%6s: %.1f PUT/s, %.0f requests/s, %.0f range uploads/s, unscaled %.0f MB/s uploaded and %.0f MB/s compacted, %d puts refused so far\n",
				elapsed, getRate(0), getRate(1), getRate(2), getRate(3), getRate(4), load.failureCount)
			previous = current
		}
	})
}
