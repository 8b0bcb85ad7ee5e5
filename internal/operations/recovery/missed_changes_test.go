package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func isRangeDeletion(command *rangestate.Command) bool { return command.DeleteRange != nil }

// The survivor led the range when it was cut off, and its deletion has the number of the point's.
func TestUncommittedDeletionDoesNotMaskThatOfThePoint(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		survivor := c.Nodes[2]
		moveRange(c, keyspace.SystemKey, c.Nodes...)
		rangeID := moveRange(c, "a", survivor, c.Nodes[0], c.Nodes[1])
		c.PutValue("cold", "a", "m", "z")
		c.TierAll()
		c.PutValue("hot", "b", "m", "n", "y")
		router, hasEntry := c.NewRouter(), false
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
			hasEntry = hasEntry || hasCommand(message, isRangeDeletion)
			return hasEntry && message.RangeID == rangeID && (message.From == survivor || message.To == survivor)
		})
		c.Go(func() {
			_ = router.DeleteRange(keyspace.NewPrefixSpan("x"), func(request kv.Request) kv.Response {
				return router.Execute(request, c.GetDeadline())
			})
		})
		c.WaitUntil("the survivor has proposed the entry", func() bool { return hasEntry })
		router.Close()
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, survivor, c.Nodes[:2]...)
		removeFilter()
		c.Sleep(5 * time.Second)
		c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
		publishWithoutUpload()
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
}

func TestLaterSpanRecoveryOutlastsUnappliedDeletion(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		c.PutValue("old", "a", "d", "m", "z")
		pointID, expected := publishAll(c)
		c.PutValue("hot", "b")
		recoverFromTail(t, c, isRangeDeletion, func() {
			c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
			span := keyspace.NewPrefixSpan("m")
			c.RequireNoError(newClient(c).RecoverSpan(span, pointID))
			c.RevertExpected(span, expected)
			publishWithoutUpload()
		})
	})
}

// runWithMissedChange rebuilds the range from a node that stopped before change, which precedes the point. The bucket
// may also lose the table of "m/0" and "m/2", which is newer than that of "m/1". Both have hot copies.
func runWithMissedChange(t *testing.T, change func(c *nodetest.Cluster, recoverSpan func(keyspace.Span))) {
	for _, isDamaged := range []bool{false, true} {
		for _, isEvicted := range []bool{false, true} {
			t.Run(fmt.Sprintf("isDamaged=%t,isEvicted=%t", isDamaged, isEvicted), func(t *testing.T) {
				runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
					c.SetRetention("m/", time.Hour)
					if c.PutValue("old", "a", "m/1", "z"); isEvicted {
						c.EvictAll()
					}
					pointID, expected := publishAll(c)
					oldObjects := c.ListDataObjects()
					c.Sleep(time.Minute)
					c.PutValue("new", "m/0", "m/2")
					c.TierAll()
					newObjects := slices.DeleteFunc(c.ListDataObjects(), func(object objstore.ObjectInfo) bool {
						return slices.ContainsFunc(oldObjects, func(old objstore.ObjectInfo) bool { return old.Name == object.Name })
					})
					c.PutValue("hot", "a", "b", "y")
					c.Sleep(time.Second)
					c.KillNode(c.Nodes[2])
					change(c, func(span keyspace.Span) {
						c.RequireNoError(newClient(c).RecoverSpan(span, pointID))
						c.RevertExpected(span, expected)
					})
					publishWithoutUpload()
					killNodes(c, c.Nodes[:2]...)
					if c.StartNode(c.Nodes[2]); isDamaged {
						damageObject(c, newObjects[0].Name, true)
					}
					c.RequireNoError(newClient(c).RecoverRanges(nil))
					c.RequireIntact()
				})
			})
		}
	}
}

func TestMissedSpanRecoveryHidesWritesOfStaleSurvivor(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithMissedChange(t, func(_ *nodetest.Cluster, recoverSpan func(keyspace.Span)) {
		recoverSpan(keyspace.Span{Start: "a", End: "c"})
	})
}

func TestMissedExpiryHidesWritesOfStaleSurvivor(t *testing.T) {
	runWithMissedChange(t, func(c *nodetest.Cluster, _ func(keyspace.Span)) {
		c.SetRetention("m/", 50*time.Second)
		c.WaitUntil("the key expires", func() bool { return len(c.GetKey("m/1").Value) == 0 })
		c.SetRetention("m/", 0)
		c.ExpectAbsent("m/1")
	})
}

func TestMissedDeletionHidesTablesOfStaleSurvivor(t *testing.T) {
	runWithMissedChange(t, func(c *nodetest.Cluster, _ func(keyspace.Span)) {
		c.DeleteRange(keyspace.Span{Start: "b", End: "m/2"})
	})
}

// The compaction prunes the range deletion that precedes the recovered tables.
func TestCompactedSpanRecoveryHidesWritesOfStaleSurvivor(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		c.PutValue("old", "a", "m")
		pointID, expected := publishAll(c)
		c.PutValue("hot", "b", "m", "n")
		c.Sleep(time.Second)
		c.KillNode(c.Nodes[2])
		span := keyspace.Span{Start: "c", End: "x"}
		c.RequireNoError(newClient(c).RecoverSpan(span, pointID))
		c.RevertExpected(span, expected)
		c.CompactSpan(keyspace.UserSpan)
		publishWithoutUpload()
		killNodes(c, c.Nodes[:2]...)
		c.StartNode(c.Nodes[2])
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
}
