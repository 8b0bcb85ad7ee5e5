package tiering_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const deletedMeterCount = 500

func getMeterKey(meter, reading int) keyspace.Key {
	return keyspace.Key(fmt.Sprintf("m/%04d/%02d", meter, reading))
}

func getFirstReadingSpan(meter int) keyspace.Span {
	return keyspace.Span{Start: getMeterKey(meter, 0), End: getMeterKey(meter, 1)}
}

func putMeterReadings(c *nodetest.Cluster, readingCount int) {
	var keys []string
	for index := range deletedMeterCount * readingCount {
		keys = append(keys, string(getMeterKey(index/readingCount, index%readingCount)))
	}
	c.PutKeys(keys, newValueSource(c.Random()))
}

func TestRangeDeletionsDoNotVoidRunningJobs(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for _, job := range []func(){c.TierAll, func() { c.CompactSpan(keyspace.UserSpan) }} {
			putMeterReadings(c, 2)
			runDuring(t, c, job, func() {
				for meter := range 30 {
					c.DeleteRange(getFirstReadingSpan(meter))
				}
			})
			c.RequireIntact()
		}
		if refusalCount := c.SumMetric("tierkv_tiering_edits_total", "refused"); refusalCount > 0 {
			t.Errorf("%v edits were refused", refusalCount)
		}
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestManyRangeDeletionsArePrunedOnEveryReplica(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		putMeterReadings(c, 2)
		c.TierAll()
		// The merge leaves pending pairs, which hold the deletions until an upload.
		c.SplitAt("x")
		c.MergeAt("x")
		for meter := range deletedMeterCount {
			c.DeleteRange(getFirstReadingSpan(meter))
		}
		c.PutValue("new", string(getMeterKey(7, 0)))
		for _, member := range c.Nodes {
			c.WaitUntil("few deleted spans remain", func() bool {
				view, _ := member.GetHost().AcquireView(keyspace.FirstUserRangeID)
				defer view.Release()
				return !view.Hot.GetDeletions().IsRewriteDue(0) && !view.State.Manifest.Deletions.IsRewriteDue(0)
			})
		}
		c.RequireIntact()
		restartAllNodes(c)
		c.RequireIntact()
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestDeletingWholeRangeDropsItsTables(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("n")
		putMeterReadings(c, 2)
		c.TierAll()
		putMeterReadings(c, 2)
		c.DeleteRange(keyspace.Span{End: "m/01"})
		c.DeleteRange(keyspace.Span{Start: "m/01", End: "n"})
		if count := c.GetManifest().CountReferences(); count > 0 {
			t.Errorf("the manifest has %d references, expected none", count)
		}
		for _, member := range c.Nodes {
			c.WaitUntil("the replica has no local data", func() bool {
				view, _ := member.GetHost().AcquireView(keyspace.FirstUserRangeID)
				defer view.Release()
				return len(view.Hot.GetReferences())+len(view.Memtables) == 0
			})
		}
		c.RequireIntact()
	})
}

func TestScanSeeksPastLongDeletedSpanInBothTiers(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		putMeterReadings(c, 10)
		c.TierAll()
		c.DeleteRange(keyspace.Span{Start: "m/0002", End: "m/0250"})
		c.DeleteRange(keyspace.Span{Start: "m/0251", End: "m/0498"})
		c.RequireContents()
		c.EvictAll()
		c.RequireContents()
	})
}

func TestCompactionReadsTableWithVersion1CutsOnce(t *testing.T) {
	// The table is too large to be loaded whole.
	tuning := node.Tuning{Tiering: tiering.Options{ObjectSize: 1 << 20, DisableCompaction: true}}
	options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}, Tuning: tuning}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		putMeterReadings(c, 4)
		c.EvictAll()
		for meter := range deletedMeterCount {
			span, id := getFirstReadingSpan(meter), kv.OperationID{Client: 1, Sequence: uint64(meter)}
			command := &rangestate.Command{DeleteRange: &rangestate.DeleteRange{Span: span, ID: id, DeduplicationTime: kv.NewDeduplicationTime(c.Now())}}
			_, err := c.Nodes[0].GetHost().Propose(keyspace.FirstUserRangeID, command).Wait(time.Time{})
			c.RequireNoError(err)
		}
		if count := c.GetManifest().CountReferences(); count != deletedMeterCount {
			t.Fatalf("the cuts left %d references, expected %d", count, deletedMeterCount)
		}
		getCount := c.Bucket.GetStats().Get
		c.CompactSpan(keyspace.UserSpan)
		getCount = c.Bucket.GetStats().Get - getCount
		entryCount := c.GetManifest().Runs[0][0].Table.Info.EntryCount
		if getCount > 20 || entryCount != 3*deletedMeterCount {
			t.Errorf("%d GETs gave %d entries, expected at most 20 and %d", getCount, entryCount, 3*deletedMeterCount)
		}
		if status := c.GetKey(string(getMeterKey(7, 0))).Status; status != kv.StatusNotFound {
			t.Errorf("a deleted key has status %q", status)
		}
	})
}
