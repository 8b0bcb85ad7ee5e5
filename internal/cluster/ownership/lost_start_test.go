package ownership_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// runIdenticalCopy starts a copy of the stopped cluster startCount times. Each run stores claims, and no token.
func runIdenticalCopy(c *nodetest.Cluster, startCount int) {
	copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
	for range startCount {
		startNodes(copied, copied.Nodes...)
		c.RequireNoError(deleteHotKey(copied))
		c.Sleep(time.Second)
		killNodes(copied, copied.Nodes...)
	}
}

func TestOriginalStartsAfterShortRunOfIdenticalCopy(t *testing.T) {
	for name, stopNodes := range map[string]func(*nodetest.Cluster, ...*nodetest.Member){"crash": killNodes, "clean stop": stopNodesCleanly} {
		t.Run(name, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				stopNodes(c, c.Nodes...)
				runIdenticalCopy(c, 2)
				startNodes(c, c.Nodes...)
				c.RequireIntact()
				requireOwner(t, c)
			})
		})
	}
}

// After a reboot, the original has the same inputs as in TestClaimsStopRollbackOfAllDisks.
func TestRebootedOriginalStartsAfterDeletionOfStaleCopyFile(t *testing.T) {
	for _, startCount := range []int{1, 3} {
		t.Run(fmt.Sprint(startCount, " starts of the copy"), func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				cutPower(c, c.Nodes...)
				runIdenticalCopy(c, startCount)
				for _, member := range c.Nodes {
					member.IsStopAllowed = true
				}
				// A supervisor's restarts must not end the refusal.
				for range startCount + 1 {
					startNodes(c, c.Nodes...)
					requireNoStaleRead(t, c)
					requireStopped(t, "records a start", c.Nodes...)
				}
				for _, member := range c.Nodes {
					c.RequireNoError(member.Disk.Remove("STALE_COPY"))
					member.IsStopAllowed = false
				}
				startNodes(c, c.Nodes...)
				c.RequireIntact()
				c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
			})
		})
	}
}

// The witnesses retire a single old disk, so its node rejoins without an operator.
func TestRollbackOfOneDiskBeforeFirstTokenNeedsNoOperator(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		member := c.Nodes[2]
		snapshot := member.TakeSnapshot()
		startNodes(c, c.Nodes...)
		c.PutValue("current", "hot")
		c.Sleep(time.Second)
		c.KillNode(member)
		member.RestoreSnapshot(snapshot, false)
		member.IsStopAllowed = true
		c.StartNode(member)
		c.WaitUntil("the old disk stops", func() bool { return member.StopError != nil })
		if names, _ := member.Disk.ListDirectory("."); !errors.Is(member.StopError, node.ErrRetired) || slices.Contains(names, "STALE_COPY") {
			t.Fatalf("the node has the stop error %v and the files %v, expected only a retirement", member.StopError, names)
		}
	})
}

// A node without replicas has no witness, and no old value to serve.
func TestRollbackOfDiskWithoutReplicasBeforeFirstTokenNeedsNoOperator(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.PutValue("value", "hot")
		spare := c.AddNode()
		c.Sleep(5 * time.Second)
		if replicaCount := spare.GetHost().GetNodeLoad().ReplicaCount; replicaCount != 0 {
			t.Fatalf("the added node has %d replicas, expected none", replicaCount)
		}
		killNodes(c, c.Nodes...)
		snapshot := spare.TakeSnapshot()
		startNodes(c, c.Nodes...)
		c.PutValue("current", "hot")
		c.Sleep(time.Second)
		c.KillNode(spare)
		spare.RestoreSnapshot(snapshot, false)
		c.StartNode(spare)
		c.Sleep(10 * time.Second)
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		c.RequireIntact()
	})
}

// claimListingHookStore calls beforeListing for each listing of claims.
type claimListingHookStore struct {
	objstore.Store
	beforeListing *func()
}

func (s claimListingHookStore) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	if strings.Contains(prefix, "/claim-") {
		(*s.beforeListing)()
	}
	return s.Store.List(prefix, token, deadline)
}

// The first lease rests on an outage, the claim is stored before the listing executes, and the next lease comes from the bucket.
func TestLateListingOfOwnClaimStopsNoNode(t *testing.T) {
	beforeListing := func() {}
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return claimListingHookStore{store, &beforeListing} }}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("value", "hot")
		c.Sleep(3 * time.Second)
		cutPower(c, c.Nodes...)
		beforeListing = func() { c.Sleep(6 * time.Second) }
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		startNodes(c, c.Nodes...)
		c.PutValue("outage", "hot")
		c.Sleep(time.Second)
		c.StopRanges(keyspace.SystemRangeID)
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(10 * time.Second)
		c.StopRanges()
		c.RequireIntact()
	})
}
