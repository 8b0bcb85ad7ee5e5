package verify_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

func TestCorruptingReceiverDoesNotDamageSenders(t *testing.T) {
	options := nodetest.Options{Tuning: node.Tuning{Raft: multiraft.Tuning{LogBudget: 1}}, LogLevel: slog.LevelError}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		receiver := c.Nodes[2]
		c.KillNode(receiver)
		c.PutValue("value", "a")
		c.Sleep(5 * time.Second)
		c.PutValue("value", "b")
		c.Sleep(5 * time.Second)
		isCorrupt := map[string]bool{}
		receiver.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationRead && strings.HasPrefix(name, multiraft.TableDirectory+"/") && !isCorrupt[name] {
				isCorrupt[name] = receiver.Disk.FlipBit(name, 30) == nil
			}
			return nil
		}})
		c.StartNode(receiver)
		c.Sleep(10 * time.Second)
		if len(isCorrupt) == 0 {
			t.Fatal("the receiver has read no table file")
		}
		c.KillNode(receiver)
		if damagedCount := c.SumMetric("tierkv_replicas_damaged_total"); damagedCount != 0 {
			t.Fatalf("%v replicas on intact disks count as damaged, expected 0", damagedCount)
		}
		c.PutValue("value", "c")
		receiver.Disk.SetFaults(vfs.Faults{})
		c.StartNode(receiver)
		c.WaitUntil("the receiver has intact replicas", func() bool { return len(c.FindProblems()) == 0 })
		c.RequireContents()
	})
}

func TestReplicaLeadsAgainAfterTransientCorruption(t *testing.T) {
	options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}, LogLevel: slog.LevelError}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		c.SplitAt("z")
		flipBits := func() {
			for _, file := range c.Nodes[0].Disk.ListFiles() {
				if strings.HasPrefix(file.Name, multiraft.TableDirectory+"/") {
					c.RequireNoError(c.Nodes[0].Disk.FlipBit(file.Name, 30))
				}
			}
		}
		flipBits()
		c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("a")}, c.Now().Add(3*time.Second))
		if c.SumMetric("tierkv_replicas_damaged_total") == 0 {
			t.Fatal("the get has not met the corrupt table")
		}
		flipBits()
		c.Sleep(time.Minute)
		c.RequireContents()
	})
}
