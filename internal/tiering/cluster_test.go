package tiering_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// smallObjects makes a few thousand keys need several objects, steps and chunks.
var smallObjects = node.Tuning{Tiering: tiering.Options{ObjectSize: 16 << 10, BlockSize: 256}}

func listKeys(first, end int) (keys []string) {
	for index := first; index < end; index++ {
		keys = append(keys, fmt.Sprintf("k%05d", index))
	}
	return keys
}

// newValueSource returns values of 128 bytes, half of them random.
func newValueSource(random *rand.Rand) func(string) string {
	return func(string) string {
		value := make([]byte, 128)
		for i := range 64 {
			value[i] = byte(random.Uint32())
		}
		return string(value)
	}
}

func countEntries(c *nodetest.Cluster) (entryCount, tombstoneCount int64) {
	for reference := range c.GetManifest().ListReferences() {
		entryCount, tombstoneCount = entryCount+reference.Table.Info.EntryCount, tombstoneCount+reference.Table.TombstoneCount
	}
	return entryCount, tombstoneCount
}

func TestRangesShareObjectsAndReads(t *testing.T) {
	const rangeCount = 60
	for _, isPacked := range []bool{true, false} {
		nodetest.Run(t, nodetest.Options{Tuning: node.Tuning{Tiering: tiering.Options{DisablePacking: !isPacked}}}, func(c *nodetest.Cluster) {
			var boundaries []keyspace.Key
			for _, key := range listKeys(1, rangeCount) {
				boundaries = append(boundaries, keyspace.Key(key))
			}
			c.SplitAt(boundaries...)
			// A leadership transfer discards the upload in progress, whose objects would be counted too.
			c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
			for round := range 3 {
				c.PutValue(fmt.Sprint(round), listKeys(0, rangeCount)...)
				c.EvictAll()
			}
			objectCount := len(c.ListDataObjects())
			c.CompactSpan(keyspace.UserSpan)
			getCount := int(c.SumMetric("tierkv_object_requests_total", "get", "compaction"))
			if isPacked && (objectCount > 18 || getCount > 36) || !isPacked && (objectCount != 3*rangeCount || getCount != objectCount) {
				t.Errorf("packing %t: 3 uploads of %d ranges made %d objects, and compacting them took %d GETs", isPacked, rangeCount, objectCount, getCount)
			}
			c.RequireIntact()
		})
	}
}

func TestTombstonesStayUntilNoOlderRunHoldsTheirKey(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutKeys(listKeys(0, 2000), newValueSource(c.Random()))
		c.DeleteKeys("never-written")
		c.EvictAll()
		for round := range 7 {
			c.DeleteKeys(listKeys(round*10, round*10+10)...)
			c.EvictAll()
		}
		c.WaitUntil("the small runs are compacted", func() bool { return len(c.GetManifest().Runs) <= 4 })
		if _, tombstoneCount := countEntries(c); tombstoneCount != 70 {
			t.Fatalf("%d tombstones lie above the oldest run, expected 70", tombstoneCount)
		}
		c.RequireContents()
		c.CompactSpan(keyspace.UserSpan)
		if entryCount, tombstoneCount := countEntries(c); entryCount != 1930 || tombstoneCount != 0 {
			t.Fatalf("a full compaction left %d entries and %d tombstones", entryCount, tombstoneCount)
		}
		c.RequireIntact()
	})
}

func TestDeletingEverythingEmptiesTheBucket(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"upload_age=1s", "gc_interval=5s", "gc_grace=1s"}}, func(c *nodetest.Cluster) {
		c.PutValue("value", listKeys(0, 100)...)
		c.WaitUntil("the data is uploaded by age", func() bool { return len(c.GetManifest().Runs) == 1 })
		c.DeleteKeys(listKeys(0, 100)...)
		c.WaitUntil("the bucket is empty", func() bool { return len(c.ListDataObjects()) == 0 })
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestLargeCompactionAdvancesInStepsToOneRun(t *testing.T) {
	for name, stride := range map[string]int{"overlapping runs": 100, "disjoint runs": 1000} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Tuning: smallObjects}, func(c *nodetest.Cluster) {
				for round := range 4 {
					c.PutKeys(listKeys(round*stride, round*stride+1000), newValueSource(c.Random()))
					c.EvictAll()
				}
				c.Bucket.SetFaults(objstore.Faults{ErrorRate: 0.1, PartialWriteRate: 0.1})
				c.CompactSpan(keyspace.UserSpan)
				stepCount, runs := c.SumMetric("tierkv_tiering_edits_total", "compaction", "committed"), c.GetManifest().Runs
				if entryCount, _ := countEntries(c); stepCount < 3 || len(runs) != 1 || entryCount != int64(3*stride+1000) {
					t.Fatalf("%v steps left %d runs with %d entries", stepCount, len(runs), entryCount)
				}
				c.CollectGarbage()
				c.RequireIntact()
			})
		})
	}
}

func TestCompactionMarksItsOutputOnlyAfterOverwrites(t *testing.T) {
	for overwrittenCount, expected := range map[int]bool{10: false, 50: true} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			for _, first := range []int{0, 100 - overwrittenCount} {
				c.PutValue("value", listKeys(first, first+100)...)
				c.EvictAll()
			}
			c.CompactSpan(keyspace.UserSpan)
			if actual := c.GetManifest().Runs[0][0].HadOverwrites; actual != expected {
				t.Errorf("with %d of 200 entries overwritten HadOverwrites is %t, expected %t", overwrittenCount, actual, expected)
			}
		})
	}
}

// Two operators can ask at once, and so can one walk over ranges that have merged. Each step would invalidate the other request's plan.
func TestConcurrentCompactionsOfOneRangeAllFinish(t *testing.T) {
	const requestCount = 4
	nodetest.Run(t, nodetest.Options{Tuning: smallObjects}, func(c *nodetest.Cluster) {
		for round := range 4 {
			c.PutKeys(listKeys(round*100, round*100+1000), newValueSource(c.Random()))
			c.EvictAll()
		}
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond})
		c.RequireNoError(sched.RunParallel(c, requestCount, requestCount, func(index int) error {
			c.Sleep(time.Duration(index) * 100 * time.Millisecond)
			_, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.GetDeadline())
			return err
		}))
		if refusedCount := c.SumMetric("tierkv_tiering_edits_total", "compaction", "refused"); refusedCount != 0 {
			t.Errorf("%v compaction steps were refused, expected none", refusedCount)
		}
		c.RequireIntact()
	})
}

// pausedUploadStore calls waitForResume before it stores a data object.
type pausedUploadStore struct {
	objstore.Store
	waitForResume *func()
}

func (s pausedUploadStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if strings.Contains(name, "/data/") {
		(*s.waitForResume)()
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

// The call for each former range is retried on the merged one.
func TestCompactionRewritesMergedRangesOnce(t *testing.T) {
	const rangeCount, keysPerRange = 12, 50
	waitForResume := func() {}
	wrapStore := func(store objstore.Store) objstore.Store { return pausedUploadStore{store, &waitForResume} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		keys := listKeys(0, rangeCount*keysPerRange)
		var boundaries []keyspace.Key
		for index := keysPerRange; index < len(keys); index += keysPerRange {
			boundaries = append(boundaries, keyspace.Key(keys[index]))
		}
		c.SplitAt(boundaries...)
		c.PutKeys(keys, newValueSource(c.Random()))
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 2 * time.Second, LatencyP99: 2 * time.Second})
		// No compaction commits before the last merge, so the count does not depend on how long the merges take.
		isMerged := false
		waitForResume = func() { c.WaitUntil("all ranges are merged", func() bool { return isMerged }) }
		c.Go(func() {
			c.Sleep(100 * time.Millisecond)
			c.MergeAt(boundaries...)
			isMerged = true
		})
		c.CompactSpan(keyspace.UserSpan)
		editCount, runCount := c.SumMetric("tierkv_tiering_edits_total", "compaction", "committed"), len(c.GetManifest().Runs)
		// The compaction that the first range began for its own span may commit too.
		if finalCount := len(c.ListRanges()); editCount > 2 || runCount != 1 || finalCount != 1 {
			t.Errorf("%v compactions left %d runs in %d ranges, expected at most 2, 1 and 1", editCount, runCount, finalCount)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.RequireContents()
	})
}

// After the merge one hot table spans both sides, but only the right side's part is pending. Uploading all of it would put an old value on top.
func TestUploadAfterAMergeTakesOnlyThePendingPart(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.PutValue("old", "a", "z")
		c.SplitAt("m")
		for _, value := range []string{"newer", "newest"} {
			_, err := tiering.TierSpan(c.Router, keyspace.Span{End: "m"}, false, c.GetDeadline())
			c.RequireNoError(err)
			c.PutValue(value, "b")
		}
		c.PutValue("new", "a")
		_, err := tiering.TierSpan(c.Router, keyspace.Span{End: "m"}, false, c.GetDeadline())
		c.RequireNoError(err)
		c.MergeAt("m")
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestUploadsResumeAfterAnOutageAndALeaderCrash(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"upload_age=1s"}}, func(c *nodetest.Cluster) {
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		for _, member := range c.Nodes {
			c.PutValue(member.Address, listKeys(0, 50)...)
			c.Sleep(3 * time.Second)
			c.KillNode(member)
			c.StartNode(member)
		}
		c.RequireContents()
		if _, err := tiering.TierSpan(c.Router, keyspace.UserSpan, true, time.Time{}); kv.GetStatus(err) != kv.StatusFailed {
			t.Fatalf("tiering without a bucket or a deadline gave %v", err)
		}
		c.Bucket.SetFaults(objstore.Faults{Throttle: 5})
		c.WaitUntil("the upload resumes", func() bool { return len(c.GetManifest().Runs) > 0 })
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestUploadsAndCompactionsCommitUnderConstantSplitsAndMerges(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	nodetest.Run(t, nodetest.Options{Settings: []string{"upload_age=100ms"}}, func(c *nodetest.Cluster) {
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond})
		maxRunCount := 0
		for start := c.Now(); c.Now().Sub(start) < time.Minute; {
			keys := listKeys(0, 20)
			c.PutValue(c.Now().String(), keys...)
			key := keyspace.Key(keys[1+c.Random().IntN(19)])
			c.SplitAt(key)
			c.MergeAt(key)
			maxRunCount = max(maxRunCount, len(c.GetManifest().Runs))
		}
		uploadCount := c.SumMetric("tierkv_tiering_edits_total", "upload", "committed")
		compactionCount := c.SumMetric("tierkv_tiering_edits_total", "compaction", "committed")
		if uploadCount < 20 || compactionCount < 2 || maxRunCount > 20 {
			t.Errorf("in one minute %v uploads and %v compactions committed, with up to %d runs", uploadCount, compactionCount, maxRunCount)
		}
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestCompactionRepairsOrAvoidsADamagedInput(t *testing.T) {
	for _, hasHotCopy := range []bool{true, false} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			if c.PutValue("first", listKeys(0, 20)...); hasHotCopy {
				c.TierAll()
			} else {
				c.EvictAll()
			}
			name := c.ListDataObjects()[0].Name
			c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline()))
			for round := range 12 {
				c.PutValue(fmt.Sprint("next", round), listKeys(10, 30)...)
				c.TierAll()
			}
			c.WaitUntil("the readable runs are compacted", func() bool { return len(c.GetManifest().Runs) <= 3 })
			_, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.GetDeadline())
			if !hasHotCopy {
				if err == nil || !strings.Contains(err.Error(), name) || len(c.FindProblems()) != 1 {
					t.Fatalf("compacting over the missing object %s gave %v", name, err)
				}
				return
			}
			c.RequireNoError(err)
			c.EvictAll()
			c.RequireIntact()
		})
	}
}
