package cold

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

var meterSpan = keyspace.NewPrefixSpan("m/0007/")

func TestReadsMatchModelUnderStoreAndDiskFaults(t *testing.T) {
	for seed := range uint64(6) {
		runCluster(t, seed, func(c *testCluster) {
			random, model := c.Random(), entries{}
			c.blockLimit, c.metadataLimit = int64(seed%3)<<19, int64(seed/3)<<16
			c.store.SetFaults(objstore.Faults{LatencyP50: storeLatency, LatencyP99: 5 * storeLatency, ErrorRate: 0.1, PartialWriteRate: 0.2})
			drawKey := func() string { return getReadingKey(random.IntN(60), random.IntN(100)) }
			drawSpan := func() keyspace.Span {
				a, b := keyspace.Key(drawKey()), keyspace.Key(drawKey())
				return []keyspace.Span{{Start: min(a, b), End: max(a, b)}, keyspace.NewPrefixSpan(a[:7]), keyspace.UserSpan}[random.IntN(3)]
			}
			for range 5 {
				first := random.IntN(50)
				content := newReadings(random, 60, first, first+1+random.IntN(70))
				for range 100 {
					content[drawKey()] = nil
				}
				// Clipping leaves entries in the tables that no reference may show.
				visible := drawSpan()
				c.setManifest(c.state.Manifest.AddRun(c.uploadRun(content, 1+random.IntN(4), random.IntN(2) == 0, nil).Clip(visible)))
				maps.DeleteFunc(content, func(key string, _ []byte) bool { return !visible.ContainsKey(keyspace.Key(key)) })
				maps.Copy(model, content)
				_ = sched.RunParallel(c, 100, 4, func(i int) error {
					nodeID, key := keyspace.NodeID(1+random.IntN(3)), drawKey()
					if c.requireValue(nodeID, key, model[key]); i%20 == 0 {
						c.requireScan(nodeID, drawSpan(), table.Direction(random.IntN(2)), model)
					}
					return nil
				})
				damageCaches(c, keyspace.NodeID(1+random.IntN(3)))
			}
		})
	}
}

func damageCaches(c *testCluster, nodeID keyspace.NodeID) {
	fs := c.nodes[nodeID].fs.Clone()
	fs.SetFaults(vfs.Faults{})
	for _, file := range fs.ListFiles() {
		if file.Size > 0 {
			requireNoError(c.t, fs.FlipBit(file.Name, c.Random().Int64N(8*file.Size)))
		}
	}
	c.startNode(nodeID, fs)
	fs.SetFaults(vfs.Faults{ErrorRate: 0.05})
}

func TestRequestCostOfGets(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		history, key := c.addHistory(), getReadingKey(7, 5)
		c.requireCost(0, 0, func() { c.requireValue(2, key+"-absent", nil) })
		readConcurrently := func() {
			_ = sched.RunParallel(c, 50, 50, func(int) error {
				c.requireValue(2, key, history[key])
				return nil
			})
		}
		c.requireCost(1, 1, readConcurrently)
		c.requireCost(0, 0, readConcurrently)
		c.startNode(2, c.nodes[2].fs)
		c.requireCost(0, 0, readConcurrently)
		c.nodes[2].DropCachedBlocks(c.state.Manifest)
		c.requireCost(1, 1, readConcurrently)
		// An empty disk fetches the metadata of all three runs at once, and then the block.
		c.startNode(2, vfs.NewMemory(c))
		c.requireCost(4, 2, readConcurrently)
	})
}

func TestScanReadsRunsInParallelAndSkipsRunsByPrefix(t *testing.T) {
	for _, direction := range []table.Direction{table.Forward, table.Reverse} {
		runCluster(t, 1, func(c *testCluster) {
			history := c.addHistory()
			otherMeters := entries{getReadingKey(6, 500): {1}, getReadingKey(8, 500): {1}}
			c.setManifest(c.state.Manifest.AddRun(c.uploadRun(otherMeters, 1, true, nil)))
			c.requireCost(3, 1, func() { c.requireScan(1, meterSpan, direction, history) })
			c.requireCost(0, 0, func() { c.requireScan(1, meterSpan, direction, history) })
		})
	}
}

func TestLongScanReadsAheadAndKeepsBlocksOfGets(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.blockLimit = 1 << 20
		content, key := newReadings(c.Random(), 100, 0, 250), getReadingKey(7, 5)
		c.setManifest(c.state.Manifest.AddRun(c.uploadRun(content, 1, true, nil)))
		c.Sleep(2 * time.Second)
		c.requireValue(1, key, content[key])
		// 3.3 MB in windows of 512 KiB, 1 MiB and 3 MiB.
		c.requireCost(3, 3, func() { c.requireScan(1, keyspace.UserSpan, table.Forward, content) })
		c.requireCost(0, 0, func() { c.requireValue(1, key, content[key]) })
	})
}

func TestSharedFetchOutlivesItsFirstReader(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		history, key := c.addHistory(), getReadingKey(7, 5)
		c.requireCost(1, 1, func() {
			if _, _, err := c.nodes[1].Get(c.state.Manifest, []byte(key), c.Now().Add(time.Millisecond), nil); !errors.Is(err, sched.ErrTimeout) {
				t.Fatalf("error is %v, expected a timeout", err)
			}
			c.requireValue(1, key, history[key])
		})
	})
}

func TestUnreadableObjectIsAnErrorThatNamesObjectAndSpan(t *testing.T) {
	for name, damage := range map[string]func(store *objstore.Memory, name string, data []byte) error{
		"missing": func(store *objstore.Memory, name string, _ []byte) error {
			return store.Delete([]string{name}, time.Time{})
		},
		"truncated": func(store *objstore.Memory, name string, data []byte) error {
			return store.Put(name, data[:10], time.Time{})
		},
		"corrupt": func(store *objstore.Memory, name string, data []byte) error {
			slices.Reverse(data)
			return store.Put(name, data, time.Time{})
		},
		"outage": func(store *objstore.Memory, _ string, _ []byte) error {
			store.SetFaults(objstore.Faults{IsDown: true})
			return nil
		},
	} {
		runCluster(t, 1, func(c *testCluster) {
			history := c.addHistory()
			reference := c.state.Manifest.Runs[0][0]
			objectName := reference.Table.Object.GetName(keyspace.ClusterID{})
			data, err := c.store.Get(objectName, 0, -1, time.Time{})
			requireNoError(t, errors.Join(err, damage(c.store, objectName, data)))
			// Node 1 has the metadata, and node 2 does not.
			c.system.Settings.WarmReplicas = false
			c.startNode(2, vfs.NewMemory(c))
			for _, node := range []*testNode{c.nodes[1], c.nodes[2]} {
				_, _, getErr := node.Get(c.state.Manifest, []byte(getReadingKey(7, 70)), c.getDeadline(), nil)
				iterator := node.NewIterator(c.state.Manifest, ScanRequest{Span: meterSpan, Direction: table.Reverse, Deadline: c.getDeadline()})
				if iterator.Next() {
					t.Fatalf("%s: the scan yields entries without its newest run", name)
				}
				// The older runs hold readings 0 to 59, which a lazy scan may yield before it opens the newest.
				request := ScanRequest{Span: meterSpan, Direction: table.Forward, Deadline: c.getDeadline()}
				forward := node.NewIterator(c.state.Manifest, request)
				for index := 0; forward.Next(); index++ {
					key, value, _ := forward.GetEntry()
					if index >= 60 || string(key) != getReadingKey(7, index) || !bytes.Equal(value, history[string(key)]) {
						t.Fatalf("%s: entry %d of the forward scan has key %q and value %x", name, index, key, value)
					}
				}
				errs := []error{getErr, iterator.GetError(), forward.GetError()}
				// In an outage, the forward scan may fail on an older object.
				if name == "outage" && forward.GetError() != nil {
					errs = errs[:2]
				}
				for _, err := range errs {
					readError, isReadError := errors.AsType[*ReadError](err)
					if !isReadError || readError.Span != reference.Span || !strings.Contains(err.Error(), objectName) || objstore.IsDamage(err) == (name == "outage") {
						t.Fatalf("%s: error is %v", name, err)
					}
				}
			}
		})
	}
}

func TestFullPageCacheAdmitsARepeatedlyReadPage(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const meterCount, readingCount = 10, 5000
		content, reader := newReadings(c.Random(), meterCount, 0, readingCount), c.nodes[1]
		c.setManifest(c.state.Manifest.AddRun(c.uploadRun(content, 1, true, nil)))
		requireReading := func(meter, reading int) {
			c.requireValue(1, getReadingKey(meter, reading), content[getReadingKey(meter, reading)])
		}
		for index := 0; index < meterCount*readingCount; index += 500 {
			// The root and the page are each admitted within missesPerCachedPage misses.
			for range 2 * missesPerCachedPage {
				requireReading(index/readingCount, index%readingCount)
			}
			missCount := reader.pageMissCount.Load()
			if requireReading(index/readingCount, index%readingCount); reader.pageMissCount.Load() != missCount {
				t.Fatalf("a page of key %d is still read from disk", index)
			}
		}
		if reader.pageMissCount.Load() == 0 {
			t.Error("the page cache never filled")
		}
	})
}
