package recovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
)

func TestOldCursorSkipsNothingDirectlyAfterReturnToDiskCopies(t *testing.T) {
	for name, shouldFollow := range map[string]bool{"range method": false, "node method": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
				copied := c.CreateFeed("all", "")
				publishAll(c)
				restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
				c.PutValue("lost", "a")
				requireFeedLog(t, copied, "a=lost")
				returnToSnapshots(c, restored)
				// The first write reuses the sequence of the lost one.
				restored.PutValue("new", "b")
				restored.PutValue("new", "c")
				copied.Options.ShouldFollow = shouldFollow
				old := restored.NewFeedCopy("all", copied.Options)
				if err := old.CatchUp(nil); !errors.Is(err, feedapi.ErrGap) || len(old.Log) > 0 {
					t.Fatalf("the old cursor gave %q and error %v, expected only a gap", old.Log, err)
				}
			})
		})
	}
}

// readAfterAcceptedLoss rolls back the only replica of a range, and reads with a cursor that follows a lost write.
// With crashesFirst, the node crashes after its confirmation, before it reaches the system range.
func readAfterAcceptedLoss(t *testing.T, c *nodetest.Cluster, crashesFirst bool) (log []string, _ error) {
	systemNode, member := c.Nodes[0], c.Nodes[1]
	moveRange(c, keyspace.SystemKey, systemNode)
	moveRange(c, "a", member)
	copied := c.CreateFeed("all", "")
	c.Sleep(5 * time.Second)
	diskCopy := member.Disk.Clone()
	c.PutValue("lost", "a")
	requireFeedLog(t, copied, "a=lost")
	c.CutPower(member)
	member.Disk = diskCopy
	c.StartNode(member)
	c.Sleep(5 * time.Second)
	if crashesFirst {
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, member, systemNode)
	}
	c.RequireNoError(admin.ConfirmDisks(c.Router, []keyspace.NodeID{member.GetNodeID()}, true, c.GetDeadline()))
	if crashesFirst {
		c.Sleep(time.Second)
		c.KillNode(member)
		c.SetLinkFaults(nodetest.LinkFaults{}, member, systemNode)
		c.StartNode(member)
	}
	c.PutValue("new", "b")
	c.PutValue("new", "c")
	c.Sleep(time.Minute)
	err := copied.CatchUp(nil)
	return copied.Log, err
}

func newSingleReplicaOptions() nodetest.Options {
	options := newRangeOptions(2)
	options.Settings = append(options.Settings, "replicas=1")
	return options
}

func TestAcceptedDataLossIsAGapOfAFeed(t *testing.T) {
	nodetest.Run(t, newSingleReplicaOptions(), func(c *nodetest.Cluster) {
		if log, err := readAfterAcceptedLoss(t, c, false); !errors.Is(err, feedapi.ErrGap) || len(log) > 0 {
			t.Fatalf("the old cursor gave %q and error %v, expected only a gap", log, err)
		}
	})
}

func TestAcceptedDataLossIsAGapOfAFeedAfterACrash(t *testing.T) {
	nodetest.Run(t, newSingleReplicaOptions(), func(c *nodetest.Cluster) {
		if log, err := readAfterAcceptedLoss(t, c, true); !errors.Is(err, feedapi.ErrGap) || len(log) > 0 {
			t.Fatalf("the old cursor gave %q and error %v, expected only a gap", log, err)
		}
	})
}
