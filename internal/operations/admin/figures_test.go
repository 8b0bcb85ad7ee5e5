package admin_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/admin/admintest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

func requireProblemText(t *testing.T, status *admin.Status, code, expected string) {
	t.Helper()
	for _, problem := range status.ListProblems() {
		if problem.Code == code && strings.Contains(problem.Summary+" "+problem.Action, expected) {
			return
		}
	}
	t.Errorf("the problems are %+v, expected %s with %q", status.ListProblems(), code, expected)
}

func TestRefusalEstimateIgnoresMovesAndCatchUps(t *testing.T) {
	options := nodetest.Options{NodeCount: 4, Settings: []string{"disk_limit=1GiB", "auto_balance=false", "repair_delay=1h"}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		const bytesPerSecond = 100_000
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.WaitUntil("the outage is reported", func() bool { return hasProblem(c.GetStatus(), "object_store_failing") })
		checkEstimates := func(phase string) {
			for second := range 20 {
				nextWriteTime := c.Now().Add(time.Second)
				putRandomValue(c, bytesPerSecond)
				status := c.GetStatus()
				refusal, expected := status.EstimateRefusal(), time.Duration(status.Nodes[0].Load.BacklogLimit/bytesPerSecond)*time.Second
				if mayBeUnknown := second < 8; (refusal.Remaining-expected).Abs() > expected/3 && (!refusal.IsUnknown || !mayBeUnknown) {
					t.Errorf("%d s after %s the estimate is %+v, expected about %s", second, phase, refusal, expected)
				}
				c.Sleep(nextWriteTime.Sub(c.Now()))
			}
		}
		writeBacklog := func() {
			for range 40 {
				putRandomValue(c, bytesPerSecond)
				c.Sleep(time.Second)
			}
		}
		writeBacklog()
		info := c.ListRanges()[0]
		followers := slices.DeleteFunc(info.ListVoters(), func(id keyspace.NodeID) bool { return id == info.Leader })
		target := c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return !slices.Contains(info.ListVoters(), member.GetNodeID()) })]
		c.RequireNoError(admin.MoveReplica(c.Router, info.Descriptor.ID, followers[0], target.GetNodeID(), c.GetDeadline()))
		checkEstimates("a move")
		c.PauseNode(target)
		writeBacklog()
		c.ResumeNode(target)
		checkEstimates("a catch-up")
	})
}

func TestLoadIsUnknownAfterSplit(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("m")
		if count := c.GetStatus().UnknownLoadCount; count != 2 {
			t.Errorf("the load of %d ranges is unknown, expected 2", count)
		}
		c.WaitUntil("all loads are known", func() bool { return c.GetStatus().UnknownLoadCount == 0 })
	})
}

func TestBucketOutageIsNotAttributedToOneNode(t *testing.T) {
	status := admintest.NewStatus(2, 1)
	status.Nodes[0].ObjectStoreFailure = "put: connection refused"
	requireProblemText(t, status, "object_store_failing", "node 1, and the whole bucket may be down")
	status.Nodes[1].ObjectStoreFailure = "put: connection refused"
	requireProblemText(t, status, "object_store_failing", "all live nodes")
}

func TestDecommissionOfDownNodeShowsProgress(t *testing.T) {
	status := admintest.NewStatus(6, 12)
	status.Nodes[0].IsLive, status.Nodes[0].State, status.UnderReplicatedCount = false, system.NodeDecommissioning, 6
	requireProblemText(t, status, "nodes_decommissioning", "6 replicas left")
	requireProblemText(t, status, "nodes_down", "None: the decommission is in progress")
	requireProblemText(t, status, "under_replicated", "None: the decommission replaces them")
	status.Nodes[3].IsLive = false
	requireProblemText(t, status, "nodes_down", "`tierkv node decommission 4`")
}

func TestRecoveryPointNamesShortLossWindow(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		requireDescription := func(expected string) {
			c.Sleep(20 * time.Second)
			if actual := c.GetStatus().DescribeRecoveryPoint(); !strings.Contains(actual, expected) {
				t.Errorf("the description is %q, expected %q in it", actual, expected)
			}
		}
		c.CollectGarbage()
		requireDescription("the writes, if any, of the last 20s")
		c.PutValue("value", "key")
		c.CollectGarbage()
		requireDescription("writes of the last 20s, including the upload backlog")
	})
}

func TestSizesAreEstimatesWhileRangesShareTables(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		requireExactSizes := func(phase string, expectedHot, expectedCold bool) {
			c.Sleep(time.Second)
			for _, info := range c.ListRanges() {
				if info.HasExactHotBytes != expectedHot || info.HasExactColdBytes != expectedCold {
					t.Errorf("after %s the range is %+v, expected HasExactHotBytes=%t and HasExactColdBytes=%t", phase, info, expectedHot, expectedCold)
				}
			}
		}
		c.PutValue("value", "a", "x", "y", "z")
		c.TierAll()
		requireExactSizes("an upload", true, true)
		c.SplitAt("b")
		requireExactSizes("a split", false, false)
		c.EvictAll()
		requireExactSizes("an eviction", true, false)
		c.MergeAt("b")
		requireExactSizes("a merge", true, true)
	})
}
