package node_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// keepDiskFull acts as another process that takes all free blocks several times a second.
func keepDiskFull(c *nodetest.Cluster, member *nodetest.Member) {
	const capacity = 64 * mebibyte
	member.Disk.SetFaults(vfs.Faults{Capacity: capacity})
	c.Sleep(time.Second)
	file, err := member.Disk.Create("other-process")
	c.RequireNoError(err)
	c.Go(func() {
		for ; ; c.Sleep(300 * time.Millisecond) {
			if err := file.Allocate(capacity); !errors.Is(err, vfs.ErrNoSpace) {
				c.GetSimulation().Abort(fmt.Errorf("Allocate of the whole disk returned %w", err))
			}
		}
	})
}

// listLeaderFirst returns the members, starting with the leader of the first user range.
func listLeaderFirst(c *nodetest.Cluster) (members []*nodetest.Member) {
	for _, member := range c.Nodes {
		if status, _ := member.GetHost().GetReplica(keyspace.FirstUserRangeID); status.IsLeader {
			members = append([]*nodetest.Member{member}, members...)
		} else {
			members = append(members, member)
		}
	}
	return members
}

// readAfterInheritedWrites restarts a leader whose log ends in four uncommitted writes. The only other voter has a
// full disk and a ballast of 2 MiB. A new leader serves no read before its whole log is committed.
func readAfterInheritedWrites(c *nodetest.Cluster, valueBytes int) string {
	c.PutValue("value", "key")
	members := listLeaderFirst(c)
	leader, full, lost := members[0], members[1], members[2]
	keepDiskFull(c, full)
	putRandomValues(c, "other", mebibyte)
	c.PauseNode(lost)
	for index := range 4 {
		request := kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, "unknown", index), Value: []byte(drawRandomValue(c, valueBytes))}
		c.Go(func() { c.Router.Execute(request, c.Now().Add(100*time.Millisecond)) })
	}
	c.Sleep(200 * time.Millisecond)
	c.KillNode(lost)
	c.KillNode(leader)
	c.StartNode(leader)
	return readValue(c)
}

func TestFullVoterStoresInheritedWritesInItsBallast(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		if value := readAfterInheritedWrites(c, 100<<10); value != "value" {
			t.Errorf("the get returned %q", value)
		}
	})
}

func TestKnownIssueInheritedWritesExceedBallast(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{}, "two of three nodes serve no reads", func(c *nodetest.Cluster, isValueLarge bool) bool {
		valueBytes := 100 << 10
		if isValueLarge {
			valueBytes = 3 * mebibyte
		}
		return readAfterInheritedWrites(c, valueBytes) != "value"
	})
}

// A quota, or a lack of inodes, does not show in the free space.
func TestRequiredSnapshotOverflowsWhenTableFilesAreRefused(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		c.PutValue("old", "key")
		members := listLeaderFirst(c)
		leader, full, lost := members[0], members[1], members[2]
		c.KillNode(full)
		c.PutValue("value", "key")
		// The split's checkpoint and the restart leave the leader no log for the lagging voter.
		c.SplitAt("m")
		c.KillNode(leader)
		c.KillNode(lost)
		full.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationWrite && strings.HasPrefix(name, "tables/") {
				return vfs.ErrNoSpace
			}
			return nil
		}})
		c.StartNode(leader)
		c.StartNode(full)
		if value := readValue(c); value != "value" {
			t.Errorf("the get returned %q", value)
		}
		c.RequireContents()
	})
}
