package tiering_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/node"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/settings"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

var (
	dayCount          = flag.Int("days", 12, "simulated days of TestDailySplitAndMergeStaysCheap; G9 is 365")
	disableCompaction = flag.Bool("disable-compaction", false, "run TestDailySplitAndMergeStaysCheap without cold compaction, as a baseline")
	uploadAge         = flag.Duration("upload-age", settings.GetDefaults().UploadAge, "upload_age of TestDailySplitAndMergeStaysCheap, before scaling")
)

// The workload is one range of the reference deployment, with its write rate, its number of meters and all sizes divided by sizeDivisor.
// One simulated second stands for an hour.
const (
	sizeDivisor    = 1000
	timeDivisor    = 3600
	reportsPerHour = 100
	meterCount     = 4
	splitHour      = 17
	mergeHour      = 23
)

func newYearOptions() nodetest.Options {
	defaults := settings.GetDefaults()
	return nodetest.Options{
		// A block of 1/1,000 of the real size would hold less than one entry.
		Tuning: node.Tuning{Tiering: tiering.Options{
			ObjectSize: 64 << 20 / sizeDivisor, BlockSize: 2 << 10, PollInterval: 25 * time.Millisecond, DisableCompaction: *disableCompaction,
		}},
		Settings: []string{
			fmt.Sprint("upload_size=", defaults.UploadSize/sizeDivisor), fmt.Sprint("upload_age=", *uploadAge/timeDivisor),
			fmt.Sprint("gc_interval=", defaults.GCInterval/timeDivisor), fmt.Sprint("gc_grace=", defaults.GCGrace/timeDivisor),
			fmt.Sprint("hot_retention=", defaults.HotRetention/timeDivisor),
		},
	}
}

func getHistoryKey(report int) string {
	return fmt.Sprintf("m/0001/%08d/h/%08d/%06d", report%meterCount, report/reportsPerHour/24, report%(reportsPerHour*24))
}

// writeHour sends an hour's reports. One write in 1,000 corrects or deletes an old reading.
func writeHour(c *nodetest.Cluster, hour int) {
	var keys []string
	for report := hour * reportsPerHour; report < (hour+1)*reportsPerHour; report++ {
		keys = append(keys, getHistoryKey(report))
	}
	getValue := newValueSource(c.Random())
	c.PutKeys(keys, getValue)
	keys = keys[:0]
	for meter := range meterCount {
		keys = append(keys, fmt.Sprintf("m/0001/%08d/state", meter))
	}
	for range reportsPerHour / meterCount {
		c.PutKeys(keys, getValue)
	}
	if oldKey := getHistoryKey(c.Random().IntN((hour + 1) * reportsPerHour)); hour%10 == 0 {
		c.DeleteKeys(oldKey)
	} else if hour%5 == 0 {
		c.PutKeys([]string{oldKey}, getValue)
	}
}

func sumObjectBytes(c *nodetest.Cluster) (total float64) {
	for _, object := range c.ListDataObjects() {
		total += float64(object.Size)
	}
	return total
}

// TestDailySplitAndMergeStaysCheap measures G9 on three nodes.
func TestDailySplitAndMergeStaysCheap(t *testing.T) {
	nodetest.Run(t, newYearOptions(), func(c *nodetest.Cluster) {
		start, maxRunCount := c.Now(), 0
		bucketBytes := make([]float64, *dayCount*24)
		var boundary keyspace.Key
		for hour := range bucketBytes {
			writeHour(c, hour)
			switch hour % 24 {
			case splitHour:
				boundary = keyspace.Key(fmt.Sprintf("m/0001/%08d/", 1+c.Random().IntN(meterCount-1)))
				c.SplitAt(boundary)
			case mergeHour:
				c.MergeAt(boundary)
			}
			for end := start.Add(time.Duration(hour+1) * time.Second); c.Now().Before(end); c.Sleep(50 * time.Millisecond) {
				for _, replica := range c.Nodes[0].GetHost().ListReplicas() {
					maxRunCount = max(maxRunCount, len(replica.State.Manifest.Runs))
				}
			}
			bucketBytes[hour] = sumObjectBytes(c)
		}
		uploadedBytes := c.SumMetric("tierkv_upload_bytes_total")
		amplification := 1 + c.SumMetric("tierkv_cold_compaction_bytes_total")/uploadedBytes
		final := c.GetManifest()
		t.Logf("%d days: %v uploads of %.0f bytes; at most %d runs, at the end %d runs and %d references; %.2f bytes uploaded per byte first uploaded",
			*dayCount, c.SumMetric("tierkv_tiering_edits_total", "upload", "committed"), uploadedBytes, maxRunCount, len(final.Runs), final.CountReferences(), amplification)
		c.EvictAll()
		c.RequireIntact()
		meanSpace := reportSpace(t, c, bucketBytes)
		if maxRunCount > 16 || amplification > 6 || meanSpace > 1.5 {
			t.Errorf("expected at most 16 runs, 6 bytes per byte and a bucket of 1.5 times the live data")
		}
	})
}

// reportSpace compares the hourly size of the bucket, garbage included, with the live data, which grows linearly to its fully compacted size.
// It leaves out the first twelfth of the run, and returns the mean ratio.
func reportSpace(t *testing.T, c *nodetest.Cluster, bucketBytes []float64) float64 {
	c.CompactSpan(keyspace.UserSpan)
	c.CollectGarbage()
	liveBytes, firstHour := sumObjectBytes(c), len(bucketBytes)/12
	var ratio, sum, worst float64
	excessCount := 0
	for hour := firstHour; hour < len(bucketBytes); hour++ {
		ratio = bucketBytes[hour] / (liveBytes * float64(hour+1) / float64(len(bucketBytes)))
		if sum, worst = sum+ratio, max(worst, ratio); ratio > 1.5 {
			excessCount++
		}
	}
	mean := sum / float64(len(bucketBytes)-firstHour)
	t.Logf("bucket per live byte: %.2f at the end, %.2f on average, %.2f at worst; above 1.5 in %d of %d hours", ratio, mean, worst, excessCount, len(bucketBytes)-firstHour)
	return mean
}
