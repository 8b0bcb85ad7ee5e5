package gc_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

var checkObject = kv.NewUndeclaredMethod[manifest.Table, []int64]("gc.check_object")

func flipObjectBit(c *nodetest.Cluster, stored manifest.Table, offset int64) {
	stored.Offset = offset - 1
	corruptTable(c, stored)
}

func TestReplicasShareOneReadBeforeEvictions(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runAfterFirstCycle(t, func(c *nodetest.Cluster) {
		c.SplitAt("m")
		c.PutValue("value", "a")
		c.TierAll()
		fillDisks(c)
		readBytes := c.SumMetric("tierkv_object_bytes_total", "get", "collection")
		copyBytes := c.SumMetric("tierkv_evicted_bytes_total") / float64(len(c.Nodes))
		// The leader has not evicted all that its followers have.
		if readBytes < copyBytes || readBytes > 1.6*copyBytes {
			t.Errorf("the nodes read %.0f bytes to evict %.0f each on average, expected a ratio from 1 to 1.6", readBytes, copyBytes)
		}
	})
}

func TestFollowersKeepCopiesOfDamagedTableUnderPressure(t *testing.T) {
	for name, isDirectoryCorrupt := range map[string]bool{"shared check": false, "corrupt directory": true} {
		t.Run(name, func(t *testing.T) {
			runAfterFirstCycle(t, func(c *nodetest.Cluster) {
				c.SplitAt("m")
				c.PutValue("value", "a", "b")
				stored := uploadTable(c, "a")
				if corruptTable(c, stored); isDirectoryCorrupt {
					flipObjectBit(c, stored, stored.GetTablesSize())
				}
				fillDisksUntil(c, len(c.Nodes)-1)
				for reference := range c.GetManifest().ListReferences() {
					if reference.Table == stored {
						t.Error("a replica evicted its copy before the table was rebuilt")
					}
				}
			})
		})
	}
}

func TestObjectCheckFindsEachDamagedTable(t *testing.T) {
	runAfterFirstCycle(t, func(c *nodetest.Cluster) {
		c.SplitAt("b", "c")
		value := make([]byte, 900<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		// The table of "b" exceeds one request.
		c.PutValue(string(value), "a", "b1", "b2", "b3", "b4", "b5", "b6", "c")
		c.TierAll()
		var tables []manifest.Table
		for reference := range c.GetManifest().ListReferences() {
			tables = append(tables, reference.Table)
		}
		for _, stored := range tables {
			// Each node keeps its result for five minutes.
			for nodeIndex, offset := range []int64{0, stored.Info.GetMetadataOffset() - 1, stored.Info.Size - 1} {
				flipObjectBit(c, stored, stored.Offset+offset)
				offsets, err := router.CallNode(c.Router, checkObject, c.Nodes[nodeIndex].GetNodeID(), stored, c.GetDeadline())
				if err != nil || !slices.Equal(offsets, []int64{stored.Offset}) {
					t.Errorf("damage at byte %d of the table at offset %d gives the offsets %v (error: %v)", offset, stored.Offset, offsets, err)
				}
				flipObjectBit(c, stored, stored.Offset+offset)
			}
			c.Sleep(6 * time.Minute)
		}
		other := tables[0]
		other.Info.Checksum++
		if _, err := router.CallNode(c.Router, checkObject, c.Nodes[0].GetNodeID(), other, c.GetDeadline()); err == nil {
			t.Error("the check passed for a table that the object does not hold")
		}
	})
}

func TestFollowersReadForThemselvesIfLeaderStallsInUrgentCheck(t *testing.T) {
	hooks := &storeHooks{}
	nodetest.Run(t, nodetest.Options{WrapStore: hooks.wrapStore, Settings: []string{"auto_balance=false"}, LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		leaderID := c.ListRanges()[0].Leader
		leader := c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.GetNodeID() == leaderID })]
		for _, member := range c.Nodes {
			if member != leader {
				c.KillNode(member)
				member.DiskLimit = 16 << 20
				c.StartNode(member)
				c.WaitUntil("the follower is ready", member.IsReady)
			}
		}
		value := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		c.PutValue("value", "a", "b")
		stored := uploadTable(c, "a")
		for index := range 9 {
			c.PutValue(string(value), fmt.Sprint("z", index))
			c.TierAll()
		}
		c.Sleep(time.Minute)
		corruptTable(c, stored)
		hooks.beforeGet = func(string) {
			c.Go(func() { c.FreezeNode(leader) })
			c.Sleep(time.Hour)
		}
		// One value takes the disks from below the first eviction to an urgent one.
		c.PutValue(string(value)+string(value)+string(value[:300<<10]), "z")
		c.Sleep(8 * time.Second)
		if c.KillNode(leader); hooks.beforeGet != nil {
			t.Fatal("no node has read an object")
		}
		c.Sleep(time.Minute)
		c.RequireContents()
	})
}
