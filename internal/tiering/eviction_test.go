package tiering_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func waitForFreedTables(c *nodetest.Cluster, maxBytes float64) {
	c.WaitUntil(fmt.Sprintf("hot tables take at most %.0f bytes", maxBytes), func() bool { return c.SumMetric("tierkv_engine_live_bytes") <= maxBytes })
}

func writeLargeValues(c *nodetest.Cluster, prefix string, count int) {
	for index := range count {
		value := make([]byte, 64<<10)
		for offset := range value {
			value[offset] = byte(c.Random().Uint64())
		}
		c.PutValue(string(value), fmt.Sprint(prefix, index))
	}
}

func TestUploadedTablesStayEvictableAfterMerge(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"upload_size=1MiB"}}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		c.SplitAt("m")
		writeLargeValues(c, "z", 17)
		c.WaitUntil("the right range is uploaded", func() bool { return len(c.ListDataObjects()) > 0 })
		c.Sleep(5 * time.Second)
		c.MergeAt("m")
		c.SetSetting("hot_retention", "0s")
		waitForFreedTables(c, 512<<10)
		c.RequireIntact()
	})
}

// failingUploadStore fails and counts the puts of data objects while *isBlocked is set.
type failingUploadStore struct {
	objstore.Store
	isBlocked    *bool
	blockedCount *int
}

func (s failingUploadStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if *s.isBlocked && strings.Contains(name, "/data/") {
		*s.blockedCount++
		return errors.New("the test blocks uploads")
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func TestBlockedUploadHoldsNoEvictedTable(t *testing.T) {
	isBlocked, blockedCount := false, 0
	options := nodetest.Options{LogLevel: slog.LevelError}
	options.WrapStore = func(store objstore.Store) objstore.Store { return failingUploadStore{store, &isBlocked, &blockedCount} }
	options.Tuning.Tiering.ObjectSize = 128 << 10
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		writeLargeValues(c, "uploaded", 64)
		c.TierAll()
		isBlocked = true
		writeLargeValues(c, "pending", 4)
		c.SetSetting("upload_age", "1s")
		c.WaitUntil("an upload is blocked", func() bool { return blockedCount > 0 })
		c.SetSetting("hot_retention", "0s")
		c.Sleep(10 * time.Second)
		if liveBytes := c.SumMetric("tierkv_engine_live_bytes"); liveBytes > 1<<20 {
			t.Errorf("hot tables take %.0f bytes, expected only three copies of 256 KiB", liveBytes)
		}
		isBlocked = false
		c.RequireIntact()
	})
}

func TestFollowersCacheEvictedKeysThatLeaderReadsHot(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Tuning: smallObjects}, func(c *nodetest.Cluster) {
		keys := listKeys(0, 2000)
		c.PutKeys(keys, newValueSource(c.Random()))
		c.TierAll()
		c.Sleep(time.Second)
		var leader *nodetest.Member
		for _, member := range c.Nodes {
			if member.GetNodeID() == c.ListRanges()[0].Leader {
				leader = member
				continue
			}
			_, err := router.CallNode(c.Router, nodeapi.EvictSpan, member.GetNodeID(), nodeapi.EvictRequest{Span: keyspace.UserSpan}, c.GetDeadline())
			c.RequireNoError(err)
		}
		readWorkingSet := func() {
			for index := 0; index < len(keys); index += 100 {
				response := c.GetKey(keys[index])
				c.RequireNoError(response.GetError())
			}
		}
		for range 15 {
			readWorkingSet()
			c.Sleep(time.Second)
		}
		c.KillNode(leader)
		if readWorkingSet(); c.SumMetric("tierkv_cold_block_misses_total") > 0 {
			t.Errorf("the new leader had %v block misses, expected none", c.SumMetric("tierkv_cold_block_misses_total"))
		}
	})
}
