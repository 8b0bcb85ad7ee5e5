package node_test

import (
	"errors"
	"fmt"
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
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// rollBackFirstNode restores the first node to before some writes that only the second, its witness, also has.
// Unless its memory is restored too, an operator confirms the disk.
func rollBackFirstNode(c *nodetest.Cluster, isMemoryRestored, isWitnessDown bool) {
	restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.PutValue("stale", "key", "unchanged")
	c.KillNode(lagging)
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.Sleep(time.Second)
	snapshot := restored.TakeSnapshot()
	// The witness stores the commit of a write with the next one.
	c.PutValue("current", "key")
	c.PutValue("current", "key")
	c.Sleep(time.Second)
	if isWitnessDown {
		c.KillNode(witness)
	}
	c.KillNode(restored)
	restored.RestoreSnapshot(snapshot, isMemoryRestored)
	restored.IsStopAllowed = true
	c.StartNode(restored)
	nodeID := restored.GetNodeID()
	c.Sleep(time.Second)
	if c.StartNode(lagging); !isMemoryRestored && restored.Node != nil {
		c.RequireNoError(admin.ConfirmDisks(c.NewRouter(), []keyspace.NodeID{nodeID}, false, c.GetDeadline()))
	}
}

// A running witness prevents the loss. One that returns later retires the node, reports the loss and exports the writes.
func TestFaultModelLimitRollbackWithoutWitness(t *testing.T) {
	for name, isMemoryRestored := range map[string]bool{"restored memory": true, "confirm-disk": false} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				rollBackFirstNode(c, isMemoryRestored, false)
				c.RequireContents()
			})
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				restored, witness := c.Nodes[0], c.Nodes[1]
				rollBackFirstNode(c, isMemoryRestored, true)
				c.PutValue("later", "other")
				c.StartNode(witness)
				c.Bucket.SetFaults(objstore.Faults{})
				c.Sleep(10 * time.Second)
				if !errors.Is(restored.StopError, node.ErrRetired) || findProblem(c, "writes_lost").Code == "" {
					t.Errorf("the restored node has the stop error %v, and status has %+v", restored.StopError, c.GetStatus().ListProblems())
				}
				if lines := readLostWrites(c, witness); !strings.Contains(lines, fmt.Sprintf("%x", "current")) {
					t.Errorf("the witness has saved %q, expected the lost write", lines)
				}
				c.PutValue("current", "key")
				c.RequireContents()
			})
		})
	}
}

// The witness stores the commit of a write only with the next one, so after a single write its log looks as if that had failed.
func TestFaultModelLimitRecentRollbackIsUnreported(t *testing.T) {
	t.Run("a second write exposes the rollback", func(t *testing.T) {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			serveFromRollback(c, 2, 0, 10)
			c.WaitUntil("status reports the loss", func() bool { return findProblem(c, "writes_lost").Code != "" })
		})
	})
	t.Run("only the single write is lost, and all majorities agree", func(t *testing.T) {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			serveFromRollback(c, 1, 0, 10)
			c.RevertExpected(keyspace.Span{Start: "key", End: "key0"}, nodetest.Contents{"key": "stale"})
			c.RequireIntact()
			for _, member := range c.Nodes {
				c.KillNode(member)
				c.RequireContents()
				c.StartNode(member)
				c.Sleep(3 * time.Second)
			}
		})
	})
}

// No second name protects a file's content. A key whose copies are all destroyed fails, and never reads as missing.
func TestFaultModelLimitEmptiedLogsBeforeCrashOfAllNodes(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, emptyFiles := range map[string]func(*testing.T, *nodetest.Cluster, bool){"WAL": emptyWALBeforeCrash, "tables": emptyTablesOnAllReplicas} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				emptyFiles(t, c, false)
				c.RequireContents()
			})
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				emptyFiles(t, c, true)
				response := c.NewRouter().Execute(kv.Request{Kind: kv.KindGet, Key: []byte("key")}, c.Now().Add(15*time.Second))
				if response.Status == kv.StatusOK || response.Status == kv.StatusNotFound {
					t.Errorf("a get returns status %q and value %q, expected an error", response.Status, response.Value)
				}
			})
		})
	}
}

func emptyTablesOnAllReplicas(_ *testing.T, c *nodetest.Cluster, isSimultaneous bool) {
	c.PutValue("value", "key")
	// A split writes a table on every replica.
	c.SplitAt("b")
	c.Sleep(time.Second)
	for _, member := range c.Nodes {
		if cleanTables(c, member, truncateFile); !isSimultaneous {
			c.Sleep(15 * time.Second)
		}
	}
	c.Sleep(2 * time.Minute)
}

func emptyWALBeforeCrash(t *testing.T, c *nodetest.Cluster, isCrashImmediate bool) {
	c.PutValue("value", "key")
	c.Sleep(time.Second)
	for _, member := range c.Nodes {
		// No check of the files may fall between the truncation and the crash.
		if isCrashImmediate {
			c.PauseNode(member)
		}
	}
	cleanFiles(c, "wal/", "", func(disk vfs.FS, name string) error {
		file, err := disk.Create(name)
		if err != nil {
			return err
		}
		// KillNode could undo a truncation that is not synced.
		return errors.Join(file.Sync(), file.Close())
	})
	if !isCrashImmediate {
		c.Sleep(5 * time.Second)
	}
	for _, member := range c.Nodes {
		member.IsStopAllowed = true
		c.KillNode(member)
	}
	for _, member := range c.Nodes {
		c.StartNode(member)
	}
	c.Sleep(5 * time.Second)
	for _, member := range c.Nodes {
		if errors.Is(member.StopError, node.ErrRetired) != isCrashImmediate {
			t.Errorf("%s has the stop error %v, and isCrashImmediate is %t", member.Address, member.StopError, isCrashImmediate)
		}
	}
}
