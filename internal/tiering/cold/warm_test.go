package cold

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/blockcache"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// readPopularKeys reads keys of five different blocks.
func (c *testCluster) readPopularKeys(nodeID keyspace.NodeID, history entries) {
	c.t.Helper()
	for meter := 0; meter < 40; meter += 8 {
		key := getReadingKey(meter, 2*meter)
		c.requireValue(nodeID, key, history[key])
	}
}

func (c *testCluster) countLocalMetadata(nodeID keyspace.NodeID) (count int) {
	for reference := range c.state.Manifest.ListReferences() {
		if c.nodes[nodeID].metadataCache.Contains(getMetadataKey(&reference.Table)) {
			count++
		}
	}
	return count
}

func TestFollowersHoldBlocksThatLeaderHit(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		history, rareKey := c.addHistory(), getReadingKey(39, 0)
		c.requireValue(1, rareKey, history[rareKey])
		for range 2 {
			c.readPopularKeys(1, history)
			c.requireScan(1, keyspace.NewPrefixSpan("m/0012/"), table.Forward, history)
		}
		leaderGetCount := c.store.GetStats().Get
		c.Sleep(2 * time.Second)
		c.nodes[1].process.Kill()
		for _, nodeID := range []keyspace.NodeID{2, 3} {
			c.readPopularKeys(nodeID, history)
			c.requireScan(nodeID, keyspace.NewPrefixSpan("m/0012/"), table.Forward, history)
		}
		if count := c.store.GetStats().Get; count != leaderGetCount || count != 9 {
			t.Fatalf("%d GETs in all and %d by the leader, expected 9 by the leader alone", count, leaderGetCount)
		}
		// A block that was read only once is not worth copying.
		c.requireCost(1, 1, func() { c.requireValue(2, rareKey, history[rareKey]) })
	})
}

func TestHitsAmongManyMissesAreNotCopied(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		history, key := c.addHistory(), getReadingKey(0, 0)
		c.readPopularKeys(1, history)
		c.requireValue(1, key, history[key])
		c.Sleep(2 * time.Second)
		c.requireCost(1, 1, func() { c.requireValue(2, key, history[key]) })
	})
}

func TestWarmingCanBeTurnedOff(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.system.Settings.WarmReplicas = false
		history := c.addHistory()
		c.readPopularKeys(1, history)
		c.readPopularKeys(1, history)
		c.Sleep(10 * time.Second)
		if allocated := c.nodes[2].GetAllocatedBytes(); allocated != 0 {
			t.Errorf("a follower cached %d bytes", allocated)
		}
	})
}

func TestCompactionKeepsHitKeysCachedOnEveryReplica(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		history := c.addHistory()
		c.readPopularKeys(1, history)
		c.readPopularKeys(1, history)
		c.Sleep(2 * time.Second)
		sizeBefore := c.nodes[1].blockCache.GetAllocatedBytes()
		c.setManifest(manifest.Manifest{}.AddRun(c.uploadRun(history, 1, true, c.state.Manifest.Runs)))
		c.Sleep(2 * time.Second)
		for _, nodeID := range c.state.Descriptor.ListNodes() {
			c.requireCost(0, 0, func() { c.readPopularKeys(nodeID, history) })
		}
		if size := c.nodes[1].blockCache.GetAllocatedBytes(); size > 3*sizeBefore {
			t.Errorf("the refill grew the cache from %d to %d bytes", sizeBefore, size)
		}
	})
}

func TestMetadataComesFromPeersBeforeBucket(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addHistory()
		c.startNode(1, vfs.NewMemory(c))
		c.Sleep(10 * time.Second)
		if count, gets := c.countLocalMetadata(1), c.store.GetStats().Get; count != 6 || gets != 0 {
			t.Fatalf("a wiped node has the metadata of %d of 6 tables after %d GETs", count, gets)
		}
		// When no replica has it, one node reads the 20 tables' metadata with one GET, and the others copy it.
		c.setManifest(c.state.Manifest.AddRun(c.uploadRun(newReadings(c.Random(), 40, 100, 110), 20, false, nil)))
		c.Sleep(10 * time.Second)
		for _, nodeID := range c.state.Descriptor.ListNodes() {
			if count, gets := c.countLocalMetadata(nodeID), c.store.GetStats().Get; count != 26 || gets != 1 {
				t.Fatalf("node %d has the metadata of %d of 26 tables after %d GETs", nodeID, count, gets)
			}
		}
	})
}

func TestLiveMetadataOutlastsReplacedTables(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.metadataLimit = 256 << 10
		c.addHistory()
		base := c.state.Manifest
		for range 200 {
			c.setManifest(base.AddRun(c.uploadRun(newReadings(c.Random(), 40, 0, 1), 40, true, nil)))
			c.Sleep(2 * time.Second)
		}
		appended, gets := c.nodes[2].metadataCache.GetAppendedBytes(), c.store.GetStats().Get
		if count := c.countLocalMetadata(2); appended < 3*c.metadataLimit || count != 46 || gets != 0 {
			t.Errorf("after %d bytes of turnover and %d GETs, a follower has the metadata of %d of 46 tables", appended, gets, count)
		}
	})
}

func TestMetadataCacheFollowsLiveSize(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		var kept manifest.Manifest
		// Each segment gets some tables that stay, and five times as many that are replaced.
		for range 100 {
			kept = kept.AddRun(c.uploadRun(newReadings(c.Random(), 10, 0, 1), 10, true, nil))
			c.setManifest(kept.AddRun(c.uploadRun(newReadings(c.Random(), 50, 0, 1), 50, true, nil)))
			c.Sleep(5 * time.Second)
		}
		uncommitted := c.uploadRun(newReadings(c.Random(), 400, 0, 1), 400, true, nil)
		c.Sleep(commitTimeout / 2)
		c.setManifest(kept.AddRun(uncommitted))
		c.Sleep(2 * commitTimeout)
		var liveBytes int64
		for reference := range c.state.Manifest.ListReferences() {
			liveBytes += blockcache.GetRecordSize(reference.Table.Info.MetadataSize)
		}
		for _, nodeID := range c.state.Descriptor.ListNodes() {
			c.startNode(nodeID, c.nodes[nodeID].fs)
			size, count := c.nodes[nodeID].metadataCache.GetAllocatedBytes(), c.countLocalMetadata(nodeID)
			if gets := c.store.GetStats().Get; size > liveBytes*13/10 || count != 1400 || gets != 0 {
				t.Errorf("node %d keeps %d bytes for %d live ones, and %d of 1400 tables after %d GETs",
					nodeID, size, liveBytes, count, gets)
			}
		}
	})
}

func TestMetadataBeyondBudgetDoesNotThrash(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.metadataLimit = 128 << 10
		content := newReadings(c.Random(), 1000, 0, 1)
		for range 20 {
			c.setManifest(c.state.Manifest.AddRun(c.uploadRun(content, 50, false, nil)))
		}
		c.Sleep(time.Minute)
		appended := c.nodes[2].metadataCache.GetAppendedBytes()
		c.Sleep(time.Minute)
		count, growth := c.countLocalMetadata(2), c.nodes[2].metadataCache.GetAppendedBytes()-appended
		if count < 200 || count == 1000 || growth != 0 {
			t.Errorf("the cache holds the metadata of %d of 1000 tables and wrote %d bytes in an idle minute", count, growth)
		}
	})
}

func TestBlockCopiedWithWrongContentIsDiscarded(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		history, key := c.addHistory(), getReadingKey(0, 0)
		oldest := c.state.Manifest.Runs[2][0].Table
		metadata, err := c.nodes[1].GetMetadata(oldest, objstore.PriorityRead, c.getDeadline())
		requireNoError(t, err)
		c.nodes[1].blockCache.Put(getCacheKey(&oldest, 0), make([]byte, metadata.NewCursor(keyspace.Span{}, table.Forward).PeekBlock(0).Length))
		c.requireCost(1, 1, func() { c.requireValue(1, key, history[key]) })
		c.requireCost(0, 0, func() { c.requireValue(1, key, history[key]) })
	})
}
