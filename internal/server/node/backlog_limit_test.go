package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const backlogTestDiskLimit = 8 * mebibyte

func startOutageOnSmallDisks(t *testing.T, c *nodetest.Cluster) {
	for _, member := range c.Nodes {
		c.KillNode(member)
		enforceDiskLimit(t, member, backlogTestDiskLimit)
		c.StartNode(member)
	}
	c.SplitAt("m")
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
}

func putRandomValue(c *nodetest.Cluster, key string) kv.Status {
	return c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte(key), Value: []byte(drawRandomValue(c, valueSize))}, c.GetDeadline()).Status
}

// writeUntilRefusal runs prepare in a bucket outage, and returns the nodes that are full at the first refusal after it.
// maxUnknownCount bounds the puts that may be in flight while a majority fills up.
func writeUntilRefusal(t *testing.T, maxUnknownCount int, prepare func(c *nodetest.Cluster)) (fullNodes []admin.NodeInfo) {
	t.Parallel()
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		startOutageOnSmallDisks(t, c)
		prepare(c)
		for index, status := 0, kv.StatusOK; status != kv.StatusDiskLimit; index++ {
			if status = putRandomValue(c, fmt.Sprint("key", index)); status == kv.StatusUnknown && maxUnknownCount > 0 {
				maxUnknownCount--
			} else if status != kv.StatusOK && status != kv.StatusDiskLimit {
				t.Fatalf("put %d ended with status %q", index, status)
			}
		}
		c.Sleep(2 * time.Second)
		for _, node := range c.GetStatus().Nodes {
			if node.Load.IsAtDiskLimit {
				fullNodes = append(fullNodes, node)
			}
		}
	})
	if len(fullNodes) < 2 {
		t.Fatalf("a put was refused with %d full nodes, expected a majority", len(fullNodes))
	}
	return fullNodes
}

// setQuotas refuses new files 1 MiB above the current use, although the disks report free space.
func setQuotas(c *nodetest.Cluster) {
	putRandomValues(c, "a", mebibyte)
	for _, member := range c.Nodes {
		quotaBytes := member.Disk.GetAllocatedBytes() + mebibyte
		member.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationCreate && member.Disk.GetAllocatedBytes() > quotaBytes {
				return vfs.ErrNoSpace
			}
			return nil
		}})
	}
}

func TestKnownIssueQuotaLeavesPutUnknown(t *testing.T) {
	t.Parallel()
	status := kv.StatusOK
	// About half of the schedules show it.
	for seed := uint64(0); seed < 20 && status != kv.StatusUnknown; seed++ {
		nodetest.Run(t, nodetest.Options{Seed: seed}, func(c *nodetest.Cluster) {
			startOutageOnSmallDisks(t, c)
			setQuotas(c)
			for status = kv.StatusOK; status == kv.StatusOK; {
				status = putRandomValue(c, fmt.Sprint("key", c.Random().Uint64()))
			}
		})
	}
	testcheck.ExpectFailure(t, status == kv.StatusUnknown, "a put at a quota ends as unknown instead of being refused")
}

func TestWritesStopAtBacklogLimitOfStatus(t *testing.T) {
	for name, prepare := range map[string]func(*nodetest.Cluster){
		"new keys": func(*nodetest.Cluster) {},
		"deleted data": func(c *nodetest.Cluster) {
			for index := range 100 {
				c.PutValue(drawRandomValue(c, valueSize), fmt.Sprint("a", index), fmt.Sprint("z", index))
			}
			c.DeleteRange(keyspace.Span{Start: "z", End: "zz"})
		},
		"quota": setQuotas,
	} {
		t.Run(name, func(t *testing.T) {
			// A node learns of a quota only when one of its writes fails.
			maxUnknownCount := map[string]int{"quota": 1}[name]
			for _, node := range writeUntilRefusal(t, maxUnknownCount, prepare) {
				if load := node.Load; load.BacklogBytes < load.BacklogLimit || load.BacklogBytes > load.BacklogLimit+4*valueSize {
					t.Errorf("node %d refuses writes at a backlog of %d bytes, expected its limit of %d", node.ID, load.BacklogBytes, load.BacklogLimit)
				}
			}
		})
	}
}

// The shares are those of docs/capacity.md for a small disk.
func TestBacklogLimitFollowsFormulaOfManual(t *testing.T) {
	const limit = backlogTestDiskLimit
	const expectedBytes, maxOverheadBytes = limit*76/100 - limit/10 - limit/24 - limit/32, limit / 50
	for _, node := range writeUntilRefusal(t, 0, func(*nodetest.Cluster) {}) {
		if backlogBytes := node.Load.BacklogBytes; backlogBytes < expectedBytes-maxOverheadBytes || backlogBytes > expectedBytes {
			t.Errorf("node %d refuses writes at a backlog of %d bytes, expected at most %d below %d", node.ID, backlogBytes, maxOverheadBytes, expectedBytes)
		}
	}
}
