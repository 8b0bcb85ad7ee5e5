package multiraft_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

const streamedPutCount = 20

// countStreamedPuts writes new keys one by one, and returns how many entries the leaders have streamed meanwhile.
func (c testCluster) countStreamedPuts(prefix string) int {
	before := c.SumMetric("tierkv_streamed_entries_total")
	for index := range streamedPutCount {
		c.PutValue(prefix, fmt.Sprint(prefix, index))
	}
	return int(c.SumMetric("tierkv_streamed_entries_total") - before)
}

func (c testCluster) requireStreamedPuts(prefix string) {
	c.t.Helper()
	// The first entry after an election or a fault may find a follower in another state.
	if count := c.countStreamedPuts(prefix); count < streamedPutCount-2 {
		c.t.Fatalf("%d of %d puts were streamed", count, streamedPutCount)
	}
}

func TestStreamedEntriesSurviveAPowerLossOfAllNodes(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		c.SplitAt(boundary)
		c.requireStreamedPuts("e")
		c.requireStreamedPuts("v")
		for _, member := range c.Nodes {
			c.CutPower(member)
		}
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.RequireContents()
	})
}

// With one follower down, a commit needs the leader's own sync and the response of a node that converts frames to envelopes.
func TestFollowerWithAnotherWorkerCountDelaysNoCommit(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		follower, leader := c.findFollower(), c.findMember(c.describeRange(leftKey).Leader)
		follower.WorkerCount = 3
		c.restartNode(follower)
		c.Sleep(quietPeriod)
		for _, member := range c.Nodes {
			if member != follower && member != leader {
				c.KillNode(member)
				defer c.StartNode(member)
			}
		}
		c.Sleep(quietPeriod)
		c.PutValue("first", leftKey)
		startTime := c.Now()
		c.requireStreamedPuts("e")
		if mean := c.Now().Sub(startTime) / streamedPutCount; mean > 10*time.Millisecond {
			t.Errorf("a put took %s, expected no wait for a timer", mean)
		}
	})
}

// The follower then has the entry from an ordinary append, and never answers the frame.
func TestLeaderCountsItsOwnSyncOfALostFrame(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		follower := c.findFollower()
		c.KillNode(follower)
		c.Sleep(quietPeriod)
		c.requireStreamedPuts("e")
		lostCount := 0
		defer c.AddFilter(func(message nodetest.RaftMessage) bool {
			isLost := lostCount == 0 && message.RangeID == leftID && message.Message.Kind == consensus.MessageAppend && len(message.Message.Entries) > 0
			if isLost {
				lostCount++
			}
			return isLost
		})()
		startTime := c.Now()
		c.PutValue("lost", leftKey)
		if elapsed := c.Now().Sub(startTime); lostCount != 1 || elapsed > time.Second {
			t.Errorf("the put took %s after %d lost frames, expected one retransmission", elapsed, lostCount)
		}
		c.StartNode(follower)
	})
}

func TestStreamedEntryWaitsForBothSyncsOfAMinimalMajority(t *testing.T) {
	const syncLatency = 200 * time.Millisecond
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		stopped := c.findFollower()
		c.KillNode(stopped)
		c.Sleep(quietPeriod)
		for _, member := range c.Nodes {
			if member == stopped {
				continue
			}
			c.requireStreamedPuts("e")
			c.SetSyncLatency(member, syncLatency)
			startTime := c.Now()
			if c.PutValue("slow", leftKey); c.Now().Sub(startTime) < syncLatency {
				t.Errorf("a put took %s, although a sync on %s takes %s", c.Now().Sub(startTime), member.Address, syncLatency)
			}
			c.SetSyncLatency(member, 0)
		}
		c.StartNode(stopped)
	})
}

// The large put cannot be streamed, and its log update follows an entry of its range that is still in an open frame.
func TestLogUpdateFollowsItsRangesOpenFrame(t *testing.T) {
	const rangeCount = 64
	runCluster(t, nodetest.Options{Tuning: node.Tuning{Raft: multiraft.Tuning{CachedReplicaCount: 1}}}, func(c testCluster) {
		var keys []string
		for index := range rangeCount {
			keys = append(keys, fmt.Sprintf("k%02d", index))
			c.SplitAt(keyspace.Key(keys[index]))
		}
		c.PutValue("first", keys...)
		c.Sleep(time.Second)
		var calls []*kv.Call
		doneCount, value := 0, "first"
		for index, key := range append(keys, keys[0]) {
			if index == rangeCount {
				value = strings.Repeat("x", stream.MaxDataBytes)
			}
			calls = append(calls, &kv.Call{
				Request: kv.Request{
					Kind: kv.KindPut, RangeID: c.describeRange(keyspace.Key(key)).Descriptor.ID, Key: []byte(key), Value: []byte(value),
					ID: kv.OperationID{Client: 1, Sequence: uint64(index + 1)}, DeduplicationTime: kv.NewDeduplicationTime(c.Now()),
				},
				Completer: kv.CompleterFunc(func(call *kv.Call) {
					if doneCount++; call.Response.Status != kv.StatusOK {
						t.Errorf("the put of %s has the response %+v", call.Key, call.Response)
					}
				}),
			})
		}
		c.findMember(c.describeRange(leftKey).Leader).Submit(calls)
		c.WaitUntil("all puts have a response", func() bool { return doneCount == rangeCount+1 })
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		if actual := c.GetKey(keys[0]).Value; string(actual) != value {
			t.Errorf("%s has %d bytes, expected %d", keys[0], len(actual), len(value))
		}
		c.PutValue("last", keys[0])
	})
}
