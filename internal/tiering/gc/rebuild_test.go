package gc_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// runAfterFirstCycle leaves an hour until the next cycle.
func runAfterFirstCycle(t *testing.T, test func(*nodetest.Cluster)) {
	t.Parallel()
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		c.Sleep(5 * time.Second)
		test(c)
	})
}

// uploadTable returns the newest table of key after an upload.
func uploadTable(c *nodetest.Cluster, key string) manifest.Table {
	c.TierAll()
	return c.GetManifest().Runs[0].Find([]byte(key)).Table
}

func deleteTable(c *nodetest.Cluster, stored manifest.Table) {
	c.RequireNoError(c.Bucket.Delete([]string{stored.Object.GetName(c.ReadSystemState().ClusterID)}, c.GetDeadline()))
}

func corruptTable(c *nodetest.Cluster, stored manifest.Table) {
	name := stored.Object.GetName(c.ReadSystemState().ClusterID)
	data, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
	c.RequireNoError(err)
	data = slices.Clone(data)
	data[stored.Offset+1] ^= 1
	c.RequireNoError(c.Bucket.Put(name, data, c.GetDeadline()))
}

func requireLostCount(t *testing.T, c *nodetest.Cluster, expected int) {
	t.Helper()
	if report := c.CollectGarbage(); report.LostObjects != expected {
		t.Fatalf("the report is %+v, expected %d lost objects", report, expected)
	}
}

func TestRebuildTakesOnlyUploadedWrites(t *testing.T) {
	runAfterFirstCycle(t, func(c *nodetest.Cluster) {
		c.PutValue("uploaded", "a", "b", "d")
		stored, uploaded := uploadTable(c, "a"), c.CopyExpected()
		c.PutValue("flushed", "a", "c")
		c.DeleteKeys("b")
		c.SplitAt("m")
		deleteTable(c, stored)
		requireLostCount(t, c, 0)
		c.RequireIntact()
		c.RequireNoError(newRecoveryClient(c).RecoverSpan(keyspace.UserSpan, getNewestPoint(c).ID))
		c.RevertExpected(keyspace.UserSpan, uploaded)
		c.RequireIntact()
	})
}

// loseTableAfterImport deletes the table that would hold the tombstones of deletedKeys. The upload keeps only that of "y".
func loseTableAfterImport(c *nodetest.Cluster, deletedKeys ...string) {
	c.PutValue("older", "y")
	c.TierAll()
	c.PutValue("value", "a", "c", "d", "z")
	c.DeleteKeys(deletedKeys...)
	c.DeleteRange(keyspace.NewPrefixSpan("b"))
	stored := uploadTable(c, "a")
	rows := map[string]string{"b": "imported", "c": "imported", "e": "imported", "y": "imported"}
	client := importapi.Client{Router: c.Router, Deadline: c.GetDeadline()}
	c.RequireNoError(client.RunImport(importapi.Options{AllowsDeletedKeys: true}, importapi.NewMemoryInput(1, rows, 100)))
	c.ExpectImported(rows, "y")
	c.RequireContents()
	deleteTable(c, stored)
}

func TestTableIsRebuiltAfterImportOfDeletedKeys(t *testing.T) {
	for _, deletedKeys := range [][]string{nil, {"c"}, {"d", "y"}} {
		t.Run(fmt.Sprint(deletedKeys), func(t *testing.T) {
			runAfterFirstCycle(t, func(c *nodetest.Cluster) {
				loseTableAfterImport(c, deletedKeys...)
				requireLostCount(t, c, 0)
				c.EvictAll()
				c.RequireIntact()
			})
		})
	}
}

// Only the lost table could tell whether it kept the tombstone of "c", which would hide the imported row.
func TestKnownIssueTableWithTombstonesIsNotRebuiltAboveImportedKey(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{LogLevel: slog.LevelError + 1}, "the object is lost", func(c *nodetest.Cluster, isImported bool) bool {
		loseTableAfterImport(c, map[bool]string{true: "c", false: "d"}[isImported], "y")
		return c.CollectGarbage().LostObjects > 0
	})
}

// fillDisks shrinks the disks, and writes keys after "z" until all nodes have evicted the first range.
func fillDisks(c *nodetest.Cluster) { fillDisksUntil(c, 0) }

// fillDisksUntil is fillDisks until at most copyCount nodes have hot tables of the first range.
func fillDisksUntil(c *nodetest.Cluster, copyCount int) {
	const capacity, valueSize = 12 << 20, 256 << 10
	for _, member := range c.Nodes {
		member.Disk.SetFaults(vfs.Faults{Capacity: member.Disk.GetAllocatedBytes() + capacity})
	}
	isFirstRangeCold := func(member *nodetest.Member) bool {
		status, _ := member.GetHost().GetReplica(keyspace.FirstUserRangeID)
		return status.HotBytes == 0
	}
	// A leader keeps a table eight times as long as a follower.
	c.Sleep(time.Minute)
	value := make([]byte, valueSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for index := 0; len(slices.DeleteFunc(slices.Clone(c.Nodes), isFirstRangeCold)) > copyCount; index++ {
		c.PutValue(string(value), fmt.Sprint("z/", index))
		c.TierAll()
		c.Sleep(100 * time.Millisecond)
	}
}

func TestEvictionKeepsLastCopiesOfDamagedTable(t *testing.T) {
	evictByAge := func(c *nodetest.Cluster) {
		c.SetSetting("hot_retention", "0s")
		c.WaitUntil("hot_retention has evicted all data", func() bool { return !hasHotData(c) })
	}
	for name, test := range map[string]struct {
		damage func(*nodetest.Cluster, manifest.Table)
		evict  func(*nodetest.Cluster)
	}{
		"corrupt, by request":  {corruptTable, (*nodetest.Cluster).EvictAll},
		"corrupt, by age":      {corruptTable, evictByAge},
		"corrupt, by pressure": {corruptTable, fillDisks},
		"missing, by pressure": {deleteTable, fillDisks},
	} {
		t.Run(name, func(t *testing.T) {
			if strings.HasSuffix(name, "pressure") {
				testcheck.SkipUnlessLong(t)
			}
			runAfterFirstCycle(t, func(c *nodetest.Cluster) {
				c.SplitAt("m")
				c.PutValue("value", "a", "b")
				test.damage(c, uploadTable(c, "a"))
				test.evict(c)
				c.EvictAll()
				c.RequireIntact()
			})
		})
	}
}

func TestEvictionByAgeKeepsCopiesOfPartlyEvictedTable(t *testing.T) {
	for name, breakBucket := range map[string]func(*nodetest.Cluster){
		"outage":      func(c *nodetest.Cluster) { c.Bucket.SetFaults(objstore.Faults{IsDown: true}) },
		"lost object": func(c *nodetest.Cluster) { deleteObjectsOf(c, "") },
	} {
		t.Run(name, func(t *testing.T) {
			runAfterFirstCycle(t, func(c *nodetest.Cluster) {
				c.PutValue("older", "a", "c")
				c.EvictAll()
				c.PutValue("newer", "b")
				c.TierAll()
				c.CompactSpan(keyspace.UserSpan)
				evictedBytes := c.SumMetric("tierkv_evicted_bytes_total")
				breakBucket(c)
				c.SetSetting("hot_retention", "0s")
				c.Sleep(time.Minute)
				if response := c.GetKey("b"); response.Status != kv.StatusOK || c.SumMetric("tierkv_evicted_bytes_total") != evictedBytes {
					t.Errorf("the hot copies were evicted, and a get has status %v", response.Status)
				}
			})
		})
	}
}

func TestSnapshotIsRebuiltFromHotCopies(t *testing.T) {
	collect := func(c *nodetest.Cluster) { c.CollectGarbage() }
	for name, test := range map[string]struct {
		change func(*nodetest.Cluster)
		damage func(*nodetest.Cluster, manifest.Table)
		repair func(*nodetest.Cluster)
	}{
		"by a cycle":         {func(*nodetest.Cluster) {}, deleteTable, collect},
		"before an eviction": {func(*nodetest.Cluster) {}, corruptTable, (*nodetest.Cluster).EvictAll},
		"after a split":      {func(c *nodetest.Cluster) { c.SplitAt("c") }, deleteTable, collect},
		"after a merge":      {func(c *nodetest.Cluster) { c.SplitAt("c"); c.MergeAt("c") }, deleteTable, collect},
		"after a compaction": {func(c *nodetest.Cluster) { c.PutValue("again", "b"); c.TierAll(); c.CompactSpan(keyspace.UserSpan) }, deleteTable, collect},
	} {
		t.Run(name, func(t *testing.T) {
			runAfterFirstCycle(t, func(c *nodetest.Cluster) {
				c.PutValue("before", "a", "b", "c", "e")
				stored, expected := uploadTable(c, "a"), c.CreateSnapshot("bill")
				c.RequireSnapshot("bill", expected)
				c.PutValue("after", "a", "d")
				c.TierAll()
				test.change(c)
				test.damage(c, stored)
				test.repair(c)
				c.EvictAll()
				c.CompactSpan(keyspace.UserSpan)
				requireLostCount(t, c, 0)
				requireLostCount(t, c, 0)
				c.RequireSnapshot("bill", expected)
				c.RequireIntact()
			})
		})
	}
}

// A range records only its last barriers, and a merge only those of both sides.
func TestKnownIssueSnapshotWithoutRecordedBarrierIsNotRebuilt(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{LogLevel: slog.LevelError + 1}, "the object is lost", func(c *nodetest.Cluster, isMerged bool) bool {
		c.SplitAt("m")
		c.PutValue("before", "m/1")
		stored := uploadTable(c, "m/1")
		_, err := c.NewSnapshotClient().CreateSnapshot(snapshotapi.CreateOptions{Name: "bill", Prefix: "m/", TTL: time.Hour}, nil)
		if c.RequireNoError(err); isMerged {
			c.MergeAt("m")
		}
		deleteTable(c, stored)
		return c.CollectGarbage().LostObjects > 0
	})
}

func TestLostObjectOfSnapshotIsReported(t *testing.T) {
	deleted := keyspace.NewPrefixSpan("b")
	for name, removeCopies := range map[string]func(*nodetest.Cluster){
		"range deletion":           func(c *nodetest.Cluster) { c.DeleteRange(deleted) },
		"compacted range deletion": func(c *nodetest.Cluster) { c.DeleteRange(deleted); c.CompactSpan(keyspace.UserSpan) },
		"eviction":                 func(c *nodetest.Cluster) { c.PutValue("after", "b"); c.EvictAll(); c.CompactSpan(keyspace.UserSpan) },
	} {
		t.Run(name, func(t *testing.T) {
			runAfterFirstCycle(t, func(c *nodetest.Cluster) {
				c.PutValue("before", "a", "b", "c")
				stored := uploadTable(c, "a")
				c.CreateSnapshot("bill")
				removeCopies(c)
				deleteTable(c, stored)
				requireLostCount(t, c, 1)
				c.WaitUntil("status reports the object", func() bool {
					return slices.ContainsFunc(c.GetStatus().ListProblems(), func(problem admin.Problem) bool { return problem.Code == "objects_lost" })
				})
				c.RequireIntact()
			})
		})
	}
}
