package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const backlogTestDiskLimit = 8 * mebibyte

// writeUntilRefusal runs prepare in a bucket outage, and returns the nodes that are full at the first refusal after it.
// maxUnknownCount bounds the puts that may be in flight while a majority fills up.
func writeUntilRefusal(t *testing.T, maxUnknownCount int, prepare func(c *nodetest.Cluster)) (fullNodes []admin.NodeInfo) {
	t.Parallel()
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for _, member := range c.Nodes {
			c.KillNode(member)
			enforceDiskLimit(t, member, backlogTestDiskLimit)
			c.StartNode(member)
		}
		c.SplitAt("m")
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		prepare(c)
		for index, status := 0, kv.StatusOK; status != kv.StatusDiskLimit; index++ {
			request := kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, "key", index), Value: []byte(drawRandomValue(c, valueSize))}
			if status = c.Router.Execute(request, c.GetDeadline()).Status; status == kv.StatusUnknown && maxUnknownCount > 0 {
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

func TestWritesStopAtBacklogLimitOfStatus(t *testing.T) {
	for name, prepare := range map[string]func(*nodetest.Cluster){
		"new keys": func(*nodetest.Cluster) {},
		"deleted data": func(c *nodetest.Cluster) {
			for index := range 100 {
				c.PutValue(drawRandomValue(c, valueSize), fmt.Sprint("a", index), fmt.Sprint("z", index))
			}
			c.DeleteRange(keyspace.Span{Start: "z", End: "zz"})
		},
		"quota": func(c *nodetest.Cluster) {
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
		},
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
