package recovery_test

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// leadFromLastNode makes the last node the leader of the only user range, and returns that node and the range's ID.
func leadFromLastNode(c *nodetest.Cluster) (*nodetest.Member, keyspace.RangeID) {
	moveRange(c, keyspace.SystemKey, c.Nodes...)
	return c.Nodes[2], moveRange(c, "a", c.Nodes[2], c.Nodes[0], c.Nodes[1])
}

// requireChoice requires the recovery to stop, and then recovers with choice.
func requireChoice(t *testing.T, c *nodetest.Cluster, choice recovery.UncertainKeysChoice) {
	t.Helper()
	client := newClient(c)
	if err := client.RecoverRanges(nil); !errors.Is(err, recovery.ErrUncertainKeys) || len(c.Nodes[2].GetHost().GetSystemState().Recovery.LostNodes) > 0 {
		t.Fatalf("the recovery gave error %v, expected ErrUncertainKeys before any change", err)
	}
	client.Deadline, client.UncertainKeys = c.GetDeadline(), choice
	c.RequireNoError(client.RecoverRanges(nil))
}

func TestUncommittedSealDoesNotPutWritesAboveThePoint(t *testing.T) {
	// Each of these seals the open generation.
	implicitSeals := map[string]*rangestate.Command{
		"many terms, snapshot": {SnapshotBarrier: &rangestate.SnapshotBarrier{ID: 1}},
		"many terms, feed":     {StartFeed: &rangestate.StartFeed{ID: 1, Span: keyspace.UserSpan}},
		"many terms, import":   {EndImport: &rangestate.EndImport{ID: 7}},
	}
	for _, name := range slices.AppendSeq([]string{"same range", "split", "many terms"}, maps.Keys(implicitSeals)) {
		t.Run(name, func(t *testing.T) {
			hasManyTerms := strings.HasPrefix(name, "many terms")
			nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
				if name == "many terms, import" {
					c.BeginImportWithoutRecord("imported/")
				}
				publishPoint(c)
				survivor, rangeID := leadFromLastNode(c)
				c.PutValue("old", "a", "y", "z")
				c.AddFilter(func(message nodetest.RaftMessage) bool {
					return message.RangeID == rangeID && (message.From == survivor || message.To == survivor)
				})
				status, _ := survivor.GetHost().GetReplica(rangeID)
				seal := &rangestate.Command{Seal: &rangestate.Seal{Generation: status.State.OpenGeneration}}
				survivor.GetHost().Propose(rangeID, cmp.Or(implicitSeals[name], seal))
				c.Go(func() { c.PutValue("retried", "y", "z") })
				c.Sleep(time.Second)
				c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, survivor, c.Nodes[:2]...)
				c.Sleep(5 * time.Second)
				capture, _ := survivor.GetHost().(recovery.Replicas).CaptureReplica(rangeID)
				capture.View.Release()
				if entries := capture.Checkpoint.Entries; len(entries) < 2 || !rangestate.IsWriteBatch(entries[len(entries)-1].Data) {
					t.Fatalf("the survivor has %d unapplied entries, expected the seal and the puts", len(entries))
				}
				c.DeleteKeys("y")
				c.PutValue("new", "z")
				for index := 0; hasManyTerms && index < 10; index++ {
					moveRange(c, "a", c.Nodes[index%2], c.Nodes[1-index%2], survivor)
				}
				if name == "split" {
					c.SplitAt("m")
				}
				publishAll(c)
				if killNodes(c, c.Nodes[:2]...); hasManyTerms {
					requireChoice(t, c, recovery.DropUncertainKeys)
				} else {
					c.RequireNoError(newClient(c).RecoverRanges(nil))
				}
				c.RequireIntact()
			})
		})
	}
}

func TestWritesAfterCommittedSealOfTheTailAreKept(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		publishPoint(c)
		rangeID, survivor := moveRange(c, "a", c.Nodes...), c.Nodes[2]
		c.PutValue("old", "a", "z")
		c.Sleep(time.Second)
		// The leader hears no answer, so it sends the seal and the put without their commit index.
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool { return message.RangeID == rangeID && message.To == c.Nodes[0] })
		status, _ := c.Nodes[0].GetHost().GetReplica(rangeID)
		c.Nodes[0].GetHost().Propose(rangeID, &rangestate.Command{Seal: &rangestate.Seal{Generation: status.State.OpenGeneration}})
		written := sched.NewFuture[kv.Empty](c)
		// Appends of the same instant can be reordered, and the filter would drop the survivor's rejection.
		c.GoAfter(time.Millisecond, func() {
			c.PutValue("new", "z")
			written.Resolve(kv.Empty{}, nil)
		})
		c.Sleep(50 * time.Millisecond)
		c.KillNode(survivor)
		removeFilter()
		_, err := written.Wait(c.GetDeadline())
		c.RequireNoError(err)
		publishPoint(c)
		killNodes(c, c.Nodes[:2]...)
		c.StartNode(survivor)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
}

// No later point shows that the entry was replaced.
func TestAbortedSpanRecoveryIsNotExecuted(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		survivor, rangeID := leadFromLastNode(c)
		c.PutValue("old", "a", "z")
		pointID, _ := publishAll(c)
		c.PutValue("new", "a", "z")
		publishAll(c)
		c.PutValue("hot", "b")
		client, hasEntry := recovery.Client{Router: c.NewRouter()}, false
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
			hasEntry = hasEntry || hasCommand(message, func(c *rangestate.Command) bool { return c.RecoverSpan != nil })
			return hasEntry && message.RangeID == rangeID && (message.From == survivor || message.To == survivor)
		})
		c.Go(func() { _ = client.RecoverSpan(keyspace.UserSpan, pointID) })
		c.WaitUntil("the survivor has proposed the entry", func() bool { return hasEntry })
		client.Router.Close()
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, survivor, c.Nodes[:2]...)
		removeFilter()
		c.Sleep(5 * time.Second)
		_, err := newClient(c).AbortRecovery()
		c.RequireNoError(err)
		c.RequireContents()
		killNodes(c, c.Nodes[:2]...)
		requireChoice(t, c, recovery.KeepUncertainKeys)
		c.RequireIntact()
	})
}

func TestRetryAcrossRecoveryDoesNotFailItsOwnCondition(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		survivor, _ := leadFromLastNode(c)
		c.PutValue("value", "a")
		c.PauseNode(c.Nodes[0])
		c.PauseNode(c.Nodes[1])
		response := sched.NewFuture[kv.Response](c)
		c.Go(func() {
			request := kv.Request{Kind: kv.KindPut, Key: []byte("lock"), Value: []byte("mine"), Condition: kv.ConditionAbsent}
			response.Resolve(c.Router.Execute(request, c.Now().Add(time.Hour)), nil)
		})
		c.Sleep(2 * time.Second)
		killNodes(c, c.Nodes[:2]...)
		c.AddNode()
		c.AddNode()
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		result, err := response.Wait(c.GetDeadline())
		c.RequireNoError(err)
		if value := string(c.GetKey("lock").Value); value != "mine" || result.Status != kv.StatusUnknown {
			t.Errorf("the put on node %d ended with status %v and value %q, expected an unknown outcome and its value", survivor.GetNodeID(), result.Status, value)
		}
	})
}
