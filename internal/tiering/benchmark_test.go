package tiering_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// BenchmarkSmallTables uploads 20 runs of the main job in each of 64 ranges, with automatic compaction. The figures are
// per byte written. They include the flushes before the uploads, and the simulated disk and bucket.
func BenchmarkSmallTables(b *testing.B) {
	const rangeCount, runCount, metersPerRange, reportsPerRun = 64, 20, 3333, 1750
	options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1", "auto_split=false"}}
	metrics := map[string]float64{}
	measureJob := func(name string, run func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		startTime := time.Now()
		run()
		metrics[name+"-ns/B"] += float64(time.Since(startTime))
		runtime.ReadMemStats(&after)
		metrics[name+"-garbage/B"] += float64(after.TotalAlloc - before.TotalAlloc)
	}
	nodetest.Run(b, options, func(c *nodetest.Cluster) {
		for rangeIndex := 1; rangeIndex < rangeCount; rangeIndex++ {
			c.SplitAt(keyspace.Key(getRangeStart(rangeIndex)))
		}
		for run := range runCount {
			var keys []string
			for rangeIndex := range rangeCount {
				for _, meter := range c.Random().Perm(metersPerRange)[:reportsPerRun] {
					prefix := fmt.Sprintf("%s%08d/", getRangeStart(rangeIndex), meter)
					keys = append(keys, prefix+"state", fmt.Sprintf("%sh/20270108/12%02d%02d", prefix, run, meter%60))
				}
			}
			c.PutKeys(keys, newValueSource(c.Random()))
			measureJob("upload", c.EvictAll)
			measureJob("cold_compaction", func() { c.Sleep(5 * time.Second) })
		}
		for _, name := range []string{"upload", "cold_compaction"} {
			for _, unit := range []string{name + "-ns/B", name + "-garbage/B"} {
				b.ReportMetric(metrics[unit]/c.SumMetric("tierkv_"+name+"_bytes_total"), unit)
			}
		}
	})
}
