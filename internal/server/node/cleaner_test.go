package node_test

import (
	"bytes"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

type fileCleaner func(disk vfs.FS, name string) error

func truncateFile(disk vfs.FS, name string) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

// overwriteLastSector leaves the size and the first sector, which the periodic check reads.
func overwriteLastSector(disk vfs.FS, name string) error {
	return overwriteSector(disk, name, func(size int) int { return (size - 1) / vfs.SectorSize * vfs.SectorSize })
}

// overwriteLastFullBlock outlasts later groups of the WAL, which write a partial block again.
func overwriteLastFullBlock(disk vfs.FS, name string) error {
	return overwriteSector(disk, name, func(size int) int { return size/vfs.BlockSize*vfs.BlockSize - vfs.SectorSize })
}

func overwriteSector(disk vfs.FS, name string, getOffset func(size int) int) error {
	data, err := vfs.ReadFile(disk, name)
	offset := getOffset(len(bytes.TrimRight(data, "\x00")))
	if err != nil || offset <= 0 {
		return err
	}
	file, err := disk.Open(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(bytes.Repeat([]byte("x"), vfs.SectorSize), int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}

func rotateFile(disk vfs.FS, name string) error {
	return errors.Join(disk.Rename(name, name+".1"), truncateFile(disk, name))
}

func removeDirectory(disk vfs.FS, name string) error { return disk.RemoveAll(path.Dir(name)) }

func removeTableAndLinks(disk vfs.FS, name string) error {
	return errors.Join(disk.Remove(name), disk.RemoveAll("tables-links"))
}

func cleanFiles(c *nodetest.Cluster, prefix, suffix string, clean fileCleaner) {
	for _, member := range c.Nodes {
		cleanNodeFiles(c, member, prefix, suffix, clean)
	}
}

func cleanNodeFiles(c *nodetest.Cluster, member *nodetest.Member, prefix, suffix string, clean fileCleaner) {
	for _, file := range member.Disk.ListFiles() {
		if strings.HasPrefix(file.Name, prefix) && strings.HasSuffix(file.Name, suffix) {
			c.RequireNoError(clean(member.Disk, file.Name))
		}
	}
}

func TestRunningNodesSurviveLogCleaner(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, test := range []struct {
		name, prefix, suffix string
		clean                fileCleaner
		isShutDownAtOnce     bool
	}{
		{name: "deleted segments", suffix: ".log", clean: vfs.FS.Remove},
		{name: "deleted segments before shutdown", suffix: ".log", clean: vfs.FS.Remove, isShutDownAtOnce: true},
		{name: "deleted checkpoints", prefix: "checkpoints/", clean: vfs.FS.Remove},
		{name: "deleted WAL directory", prefix: "wal/", clean: removeDirectory},
		{name: "rotated segments", suffix: ".log", clean: rotateFile},
		{name: "truncated WAL", prefix: "wal/", clean: truncateFile},
		{name: "truncated WAL before shutdown", prefix: "wal/", clean: truncateFile, isShutDownAtOnce: true},
		{name: "overwritten WAL before shutdown", prefix: "wal/", clean: overwriteLastSector, isShutDownAtOnce: true},
		{name: "overwritten WAL block before shutdown", prefix: "wal/", clean: overwriteLastFullBlock, isShutDownAtOnce: true},
		{name: "overwritten checkpoints before shutdown", prefix: "checkpoints/", clean: overwriteLastSector, isShutDownAtOnce: true},
		{name: "truncated checkpoints before shutdown", prefix: "checkpoints/", suffix: ".log", clean: truncateFile, isShutDownAtOnce: true},
		{name: "deleted tables", prefix: "tables/", clean: vfs.FS.Remove},
		{name: "deleted tables before shutdown", prefix: "tables/", clean: vfs.FS.Remove, isShutDownAtOnce: true},
		{name: "deleted tables and links", prefix: "tables/", clean: removeTableAndLinks},
		{name: "deleted tables and links before shutdown", prefix: "tables/", clean: removeTableAndLinks, isShutDownAtOnce: true},
		{name: "rotated tables", prefix: "tables/", clean: rotateFile},
		{name: "rotated tables without links", prefix: "tables/", clean: func(disk vfs.FS, name string) error {
			return errors.Join(removeTableAndLinks(disk, name), truncateFile(disk, name))
		}},
		{name: "deleted table directory", prefix: "tables/", clean: removeDirectory},
	} {
		t.Run(test.name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				// A split writes a table on every replica.
				c.PutValue("flushed", "d")
				c.SplitAt("b")
				c.PutValue("before", "a", "b")
				// Followers write their tables after the split has returned.
				c.Sleep(time.Second)
				cleanFiles(c, test.prefix, test.suffix, func(disk vfs.FS, name string) error {
					err := test.clean(disk, name)
					// The power loss could undo a change that is not synced.
					if syncErr := disk.SyncDirectory(path.Dir(name)); !errors.Is(syncErr, fs.ErrNotExist) {
						err = errors.Join(err, syncErr)
					}
					return errors.Join(err, disk.SyncDirectory("."))
				})
				if c.PutValue("after", "c"); !test.isShutDownAtOnce {
					c.Sleep(5 * time.Second)
				}
				for _, member := range c.Nodes {
					if test.isShutDownAtOnce {
						member.RecordShutdown(c.GetDeadline())
					}
					c.CutPower(member)
					// Without the second names, only what the running node has restored counts.
					c.RequireNoError(errors.Join(member.Disk.RemoveAll("wal-links"), member.Disk.RemoveAll("checkpoints-links"), member.Disk.RemoveAll("tables-links")))
				}
				for _, member := range c.Nodes {
					c.StartNode(member)
				}
				c.RequireIntact()
			})
		})
	}
}

// cleanTables removes the links too, so that the start cannot restore the files.
func cleanTables(c *nodetest.Cluster, member *nodetest.Member, clean fileCleaner) {
	c.RequireNoError(member.Disk.RemoveAll("tables-links"))
	for _, file := range member.Disk.ListFiles() {
		if strings.HasPrefix(file.Name, "tables/") {
			c.RequireNoError(clean(member.Disk, file.Name))
		}
	}
}

func TestChildOfMissedSplitIsRepairedBeforeNodeIsReady(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("flushed", "a", "c", "e", "g")
		c.SplitAt("z")
		for index, member := range c.Nodes {
			c.Sleep(time.Second)
			c.KillNode(member)
			c.SplitAt([]keyspace.Key{"f", "d", "b"}[index])
			cleanTables(c, member, vfs.FS.Remove)
			c.StartNode(member)
			c.WaitUntil("the node has caught up", func() bool { return !member.GetHost().GetNodeLoad().IsCatchingUp })
		}
		c.RequireIntact()
	})
}

func TestDamagedReplicaWithLongestLogBlocksNoElection(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("flushed", "a")
		c.SplitAt("z")
		c.Sleep(time.Second)
		leaderID := c.ListRanges()[0].Leader
		removeFilter := c.AddFilter(func(nodetest.RaftMessage) bool { return true })
		c.NewRouter().Execute(kv.Request{Kind: kv.KindDelete, Key: []byte("absent")}, c.Now().Add(200*time.Millisecond))
		for _, member := range c.Nodes {
			isLeader := member.GetNodeID() == leaderID
			if c.CutPower(member); isLeader {
				cleanTables(c, member, truncateFile)
			}
		}
		removeFilter()
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.RequireContents()
	})
}

func TestLostTableFileIsRepairedWithoutRetirement(t *testing.T) {
	for _, clean := range []fileCleaner{vfs.FS.Remove, truncateFile} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.PutValue("flushed", "a", "c")
			c.SplitAt("b")
			// Nothing reads the keys, so only the check at the start can find the damage before the last copy is gone.
			for _, member := range c.Nodes {
				c.Sleep(5 * time.Second)
				c.KillNode(member)
				cleanTables(c, member, clean)
				c.StartNode(member)
			}
			c.Sleep(5 * time.Second)
			c.RequireIntact()
		})
	}
}

func TestTruncatedTablesOfRunningNodeAreRepaired(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("flushed", "a", "c")
		c.SplitAt("b")
		// Nothing reads the keys, so only the periodic check can find the damage before the last copy is gone.
		for _, member := range c.Nodes {
			c.Sleep(15 * time.Second)
			cleanTables(c, member, truncateFile)
		}
		c.Sleep(15 * time.Second)
		c.RequireIntact()
	})
}

// truncateAllTables empties the table files of all nodes, and returns a function that writes their bytes back.
func truncateAllTables(c *nodetest.Cluster) (rewriteTables func()) {
	var rewrites []func() error
	cleanFiles(c, "tables/", "", func(disk vfs.FS, name string) error {
		content, err := vfs.ReadFile(disk, name)
		rewrites = append(rewrites, func() error {
			file, err := disk.Open(name)
			if err != nil {
				return err
			}
			_, err = file.WriteAt(content, 0)
			return errors.Join(err, file.Close())
		})
		return errors.Join(err, truncateFile(disk, name))
	})
	return func() {
		for _, rewrite := range rewrites {
			c.RequireNoError(rewrite())
		}
	}
}

func TestRangesServeAfterTruncatedTablesAreRewritten(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "key")
		c.SplitAt("b")
		c.Sleep(time.Second)
		rewriteTables := truncateAllTables(c)
		c.Sleep(10 * time.Second)
		if readValue(c) == "value" {
			t.Fatal("the key is readable without its table")
		}
		rewriteTables()
		c.Sleep(70 * time.Second)
		c.RequireIntact()
	})
}

func TestCleanerDuringFlushStopsNoNode(t *testing.T) {
	for _, clean := range []fileCleaner{truncateFile, removeDirectory} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.PutValue("flushed", "a", "c")
			cleanedCount := 0
			for _, member := range c.Nodes {
				member.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
					if operation != vfs.OperationSync || !strings.HasPrefix(name, "tables/") {
						return nil
					}
					member.Disk.SetFaults(vfs.Faults{})
					cleanedCount++
					return clean(member.Disk, name)
				}})
			}
			c.SplitAt("b")
			if c.Sleep(5 * time.Second); cleanedCount != len(c.Nodes) {
				t.Fatalf("%d nodes wrote a table file, expected %d", cleanedCount, len(c.Nodes))
			}
			c.RequireIntact()
		})
	}
}

func TestStoppedNodesSurviveDeletionOfEmptyFiles(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		for _, member := range c.Nodes {
			c.KillNode(member)
			for _, file := range member.Disk.ListFiles() {
				if file.Size == 0 {
					c.RequireNoError(member.Disk.Remove(file.Name))
				}
			}
			c.RequireNoError(node.ClaimDirectory(member.Disk))
			c.StartNode(member)
		}
		c.RequireIntact()
	})
}

func TestErasedCheckpointsRefuseWritesUntilRollingRestart(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		cleanFiles(c, "", ".log", truncateFile)
		c.Sleep(5 * time.Second)
		problems := c.GetStatus().ListProblems()
		if !slices.ContainsFunc(problems, func(p admin.Problem) bool { return p.Code == "checkpoints_erased" }) {
			t.Fatalf("status reports %v, expected checkpoints_erased", problems)
		}
		if health := c.GetStatus().GetHealth(); health != admin.HealthUnavailable {
			t.Errorf("health is %s although writes are refused", health)
		}
		put := kv.Request{Kind: kv.KindPut, Key: []byte("refused"), Value: []byte("value")}
		if response := c.Router.Execute(put, c.GetDeadline()); response.Status != kv.StatusDiskLimit {
			t.Fatalf("a put returned %v, expected StatusDiskLimit", response)
		}
		for _, member := range c.Nodes {
			c.KillNode(member)
			member.IsStopAllowed = true
			c.StartNode(member)
			restartAfterRetirement(c, member)
			c.WaitUntil("the node is rebuilt", func() bool { return member.GetNodeID() > 3 && !hasFiles(member, "retired/") })
		}
		c.PutValue("value", "other")
		c.RequireIntact()
	})
}

// The followers' heartbeats carry the cause to a leader whose own checkpoints are intact.
func TestRefusalNamesErasedCheckpoints(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		for _, follower := range listLeaderFirst(c)[1:] {
			cleanNodeFiles(c, follower, "checkpoints/", ".log", truncateFile)
		}
		c.Sleep(5 * time.Second)
		response := c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("refused"), Value: []byte("value")}, c.GetDeadline())
		if response.Status != kv.StatusDiskLimit || !strings.Contains(response.Message, "checkpoints_erased") {
			t.Errorf("a put returned %v, expected StatusDiskLimit with checkpoints_erased", response.GetError())
		}
	})
}

func TestShutdownReplacesErasedCheckpointsOfIdleAndMergedRanges(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("cold", "a", "n", "y")
		c.TierAll()
		c.PutValue("flushed", "b", "o", "z")
		c.SplitAt("m")
		c.SplitAt("x")
		c.MergeAt("x")
		c.DeleteRange(keyspace.NewPrefixSpan("n"))
		c.PutValue("logged", "c")
		// In the second iteration, the retained values are those that the start has read.
		for range 2 {
			c.Sleep(30 * time.Second)
			cleanFiles(c, "", ".log", truncateFile)
			c.Sleep(5 * time.Second)
			for _, member := range c.Nodes {
				member.RecordShutdown(c.GetDeadline())
				c.CutPower(member)
			}
			for _, member := range c.Nodes {
				c.StartNode(member)
			}
			c.RequireIntact()
		}
	})
}

func TestVerifyFindsAndReplacesOverwrittenLog(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "b")
		c.Sleep(time.Second)
		cleanFiles(c, "wal/", ".log", overwriteLastFullBlock)
		problems := c.FindProblems()
		if len(problems) != len(c.Nodes) || problems[0].Kind != verify.ProblemLog {
			t.Errorf("the problems are %v, expected a damaged log on each node", problems)
		}
		c.Sleep(5 * time.Second)
		c.RequireIntact()
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.RequireContents()
	})
}
