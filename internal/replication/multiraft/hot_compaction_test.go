package multiraft_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
)

// The snapshot keeps the replica's tables with the numbers of range deletions that they had before its last checkpoint.
func TestHotCompactionAcrossSnapshotRevivesNoKey(t *testing.T) {
	runWithUploadedBulk(t, nodetest.Options{}, func(c testCluster) {
		c.SetSetting("snapshot_rate", "64KiB")
		leader, returning := c.findMember(c.describeRange(leftKey).Leader), c.findFollower()
		manager := returning.GetHost().(interface{ GetManager() *multiraft.Manager }).GetManager()
		c.RequireNoError(manager.BeginHotCompaction(leftID)())
		// A follower with a memtable does not checkpoint the deletions at once.
		c.PutValue("in a memtable", "k002")
		for range 10 {
			c.DeleteRange(keyspace.NewPrefixSpan("k060"))
		}
		c.Sleep(time.Second)
		reconnect := c.cutReplica(returning, leftID)
		c.PutValue("missed", "k050")
		c.moveFollower(returning)
		c.KillNode(leader)

		var finishCompaction func() error
		hasInstalled := func() bool { return c.SumMetric("tierkv_snapshots_retaining_total") == 1 }
		isFirstFile := true
		returning.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
			switch {
			case operation != vfs.OperationCreate || !strings.HasPrefix(name, multiraft.TableDirectory):
			case isFirstFile:
				// This is the snapshot's file, so its plan names the tables that it keeps.
				isFirstFile = false
				finishCompaction = manager.BeginHotCompaction(leftID)
			case hasInstalled():
				// A backfill's trim would replace the compaction's input.
				c.Sleep(5 * time.Second)
			}
			return nil
		}})
		reconnect()
		c.PutValue("later", leftKey)
		if !hasInstalled() || finishCompaction == nil {
			t.Fatal("the returning replica has installed no snapshot that keeps its tables")
		}
		c.DeleteRange(keyspace.NewPrefixSpan("k01"))
		c.Sleep(time.Second)
		returning.Disk.SetFaults(vfs.Faults{})
		c.RequireNoError(finishCompaction())
		c.StartNode(leader)
		c.requireContentsOn(returning)
	})
}
