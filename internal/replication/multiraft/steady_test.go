package multiraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/raftwire"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// steadyTuning makes a worker with one replica use steady logs, as one with hundreds does.
var steadyTuning = node.Tuning{Raft: multiraft.Tuning{CachedReplicaCount: -1}}

func getManager(member *nodetest.Member) *multiraft.Manager {
	return member.GetHost().(interface{ GetManager() *multiraft.Manager }).GetManager()
}

// writeBusily puts new keys from a few tasks.
func (c testCluster) writeBusily(prefix string, putCount int) {
	const taskCount = 4
	c.RequireNoError(sched.RunParallel(c, putCount, taskCount, func(index int) error {
		// The simulated links reorder the frames of one instant.
		c.Sleep(time.Duration(c.Random().Int64N(int64(100 * time.Microsecond))))
		c.PutValue(fmt.Sprint("value of ", index), fmt.Sprintf("%s%04d", prefix, index))
		return nil
	}))
}

// requireSteadyWrites checks that the steady logs take nearly all entries of a busy range.
func (c testCluster) requireSteadyWrites(prefix string) {
	c.t.Helper()
	const metric, putCount = "tierkv_log_entries_total", 300
	c.writeBusily(prefix+"-first", putCount/2)
	steadyBefore, totalBefore := c.SumMetric(metric, "steady"), c.SumMetric(metric)
	c.writeBusily(prefix, putCount)
	steadyCount, totalCount := c.SumMetric(metric, "steady")-steadyBefore, c.SumMetric(metric)-totalBefore
	if steadyCount < 0.9*totalCount || steadyCount < putCount {
		c.t.Fatalf("%s: the steady logs took %v of %v entries, expected at least 90%%", prefix, steadyCount, totalCount)
	}
}

func (c testCluster) cutAllPower() {
	for _, member := range c.Nodes {
		c.CutPower(member)
	}
	for _, member := range c.Nodes {
		c.StartNode(member)
	}
}

func TestSteadyEntriesSurviveAPowerLossOfAllNodes(t *testing.T) {
	for _, count := range []int{3, 5} {
		t.Run(fmt.Sprint(count, " replicas"), func(t *testing.T) {
			options := nodetest.Options{Tuning: steadyTuning, NodeCount: count, Settings: []string{fmt.Sprint("replicas=", count)}}
			runCluster(t, options, func(c testCluster) {
				c.requireSteadyWrites("e")
				c.cutAllPower()
				c.RequireContents()
			})
		})
	}
}

// The tail starts before a merge of the log, and continues after it.
func TestCheckpointKeepsTheUncommittedTailOfASteadyLog(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: steadyTuning}, func(c testCluster) {
		c.requireSteadyWrites("e")
		leader := c.findMember(c.describeRange(leftKey).Leader)
		restore := c.AddFilter(func(message nodetest.RaftMessage) bool {
			return message.RangeID == leftID && message.Message.Kind == consensus.MessageAppendResponse
		})
		for index := range 80 {
			request := kv.Request{Kind: kv.KindPut, Key: []byte("uncommitted"), Value: fmt.Append(nil, index)}
			c.Go(func() { c.Router.Execute(request, c.Now().Add(100*time.Millisecond)) })
			c.Sleep(time.Millisecond)
		}
		c.RequireNoError(getManager(leader).FlushRange(leftID))
		restore()
		c.cutAllPower()
		c.PutValue("committed", "uncommitted")
	})
}

func TestSteadyPutsReleaseTheirCallBudgetAtAChangeOfLeader(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: steadyTuning}, func(c testCluster) {
		c.requireSteadyWrites("e")
		leader := c.findMember(c.describeRange(leftKey).Leader)
		wait := c.startTask(func() error { c.writeBusily("f", 100); return nil })
		c.Sleep(10 * time.Millisecond)
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, leader, c.Nodes...)
		wait()
		c.SetLinkFaults(nodetest.LinkFaults{}, leader, c.Nodes...)
		c.Sleep(time.Second)
		if callBytes := getManager(leader).SumCallBytes(); callBytes != 0 {
			t.Errorf("the former leader counts %d bytes of calls, expected 0", callBytes)
		}
		c.requireSteadyWrites("g")
	})
}

func TestSteadyPutsContinueThroughASplitAndAMerge(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: steadyTuning}, func(c testCluster) {
		c.requireSteadyWrites("z")
		for _, startChange := range []func() func(){c.startSplit, c.startMerge} {
			waitForChange := startChange()
			c.writeBusily(fmt.Sprint("z", c.Now().UnixMilli()), 200)
			waitForChange()
			// A follower of the new range opens no log before its first tick.
			c.Sleep(time.Second)
			c.requireSteadyWrites(fmt.Sprint("y", c.Now().UnixMilli()))
		}
	})
}

func TestLearnerGetsTheEntriesOfASteadyLog(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: steadyTuning, NodeCount: 4}, func(c testCluster) {
		c.RequireNoError(getManager(c.findMember(c.describeRange(leftKey).Leader)).AddLearner(leftID, c.listSpareNodes(leftKey)[0]))
		c.Sleep(time.Second)
		c.requireSteadyWrites("e")
		if members := c.describeRange(leftKey).Descriptor.Replicas; len(members) != 4 || members[3].Role != keyspace.RoleLearner {
			t.Errorf("the range has the members %v, expected a learner", members)
		}
	})
}

func TestSteadyLogsServeARangeWhoseMemberIsDownAndReturns(t *testing.T) {
	for name, logBudget := range map[string]int64{"by entries": 0, "by a snapshot": 1} {
		t.Run(name, func(t *testing.T) {
			tuning := steadyTuning
			tuning.Raft.LogBudget = logBudget
			runCluster(t, nodetest.Options{Tuning: tuning}, func(c testCluster) {
				follower := c.findFollower()
				c.KillNode(follower)
				c.Sleep(time.Second)
				c.requireSteadyWrites("e")
				c.Sleep(2 * time.Second)
				snapshotCount := c.SumMetric("tierkv_snapshots_installed_total")
				c.StartNode(follower)
				expectedIndex := c.getAppliedIndex(c.findMember(c.describeRange(leftKey).Leader))
				for round := 0; c.getAppliedIndex(follower) < expectedIndex; round++ {
					if round == 100 {
						t.Fatalf("the follower has not applied entry %d during the writes", expectedIndex)
					}
					c.writeBusily("f", 100)
				}
				if count := c.SumMetric("tierkv_snapshots_installed_total") - snapshotCount; (count > 0) != (logBudget > 0) {
					t.Errorf("%v snapshots were installed with a log budget of %d", count, logBudget)
				}
			})
		})
	}
}

func TestFeedHasEachPutOfASteadyLogOnce(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: steadyTuning}, func(c testCluster) {
		feed := c.CreateFeed("readings", "e")
		c.Sleep(time.Second)
		c.requireSteadyWrites("e1")
		c.restartNode(c.findMember(c.describeRange(leftKey).Leader))
		c.Sleep(time.Second)
		c.requireSteadyWrites("e2")
		log := feed.TakeLog()
		// Each call of requireSteadyWrites has 450 puts.
		if count := len(slices.Compact(slices.Sorted(slices.Values(log)))); count != 900 || len(log) != count {
			t.Errorf("the feed has %d changes, of which %d differ, expected 900", len(log), count)
		}
	})
}

// The first nodes that start have only their own records as evidence, and keep that state.
func TestSteadyLogsOpenAfterAStopOfAllNodes(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: steadyTuning}, func(c testCluster) {
		c.restartAsPossibleOldCopy()
		c.requireSteadyWrites("e")
	})
}

func TestLoneCallersGetWaitsForNoOtherMessage(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: steadyTuning}, func(c testCluster) {
		c.requireSteadyWrites("e")
		closeCount := c.SumMetric("tierkv_steady_log_closes_total")
		for range 20 {
			c.PutValue("value", leftKey)
			startTime := c.Now()
			c.GetKey(leftKey)
			if elapsed := c.Now().Sub(startTime); elapsed >= raftwire.MaxHeartbeatDelay/2 {
				t.Fatalf("a get took %s, expected only two round trips", elapsed)
			}
		}
		if count := c.SumMetric("tierkv_steady_log_closes_total") - closeCount; count != 0 {
			t.Errorf("%v steady logs were closed, expected none", count)
		}
	})
}

func TestSteadyLogTakesNoPutAboveTheCallBudget(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: steadyTuning}, func(c testCluster) {
		c.requireSteadyWrites("e")
		manager := getManager(c.findMember(c.describeRange(leftKey).Leader))
		manager.AddCallBytes(1 << 40)
		request := kv.Request{Kind: kv.KindPut, Key: []byte(leftKey), Value: []byte("refused")}
		if response := c.Router.Execute(request, c.Now().Add(50*time.Millisecond)); response.Status == kv.StatusOK {
			t.Error("the put succeeded, expected a refusal")
		}
		manager.AddCallBytes(-1 << 40)
	})
}
