package tiering_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

var (
	retentionDayCount    = flag.Int("retention-days", 5, "retention of TestDailyRetentionLevelsOff")
	retentionPeriodCount = flag.Int("retention-periods", 11, "its duration, as a multiple of the retention; at least 3")
	purgeAge             = flag.Duration("purge-age", settings.GetDefaults().GetPurgeAge(), "its purge_age, before scaling")
)

// TestDailyRetentionLevelsOff compares the retention periods from the third to the middle one with the later ones.
// Under a short retention, the size of the state may still be rising in the second. The peaks of single periods differ by over 20%.
func TestDailyRetentionLevelsOff(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	options, retentionHours := newYearOptions(), *retentionDayCount*24
	options.Settings = append(options.Settings, fmt.Sprint("purge_age=", *purgeAge/timeDivisor))
	// Write times are whole seconds, and so whole hours here. The hour of the writes themselves is the other one.
	maxAgeHours := retentionHours*5/4 + int((*uploadAge+settings.GetDefaults().GCInterval)/time.Hour) + 2
	getProbeKey := func(hour int) string { return getHistoryKey(hour*reportsPerHour+hour%meterCount) + "/probe" }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.SetRetention("m/", time.Duration(retentionHours)*time.Second)
		requireStatus := func(hour, age int, expected kv.Status) {
			if status := c.GetKey(getProbeKey(hour - age)).Status; hour >= age && status != expected {
				t.Fatalf("in hour %d, a key of age %d has status %q, expected %q", hour, age, status, expected)
			}
		}
		sizes, start := map[string][]float64{}, c.Now()
		var boundary keyspace.Key
		for hour := range *retentionPeriodCount * retentionHours {
			c.PutValue("v", getProbeKey(hour))
			writeHour(c, hour)
			switch hour % 24 {
			case splitHour:
				boundary = keyspace.Key(fmt.Sprintf("m/0001/%08d/", 1+c.Random().IntN(meterCount-1)))
				c.SplitAt(boundary)
			case mergeHour:
				c.MergeAt(boundary)
			}
			requireStatus(hour, retentionHours-1, kv.StatusOK)
			requireStatus(hour, maxAgeHours, kv.StatusNotFound)
			recordSizes(c, sizes)
			c.Sleep(start.Add(time.Duration(hour+1) * time.Second).Sub(c.Now()))
		}
		for _, name := range []string{"bucket", "state", "metadata", "runs"} {
			middle := *retentionPeriodCount / 2
			first, after := sizes[name][:retentionHours], sizes[name][(middle+1)*retentionHours:]
			before := sizes[name][min(2, middle)*retentionHours : (middle+1)*retentionHours]
			t.Logf("%s: peaks of %.0f, %.0f and %.0f", name, slices.Max(first), slices.Max(before), slices.Max(after))
			if computeMean(after) > 1.2*computeMean(before) || slices.Max(after) > 1.2*slices.Max(before) {
				t.Errorf("the mean or the peak of %s grew by more than 20%%", name)
			}
		}
		amplification := 1 + c.SumMetric("tierkv_cold_compaction_bytes_total")/c.SumMetric("tierkv_upload_bytes_total")
		t.Logf("%.2f bytes uploaded per byte first uploaded", amplification)
		if problems := c.FindProblems(); len(problems) > 0 || slices.Max(sizes["runs"]) > 16 {
			t.Errorf("verify found %v; expected no problem and at most 16 runs", problems)
		}
	})
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

func recordSizes(c *nodetest.Cluster, sizes map[string][]float64) {
	current := map[string]float64{"bucket": sumObjectBytes(c), "state": 0, "metadata": 0, "runs": 0}
	for _, replica := range c.Nodes[0].GetHost().ListReplicas()[1:] {
		current["state"] += float64(len(codec.Marshal(replica.State)))
		current["runs"] = max(current["runs"], float64(len(replica.State.Manifest.Runs)))
		for reference := range replica.State.Manifest.ListReferences() {
			info := reference.Table.Info
			current["metadata"] += float64(info.MetadataSize*reference.Bytes) / float64(info.Size)
		}
	}
	for name, size := range current {
		sizes[name] = append(sizes[name], size)
	}
}
