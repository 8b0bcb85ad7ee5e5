package tiering_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
)

// getNewestHotVersion returns the highest format version among the hot tables of the first user range, on any node.
func getNewestHotVersion(c *nodetest.Cluster) (newest int) {
	for _, member := range c.Nodes {
		view, _ := member.GetHost().AcquireView(keyspace.FirstUserRangeID)
		for _, reference := range view.Hot.GetReferences() {
			name := multiraft.TableDirectory + "/" + reference.File.GetFileName()
			newest = max(newest, int(member.Disk.PeekFile(name, reference.Offset+reference.Info.GetRoot().Offset, 1)[0]))
		}
		view.Release()
	}
	return newest
}

func TestHotTablesArePackedOnlyAfterFinalization(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 3, ClusterVersion: version.PreviousCluster}, func(c *nodetest.Cluster) {
		getValue := func(string) string { return fmt.Sprintf(`{"wh":%08d}`, c.Random().IntN(1e8)) }
		c.PutKeys(listKeys(0, 500), getValue)
		c.TierAll()
		if found := getNewestHotVersion(c); found != 2 {
			t.Errorf("before finalization a hot table has version %d, expected 2", found)
		}
		c.RequireNoError(upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()))
		c.PutKeys(listKeys(250, 750), getValue)
		c.TierAll()
		if found := getNewestHotVersion(c); found != 4 {
			t.Errorf("after finalization the newest hot table has version %d, expected 4", found)
		}
		c.RequireContents()
		c.EvictAll()
		c.RequireContents()
	})
}

func TestColdTablesNameTheirDelimiterOnlyAfterFinalization(t *testing.T) {
	options := nodetest.Options{ClusterVersion: version.PreviousCluster, Settings: []string{"block_cache_size=0"}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		var keys []string
		for index := range 400 {
			keys = append(keys, fmt.Sprintf("m:%04d:%02d", index/20*2, index%20))
		}
		c.PutValue("v", keys...)
		c.EvictAll()
		// Only a filter of format 4 shows that the meter has no keys.
		countGetsOfAbsentMeter := func() int64 {
			c.Sleep(5 * time.Second)
			startCount := c.Bucket.GetStats().Get
			response := c.Router.Execute(kv.Request{Kind: kv.KindScan, Key: []byte("m:0007:"), End: []byte("m:0007;")}, c.GetDeadline())
			c.RequireNoError(response.GetError())
			return c.Bucket.GetStats().Get - startCount
		}
		if getCount := countGetsOfAbsentMeter(); getCount == 0 {
			t.Error("before finalization the scan of an absent meter needed no GET")
		}
		c.RequireNoError(upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()))
		c.CompactSpan(keyspace.UserSpan)
		if getCount := countGetsOfAbsentMeter(); getCount > 0 {
			t.Errorf("after finalization the scan of an absent meter needed %d GETs", getCount)
		}
		c.RequireContents()
	})
}
