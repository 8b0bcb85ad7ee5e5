package verify_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// runWithCorruptSender leaves two of three nodes up: one that needs a snapshot, and one whose hot tables of key "a" are corrupt.
func runWithCorruptSender(t *testing.T, beforeFault, test func(c *nodetest.Cluster)) {
	options := nodetest.Options{Tuning: node.Tuning{Raft: multiraft.Tuning{LogBudget: 1}}, LogLevel: slog.LevelError}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.KillNode(c.Nodes[1])
		c.PutValue("value", "a")
		c.TierAll()
		c.PutValue("pending", "b")
		c.Sleep(5 * time.Second)
		beforeFault(c)
		c.KillNode(c.Nodes[2])
		for _, file := range c.Nodes[0].Disk.ListFiles() {
			if strings.HasPrefix(file.Name, multiraft.TableDirectory+"/") {
				c.RequireNoError(c.Nodes[0].Disk.FlipBit(file.Name, 30))
				break
			}
		}
		c.StartNode(c.Nodes[1])
		c.WaitUntil("the snapshot has met the corrupt table", func() bool { return c.SumMetric("tierkv_replicas_damaged_total") > 0 })
		test(c)
		c.StartNode(c.Nodes[2])
		c.WaitUntil("all damage is repaired", func() bool { return len(c.FindProblems()) == 0 })
		c.RequireContents()
	})
}

func TestCorruptUploadedTableDoesNotStopRange(t *testing.T) {
	runWithCorruptSender(t, func(*nodetest.Cluster) {}, func(c *nodetest.Cluster) {
		c.PutValue("value", "c")
		c.RequireContents()
	})
}

func TestCorruptTableIsKeptWhileItsObjectIsMissing(t *testing.T) {
	deleteObject := func(c *nodetest.Cluster) {
		c.RequireNoError(c.Bucket.Delete([]string{c.ListDataObjects()[0].Name}, c.GetDeadline()))
	}
	runWithCorruptSender(t, deleteObject, func(c *nodetest.Cluster) {
		// A leader without the table would replace the third node's intact copy by its own.
		c.Sleep(30 * time.Second)
		get := kv.Request{Kind: kv.KindGet, Key: []byte("b")}
		if response := c.Router.Execute(get, c.Now().Add(30*time.Second)); response.Status == kv.StatusOK {
			t.Error("the damaged replica leads again")
		}
	})
}
