package upgrade_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const markMethod, commitMethod = "upgrade.mark_directory", "upgrade.commit_version"

// runBeforeFinalization runs test on a cluster at the previous version that has hot and cold keys.
func runBeforeFinalization(t *testing.T, test func(*nodetest.Cluster)) {
	nodetest.Run(t, nodetest.Options{ClusterVersion: version.PreviousCluster}, func(c *nodetest.Cluster) {
		c.PutValue("cold", "a", "x")
		c.SplitAt("m")
		c.EvictAll()
		c.PutValue("hot", "b", "y")
		test(c)
	})
}

func getStatus(c *nodetest.Cluster) upgrade.Status {
	status, err := upgrade.GetStatus(c.Router, c.GetDeadline())
	c.RequireNoError(err)
	return status
}

func requireError(t *testing.T, err error, expectedStatus kv.Status, expectedText string) {
	t.Helper()
	if kv.GetStatus(err) != expectedStatus || !strings.Contains(fmt.Sprint(err), expectedText) {
		t.Fatalf("error = %v (%v), expected %q (%v)", err, kv.GetStatus(err), expectedText, expectedStatus)
	}
}

func requireNotices(t *testing.T, c *nodetest.Cluster, expected ...string) {
	t.Helper()
	var codes []string
	for _, problem := range c.GetStatus().ListProblems() {
		if strings.HasPrefix(problem.Code, "upgrade") {
			codes = append(codes, problem.Code)
		}
	}
	if !slices.Equal(codes, expected) {
		t.Errorf("status has the problems %v, expected %v", codes, expected)
	}
}

func finalizeAndCheck(t *testing.T, c *nodetest.Cluster) {
	t.Helper()
	c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
	c.RequireNoError(upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()))
	if sum := c.SumMetric("tierkv_cluster_version"); int(sum) != version.Cluster*len(c.Nodes) {
		t.Errorf("the active versions of %d nodes add up to %v", len(c.Nodes), sum)
	}
	status := getStatus(c)
	isUnmarked := func(node upgrade.NodeStatus) bool { return node.DirectoryVersion != version.Cluster }
	if !status.IsFinalized || status.CanRollBack || slices.ContainsFunc(status.Nodes, isUnmarked) {
		t.Errorf("status = %+v after finalization", status)
	}
	requireNotices(t, c)
	c.PutValue("finalized", "c", "z")
	c.MergeAt("m")
	c.RequireContents()
	c.RequireIntact()
}

// finalizeWithHook calls hook before call number callNumber of method. If hook fails, so do that call and all later ones.
func finalizeWithHook(c *nodetest.Cluster, method string, callNumber int, hook func() error) error {
	var hookErr error
	r := c.NewFilteredRouter(func(request *kv.Request) error {
		if request.Method == method {
			if callNumber--; callNumber == 0 {
				hookErr = hook()
			}
		}
		return hookErr
	})
	defer r.Close()
	return upgrade.FinalizeUpgrade(r, c.Now().Add(30*time.Second))
}

func TestNewClusterIsFinalized(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		if status := getStatus(c); !status.IsFinalized || status.Nodes[2].DirectoryVersion != version.Cluster {
			t.Errorf("status = %+v", status)
		}
		requireNotices(t, c)
		c.RequireNoError(upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()))
	})
}

func TestRestartKeepsActiveVersion(t *testing.T) {
	runBeforeFinalization(t, func(c *nodetest.Cluster) {
		restartNodes := func() {
			for _, member := range c.Nodes {
				c.CutPower(member)
				c.StartNode(member)
			}
		}
		restartNodes()
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		if status := getStatus(c); !status.CanFinalize || !status.CanRollBack {
			t.Errorf("status = %+v after a restart", status)
		}
		requireNotices(t, c, "upgrade_not_finalized")
		finalizeAndCheck(t, c)
		if restartNodes(); c.SumMetric("tierkv_cluster_version") != 3*version.Cluster {
			t.Error("a finalized node started at the previous version")
		}
	})
}

func TestFinalizationIsRefusedWhileNodeIsDown(t *testing.T) {
	runBeforeFinalization(t, func(c *nodetest.Cluster) {
		c.KillNode(c.Nodes[2])
		requireError(t, upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()), kv.StatusFailed, "no answer from node")
		if status := getStatus(c); status.CanFinalize || !status.CanRollBack {
			t.Errorf("status = %+v after the refusal", status)
		}
		requireNotices(t, c, "upgrade_in_progress")
		c.StartNode(c.Nodes[2])
		finalizeAndCheck(t, c)
	})
}

func TestFinalizationResumesAfterCrashAtEachStep(t *testing.T) {
	for _, step := range []struct {
		method     string
		callNumber int
	}{{markMethod, 1}, {markMethod, 3}, {commitMethod, 1}, {"control.wait_system_version", 1}, {"upgrade.get_versions", 1}} {
		for _, crashCount := range []int{0, 1, 3} {
			t.Run(fmt.Sprintf("%s %d with %d nodes", step.method, step.callNumber, crashCount), func(t *testing.T) {
				runBeforeFinalization(t, func(c *nodetest.Cluster) {
					crashed := c.Nodes[:crashCount]
					if crashCount == 1 {
						crashed = []*nodetest.Member{c.FindSystemLeader()}
					}
					err := finalizeWithHook(c, step.method, step.callNumber, func() error {
						for _, member := range crashed {
							c.CutPower(member)
						}
						return errors.New("the command has crashed")
					})
					requireError(t, err, kv.StatusUnknown, "")
					for _, member := range crashed {
						c.StartNode(member)
					}
					c.PutValue("interrupted", "d")
					finalizeAndCheck(t, c)
				})
			})
		}
	}
}

func TestJoinDuringFinalizationRefusesCommit(t *testing.T) {
	runBeforeFinalization(t, func(c *nodetest.Cluster) {
		err := finalizeWithHook(c, commitMethod, 1, func() error {
			c.AddNode()
			c.WaitUntil("the node has joined", func() bool { return len(c.ReadSystemState().Nodes) == 4 })
			return nil
		})
		requireError(t, err, kv.StatusUnknown, "node 4 became a member")
		if status := getStatus(c); status.IsFinalized || status.CanRollBack {
			t.Errorf("status = %+v after the refusal", status)
		}
		finalizeAndCheck(t, c)
	})
}

func TestRestoreExcludesFinalization(t *testing.T) {
	runBeforeFinalization(t, func(c *nodetest.Cluster) {
		err := finalizeWithHook(c, commitMethod, 1, func() error {
			_, err := admin.SetRestore(c.Router, system.Restore{Sequence: 1, BackupID: "backup"}, c.GetDeadline())
			return err
		})
		requireError(t, err, kv.StatusUnknown, "being restored")
		requireError(t, upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()), kv.StatusFailed, "being restored")
		_, err = admin.SetRestore(c.Router, system.Restore{Sequence: 2}, c.GetDeadline())
		c.RequireNoError(err)
		finalizeAndCheck(t, c)
	})
}

func TestJoinThatWasAdmittedBeforeFinalizationIsRefused(t *testing.T) {
	runBeforeFinalization(t, func(c *nodetest.Cluster) {
		join := &system.JoinNode{Address: "node4:7401", Token: system.Token{4}, ClusterVersion: version.PreviousCluster}
		proposeJoin := func() error {
			command := &rangestate.Command{System: &system.Command{JoinNode: join}}
			_, err := c.FindSystemLeader().GetHost().Propose(keyspace.SystemRangeID, command).Wait(c.GetDeadline())
			return err
		}
		finalizeAndCheck(t, c)
		// The leader has admitted this node before the finalization, so it may run the previous release.
		requireError(t, proposeJoin(), kv.StatusFailed, "finalized during the join")
	})
}

func TestRequestsOfPreviousReleaseAreRefusedAfterFinalization(t *testing.T) {
	runBeforeFinalization(t, func(c *nodetest.Cluster) {
		finalizeAndCheck(t, c)
		for name, request := range map[string]map[int]int{
			"control.join":    {2: version.Peer, 3: version.PreviousCluster},
			"control.report":  {10: version.PreviousCluster},
			"gc.get_manifest": {1: version.PreviousCluster},
		} {
			_, err := router.CallRange(c.Router, kv.NewUndeclaredMethod[map[int]int, kv.Empty](name), keyspace.SystemKey, request, c.GetDeadline())
			if !strings.Contains(fmt.Sprint(err), "the cluster is finalized") {
				t.Errorf("%s returned %v", name, err)
			}
		}
	})
}
