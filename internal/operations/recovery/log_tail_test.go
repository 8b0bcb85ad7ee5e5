package recovery_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// recoverFromTail calls run, during which the last node receives a command of the first user range that isSelected
// accepts, and nothing more. It then recovers the range from that node.
func recoverFromTail(t *testing.T, c *nodetest.Cluster, isSelected func(*rangestate.Command) bool, run func()) {
	t.Helper()
	isolateSurvivorWithTail(t, c, isSelected, run)
	c.RequireNoError(newClient(c).RecoverRanges(nil))
	c.RequireIntact()
}

// isolateSurvivorWithTail is recoverFromTail without the recovery.
func isolateSurvivorWithTail(t *testing.T, c *nodetest.Cluster, isSelected func(*rangestate.Command) bool, run func()) {
	t.Helper()
	rangeID, survivor, hasEntry := moveRange(c, "a", c.Nodes...), c.Nodes[2], false
	// A survivor that is behind would reject the only append with the command.
	c.Sleep(time.Second)
	removeFilter := c.AddFilter(func(message nodetest.RaftMessage) (isLost bool) {
		if message.To == survivor && message.RangeID == rangeID {
			isLost, hasEntry = hasEntry, hasEntry || hasCommand(message, isSelected)
		}
		return isLost
	})
	run()
	c.Sleep(time.Second)
	capture, _ := survivor.GetHost().(recovery.Replicas).CaptureReplica(rangeID)
	capture.View.Release()
	if !hasCommandEntry(capture.Checkpoint.Entries, isSelected) {
		t.Fatal("the survivor does not hold the command as an unapplied entry")
	}
	killNodes(c, c.Nodes[:2]...)
	removeFilter()
}

// runWithEachPoint runs test with the newest point before and after the entry.
func runWithEachPoint(t *testing.T, test func(t *testing.T, c *nodetest.Cluster, isPointLater bool)) {
	for _, isPointLater := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPointLater=%t", isPointLater), func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) { test(t, c, isPointLater) })
		})
	}
}

// collectIfPointLater is the last step after which the point follows the entry, and its objects are gone.
func collectIfPointLater(c *nodetest.Cluster, isPointLater bool) {
	if isPointLater {
		c.CompactSpan(keyspace.UserSpan)
		c.CollectGarbage()
		c.CollectGarbage()
	}
}

func TestUnappliedRestoreTakesEffect(t *testing.T) {
	runWithEachPoint(t, func(t *testing.T, c *nodetest.Cluster, isPointLater bool) {
		for _, value := range []string{"old", "new"} {
			c.PutValue(value, "a", "z", value)
			c.TierAll()
		}
		options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
		_, err := backup.Create(c.Router, options)
		c.RequireNoError(err)
		next := c.StartEmptyCluster("next-")
		// The first automatic cycle would otherwise follow the restore.
		publishPoint(next)
		next.RevertExpected(keyspace.UserSpan, c.CopyExpected())
		recoverFromTail(t, next, func(command *rangestate.Command) bool { return command.LoadManifest != nil }, func() {
			_, err = backup.Restore(next.Router, backup.RestoreOptions{Options: options})
			c.RequireNoError(err)
			collectIfPointLater(next, isPointLater)
		})
	})
}

func TestUnappliedSpanRecoveryNamesNoCollectedObject(t *testing.T) {
	runWithEachPoint(t, func(t *testing.T, c *nodetest.Cluster, isPointLater bool) {
		c.PutValue("older", "a", "m", "n")
		c.TierAll()
		c.PutValue("old", "a", "m")
		pointID, expected := publishAll(c)
		c.PutValue("hot", "b", "m", "o")
		isolateSurvivorWithTail(t, c, func(command *rangestate.Command) bool { return command.RecoverSpan != nil }, func() {
			span := keyspace.Span{Start: "c", End: "x"}
			c.RequireNoError(newClient(c).RecoverSpan(span, pointID))
			c.RevertExpected(span, expected)
			collectIfPointLater(c, isPointLater)
		})
		client := newClient(c)
		if !isPointLater {
			// Without a later point, the survivor's log is the same as after an aborted span recovery.
			if err := client.RecoverRanges(nil); !errors.Is(err, recovery.ErrUncertainKeys) {
				t.Fatalf("RecoverRanges returned %v, expected ErrUncertainKeys", err)
			}
			client.Deadline, client.UncertainKeys = c.GetDeadline(), recovery.DropUncertainKeys
		}
		c.RequireNoError(client.RecoverRanges(nil))
		c.RequireIntact()
	})
}

func expireKey(c *nodetest.Cluster, key string) {
	c.SetRetention("m/", 20*time.Second)
	c.WaitUntil("the key expires", func() bool { return len(c.GetKey(key).Value) == 0 })
	c.SetRetention("m/", 0)
	c.ExpectAbsent(key)
}

func TestUnappliedExpiryTakesEffect(t *testing.T) {
	runWithEachPoint(t, func(t *testing.T, c *nodetest.Cluster, isPointLater bool) {
		c.PutValue("value", "a", "m/1", "m/2", "z")
		publishAll(c)
		c.PutValue("hot", "m/2")
		recoverFromTail(t, c, func(command *rangestate.Command) bool { return command.ExpireData != nil }, func() {
			expireKey(c, "m/1")
			collectIfPointLater(c, isPointLater)
		})
	})
}

func TestHotCopiesDoNotReviveKeysThatExpiredBeforeThePoint(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "m/1")
		recoverFromTail(t, c, func(command *rangestate.Command) bool { return command.CommitUpload != nil }, func() {
			c.TierAll()
			expireKey(c, "m/1")
			publishPoint(c)
		})
	})
}

// The survivor led the range when it was cut off, and a later leader has replaced its entry.
func TestUncommittedSpanRecoveryHidesNoWrite(t *testing.T) {
	runWithUncommittedSpanRecovery(t, func(*nodetest.Cluster) {})
}

func TestLaterDeletionDoesNotPassForAnUncommittedSpanRecovery(t *testing.T) {
	runWithUncommittedSpanRecovery(t, func(c *nodetest.Cluster) {
		_, err := newClient(c).AbortRecovery()
		c.RequireNoError(err)
		c.DeleteRange(keyspace.NewPrefixSpan("z"))
	})
}

func runWithUncommittedSpanRecovery(t *testing.T, beforePoint func(*nodetest.Cluster)) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		survivor := c.Nodes[2]
		moveRange(c, keyspace.SystemKey, c.Nodes...)
		rangeID := moveRange(c, "a", survivor, c.Nodes[0], c.Nodes[1])
		c.PutValue("old", "a", "z")
		pointID, _ := publishAll(c)
		c.PutValue("new", "a", "z")
		client, hasEntry := recovery.Client{Router: c.NewRouter()}, false
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
			hasEntry = hasEntry || hasCommand(message, func(c *rangestate.Command) bool { return c.RecoverSpan != nil })
			return hasEntry && message.RangeID == rangeID && (message.From == survivor || message.To == survivor)
		})
		c.Go(func() { _ = client.RecoverSpan(keyspace.UserSpan, pointID) })
		c.WaitUntil("the survivor has proposed the entry", func() bool { return hasEntry })
		client.Router.Close()
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, survivor, c.Nodes[:2]...)
		removeFilter()
		c.Sleep(5 * time.Second)
		beforePoint(c)
		publishWithoutUpload()
		c.RequireContents()
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
}

func TestStaleSurvivorDoesNotOverwriteThePointAfterAMerge(t *testing.T) { runWithMergedPoint(t, true) }

func TestStaleSurvivorDoesNotOverwriteThePointAfterASplitAndAMerge(t *testing.T) {
	runWithMergedPoint(t, false)
}

func runWithMergedPoint(t *testing.T, hasSurvivorSplit bool) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		if hasSurvivorSplit {
			c.SplitAt("m")
		}
		moveRange(c, "a", c.Nodes...)
		moveRange(c, "m", c.Nodes...)
		c.PutValue("stale", "a", "z")
		c.Sleep(time.Second)
		c.KillNode(c.Nodes[2])
		added := &nodetest.Member{Address: "node4:7401", Disk: vfs.NewMemory(c.Process)}
		c.StartNode(added)
		c.WaitUntil("the node joins", func() bool { return added.GetNodeID() != 0 })
		for _, key := range []keyspace.Key{keyspace.SystemKey, "a", "m"} {
			moveRange(c, key, c.Nodes[0], c.Nodes[1], added)
		}
		if !hasSurvivorSplit {
			c.SplitAt("m")
		}
		c.PutValue("uploaded", "z")
		_, err := tiering.TierSpan(c.Router, keyspace.Span{Start: "m"}, false, c.GetDeadline())
		c.RequireNoError(err)
		// The left side's first generation stays pending.
		c.MergeAt("m")
		publishPoint(c)
		killNodes(c, c.Nodes[0], c.Nodes[1], added)
		c.StartNode(c.Nodes[2])
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireContents()
	})
}

// The later point has the deletion number of the survivor's load, which a later leader has replaced.
func TestUncommittedRestoreHidesNoWriteAndAddsNoKey(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(source *nodetest.Cluster) {
		source.PutValue("backup", "a", "b")
		options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
		_, err := backup.Create(source.Router, options)
		source.RequireNoError(err)
		c := source.StartEmptyCluster("next-")
		publishPoint(c)
		survivor := c.Nodes[2]
		moveRange(c, keyspace.SystemKey, c.Nodes...)
		rangeID := moveRange(c, "a", survivor, c.Nodes[0], c.Nodes[1])
		restoreRouter, hasEntry := c.NewRouter(), false
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
			hasEntry = hasEntry || hasCommand(message, func(c *rangestate.Command) bool { return c.LoadManifest != nil })
			return hasEntry && message.RangeID == rangeID && (message.From == survivor || message.To == survivor)
		})
		c.Go(func() { _, _ = backup.Restore(restoreRouter, backup.RestoreOptions{Options: options}) })
		c.WaitUntil("the survivor has proposed the entry", func() bool { return hasEntry })
		restoreRouter.Close()
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, survivor, c.Nodes[:2]...)
		removeFilter()
		c.Sleep(5 * time.Second)
		_, err = backup.AbortRestore(c.Router, c.GetDeadline())
		c.RequireNoError(err)
		c.PutValue("deleted", "z")
		c.DeleteRange(keyspace.NewPrefixSpan("z"))
		c.PutValue("new", "a", "c")
		publishAll(c)
		c.RequireContents()
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
}

// A deposed leader that was paused in a span recovery can append an entry with an epoch above that of a later point.
func TestUncommittedEpochDoesNotMakeSurvivorCurrent(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		survivor := c.Nodes[2]
		moveRange(c, keyspace.SystemKey, c.Nodes...)
		rangeID := moveRange(c, "a", survivor, c.Nodes[0], c.Nodes[1])
		publishPoint(c)
		c.PutValue("old", "a", "b")
		view, _ := survivor.GetHost().AcquireView(rangeID)
		view.Release()
		load := &rangestate.RecoverSpan{
			Epoch: view.State.Descriptor.Epoch, RecoveryCount: view.State.RecoveryCount,
			GCEpoch: c.ReadSystemState().GCEpoch + 3, Span: keyspace.NewPrefixSpan("z"), RecordsSpan: true,
		}
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, survivor, c.Nodes[:2]...)
		survivor.GetHost().Propose(rangeID, &rangestate.Command{RecoverSpan: load})
		c.Sleep(5 * time.Second)
		c.PutValue("new", "a", "c")
		if pointID, _ := publishAll(c); pointID >= load.GCEpoch {
			t.Fatalf("the point has epoch %d, expected less than %d", pointID, load.GCEpoch)
		}
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
}

// No log of the new cluster has the entry of the newest point, which is not the recovered one.
func TestUnappliedClusterRecoveryFollowsAdoptedPoints(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(source *nodetest.Cluster) {
		source.PutValue("old", "a")
		pointID, expected := publishAll(source)
		source.PutValue("new", "a", "b")
		publishAll(source)
		sourceID := source.ReadSystemState().ClusterID
		killNodes(source, source.Nodes...)
		c := source.StartEmptyCluster("next-")
		publishPoint(c)
		c.RevertExpected(keyspace.UserSpan, expected)
		recoverFromTail(t, c, func(command *rangestate.Command) bool { return command.RecoverSpan != nil }, func() {
			c.RequireNoError(newClient(c).RecoverCluster(sourceID, pointID))
		})
	})
}
