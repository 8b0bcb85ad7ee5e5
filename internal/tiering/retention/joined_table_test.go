package retention_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

// dropRaisedGenerations gives the only run of the only user range the references that cluster version 2 wrote.
func dropRaisedGenerations(c *nodetest.Cluster) {
	info := c.ListRanges()[0]
	leader := c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.GetNodeID() == info.Leader })]
	runs := c.GetManifest().Runs
	edit := &rangestate.CommitCompaction{Epoch: info.Descriptor.Epoch, Span: info.Descriptor.Span, Inputs: runs, Output: slices.Clone(runs[0])}
	for i := range edit.Output {
		edit.Output[i].RaisedGenerations, edit.Output[i].HasExactGenerations = deletion.Map{}, false
	}
	_, err := leader.GetHost().Propose(info.Descriptor.ID, &rangestate.Command{CommitCompaction: edit}).Wait(c.GetDeadline())
	c.RequireNoError(err)
}

// loseJoinedTable deletes the table of "a" and "z", between which a key has expired, and returns the number of lost objects.
func loseJoinedTable(c *nodetest.Cluster, isOldTable bool, change func()) int {
	uploadInHighGeneration(c)
	c.Sleep(duration * 3 / 2)
	c.ExpectAbsent("p")
	c.PutValue("new", "a", "z")
	c.TierAll()
	c.MergeAt("m")
	if c.CompactSpan(keyspace.UserSpan); isOldTable {
		dropRaisedGenerations(c)
	}
	name := c.GetManifest().Runs[0][0].Table.Object.GetName(c.ReadSystemState().ClusterID)
	change()
	c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline()))
	return c.CollectGarbage().LostObjects
}

func TestWholeOldJoinedTableIsRebuiltAfterExpiry(t *testing.T) {
	for _, laterKeys := range [][]string{nil, {"b", "q"}} {
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
			if lostCount := loseJoinedTable(c, true, func() { c.PutValue("later", laterKeys...); c.TierAll() }); lostCount != 0 {
				t.Fatalf("%d objects are lost, expected none", lostCount)
			}
			c.EvictAll()
			c.RequireIntact()
		})
	}
}

// Such a table does not say whether the hot copies below the floor are its own, or those of expired tables.
// Its entry count shows that only while it is whole, and no other run has its keys.
func TestKnownIssueOldJoinedTableIsNotRebuiltAfterExpiry(t *testing.T) {
	for name, change := range map[string]func(*nodetest.Cluster){
		"split":     func(c *nodetest.Cluster) { c.SplitAt("c") },
		"overwrite": func(c *nodetest.Cluster) { c.PutValue("later", "z"); c.TierAll() },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunKnownIssue(t, nodetest.Options{LogLevel: slog.LevelError + 1}, "the object is lost", func(c *nodetest.Cluster, isOldTable bool) bool {
				return loseJoinedTable(c, isOldTable, func() { change(c) }) > 0
			})
		})
	}
}

func TestDiskPressureExportsOldJoinedTableThatIsNotRebuilt(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		if loseJoinedTable(c, true, func() { c.PutValue("later", "z"); c.TierAll() }) != 1 {
			t.Fatal("the table is rebuilt, expected a lost object")
		}
		member := c.Nodes[0]
		c.KillNode(member)
		member.DiskLimit = 8 << 20
		c.StartNode(member)
		value, random := make([]byte, 512<<10), rand.NewChaCha8([32]byte{})
		for index := range 24 {
			_, _ = random.Read(value)
			c.PutValue(string(value), fmt.Sprint("zz/", index))
			c.TierAll()
			c.Sleep(time.Second)
		}
		c.Sleep(time.Minute)
		names, err := member.Disk.ListDirectory(lastcopy.LostWritesDirectory)
		c.RequireNoError(err)
		lines, err := vfs.ReadFile(member.Disk, path.Join(lastcopy.LostWritesDirectory, names[0]))
		if expected := fmt.Sprintf(`{"key_hex":"%x","value_hex":"%x"`, "a", "new"); err != nil || !strings.Contains(string(lines), expected) {
			t.Errorf("the export is %.300q (error: %v), expected %s", lines, err, expected)
		}
	})
}
