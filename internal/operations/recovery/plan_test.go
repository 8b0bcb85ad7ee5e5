package recovery_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// The survivor missed the splits, and a healthy range lies between the lost ones for which it is the source.
func TestSourceOfSeparateSpansIsDestroyedLast(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
			survivor := c.Nodes[2]
			moveRange(c, keyspace.SystemKey, c.Nodes[2:]...)
			moveRange(c, "a", c.Nodes[:3]...)
			c.PutValue("value", "a", "b", "c", "d", "e", "f", "g")
			c.Sleep(time.Second)
			c.KillNode(survivor)
			c.SplitAt("b", "c", "d", "e", "f", "g")
			for _, key := range []keyspace.Key{"b", "f"} {
				moveRange(c, key, c.Nodes[0], c.Nodes[1], c.Nodes[3])
				moveRange(c, key, c.Nodes[0], c.Nodes[3], c.Nodes[4])
			}
			publishPoint(c)
			killNodes(c, c.Nodes[:2]...)
			c.StartNode(survivor)
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 300 * time.Millisecond})
			if isInterrupted {
				// All survivors crash as soon as the source is gone.
				client, isFinished := newClientAt(c, c.Nodes...), false
				c.Go(func() { _, isFinished = client.RecoverRanges(nil), true })
				c.WaitUntil("the source is destroyed", func() bool {
					_, isFound := survivor.GetHost().GetReplica(keyspace.FirstUserRangeID)
					return !isFound
				})
				client.Router.Close()
				for _, member := range c.Nodes[2:] {
					c.KillNode(member)
					c.StartNode(member)
				}
				c.WaitUntil("the command ends", func() bool { return isFinished })
				c.Sleep(10 * time.Second)
			}
			c.RequireNoError(newClient(c).RecoverRanges(nil))
			c.RequireContents()
		})
	}
}

func TestSurvivorWithTheSameLogReplacesADamagedOne(t *testing.T) {
	for damagedIndex := 3; damagedIndex < 5; damagedIndex++ {
		options := newRangeOptions(5)
		options.Settings, options.Tuning.Raft.IdleFlushAge = append(options.Settings, "replicas=5"), time.Second
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			c.PutValue(strings.Repeat("value", 100), "a", "b")
			c.Sleep(10 * time.Second)
			killNodes(c, c.Nodes[:3]...)
			damaged := c.Nodes[damagedIndex]
			files := slices.DeleteFunc(damaged.Disk.ListFiles(), func(file vfs.FileInfo) bool { return !strings.HasPrefix(file.Name, "tables/") })
			c.RequireNoError(damaged.Disk.FlipBit(files[0].Name, 80))
			c.RequireNoError(newClient(c).RecoverRanges(nil))
			c.RequireContents()
		})
	}
}
