package multiraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

func TestRemovedReplicasDoNotVoteForAMemberThatMissedTheMove(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 6}, func(c testCluster) {
		absent, oldDescriptor, newNodeIDs := c.findFollower(), c.describeRange(leftKey).Descriptor, c.listSpareNodes(leftKey)
		absentID := absent.GetNodeID()
		c.KillNode(absent)
		c.RequireNoError(c.changeReplicas(leftKey, newNodeIDs))
		c.PutValue("on the new nodes", leftKey, rightKey)
		c.Sleep(quietPeriod)
		// Only durable tombstones can now keep the old nodes from creating empty voters.
		for _, nodeID := range oldDescriptor.ListNodes() {
			if nodeID != absentID {
				c.restartNode(c.findMember(nodeID))
			}
		}
		c.Sleep(time.Second)
		requestCount := 0
		c.AddFilter(func(message nodetest.RaftMessage) bool {
			if message.RangeID == leftID && message.From == absent && message.Message.Kind == consensus.MessagePreVote {
				requestCount++
			} else if message.RangeID == leftID && message.To == absent {
				t.Errorf("%s sent %+v to the removed replica", message.From.Address, message.Message)
			}
			return false
		})
		c.StartNode(absent)
		if c.waitUntilSettled(); requestCount == 0 {
			t.Error("the removed replica never campaigned")
		}
	})
}

// Voters without disk space refuse writes. In a joint configuration they would block every later entry, the upload that frees space too.
func TestJointConfigurationWaitsUntilTheNewMajorityHasTheWholeLog(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 4}, func(c testCluster) {
		route, outgoing, incoming := c.describeRange(leftKey), c.findFollower(), c.findMember(c.listSpareNodes(leftKey)[0])
		nodeIDs := c.planMove(leftKey, outgoing.GetNodeID(), incoming.GetNodeID())
		leader, descriptor := c.findMember(route.Leader), route.Descriptor
		learner := keyspace.Replica{ID: descriptor.NextReplicaID, NodeID: incoming.GetNodeID(), Role: keyspace.RoleLearner}
		addLearner := &rangestate.ChangeReplicas{ConfigVersion: descriptor.ConfigVersion, Replicas: append(slices.Clone(descriptor.Replicas), learner)}
		_, err := leader.GetHost().Propose(leftID, &rangestate.Command{ChangeReplicas: addLearner}).Wait(c.GetDeadline())
		c.RequireNoError(err)
		c.Sleep(time.Second)
		// The other two new voters fall so little behind that they still count as caught up.
		isJoint := selectMembers(func(next *keyspace.Descriptor, _ keyspace.Replica) bool { return next.IsJoint() })
		restore := c.AddFilter(func(message nodetest.RaftMessage) bool {
			if carriesCommand(message, isJoint) {
				t.Fatal("the joint configuration was proposed while the new majority lacked entries")
			}
			return message.RangeID == leftID && message.To != leader && message.To != outgoing
		})
		c.PutValue("on the old majority", leftKey)
		if status, _ := leader.GetHost().GetReplica(leftID); len(status.LaggingNodes) != 0 {
			t.Fatalf("nodes %v count as lagging, which would stop the move by itself", status.LaggingNodes)
		}
		waitForMove := c.startTask(func() error { return c.changeReplicas(leftKey, nodeIDs) })
		for range 10 {
			c.Sleep(500 * time.Millisecond)
			c.PutValue("while the move waits", rightKey)
		}
		restore()
		waitForMove()
	})
}

func TestReadKeepsItsTablesWhileItsReplicaIsDestroyed(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 4}, func(c testCluster) {
		follower := c.findFollower()
		c.TierAll()
		c.SplitAt(boundary)
		c.waitUntilSettled()
		view, _ := follower.GetHost().AcquireView(leftID)
		defer view.Release()
		for _, key := range []keyspace.Key{leftKey, rightKey} {
			c.RequireNoError(c.changeReplicas(key, c.planMove(key, follower.GetNodeID(), c.listSpareNodes(key)[0])))
		}
		c.waitUntilSettled()
		c.Sleep(quietPeriod)
		if value, presence, err := view.Hot.Get([]byte(leftKey)); presence != table.Present || string(value) != "recent" {
			t.Errorf("the destroyed replica's view gave value %q, presence %v and error %v", value, presence, err)
		}
	})
}

func TestRemovingReplicasAndRangesDeletesNoObject(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 6, Settings: []string{"gc_paused=true"}}, func(c testCluster) {
		c.EvictAll()
		objects := c.ListDataObjects()
		c.SplitAt(boundary)
		// The right range leaves every node that has seen its objects being written, and the merge then ends that range.
		c.RequireNoError(c.changeReplicas(rightKey, c.listSpareNodes(rightKey)))
		c.waitUntilSettled()
		c.MergeAt(boundary)
		c.RequireNoError(c.changeReplicas(leftKey, c.listSpareNodes(leftKey)))
		c.Sleep(quietPeriod)
		if remaining := c.ListDataObjects(); len(remaining) != len(objects) {
			t.Errorf("the bucket holds %v, expected %v", remaining, objects)
		}
	})
}

// submitToOwner sends request, with its operation ID unchanged, until the leader of its key's range gives a result.
func (c testCluster) submitToOwner(request kv.Request) (response kv.Response) {
	c.WaitUntil("a leader answers", func() bool {
		route, completed := c.describeRange(keyspace.Key(request.Key)), c.NewSignal()
		request.RangeID = route.Descriptor.ID
		call := &kv.Call{Request: request, Completer: kv.CompleterFunc(func(*kv.Call) { completed.Notify() })}
		c.findMember(route.Leader).Submit([]*kv.Call{call})
		completed.Wait(c.GetDeadline())
		response = call.Response
		return response.Status != kv.StatusNotLeader && response.Status != kv.StatusWrongRange && response.Status != kv.StatusRetry
	})
	return response
}

func TestRetryIsRecognizedByEachLaterOwnerOfItsKey(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 6}, func(c testCluster) {
		var writes []kv.Request
		for _, step := range []struct {
			name   string
			change func()
		}{
			{"split", func() { c.SplitAt(boundary) }},
			{"merge", func() { c.MergeAt(boundary) }},
			{"move", func() { c.RequireNoError(c.changeReplicas(rightKey, c.listSpareNodes(rightKey))) }},
			{"flush and restart", func() {
				c.TierAll()
				for _, member := range c.Nodes {
					c.restartNode(member)
				}
			}},
		} {
			writes = append(writes, kv.Request{
				Kind: kv.KindPut, Key: []byte(rightKey), Value: []byte("retried"),
				ID: kv.OperationID{Client: 1, Sequence: uint64(len(writes))}, DeduplicationTime: kv.NewDeduplicationTime(c.Now()),
			})
			c.submitToOwner(writes[len(writes)-1])
			c.PutValue("before the "+step.name, rightKey)
			step.change()
			for _, write := range writes {
				if response := c.submitToOwner(write); response.Status != kv.StatusOK {
					t.Fatalf("after the %s, the retry of write %d has status %q", step.name, write.ID.Sequence, response.Status)
				}
			}
			c.RequireContents()
		}
	})
}

func TestMovePlannedForOneReplicaDoesNotShrinkTheRange(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 4}, func(c testCluster) {
		err := c.changeReplicas(leftKey, c.listSpareNodes(leftKey)[:1])
		if members := c.describeRange(leftKey).Descriptor.Replicas; err == nil || len(members) != 3 {
			t.Errorf("the move returned %v and left the members %v, expected a refusal and three members", err, members)
		}
	})
}

func TestFewerReplicasKeepOnlyNodesThatAnswer(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}, func(c *nodetest.Cluster) {
		var keys []string
		for index := range 30 {
			keys = append(keys, fmt.Sprintf("key%02d", index))
			c.SplitAt(keyspace.Key(keys[index]))
		}
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		var pausedIDs []keyspace.NodeID
		for _, member := range c.Nodes {
			if status, _ := member.GetHost().GetReplica(keyspace.SystemRangeID); !status.IsLeader && len(pausedIDs) < 2 {
				c.PauseNode(member)
				pausedIDs = append(pausedIDs, member.GetNodeID())
			}
		}
		c.SetSetting("replicas", "3")
		c.Sleep(time.Minute)
		for _, info := range c.GetStatus().Ranges {
			voters := info.ListVoters()
			if len(voters) != 3 || slices.Contains(voters, pausedIDs[0]) || slices.Contains(voters, pausedIDs[1]) {
				t.Errorf("range %d has leader %d and members %v; nodes %v are paused",
					info.Descriptor.ID, info.Leader, info.Descriptor.Replicas, pausedIDs)
			}
		}
		c.PutValue("value", keys...)
	})
}
