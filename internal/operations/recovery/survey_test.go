package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

// newClientAt returns a client that has only the given endpoints, and no routes.
func newClientAt(c *nodetest.Cluster, endpoints ...*nodetest.Member) recovery.Client {
	view := *c
	view.Nodes = endpoints
	return recovery.Client{Router: view.NewRouter(), Deadline: c.GetDeadline()}
}

func TestMemberThatAStaleSurvivorDoesNotKnowIsUsed(t *testing.T) {
	for _, isEndpoint := range []bool{false, true} {
		nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
			stale := c.Nodes[2]
			c.KillNode(stale)
			added := &nodetest.Member{Address: "node4:7401", Disk: vfs.NewMemory(c.Process), Join: []string{c.Nodes[0].Address}}
			c.StartNode(added)
			c.WaitUntil("the node joins", func() bool { return added.GetNodeID() != 0 })
			moveRange(c, keyspace.SystemKey, c.Nodes[0], c.Nodes[1], added)
			moveRange(c, "a", c.Nodes[0], c.Nodes[1], added)
			endpoints := []*nodetest.Member{stale, added}
			if !isEndpoint {
				// Only the point then names the added node.
				publishPoint(c)
				endpoints = endpoints[:1]
			}
			c.PutValue("value", "a")
			c.Sleep(time.Second)
			killNodes(c, c.Nodes[:2]...)
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, stale, added)
			c.StartNode(stale)
			client := newClientAt(c, endpoints...)
			client.ReportLoss = func(string) { c.SetLinkFaults(nodetest.LinkFaults{}, stale, added) }
			c.RequireNoError(client.RecoverRanges(nil))
			if c.RequireContents(); c.ReadSystemState().IsLost(added.GetNodeID()) {
				t.Fatal("a running node was removed")
			}
		})
	}
}

func TestNodeThatReturnsDuringTheTokenCheckIsUsed(t *testing.T) {
	nodetest.Run(t, newRangeOptions(4), func(c *nodetest.Cluster) {
		late := c.Nodes[3]
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[0], c.Nodes[1], late)
		c.PutValue("value", "a")
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[0], c.Nodes[1], late)
		c.GoAfter(30*time.Second, func() { c.StartNode(late) })
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireContents()
	})
}

func TestRemovedReplicaDoesNotCountTowardsAMajority(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		removed, stale := c.Nodes[1], c.Nodes[2]
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		rangeID := moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("value", "a")
		c.Sleep(time.Second)
		c.KillNode(stale)
		moveRange(c, "a", c.Nodes[0], removed, c.Nodes[3])
		moveRange(c, "a", c.Nodes[0], c.Nodes[3], c.Nodes[4])
		c.WaitUntil("the replica is removed", func() bool {
			_, isFound := removed.GetHost().GetReplica(rangeID)
			return !isFound
		})
		// The restart drops the cached route.
		killNodes(c, c.Nodes[0], removed, c.Nodes[3], c.Nodes[4])
		c.StartNode(removed)
		c.StartNode(stale)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireContents()
	})
}

func TestCommandOfAnotherClusterVersionIsRefused(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		listReplicas := kv.NewUndeclaredMethod[map[int]int, kv.Empty]("recovery.list_replicas")
		for _, request := range []map[int]int{{}, {4: version.Cluster + 1}} {
			_, err := router.CallNode(c.Router, listReplicas, 1, request, c.GetDeadline())
			if !strings.Contains(fmt.Sprint(err), "cluster version") {
				t.Errorf("the error for request %v is %v", request, err)
			}
		}
	})
}

func TestLeaderOnASlowBucketIsNotRemoved(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, latency := range []time.Duration{2500 * time.Millisecond, 5 * time.Second} {
		options := newRangeOptions(2)
		options.Settings = append(options.Settings, "replicas=1")
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			leader := c.FindSystemLeader()
			c.DisconnectNode(leader)
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: latency})
			for range 8 {
				// Each command starts at another phase of the renewals.
				c.Sleep(time.Duration(c.Random().IntN(20_000)) * time.Millisecond)
				if err := newClient(c).RecoverRanges(nil); !strings.Contains(fmt.Sprint(err), "running leader") {
					t.Fatalf("with a latency of %s the error is %v", latency, err)
				}
			}
		})
	}
}

func TestDryRunCountsTowardsTheTokenCheck(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(recovery.Client{Router: c.Router, IsDryRun: true}.RecoverRanges(nil))
		startTime := c.Now()
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		if duration := c.Now().Sub(startTime); duration > 30*time.Second {
			t.Errorf("the recovery took %s, expected at most 30s", duration)
		}
	})
}

func TestRebuiltSystemRangePausesRetention(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.SetRetention("m/", 20*time.Second)
		c.PutValue("value", "a", "m/1")
		c.TierAll()
		c.Sleep(time.Second)
		c.KillNode(c.Nodes[2])
		c.SetRetention("m/", 0)
		killNodes(c, c.Nodes[:2]...)
		c.StartNode(c.Nodes[2])
		client, report := newClient(c), ""
		client.ReportLoss = func(sentence string) { report += sentence }
		c.RequireNoError(client.RecoverRanges(nil))
		c.Sleep(time.Minute)
		if c.RequireContents(); !strings.Contains(report, "retention resume") {
			t.Errorf("the report is %q", report)
		}
		command := system.ChangeRetention{Sequence: c.ReadSystemState().Retention.Sequence, EndsPause: true}
		c.RequireNoError(retention.ChangeRules(c.Router, command, c.GetDeadline()))
		c.Sleep(5 * time.Second)
		c.ExpectAbsent("m/1")
		c.RequireContents()
	})
}

func TestHealthyRangeMayMoveToReplacementsDuringARecovery(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		lost := c.Nodes[2:]
		c.SplitAt("m")
		moveRange(c, "a", c.Nodes[:3]...)
		moveRange(c, "z", c.Nodes[1:4]...)
		moveRange(c, keyspace.SystemKey, c.Nodes[1:4]...)
		c.PutValue("value", "a", "z")
		c.Sleep(time.Second)
		killNodes(c, lost...)
		for _, member := range lost {
			member.Disk = vfs.NewMemory(c.Process)
			c.StartNode(member)
		}
		// The move ends while the command stores its fence.
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 1500 * time.Millisecond})
		c.Go(func() {
			c.WaitUntil("the replacements join", func() bool { return lost[0].GetNodeID()*lost[1].GetNodeID() != 0 })
			moveRange(c, "a", c.Nodes[0], lost[0], lost[1])
		})
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.Bucket.SetFaults(objstore.Faults{})
		c.RequireContents()
	})
}

func TestHealthyRangeMayLeaveAllSurvivorsDuringARecovery(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		c.SplitAt("m")
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[:3]...)
		moveRange(c, "z", c.Nodes[2:]...)
		c.PutValue("value", "a", "z")
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[3:]...)
		client := recovery.Client{Router: newPausingRouter(t, c, "recovery.store_fence", func() {
			moveRange(c, "a", addNodes(c, 3)...)
			c.SplitAt("f")
			c.PutValue("moved", "a", "g")
			c.Sleep(time.Minute)
		})}
		c.RequireNoError(client.RecoverRanges(nil))
		c.RequireContents()
	})
}

func TestRangeThatLosesItsMajorityDuringARecoveryIsNotReplaced(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		c.SplitAt("m")
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[:3]...)
		moveRange(c, "z", c.Nodes[2:]...)
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[3:]...)
		var added []*nodetest.Member
		client := recovery.Client{Router: newPausingRouter(t, c, "recovery.store_fence", func() {
			added = addNodes(c, 3)
			moveRange(c, "a", added...)
			c.PutValue("moved", "a")
			c.Sleep(time.Minute)
			killNodes(c, added...)
		})}
		if err := client.RecoverRanges(nil); !strings.Contains(fmt.Sprint(err), "more ranges lack a majority") {
			t.Fatalf("the error is %v, expected one for the range without a majority", err)
		}
		for _, member := range added {
			c.StartNode(member)
		}
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireContents()
	})
}
