package tiering_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

var (
	dayCount          = flag.Int("days", 12, "simulated days of TestDailySplitAndMergeStaysCheap; at least 3; G9 is 365")
	yearSeed          = flag.Uint64("seed", 0, "seed of TestDailySplitAndMergeStaysCheap")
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
	// firstBoundedHour is when the range is several objects large. A smaller one may be mostly rewritten at once.
	firstBoundedHour = 2 * 24
)

func newYearOptions() nodetest.Options {
	defaults := settings.GetDefaults()
	return nodetest.Options{
		Seed: *yearSeed,
		// A block of 1/1,000 of the real size would hold less than one entry.
		Tuning: node.Tuning{Tiering: tiering.Options{
			ObjectSize: 64 << 20 / sizeDivisor, BlockSize: 2 << 10, PollInterval: 25 * time.Millisecond, DisableCompaction: *disableCompaction,
		}},
		Settings: []string{
			fmt.Sprint("upload_size=", defaults.UploadSize/sizeDivisor), fmt.Sprint("upload_age=", *uploadAge/timeDivisor),
			fmt.Sprint("gc_interval=", defaults.GCInterval/timeDivisor), fmt.Sprint("gc_grace=", defaults.GCGrace/timeDivisor),
			fmt.Sprint("hot_retention=", defaults.HotRetention/timeDivisor), "recovery_points=1",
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

// deleteObserver calls onDelete before each deletion, which is when the size of the bucket peaks.
type deleteObserver struct {
	objstore.Store
	onDelete *func()
}

func (s deleteObserver) Delete(names []string, deadline time.Time) error {
	(*s.onDelete)()
	return s.Store.Delete(names, deadline)
}

// TestDailySplitAndMergeStaysCheap measures G9 on three nodes.
func TestDailySplitAndMergeStaysCheap(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	options, onDelete := newYearOptions(), func() {}
	options.WrapStore = func(store objstore.Store) objstore.Store { return deleteObserver{store, &onDelete} }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		start, maxRunCount := c.Now(), 0
		bucketBytes := make([]float64, *dayCount*24)
		var boundary keyspace.Key
		for hour := range bucketBytes {
			recordPeak := func() { bucketBytes[hour] = max(bucketBytes[hour], sumObjectBytes(c)) }
			onDelete = recordPeak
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
			recordPeak()
		}
		onDelete = func() {}
		uploadedBytes := c.SumMetric("tierkv_upload_bytes_total")
		amplification := 1 + c.SumMetric("tierkv_cold_compaction_bytes_total")/uploadedBytes
		final := c.GetManifest()
		t.Logf("%d days: %v uploads of %.0f bytes; at most %d runs, at the end %d runs and %d references; %.2f bytes uploaded per byte first uploaded",
			*dayCount, c.SumMetric("tierkv_tiering_edits_total", "upload", "committed"), uploadedBytes, maxRunCount, len(final.Runs), final.CountReferences(), amplification)
		c.EvictAll()
		c.RequireIntact()
		meanSpace, worstSpace := reportSpace(t, c, bucketBytes)
		if maxRunCount > 16 || amplification > 6 || meanSpace > 1.5 || worstSpace > 1.5 {
			t.Errorf("expected at most 16 runs, 6 bytes per byte and a bucket of 1.5 times the live data")
		}
	})
}

// reportSpace compares each hour's peak size of the bucket, garbage included, with the live data, which grows linearly to its fully compacted size.
// It returns the mean ratio after the first twelfth of the run, and the worst ratio from firstBoundedHour on.
func reportSpace(t *testing.T, c *nodetest.Cluster, bucketBytes []float64) (mean, worst float64) {
	c.CompactSpan(keyspace.UserSpan)
	c.CollectGarbage()
	liveBytes, ratios := sumObjectBytes(c), make([]float64, len(bucketBytes))
	for hour := range ratios {
		ratios[hour] = bucketBytes[hour] / (liveBytes * float64(hour+1) / float64(len(ratios)))
	}
	averaged := ratios[len(ratios)/12:]
	for _, ratio := range averaged {
		mean += ratio / float64(len(averaged))
	}
	worst = slices.Max(ratios[firstBoundedHour:])
	t.Logf("bucket per live byte: %.2f on average, %.2f at worst, in hour %d; %.2f at worst before hour %d",
		mean, worst, slices.Index(ratios, worst), slices.Max(ratios[:firstBoundedHour]), firstBoundedHour)
	return mean, worst
}
