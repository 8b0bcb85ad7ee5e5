package control_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestReferenceRangeStaysWholeUntilItOutgrowsSplitColdSize(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const hotBytes, coldBytes, valueSize = 170e6, 33e9, 1e6
	options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1", "auto_split=true", "warm_replicas=false", "upload_size=1GiB"}}
	options.Tuning.Tiering.DisableCompaction = true
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.AddSyntheticColdData(coldBytes)
		value := make([]byte, valueSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		for index := range int(hotBytes / valueSize) {
			c.PutValue(string(value), fmt.Sprint("key", index))
		}
		c.Sleep(time.Minute)
		if ranges := c.ListRanges(); len(ranges) != 1 || ranges[0].Stats.HotBytes < hotBytes || ranges[0].Stats.ColdBytes < 0.99*coldBytes {
			t.Fatalf("the ranges are %+v, expected one of %.0f hot and %.0f cold bytes", ranges, hotBytes, coldBytes)
		}
		c.SetSetting("split_cold_size", "30GB")
		c.WaitUntil("the range splits", func() bool { return len(c.ListRanges()) == 2 })
		if share := float64(c.ListRanges()[0].Stats.ColdBytes) / coldBytes; share < 0.45 || share > 0.55 {
			t.Fatalf("the left range has %.2f of the cold bytes, expected about half", share)
		}
	})
}
