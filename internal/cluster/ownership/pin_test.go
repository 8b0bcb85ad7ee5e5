package ownership_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering/deletion"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

func hasProblem(c *nodetest.Cluster, code string) bool {
	return slices.ContainsFunc(c.GetStatus().ListProblems(), func(problem admin.Problem) bool { return problem.Code == code })
}

func cutPower(c *nodetest.Cluster, members ...*nodetest.Member) {
	for _, member := range members {
		c.CutPower(member)
	}
}

// runWithoutToken serves from a stopped cluster, and kills it before it has stored a token.
func runWithoutToken(c *nodetest.Cluster) {
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	startNodes(c, c.Nodes...)
	c.PutValue("outage", "hot")
	killNodes(c, c.Nodes...)
	c.Bucket.SetFaults(objstore.Faults{})
}

func TestIdenticalCopyKeepsObjectsOfOriginal(t *testing.T) {
	for name, isRestarted := range map[string]bool{"first start": false, "restart before its first token": true} {
		t.Run(name, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				original := c.ListDataObjects()[0]
				killNodes(c, c.Nodes...)
				copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
				if isRestarted {
					runWithoutToken(copied)
				}
				if eraseColdKey(copied); !slices.Contains(c.ListDataObjects(), original) {
					t.Error("the copy has collected an object of the original")
				}
			})
		})
	}
}

func TestRebootOfAllMachinesNeedsUnpin(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		cutPower(c, c.Nodes...)
		startNodes(c, c.Nodes...)
		c.WaitUntil("status reports objects_pinned", func() bool { return hasProblem(c, "objects_pinned") })
		c.RequireNoError(gc.UnpinObjects(c.Router, c.GetDeadline()))
		requireOwner(t, c)
	})
}

func TestUnpinAwaitsPinAfterReboot(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		cutPower(c, c.Nodes...)
		startNodes(c, c.Nodes...)
		c.RequireNoError(gc.UnpinObjects(c.Router, c.GetDeadline()))
		requireOwner(t, c)
	})
}

func TestRestartWithMachineRecordPinsNothing(t *testing.T) {
	for name, restartNodes := range map[string]func(*nodetest.Cluster){
		"clean stop": func(c *nodetest.Cluster) {
			stopNodesCleanly(c, c.Nodes...)
			startNodes(c, c.Nodes...)
		},
		"two crashes without a token": func(c *nodetest.Cluster) {
			killNodes(c, c.Nodes...)
			runWithoutToken(c)
			startNodes(c, c.Nodes...)
		},
		"rolling reboot": func(c *nodetest.Cluster) {
			for _, member := range c.Nodes {
				c.CutPower(member)
				c.StartNode(member)
				c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
			}
		},
		"all machines but one reboot": func(c *nodetest.Cluster) {
			for index, member := range c.Nodes {
				c.KillNode(member)
				cutPower(c, slices.Concat(c.Nodes[:index], c.Nodes[index+1:])...)
				startNodes(c, c.Nodes...)
				c.Sleep(15 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				restartNodes(c)
				if requireOwner(t, c); hasProblem(c, "objects_pinned") {
					t.Error("status reports objects_pinned")
				}
			})
		})
	}
}

func TestClientOfNodeRefusesPinnedAndUnknownObjects(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		pinned := c.ListDataObjects()[0]
		cutPower(c, c.Nodes...)
		startNodes(c, c.Nodes...)
		// The first deletion waits for the takeover, so the node cannot know of the pin beforehand.
		deleteObject := func(name string) error {
			return c.Nodes[0].GetObjectClient().Delete(objstore.PriorityCollection, []string{name}, c.GetDeadline())
		}
		if err := deleteObject(pinned.Name); !errors.Is(err, deletion.ErrPinned) {
			t.Errorf("the deletion of a pinned object returned %v, expected ErrPinned", err)
		}
		if err := deleteObject(c.ReadSystemState().GetBucketLabelName()); !errors.Is(err, deletion.ErrUnknownObject) {
			t.Errorf("the deletion of the label returned %v, expected ErrUnknownObject", err)
		}
		c.RequireIntact()
		c.RequireNoError(gc.UnpinObjects(c.Router, c.GetDeadline()))
		c.RequireNoError(deleteObject(pinned.Name))
	})
}
