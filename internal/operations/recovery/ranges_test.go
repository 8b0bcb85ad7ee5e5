package recovery_test

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

var seedCount = flag.Uint64("seeds", 9, "seeds of TestRangesAreRecoveredDuringChanges")

func newRangeOptions(nodeCount int) nodetest.Options {
	return nodetest.Options{NodeCount: nodeCount, LogLevel: slog.LevelError + 1, Settings: []string{"auto_balance=false"}}
}

func tryMove(c *nodetest.Cluster, key keyspace.Key, deadline time.Time, members ...*nodetest.Member) error {
	route, err := router.CallRange(c.Router, nodeapi.DescribeRange, key, kv.Empty{}, deadline)
	request := nodeapi.ChangeReplicasRequest{RangeID: route.Descriptor.ID}
	for _, member := range members {
		if member.Node == nil {
			return errors.New("a target of the move is down")
		}
		request.Nodes = append(request.Nodes, member.GetNodeID())
	}
	if err == nil {
		_, err = router.CallRange(c.Router, nodeapi.ChangeReplicas, key, request, deadline)
	}
	return err
}

// moveRange makes the first of members the leader, and returns the range's ID.
func moveRange(c *nodetest.Cluster, key keyspace.Key, members ...*nodetest.Member) keyspace.RangeID {
	c.RequireNoError(tryMove(c, key, c.GetDeadline(), members...))
	request := nodeapi.TransferRequest{NodeID: members[0].GetNodeID()}
	_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, key, request, c.GetDeadline())
	c.RequireNoError(err)
	return c.Router.GetDirectory().Find([]byte(key)).Descriptor.ID
}

func killNodes(c *nodetest.Cluster, members ...*nodetest.Member) {
	for _, member := range members {
		c.KillNode(member)
	}
}

type valueChecker struct {
	t        *testing.T
	expected string
}

func (v valueChecker) CompleteCall(call *kv.Call) {
	if call.Response.Status == kv.StatusOK && string(call.Response.Value) != v.expected {
		v.t.Errorf("a lost node answered with the value %q, expected %q", call.Response.Value, v.expected)
	}
}

// requireRetired checks that lost nodes which are running again serve nothing, and then lets them rejoin.
func requireRetired(t *testing.T, c *nodetest.Cluster, members []*nodetest.Member) {
	t.Helper()
	isRunning := func(member *nodetest.Member) bool { return member.Node != nil }
	deadline := c.Now().Add(10 * time.Second)
	for ; slices.ContainsFunc(members, isRunning); c.Sleep(10 * time.Millisecond) {
		if c.Now().After(deadline) {
			t.Fatal("a lost node keeps running")
		}
		for _, member := range members {
			if request := (kv.Request{Kind: kv.KindGet, Key: []byte("a")}); isRunning(member) {
				member.Submit([]*kv.Call{{Request: request, Completer: valueChecker{t, c.CopyExpected()["a"]}}})
			}
		}
	}
	for _, member := range members {
		if !errors.Is(member.StopError, node.ErrRetired) {
			t.Fatalf("a lost node stopped with error %v", member.StopError)
		}
		c.StartNode(member)
	}
}

func restartLostNodes(t *testing.T, c *nodetest.Cluster, members ...*nodetest.Member) {
	t.Helper()
	for _, member := range members {
		member.IsStopAllowed = true
		c.StartNode(member)
	}
	requireRetired(t, c, members)
}

func TestSurvivorOfThreeNodesKeepsAllWrites(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		for round := range 3 {
			runRandomSteps(c, 40)
			c.SetSetting("upload_age", fmt.Sprint(7+round, "h"))
			// A write is acknowledged before the third replica has it. The last one's commit reaches no follower.
			c.Sleep(time.Second)
			c.PutValue(fmt.Sprint("unapplied", round), "a")
			lost := slices.Delete(slices.Clone(c.Nodes), round, round+1)
			killNodes(c, lost...)
			if round == 0 {
				for _, member := range lost {
					member.Disk = vfs.NewMemory(c.Process)
					c.StartNode(member)
				}
			}
			c.RequireNoError(newClient(c).RecoverRanges([]keyspace.RangeID{keyspace.SystemRangeID}))
			if c.RequireContents(); round > 0 {
				restartLostNodes(t, c, lost...)
			}
			c.RequireNoError(admin.WaitUntilReady(c.Router, 3, c.GetDeadline()))
			c.CollectGarbage()
			if c.RequireIntact(); c.ReadSystemState().Settings.UploadAge != time.Duration(7+round)*time.Hour {
				t.Fatal("a setting was lost")
			}
		}
	})
}

func TestUnappliedDeletionAndSpanRecoveryTakeEffect(t *testing.T) {
	for _, isRecovery := range []bool{false, true} {
		nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
			moveRange(c, "a", c.Nodes...)
			c.PutValue("cold", "a", "m", "n")
			pointID, expected := publishAll(c)
			c.PutValue("hot", "b", "m", "o")
			c.Sleep(time.Second)
			if span := (keyspace.Span{Start: "c", End: "x"}); isRecovery {
				c.RequireNoError(newClient(c).RecoverSpan(span, pointID))
				c.RevertExpected(span, expected)
			} else {
				c.DeleteRange(span)
			}
			killNodes(c, c.Nodes[:2]...)
			c.RequireNoError(newClient(c).RecoverRanges(nil))
			c.RequireIntact()
		})
	}
}

func TestLostVotersThatReturnTogetherServeNothing(t *testing.T) {
	for _, lostCount := range []int{2, 3} {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d paused=%t", lostCount, isPaused), func(t *testing.T) {
				nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) { returnLostVoters(t, c, lostCount, isPaused) })
			})
		}
	}
}

func returnLostVoters(t *testing.T, c *nodetest.Cluster, lostCount int, isPaused bool) {
	rangeID, lost := moveRange(c, "a", c.Nodes[:3]...), c.Nodes[:lostCount]
	c.PutValue("old", "a", "b")
	publishAll(c)
	// The consent for rangeID covers only the voters that a survivor knows of.
	c.WaitUntil("a survivor knows the range's voters", func() bool {
		request := kv.GetRoutesRequest{Keys: []keyspace.Key{"a"}}
		response, err := router.CallNode(c.Router, kv.GetRoutes, c.Nodes[3].GetNodeID(), request, c.GetDeadline())
		expected := c.Router.GetDirectory().Find([]byte("a")).Descriptor.ConfigVersion
		return err == nil && len(response.Routes) > 0 && response.Routes[0].Descriptor.ConfigVersion == expected
	})
	var reconnections []func()
	for _, member := range lost {
		member.IsStopAllowed, reconnections = true, append(reconnections, c.DisconnectNode(member))
		c.PauseNode(member)
	}
	c.RequireNoError(newClient(c).RecoverRanges([]keyspace.RangeID{rangeID}))
	c.PutValue("new", "a")
	for index, member := range lost {
		reconnections[index]()
		if c.ResumeNode(member); !isPaused {
			c.KillNode(member)
			c.StartNode(member)
		}
	}
	requireRetired(t, c, lost)
	c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
	c.RequireNoError(newClient(c).RecoverRanges([]keyspace.RangeID{rangeID}))
	c.RequireIntact()
}

func TestStaleSurvivorIsCombinedWithTheNewestPoint(t *testing.T) {
	for _, hasLaterUpload := range []bool{false, true} {
		nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
			c.PutValue("cold", "a", "b", "c")
			c.EvictAll()
			c.PutValue("hot", "b")
			c.DeleteKeys("c")
			c.Sleep(time.Second)
			if c.KillNode(c.Nodes[2]); hasLaterUpload {
				c.PutValue("later", "b")
				c.TierAll()
			}
			// The survivor's manifest names an object that this deletes.
			c.CompactSpan(keyspace.UserSpan)
			c.CollectGarbage()
			killNodes(c, c.Nodes[:2]...)
			c.StartNode(c.Nodes[2])
			c.RequireNoError(newClient(c).RecoverRanges(nil))
			c.RequireIntact()
		})
	}
}

func TestPointCarriesRangeWithoutReplicasForward(t *testing.T) {
	nodetest.Run(t, newRangeOptions(8), func(c *nodetest.Cluster) {
		c.SplitAt("k20")
		moveRange(c, keyspace.SystemKey, c.Nodes[3:]...)
		moveRange(c, "a", c.Nodes[3:6]...)
		rangeID := moveRange(c, "z", c.Nodes[:3]...)
		c.PutValue("old", "a", "y", "z")
		_, expected := publishAll(c)
		c.PutValue("new", "a", "z")
		killNodes(c, c.Nodes[:3]...)
		for range 2 {
			if report := c.CollectGarbage(); report.UnavailableSpans != 1 {
				t.Fatalf("the report is %+v, expected one unavailable span", report)
			}
		}
		c.RequireNoError(newClient(c).RecoverRanges([]keyspace.RangeID{rangeID}))
		c.RevertExpected(keyspace.Span{Start: "k20"}, expected)
		c.PutValue("newer", "y")
		c.CollectGarbage()
		c.RequireIntact()
	})
}

func TestStatusNamesTheRecoveryOfWipedVoters(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		rangeID := moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("value", "a")
		for _, member := range c.Nodes[:2] {
			c.KillNode(member)
			member.Disk = vfs.NewMemory(c.Process)
			c.StartNode(member)
		}
		c.WaitUntil("the wiped nodes join", func() bool { return c.Nodes[0].GetNodeID()*c.Nodes[1].GetNodeID() != 0 })
		if problem := c.GetStatus().ListProblems()[0]; !strings.Contains(problem.Action, "recover range") {
			t.Fatalf("the first problem is %+v", problem)
		}
		c.RequireNoError(newClient(c).RecoverRanges([]keyspace.RangeID{rangeID}))
		c.PutValue("value", "b")
		c.RequireIntact()
	})
}

func TestRecoveryRefusesRangesThatAreNotLostOrNotNamed(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		c.SplitAt("m")
		leftID := moveRange(c, "a", c.Nodes[:3]...)
		moveRange(c, "z", c.Nodes[3:]...)
		c.PutValue("value", "a", "z")
		requireRefusal := func(id keyspace.RangeID, expected string) {
			t.Helper()
			if err := newClient(c).RecoverRanges([]keyspace.RangeID{id}); !strings.Contains(fmt.Sprint(err), expected) {
				t.Fatalf("the error is %v, expected %q", err, expected)
			}
		}
		requireRefusal(leftID, "has a majority")
		requireRefusal(999, "knows range 999")
		killNodes(c, c.Nodes[1:5]...)
		requireRefusal(leftID, "lacks a majority too")
		c.RequireNoError(recovery.Client{Router: c.Router, IsDryRun: true}.RecoverRanges(nil))
		for _, member := range c.Nodes[1:5] {
			c.StartNode(member)
		}
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		c.RequireContents()
	})
}

// Two nodes fail at a random message of a split, merge or move, and the command is then interrupted at every step.
func TestRangesAreRecoveredDuringChanges(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := newRangeOptions(5)
			options.Seed = seed
			nodetest.Run(t, options, func(c *nodetest.Cluster) { recoverDuringChange(t, c, seed) })
		})
	}
}

func recoverDuringChange(t *testing.T, c *nodetest.Cluster, seed uint64) {
	moveRange(c, "a", c.Nodes[:3]...)
	runRandomSteps(c, 12)
	c.SplitAt("k20x")
	c.PutValue("value", "a", "k20w", "k20y")
	c.Sleep(time.Second)
	order := c.Random().Perm(3)
	lost, remainingCount := []*nodetest.Member{c.Nodes[order[0]], c.Nodes[order[1]]}, c.Random().IntN(50)
	removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
		remainingCount--
		return remainingCount < 0 && (slices.Contains(lost, message.From) != slices.Contains(lost, message.To))
	})
	// The change may fail or stay incomplete.
	switch deadline := c.Now().Add(300 * time.Millisecond); seed % 3 {
	case 0:
		_ = admin.SplitKeys(c.Router, []keyspace.Key{"k20y"}, deadline)
	case 1:
		_ = admin.MergeAt(c.Router, "k20x", deadline)
	default:
		_ = tryMove(c, "k20x", deadline, c.Nodes[c.Random().IntN(2)+1:][:3]...)
	}
	killNodes(c, lost...)
	removeFilter()
	c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Millisecond, LatencyP99: 5 * time.Millisecond})
	for range 2 {
		client := recovery.Client{Router: c.NewRouter(), Deadline: c.GetDeadline()}
		delay := time.Duration(c.Random().IntN(10_000)) * time.Microsecond
		client.ReportLoss = func(string) { c.GoAfter(delay, client.Router.Close) }
		_ = client.RecoverRanges(nil)
	}
	// A command fails, as it should, if it races with the last call of an interrupted one.
	c.Sleep(10 * time.Millisecond)
	c.RequireNoError(newClient(c).RecoverRanges(nil))
	c.RequireContents()
	c.PutValue("new", "a", "k20w", "k20y")
	restartLostNodes(t, c, lost...)
	c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
	runRandomSteps(c, 12)
	c.CollectGarbage()
	if c.RequireIntact(); c.ReadSystemState().Recovery.Pin.PointID != 0 {
		t.Fatal("a point is still pinned")
	}
}
